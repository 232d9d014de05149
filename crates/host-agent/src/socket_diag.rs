//! Lists and aborts TCP connections through the kernel's `sock_diag` netlink interface, as `ss` does.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};

use netlink_packet_core::Parseable;
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, InetResponseHeader, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, IPPROTO_TCP, SOCK_DESTROY, SOCK_DIAG_BY_FAMILY};
use rustix::net::netlink::SOCK_DIAG;

use crate::netlink::{NetlinkSocket, encode_value};

/// Sends one request about established TCP sockets in the address family of `socket_id`, and returns the sockets in
/// the reply.
fn exchange_request(
    socket: &NetlinkSocket,
    kind: u16,
    socket_id: SocketId,
) -> io::Result<Vec<InetResponseHeader>> {
    let request = InetRequest {
        family: if socket_id.destination_address.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::ESTABLISHED,
        socket_id,
    };
    let flags = if kind == SOCK_DESTROY { libc::NLM_F_ACK } else { libc::NLM_F_DUMP };
    let bodies = socket.exchange_request(kind, flags, &encode_value(&request))?;
    bodies.iter().map(|body| InetResponseHeader::parse(body.as_slice()).map_err(io::Error::other)).collect()
}

/// Returns the remote addresses of the established connections whose local or remote port is in `ports`.
pub(crate) fn list_peers(ports: &[u16]) -> io::Result<BTreeSet<IpAddr>> {
    let (socket, mut peers) = (NetlinkSocket::open(Some(SOCK_DIAG))?, BTreeSet::new());
    for filter in [SocketId::new_v4(), SocketId::new_v6()] {
        for InetResponseHeader { socket_id, .. } in exchange_request(&socket, SOCK_DIAG_BY_FAMILY, filter)? {
            if ports.contains(&socket_id.source_port) || ports.contains(&socket_id.destination_port) {
                peers.insert(socket_id.destination_address.to_canonical());
            }
        }
    }
    Ok(peers)
}

/// Aborts root's established connections to `peer`, which include the kernel's own, and returns their number.
pub(crate) fn abort_connections(peer: SocketAddr) -> io::Result<usize> {
    let socket = NetlinkSocket::open(Some(SOCK_DIAG))?;
    let wildcard = if peer.is_ipv4() { SocketId::new_v4() } else { SocketId::new_v6() };
    // The kernel filters a dump by the ports that are not 0.
    let filter = SocketId { destination_port: peer.port(), ..wildcard };
    let mut aborted_count = 0;
    for InetResponseHeader { socket_id, uid, .. } in exchange_request(&socket, SOCK_DIAG_BY_FAMILY, filter)? {
        if uid == 0 && (socket_id.destination_address, socket_id.destination_port) == (peer.ip(), peer.port())
        {
            match exchange_request(&socket, SOCK_DESTROY, socket_id) {
                Ok(_) => aborted_count += 1,
                // After the first abort the kernel closes the controller's other sockets itself.
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESTALE)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(aborted_count)
}
