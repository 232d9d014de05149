//! Lists and aborts TCP connections through the kernel's `sock_diag` netlink interface, as `ss` does.
//!
//! The layouts are those of `linux/inet_diag.h`.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};

use rustix::net::netlink::SOCK_DIAG;
use zerocopy::byteorder::network_endian;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::netlink::{NetlinkSocket, decode_prefix};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
const TCP_ESTABLISHED: u32 = 1;

/// `struct inet_diag_sockid`
#[repr(C)]
#[derive(FromBytes, IntoBytes, Immutable)]
struct SocketId {
    source_port: network_endian::U16,
    destination_port: network_endian::U16,
    source_address: [u8; 16],
    destination_address: [u8; 16],
    interface_and_cookie: [u32; 3],
}

/// `struct inet_diag_req_v2`
#[repr(C)]
#[derive(IntoBytes, Immutable)]
struct Request {
    family: u8,
    protocol: u8,
    extensions_and_padding: [u8; 2],
    state_mask: u32,
    id: SocketId,
}

/// `struct inet_diag_msg`
#[repr(C)]
#[derive(FromBytes)]
struct SocketDescription {
    _family_state_and_timer: [u8; 4],
    id: SocketId,
    _expiry_and_queue_lengths: [u32; 3],
    user_id: u32,
    _inode: u32,
}

/// Sends one request about established TCP sockets, and returns the sockets in the reply.
fn exchange_request(
    socket: &NetlinkSocket,
    kind: u16,
    is_ipv4: bool,
    id: SocketId,
) -> io::Result<Vec<SocketDescription>> {
    let request = Request {
        family: if is_ipv4 { libc::AF_INET } else { libc::AF_INET6 } as u8,
        protocol: libc::IPPROTO_TCP as u8,
        extensions_and_padding: [0; 2],
        state_mask: 1 << TCP_ESTABLISHED,
        id,
    };
    let flags = if kind == SOCK_DESTROY { libc::NLM_F_ACK } else { libc::NLM_F_DUMP };
    let bodies = socket.exchange_request(kind, flags, request.as_bytes())?;
    bodies.iter().map(|body| Ok(decode_prefix(body)?.0)).collect()
}

impl SocketId {
    fn get_destination(&self, is_ipv4: bool) -> IpAddr {
        let [a, b, c, d, ..] = self.destination_address;
        if is_ipv4 { [a, b, c, d].into() } else { self.destination_address.into() }
    }
}

/// Returns the remote addresses of the established connections whose local or remote port is in `ports`.
pub(crate) fn list_peers(ports: &[u16]) -> io::Result<BTreeSet<IpAddr>> {
    let (socket, mut peers) = (NetlinkSocket::open(Some(SOCK_DIAG))?, BTreeSet::new());
    for is_ipv4 in [true, false] {
        for SocketDescription { id, .. } in
            exchange_request(&socket, SOCK_DIAG_BY_FAMILY, is_ipv4, SocketId::new_zeroed())?
        {
            if ports.contains(&id.source_port.get()) || ports.contains(&id.destination_port.get()) {
                peers.insert(id.get_destination(is_ipv4).to_canonical());
            }
        }
    }
    Ok(peers)
}

/// Aborts root's established connections to `peer`, which include the kernel's own, and returns their number.
pub(crate) fn abort_connections(peer: SocketAddr) -> io::Result<usize> {
    let (socket, is_ipv4) = (NetlinkSocket::open(Some(SOCK_DIAG))?, peer.is_ipv4());
    // The kernel filters a dump by the ports that are not 0.
    let filter = SocketId { destination_port: peer.port().into(), ..SocketId::new_zeroed() };
    let mut aborted_count = 0;
    for description in exchange_request(&socket, SOCK_DIAG_BY_FAMILY, is_ipv4, filter)? {
        let destination = (description.id.get_destination(is_ipv4), description.id.destination_port.get());
        if description.user_id == 0 && destination == (peer.ip(), peer.port()) {
            match exchange_request(&socket, SOCK_DESTROY, is_ipv4, description.id) {
                Ok(_) => aborted_count += 1,
                // After the first abort the kernel closes the controller's other sockets itself.
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESTALE)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(aborted_count)
}
