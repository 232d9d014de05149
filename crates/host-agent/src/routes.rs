//! Routes that lower the minimum retransmission timeout (RTO) towards single addresses.
//!
//! Each is a copy of the main table's route to that address, with `rto_min` and `quickack` added, so no
//! packet changes its way. An address gets none if that is in doubt. The routes' protocol number marks
//! their owner, so a process also removes those that its predecessor left. Established connections follow
//! a change within a few round trips. The layouts are those of `linux/rtnetlink.h` and `linux/fib_rules.h`.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use libc::{RTA_DST, RTA_METRICS, RTA_PRIORITY};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::netlink::{Attributes, NetlinkSocket, decode_attributes, decode_prefix, encode_attributes};

const MINIMUM_RTO_MS: u32 = 5;
const RTA_VIA: u16 = 18;
const RTA_ENCAP_TYPE: u16 = 21;
const RTA_ENCAP: u16 = 22;
const RTA_NH_ID: u16 = 30;
/// A route with `RTA_NH_ID` shows these too, but cannot be created with them.
const NEXT_HOP_ATTRIBUTES: [u16; 6] =
    [libc::RTA_OIF, libc::RTA_GATEWAY, libc::RTA_MULTIPATH, RTA_VIA, RTA_ENCAP_TYPE, RTA_ENCAP];
const OTHER_COPIED_ATTRIBUTES: [u16; 4] = [RTA_NH_ID, libc::RTA_PREFSRC, RTA_METRICS, RTA_PRIORITY];
const RTAX_LOCK: u16 = 1;
const RTAX_RTO_MIN: u16 = 13;
const RTAX_QUICKACK: u16 = 15;
const RTNH_F_ONLINK: u32 = 4;
/// `RTNH_F_DEAD` and `RTNH_F_LINKDOWN`.
const UNUSABLE_FLAGS: u32 = 1 | 16;
const FRA_SUPPRESS_PREFIXLEN: u16 = 14;

/// The value is the protocol number of its routes, and their metric. Both may run on one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RouteOwner {
    Agent = 218,
    Service = 219,
}

/// `struct rtmsg`. `struct fib_rule_hdr` has the same size and first field.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
struct RouteHeader {
    family: u8,
    destination_bits: u8,
    source_bits: u8,
    type_of_service: u8,
    table: u8,
    protocol: u8,
    scope: u8,
    kind: u8,
    flags: u32,
}

#[derive(Clone, Debug)]
struct Route {
    header: RouteHeader,
    destination: IpNet,
    attributes: Attributes,
}

fn get_u32(attributes: &Attributes, kind: u16) -> Option<u32> {
    u32::read_from_bytes(attributes.get(&kind)?).ok()
}

impl Route {
    /// Returns `None` for a route of another family than IPv4 or IPv6.
    fn new(header: RouteHeader, mut attributes: Attributes) -> Option<Self> {
        let bytes = attributes.remove(&RTA_DST).unwrap_or_default();
        let address: IpAddr = match header.family.into() {
            libc::AF_INET => Ipv4Addr::from(<[u8; 4]>::try_from(bytes).unwrap_or_default()).into(),
            libc::AF_INET6 => Ipv6Addr::from(<[u8; 16]>::try_from(bytes).unwrap_or_default()).into(),
            _ => return None,
        };
        let has_next_hop_id = attributes.contains_key(&RTA_NH_ID);
        attributes.retain(|kind, _| {
            OTHER_COPIED_ATTRIBUTES.contains(kind) || (!has_next_hop_id && NEXT_HOP_ATTRIBUTES.contains(kind))
        });
        Some(Self { header, destination: IpNet::new(address, header.destination_bits).ok()?, attributes })
    }

    fn is_copy(&self) -> bool {
        [RouteOwner::Agent as u8, RouteOwner::Service as u8].contains(&self.header.protocol)
    }

    fn is_equivalent(&self, other: &Self) -> bool {
        (self.destination, &self.attributes) == (other.destination, &other.attributes)
    }

    fn create_copy(&self, peer: IpAddr, owner: RouteOwner) -> io::Result<Self> {
        let (destination, mut attributes) = (IpNet::from(peer), self.attributes.clone());
        let mut metrics = decode_attributes(attributes.get(&RTA_METRICS).map_or(&[], Vec::as_slice))?;
        // TCP ignores an `rto_min` that is not locked.
        let locks = get_u32(&metrics, RTAX_LOCK).unwrap_or_default() | 1 << RTAX_RTO_MIN;
        for (kind, value) in [(RTAX_LOCK, locks), (RTAX_RTO_MIN, MINIMUM_RTO_MS), (RTAX_QUICKACK, 1)] {
            metrics.insert(kind, value.as_bytes().to_vec());
        }
        attributes.insert(RTA_METRICS, encode_attributes(&metrics));
        attributes.insert(RTA_PRIORITY, (owner as u32).as_bytes().to_vec());
        let header =
            RouteHeader { destination_bits: destination.prefix_len(), protocol: owner as u8, ..self.header };
        Ok(Self { header, destination, attributes })
    }

    /// Without `has_next_hop` the message matches the route whatever the state of its next hops.
    fn encode(&self, has_next_hop: bool) -> Vec<u8> {
        let mut attributes = self.attributes.clone();
        attributes.retain(|kind, _| has_next_hop || *kind == RTA_PRIORITY);
        let address = match self.destination.addr() {
            IpAddr::V4(address) => address.octets().to_vec(),
            IpAddr::V6(address) => address.octets().to_vec(),
        };
        attributes.insert(RTA_DST, address);
        let flags = if attributes.contains_key(&RTA_NH_ID) { 0 } else { self.header.flags & RTNH_F_ONLINK };
        [RouteHeader { flags, ..self.header }.as_bytes(), &encode_attributes(&attributes)].concat()
    }
}

/// Returns the route to `peer` that a copy may stand in for.
fn find_original(routes: &[Route], peer: IpAddr) -> Option<&Route> {
    let mut candidates = Vec::new();
    for route in routes.iter().filter(|route| !route.is_copy() && route.destination.contains(&peer)) {
        let RouteHeader { table, source_bits, type_of_service, .. } = route.header;
        match table {
            libc::RT_TABLE_MAIN if (source_bits, type_of_service) == (0, 0) => candidates.push(route),
            libc::RT_TABLE_MAIN | libc::RT_TABLE_LOCAL => return None,
            _ => {}
        }
    }
    let get_rank =
        |route: &&Route| (u8::MAX - route.destination.prefix_len(), get_u32(&route.attributes, RTA_PRIORITY));
    candidates.into_iter().min_by_key(get_rank).filter(|route| {
        // A route to this one address is the operator's own choice.
        route.destination != IpNet::from(peer)
            && route.header.kind == libc::RTN_UNICAST
            && route.header.flags & UNUSABLE_FLAGS == 0
    })
}

fn dump_objects(socket: &NetlinkSocket, kind: u16) -> io::Result<Vec<(RouteHeader, Attributes)>> {
    let bodies = socket.exchange_request(kind, libc::NLM_F_DUMP, RouteHeader::default().as_bytes())?;
    let decode_body = |body: &Vec<u8>| {
        let (header, attributes) = decode_prefix(body)?;
        Ok((header, decode_attributes(attributes)?))
    };
    bodies.iter().map(decode_body).collect()
}

/// Whether a policy rule, such as a VPN's, ignores routes with short prefixes. A copy would escape it.
fn has_suppressing_rule(socket: &NetlinkSocket) -> io::Result<bool> {
    let rules = match dump_objects(socket, libc::RTM_GETRULE) {
        Err(error) if error.raw_os_error() == Some(libc::EOPNOTSUPP) => return Ok(false),
        result => result?,
    };
    Ok(rules
        .iter()
        .any(|(_, rule)| get_u32(rule, FRA_SUPPRESS_PREFIXLEN).is_some_and(|bits| bits != u32::MAX)))
}

/// Makes the routes of `owner` those to `peers`. After a failure it continues, and returns the first error.
pub(crate) fn update_routes(owner: RouteOwner, peers: &BTreeSet<IpAddr>) -> io::Result<()> {
    let socket = NetlinkSocket::open(None)?;
    let objects = dump_objects(&socket, libc::RTM_GETROUTE)?.into_iter();
    let routes: Vec<_> = objects.filter_map(|(header, attributes)| Route::new(header, attributes)).collect();
    let is_suppressed = !peers.is_empty() && has_suppressing_rule(&socket)?;
    let copies = (peers.iter().filter(|_| !is_suppressed))
        .filter_map(|&peer| Some(find_original(&routes, peer)?.create_copy(peer, owner)))
        .collect::<io::Result<Vec<_>>>()?;
    let is_own = |route: &&Route| {
        route.header.protocol == owner as u8
            && route.header.table == libc::RT_TABLE_MAIN
            && get_u32(&route.attributes, RTA_PRIORITY) == Some(owner as u32)
    };
    let existing: Vec<_> = routes.iter().filter(is_own).collect();
    let mut result = Ok(());
    for route in existing.iter().filter(|route| !copies.iter().any(|copy| copy.is_equivalent(route))) {
        let outcome = socket.exchange_request(libc::RTM_DELROUTE, libc::NLM_F_ACK, &route.encode(false));
        result = result.and(outcome.map(drop));
    }
    for copy in copies.iter().filter(|copy| !existing.iter().any(|route| route.is_equivalent(copy))) {
        let flags = libc::NLM_F_ACK | libc::NLM_F_CREATE | libc::NLM_F_EXCL;
        result = result.and(socket.exchange_request(libc::RTM_NEWROUTE, flags, &copy.encode(true)).map(drop));
    }
    result
}

#[cfg(test)]
mod tests {
    use voldrain_fuzz::{fuzz_parser, mutate_bytes};

    use super::*;

    fn decode_route(bytes: &[u8]) -> Option<Route> {
        let (header, attributes) = decode_prefix(bytes).ok()?;
        Route::new(header, decode_attributes(attributes).ok()?)
    }

    #[test]
    fn copy_of_a_fuzzed_route_has_one_address_and_the_same_next_hops() {
        let samples =
            [(libc::AF_INET, "10.0.0.0/8"), (libc::AF_INET6, "fd00::/8")].map(|(family, network)| {
                let header = RouteHeader {
                    family: family as u8,
                    destination_bits: 8,
                    table: libc::RT_TABLE_MAIN,
                    kind: libc::RTN_UNICAST,
                    ..RouteHeader::default()
                };
                let metrics = encode_attributes(&[(RTAX_LOCK, vec![4, 0, 0, 0])].into());
                let attributes = [(libc::RTA_OIF, vec![2, 0, 0, 0]), (RTA_METRICS, metrics)].into();
                Route { header, destination: network.parse().unwrap(), attributes }.encode(true)
            });
        fuzz_parser(5000, samples.into(), mutate_bytes, |input| {
            let routes = [decode_route(input)?];
            let peer = routes[0].destination.addr();
            let original = find_original(&routes, peer)?;
            let copy =
                decode_route(&original.create_copy(peer, RouteOwner::Agent).ok()?.encode(true)).unwrap();
            assert!(copy.is_copy());
            assert_eq!(copy.destination, IpNet::from(peer));
            for kind in NEXT_HOP_ATTRIBUTES.iter().chain(&[RTA_NH_ID]) {
                assert_eq!(copy.attributes.get(kind), original.attributes.get(kind));
            }
            Some(original.encode(true))
        });
    }
}
