//! Port ranges for local clusters, and single ports for the daemons that tests start.
//!
//! A free port is not enough, because a stopped daemon's ports are free and it needs them again. So
//! each cluster's range is recorded in a per-user registry for as long as its directory exists. Ranges
//! lie below Linux's ephemeral ports, which outbound connections could take at any moment.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;

/// Browsers refuse port 10080, so the web page could not be opened there.
const AUTOMATIC_PORTS: Range<usize> = 10_100..32_768;

#[derive(Serialize, Deserialize)]
struct Reservation {
    /// The reservation ends when this file is deleted.
    owner_file: PathBuf,
    ports: Range<usize>,
}

/// Reserves a loopback port until this process exits, at the cost of one descriptor.
///
/// The port stays bound to a socket that does not listen, so Linux assigns it to no other socket and
/// refuses connections to it. A daemon that sets `SO_REUSEADDR` can listen on it, also after a restart.
pub fn reserve_address() -> std::io::Result<SocketAddr> {
    let socket = bind_port(0)?;
    let address = socket.local_addr()?;
    std::mem::forget(socket);
    Ok(address)
}

/// Reserves `port_count` contiguous ports until `owner_file` is deleted, and returns the first.
pub(crate) fn reserve_ports(owner_file: &Path, base_port: Option<u16>, port_count: usize) -> Result<u16> {
    let user_id = rustix::process::getuid().as_raw();
    // Not `TMPDIR`: processes with different values of it still share the ports.
    let registry_path = PathBuf::from(format!("/tmp/voldrain-ports-{user_id}.json"));
    let mut registry = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32)
        .open(&registry_path)
        .with_context(|| format!("cannot open {}", registry_path.display()))?;
    registry.lock()?;
    let mut contents = Vec::new();
    registry.read_to_end(&mut contents)?;
    // A new or truncated registry counts as empty. The bind check still protects running daemons.
    let mut reservations: Vec<Reservation> = serde_json::from_slice(&contents).unwrap_or_default();
    reservations
        .retain(|other| other.owner_file != owner_file && fs::exists(&other.owner_file).unwrap_or(false));

    let first_port = match base_port {
        Some(port) => check_requested_range(port.into(), port_count)?,
        None => find_free_range(&reservations, port_count).with_context(|| {
            format!(
                "no {port_count} contiguous ports are free in {AUTOMATIC_PORTS:?}: delete unused cluster \
                 directories or pass --base-port"
            )
        })?,
    };
    reservations
        .push(Reservation { owner_file: owner_file.to_owned(), ports: first_port..first_port + port_count });
    registry.rewind()?;
    registry.set_len(0)?;
    registry.write_all(&serde_json::to_vec(&reservations)?)?;
    Ok(first_port as u16)
}

fn check_requested_range(first_port: usize, port_count: usize) -> Result<usize> {
    let end = first_port + port_count;
    ensure!(
        first_port > 0 && end <= 1 << 16,
        "the cluster needs ports {first_port} to {}, expected ports within 1 to 65535",
        end - 1
    );
    for port in first_port..end {
        bind_port(port)
            .with_context(|| format!("port {port} of {first_port} to {} is unavailable", end - 1))?;
    }
    Ok(first_port)
}

/// Searches from a random port, so that users with separate registries rarely race for one range.
fn find_free_range(reservations: &[Reservation], port_count: usize) -> Option<usize> {
    let is_free = |port: usize| {
        !reservations.iter().any(|reservation| reservation.ports.contains(&port)) && bind_port(port).is_ok()
    };
    // Small clusters start in the lower quarter, which leaves room for a large one.
    let start = AUTOMATIC_PORTS.start + rand::rng().random_range(0..AUTOMATIC_PORTS.len() / 4);
    [start, AUTOMATIC_PORTS.start].into_iter().find_map(|search_start| {
        let mut first_port = search_start;
        for port in search_start..AUTOMATIC_PORTS.end {
            if !is_free(port) {
                first_port = port + 1;
            } else if port + 1 - first_port == port_count {
                return Some(first_port);
            }
        }
        None
    })
}

/// Binds without listening: a child that another thread forks meanwhile holds a copy of the socket
/// until its exec, and only a listening copy would block the daemon.
fn bind_port(port: usize) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port as u16).into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_reservations_do_not_overlap() {
        let owner_files: Vec<_> = (0..16).map(|_| tempfile::NamedTempFile::new().unwrap()).collect();
        let mut first_ports: Vec<u16> = std::thread::scope(|scope| {
            let threads: Vec<_> = (owner_files.iter())
                .map(|file| scope.spawn(|| reserve_ports(file.path(), None, 100).unwrap()))
                .collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        first_ports.sort_unstable();
        assert!(first_ports.windows(2).all(|pair| pair[0] + 100 <= pair[1]), "{first_ports:?}");
    }

    #[test]
    fn reserved_address_is_assigned_to_no_other_socket() {
        let addresses: Vec<_> = (0..100).map(|_| reserve_address().unwrap()).collect();
        for _ in 0..5_000 {
            assert!(!addresses.contains(&bind_port(0).unwrap().local_addr().unwrap()));
        }
    }

    #[test]
    fn reserved_address_refuses_connections_until_a_daemon_listens() {
        let address = reserve_address().unwrap();
        let error = std::net::TcpStream::connect(address).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);
        let _listener = std::net::TcpListener::bind(address).unwrap();
        std::net::TcpStream::connect(address).unwrap();
    }

    #[test]
    fn requested_port_that_is_in_use_is_named() {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let port = listener.local_addr().unwrap().port();
        let owner_file = tempfile::NamedTempFile::new().unwrap();
        let error = reserve_ports(owner_file.path(), Some(port), 1).unwrap_err();
        assert!(error.to_string().starts_with(&format!("port {port} ")), "{error}");
    }
}
