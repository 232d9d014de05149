//! Aborts TCP connections through the kernel's `sock_diag` netlink interface, as `ss --kill` does.
//!
//! The layouts are those of `linux/netlink.h` and `linux/inet_diag.h`.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use zerocopy::byteorder::network_endian;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
const TCP_ESTABLISHED: u32 = 1;
/// The kernel puts at most 32 KiB into one datagram of a dump.
const DATAGRAM_BYTES: usize = 32 << 10;

/// `struct nlmsghdr`
#[repr(C)]
#[derive(FromBytes, IntoBytes, Immutable)]
struct Header {
    length_bytes: u32,
    kind: u16,
    flags: u16,
    sequence_and_port: [u32; 2],
}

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

/// `struct inet_diag_req_v2`, after its header.
#[repr(C)]
#[derive(IntoBytes, Immutable)]
struct Request {
    header: Header,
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

/// Sends one request about established TCP sockets of `peer`'s address family, and returns the sockets in the reply.
fn exchange_request(
    socket: &OwnedFd,
    kind: u16,
    flags: libc::c_int,
    peer: SocketAddr,
    id: SocketId,
) -> io::Result<Vec<SocketDescription>> {
    let flags = (libc::NLM_F_REQUEST | flags) as u16;
    let request = Request {
        header: Header { length_bytes: size_of::<Request>() as u32, kind, flags, sequence_and_port: [0; 2] },
        family: if peer.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 } as u8,
        protocol: libc::IPPROTO_TCP as u8,
        extensions_and_padding: [0; 2],
        state_mask: 1 << TCP_ESTABLISHED,
        id,
    };
    net::send(socket, request.as_bytes(), SendFlags::empty())?;
    let describe_truncation = || io::Error::other("the sock_diag reply is truncated");
    let (mut buffer, mut descriptions) = (vec![0; DATAGRAM_BYTES], Vec::new());
    loop {
        let (length_bytes, _) = net::recv(socket, &mut buffer[..], RecvFlags::empty())?;
        let mut remaining = &buffer[..length_bytes];
        while let Ok((header, body)) = Header::read_from_prefix(remaining) {
            if matches!(header.kind.into(), libc::NLMSG_DONE | libc::NLMSG_ERROR) {
                return match i32::read_from_prefix(body).map_err(|_| describe_truncation())?.0 {
                    0 => Ok(descriptions),
                    negated_errno => Err(io::Error::from_raw_os_error(-negated_errno)),
                };
            }
            descriptions
                .push(SocketDescription::read_from_prefix(body).map_err(|_| describe_truncation())?.0);
            let message_bytes = (header.length_bytes as usize).max(size_of::<Header>()).next_multiple_of(4);
            remaining = remaining.get(message_bytes..).unwrap_or_default();
        }
    }
}

fn is_connected_to(id: &SocketId, peer: SocketAddr) -> bool {
    id.destination_port.get() == peer.port()
        && match peer.ip() {
            IpAddr::V4(address) => id.destination_address.starts_with(&address.octets()),
            IpAddr::V6(address) => id.destination_address == address.octets(),
        }
}

/// Aborts root's established connections to `peer`, which include the kernel's own, and returns their number.
pub(crate) fn abort_connections(peer: SocketAddr) -> io::Result<usize> {
    let socket = net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    // The kernel filters a dump by the ports that are not 0.
    let filter = SocketId { destination_port: peer.port().into(), ..SocketId::new_zeroed() };
    let mut aborted_count = 0;
    for description in exchange_request(&socket, SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP, peer, filter)? {
        if description.user_id == 0 && is_connected_to(&description.id, peer) {
            match exchange_request(&socket, SOCK_DESTROY, libc::NLM_F_ACK, peer, description.id) {
                Ok(_) => aborted_count += 1,
                // After the first abort the kernel closes the controller's other sockets itself.
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESTALE)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(aborted_count)
}
