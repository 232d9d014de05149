//! Requests to the kernel over netlink.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;

use netlink_packet_core::{DefaultNla, Emitable, NetlinkBuffer, NlasIterator};
use rustix::net::{self, AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType};
use zerocopy::FromBytes;

/// The kernel puts at most 32 KiB into one datagram of a dump.
const DATAGRAM_BYTES: usize = 32 << 10;
const ALIGNMENT_BYTES: usize = 4;
const HEADER_BYTES: usize = size_of::<libc::nlmsghdr>();

/// The values of a message's attributes, by type.
pub(crate) type Attributes = BTreeMap<u16, Vec<u8>>;

/// Splits `bytes` into a structure and what follows it.
pub(crate) fn decode_prefix<T: FromBytes>(bytes: &[u8]) -> io::Result<(T, &[u8])> {
    T::read_from_prefix(bytes).map_err(|_| io::Error::other("the netlink reply is truncated"))
}

pub(crate) fn decode_attributes(bytes: &[u8]) -> io::Result<Attributes> {
    let attributes = NlasIterator::new(bytes)
        .map(|result| result.map(|attribute| (attribute.kind(), attribute.value().to_vec())));
    attributes.collect::<Result<_, _>>().map_err(io::Error::other)
}

pub(crate) fn encode_attributes(attributes: &Attributes) -> Vec<u8> {
    let attributes =
        Vec::from_iter(attributes.iter().map(|(&kind, value)| DefaultNla::new(kind, value.clone())));
    encode_value(&attributes.as_slice())
}

pub(crate) fn encode_value(value: &impl Emitable) -> Vec<u8> {
    let mut bytes = vec![0; value.buffer_len()];
    value.emit(&mut bytes);
    bytes
}

fn encode_message(kind: u16, flags: libc::c_int, body: &[u8]) -> Vec<u8> {
    let mut message = NetlinkBuffer::new([&[0; HEADER_BYTES], body].concat());
    message.set_length((HEADER_BYTES + body.len()) as u32);
    message.set_message_type(kind);
    message.set_flags(flags as u16);
    message.into_inner()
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
        net::send(&self.0, &encode_message(kind, libc::NLM_F_REQUEST | flags, body), SendFlags::empty())?;
        let (mut buffer, mut bodies) = (vec![0; DATAGRAM_BYTES], Vec::new());
        loop {
            let (length_bytes, _) = net::recv(&self.0, &mut buffer[..], RecvFlags::empty())?;
            let mut remaining = &buffer[..length_bytes];
            while !remaining.is_empty() {
                let message = NetlinkBuffer::new_checked(remaining).map_err(io::Error::other)?;
                let (message_bytes, body) = (message.length() as usize, message.payload());
                if matches!(message.message_type().into(), libc::NLMSG_DONE | libc::NLMSG_ERROR) {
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

    #[test]
    fn fuzzed_replies_are_rejected_or_their_attributes_round_trip() {
        let attributes = encode_attributes(&[(1, vec![10, 0, 0, 1]), (2, vec![7]), (3, Vec::new())].into());
        let (message, end) = (
            encode_message(libc::RTM_NEWROUTE, 0, &attributes),
            encode_message(libc::NLMSG_DONE as u16, 0, &[0; 4]),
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
