//! The ANA and discovery log pages. Encoders return the used bytes; the rest of a page is zeros.

use super::MalformedData;
use super::layout::{Field, define_layout};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AnaState {
    Optimized = 1,
    NonOptimized = 2,
    #[default]
    Inaccessible = 3,
    PersistentLoss = 4,
    Change = 0xF,
}

impl Field for AnaState {
    /// Reserved values read as `Inaccessible`.
    fn read_field(bytes: &[u8]) -> Self {
        match bytes[0] & 0xF {
            1 => Self::Optimized,
            2 => Self::NonOptimized,
            4 => Self::PersistentLoss,
            0xF => Self::Change,
            _ => Self::Inaccessible,
        }
    }

    fn write_field(&self, bytes: &mut [u8]) {
        bytes[0] = *self as u8;
    }
}

define_layout! {
    pub struct AnaLogHeader[16] {
        change_count: u64 = [0..8],
        group_count: u16 = [8..10],
    }
}

define_layout! {
    /// Precedes the `namespace_count` identifiers of one group.
    pub struct AnaGroupHeader[32] {
        group_id: u32 = [0..4],
        namespace_count: u32 = [4..8],
        change_count: u64 = [8..16],
        state: AnaState = [16..17],
    }
}

/// The ANA state of one namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnaEntry {
    pub nsid: u32,
    pub group_id: u32,
    pub state: AnaState,
}

/// `entries` must ascend by `nsid`, and those of one group must have one state.
pub fn encode_ana_log(change_count: u64, entries: impl Iterator<Item = AnaEntry>) -> Vec<u8> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|entry| entry.group_id);
    let groups = entries.chunk_by(|left, right| left.group_id == right.group_id);
    let mut bytes = Vec::with_capacity(AnaLogHeader::SIZE + entries.len() * (AnaGroupHeader::SIZE + 4));
    bytes.extend(AnaLogHeader { change_count, group_count: groups.clone().count() as u16 }.encode());
    for group in groups {
        let (AnaEntry { group_id, state, .. }, namespace_count) = (group[0], group.len() as u32);
        bytes.extend(AnaGroupHeader { group_id, namespace_count, change_count, state }.encode());
        bytes.extend(group.iter().flat_map(|entry| entry.nsid.to_le_bytes()));
    }
    bytes
}

/// Returns one entry for each namespace of each group.
pub fn decode_ana_log(bytes: &[u8]) -> Result<Vec<AnaEntry>, MalformedData> {
    let header = AnaLogHeader::decode(bytes)?;
    let mut rest = &bytes[AnaLogHeader::SIZE..];
    let mut entries = Vec::new();
    for _ in 0..header.group_count {
        let AnaGroupHeader { group_id, namespace_count, state, .. } = AnaGroupHeader::decode(rest)?;
        let (nsids, next_groups) = rest[AnaGroupHeader::SIZE..]
            .split_at_checked((namespace_count as usize).saturating_mul(4))
            .ok_or(MalformedData("ANA group descriptor"))?;
        entries.extend(nsids.chunks_exact(4).map(|nsid| AnaEntry {
            nsid: u32::read_field(nsid),
            group_id,
            state,
        }));
        rest = next_groups;
    }
    Ok(entries)
}

/// The `DiscoveryEntry::transport_type` of NVMe/TCP.
pub const TRANSPORT_TCP: u8 = 3;
/// The `DiscoveryEntry::subsystem_type` of a subsystem with namespaces.
pub const SUBSYSTEM_NVM: u8 = 2;

define_layout! {
    /// Precedes the `record_count` entries of the discovery log.
    pub struct DiscoveryHeader[1024] {
        generation: u64 = [0..8],
        record_count: u64 = [8..16],
    }
}

define_layout! {
    pub struct DiscoveryEntry[1024] {
        transport_type: u8 = [0..1],
        /// 1 for IPv4, 2 for IPv6.
        address_family: u8 = [1..2],
        subsystem_type: u8 = [2..3],
        transport_requirements: u8 = [3..4],
        port_id: u16 = [4..6],
        controller_id: u16 = [6..8],
        max_admin_queue_size: u16 = [8..10],
        /// The TCP port in decimal.
        service: String = [32..64; b' '],
        subsystem_nqn: String = [256..512],
        address: String = [512..768; b' '],
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiscoveryLog {
    pub generation: u64,
    pub entries: Vec<DiscoveryEntry>,
}

impl DiscoveryLog {
    pub fn encode(&self) -> Vec<u8> {
        let header = DiscoveryHeader { generation: self.generation, record_count: self.entries.len() as u64 };
        let mut bytes = header.encode().to_vec();
        for entry in &self.entries {
            bytes.extend(entry.encode());
        }
        bytes
    }

    /// Fails if `bytes` holds fewer entries than its header states.
    pub fn decode(bytes: &[u8]) -> Result<Self, MalformedData> {
        let DiscoveryHeader { generation, record_count } = DiscoveryHeader::decode(bytes)?;
        let records = bytes[DiscoveryHeader::SIZE..].chunks_exact(DiscoveryEntry::SIZE);
        if (records.len() as u64) < record_count {
            return Err(MalformedData("discovery log"));
        }
        let entries =
            records.take(record_count as usize).map(DiscoveryEntry::decode).collect::<Result<_, _>>()?;
        Ok(Self { generation, entries })
    }
}
