//! Requests to the kernel over netlink. The layouts are those of `linux/netlink.h`.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;

use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The kernel puts at most 32 KiB into one datagram of a dump.
const DATAGRAM_BYTES: usize = 32 << 10;
const ALIGNMENT_BYTES: usize = 4;
/// The length and the type of `struct nlattr`.
const ATTRIBUTE_HEADER_BYTES: usize = 4;

/// The values of a message's attributes, by type.
pub(crate) type Attributes = BTreeMap<u16, Vec<u8>>;

/// `struct nlmsghdr`
#[repr(C)]
#[derive(FromBytes, IntoBytes, Immutable)]
struct Header {
    length_bytes: u32,
    kind: u16,
    flags: u16,
    sequence_and_port: [u32; 2],
}

fn describe_truncation() -> io::Error {
    io::Error::other("the netlink reply is truncated")
}

/// Splits `bytes` into a structure and what follows it.
pub(crate) fn decode_prefix<T: FromBytes>(bytes: &[u8]) -> io::Result<(T, &[u8])> {
    T::read_from_prefix(bytes).map_err(|_| describe_truncation())
}

pub(crate) fn decode_attributes(mut bytes: &[u8]) -> io::Result<Attributes> {
    let mut attributes = Attributes::new();
    while let Ok(([length_bytes, kind], _)) = decode_prefix::<[u16; 2]>(bytes) {
        let value = bytes.get(ATTRIBUTE_HEADER_BYTES..length_bytes.into()).ok_or_else(describe_truncation)?;
        attributes.insert(kind & libc::NLA_TYPE_MASK as u16, value.to_vec());
        bytes = bytes.get(usize::from(length_bytes).next_multiple_of(ALIGNMENT_BYTES)..).unwrap_or_default();
    }
    Ok(attributes)
}

pub(crate) fn encode_attributes(attributes: &Attributes) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (&kind, value) in attributes {
        bytes.extend([(ATTRIBUTE_HEADER_BYTES + value.len()) as u16, kind].as_bytes());
        bytes.extend(value);
        bytes.resize(bytes.len().next_multiple_of(ALIGNMENT_BYTES), 0);
    }
    bytes
}

pub(crate) struct NetlinkSocket(OwnedFd);

impl NetlinkSocket {
    /// `None` is `NETLINK_ROUTE`.
    pub fn open(protocol: Option<Protocol>) -> io::Result<Self> {
        Ok(Self(net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?))
    }

    /// Sends one request, whose `flags` must ask for a dump or an acknowledgement, and returns the bodies of
    /// the messages in the reply.
    pub fn exchange_request(&self, kind: u16, flags: libc::c_int, body: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        let (length_bytes, flags) = (size_of::<Header>() + body.len(), libc::NLM_F_REQUEST | flags);
        let header = Header {
            length_bytes: length_bytes as u32,
            kind,
            flags: flags as u16,
            sequence_and_port: [0; 2],
        };
        net::send(&self.0, &[header.as_bytes(), body].concat(), SendFlags::empty())?;
        let (mut buffer, mut bodies) = (vec![0; DATAGRAM_BYTES], Vec::new());
        loop {
            let (length_bytes, _) = net::recv(&self.0, &mut buffer[..], RecvFlags::empty())?;
            let mut remaining = &buffer[..length_bytes];
            while let Ok((header, _)) = decode_prefix::<Header>(remaining) {
                let message_bytes = header.length_bytes as usize;
                let body =
                    remaining.get(size_of::<Header>()..message_bytes).ok_or_else(describe_truncation)?;
                if matches!(header.kind.into(), libc::NLMSG_DONE | libc::NLMSG_ERROR) {
                    return match decode_prefix::<i32>(body)?.0 {
                        0 => Ok(bodies),
                        negated_errno => Err(io::Error::from_raw_os_error(negated_errno.wrapping_neg())),
                    };
                }
                bodies.push(body.to_vec());
                remaining =
                    remaining.get(message_bytes.next_multiple_of(ALIGNMENT_BYTES)..).unwrap_or_default();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;

    use voldrain_fuzz::{fuzz_parser, mutate_bytes};

    use super::*;

    fn encode_message(kind: u16, body: &[u8]) -> Vec<u8> {
        let length_bytes = (size_of::<Header>() + body.len()) as u32;
        [Header { length_bytes, kind, flags: 0, sequence_and_port: [0; 2] }.as_bytes(), body].concat()
    }

    #[test]
    fn fuzzed_replies_are_rejected_or_their_attributes_round_trip() {
        let attributes = encode_attributes(&[(1, vec![10, 0, 0, 1]), (2, vec![7]), (3, Vec::new())].into());
        let (message, end) = (
            encode_message(libc::RTM_NEWROUTE, &attributes),
            encode_message(libc::NLMSG_DONE as u16, &[0; 4]),
        );
        fuzz_parser(5000, vec![message.repeat(2), [&message[..], &end].concat()], mutate_bytes, |input| {
            let (socket, mock_kernel) = UnixDatagram::pair().unwrap();
            mock_kernel.send(input).and(mock_kernel.send(&end)).unwrap();
            for body in NetlinkSocket(socket.into())
                .exchange_request(libc::RTM_GETROUTE, libc::NLM_F_DUMP, &[])
                .ok()?
            {
                let attributes = decode_attributes(&body).ok()?;
                assert_eq!(decode_attributes(&encode_attributes(&attributes)).unwrap(), attributes);
            }
            Some(input.to_vec())
        });
    }
}
