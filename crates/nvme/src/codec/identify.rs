//! The data of Identify.

use uuid::Uuid;

use super::MalformedData;
use super::layout::{Field, define_layout};

/// The size of every Identify data structure.
pub const IDENTIFY_BYTES: usize = 4096;

/// The bit of `IdentifyController::multipath_capabilities` that offers ANA.
pub const MULTIPATH_ANA: u8 = 1 << 3;
/// Bits of `IdentifyController::optional_commands`.
pub const SUPPORTS_DATASET_MANAGEMENT: u16 = 1 << 2;
pub const SUPPORTS_WRITE_ZEROES: u16 = 1 << 3;

const UUID_DESCRIPTOR_TYPE: u8 = 3;

define_layout! {
    /// Identify Controller. Each comment gives the field's name in the specification.
    pub struct IdentifyController[4096] {
        serial_number: String = [4..24; b' '],
        model_number: String = [24..64; b' '],
        firmware_revision: String = [64..72; b' '],
        /// CMIC
        multipath_capabilities: u8 = [76..77],
        /// MDTS: the base 2 logarithm of the largest transfer in 4 KiB pages. 0 is unlimited.
        max_transfer_shift: u8 = [77..78],
        controller_id: u16 = [78..80],
        version: u32 = [80..84],
        /// OAES
        supported_notices: u32 = [92..96],
        /// CTRATT
        attributes: u32 = [96..100],
        /// CNTRLTYPE: 1 for I/O, 2 for discovery.
        controller_type: u8 = [111..112],
        /// LPA
        log_page_attributes: u8 = [261..262],
        /// KAS, in units of 100 ms.
        keep_alive_granularity: u16 = [320..322],
        /// ANATT
        ana_transition_seconds: u8 = [342..343],
        /// ANACAP
        ana_capabilities: u8 = [343..344],
        /// ANAGRPMAX
        max_ana_group_id: u32 = [344..348],
        /// NANAGRPID
        ana_group_count: u32 = [348..352],
        /// SQES
        command_sizes: u8 = [512..513],
        /// CQES
        completion_sizes: u8 = [513..514],
        /// MAXCMD
        max_command_count: u16 = [514..516],
        /// NN
        max_nsid: u32 = [516..520],
        /// ONCS
        optional_commands: u16 = [520..522],
        /// VWC: if bit 0 is set, a write is durable only after a Flush.
        volatile_write_cache: u8 = [525..526],
        /// SGLS
        sgl_support: u32 = [536..540],
        /// MNAN
        max_namespace_count: u32 = [540..544],
        subsystem_nqn: String = [768..1024],
        /// IOCCSZ, in units of 16 bytes, the command included.
        command_capsule_units: u32 = [1792..1796],
        /// IORCSZ, in units of 16 bytes.
        response_capsule_units: u32 = [1796..1800],
        /// MSDBD
        max_data_descriptor_count: u8 = [1803..1804],
    }
}

impl IdentifyController {
    /// Returns the largest write that fits in the capsule of an I/O command.
    pub fn get_capsule_data_bytes(&self) -> usize {
        (self.command_capsule_units as usize * 16).saturating_sub(64)
    }

    /// Returns `None` if transfers are unlimited.
    pub fn get_max_transfer_bytes(&self) -> Option<u64> {
        (1..48).contains(&self.max_transfer_shift).then(|| 4096 << self.max_transfer_shift)
    }

    /// Returns the largest size of the ANA log.
    pub fn get_ana_log_bytes(&self) -> u64 {
        16 + 32 * u64::from(self.ana_group_count) + 4 * u64::from(self.max_namespace_count)
    }
}

define_layout! {
    /// Identify Namespace. It is all zeros for an inactive namespace.
    pub struct IdentifyNamespace[4096] {
        /// NSZE
        size_blocks: u64 = [0..8],
        /// NCAP
        capacity_blocks: u64 = [8..16],
        /// NUSE
        used_blocks: u64 = [16..24],
        /// NSFEAT
        features: u8 = [24..25],
        /// FLBAS: bits 0 to 3 index `block_formats`.
        selected_format: u8 = [26..27],
        /// NMIC
        multipath_capabilities: u8 = [30..31],
        /// DLFEAT
        deallocation_features: u8 = [33..34],
        /// NAWUN, in blocks minus 1, like the next five fields.
        atomic_write_blocks: u16 = [34..36],
        /// NAWUPF
        power_fail_atomic_write_blocks: u16 = [36..38],
        /// NABSN
        atomic_boundary_blocks: u16 = [40..42],
        /// NABSPF
        power_fail_atomic_boundary_blocks: u16 = [44..46],
        /// NPWG
        preferred_write_granularity: u16 = [64..66],
        /// NPWA
        preferred_write_alignment: u16 = [66..68],
        /// ANAGRPID
        ana_group_id: u32 = [92..96],
        /// LBAF: bits 16 to 23 hold the base 2 logarithm of the block size.
        block_formats: [u32; 16] = [128..192],
        /// The start of the vendor-specific area. A voldrain target stores the volume's name here.
        volume_name: String = [384..640],
    }
}

impl IdentifyNamespace {
    /// Returns `None` for an inactive namespace or a block size outside 512 bytes to 64 KiB.
    pub fn get_block_size(&self) -> Option<u32> {
        let shift = self.block_formats[usize::from(self.selected_format & 0xF)] >> 16 & 0xFF;
        (9..=16).contains(&shift).then(|| 1 << shift)
    }
}

/// Encodes the first 1,024 of `nsids`, for the active list and the changed namespace log.
pub fn encode_namespace_list(nsids: impl IntoIterator<Item = u32>) -> Vec<u8> {
    let mut bytes: Vec<u8> = nsids.into_iter().take(IDENTIFY_BYTES / 4).flat_map(u32::to_le_bytes).collect();
    bytes.resize(IDENTIFY_BYTES, 0);
    bytes
}

pub fn decode_namespace_list(bytes: &[u8]) -> Vec<u32> {
    bytes.chunks_exact(4).map(u32::read_field).take_while(|nsid| *nsid != 0).collect()
}

/// Encodes a namespace descriptor list that holds only `uuid`.
pub fn encode_namespace_uuid(uuid: Uuid) -> Vec<u8> {
    let mut bytes = [&[UUID_DESCRIPTOR_TYPE, 16, 0, 0][..], uuid.as_bytes()].concat();
    bytes.resize(IDENTIFY_BYTES, 0);
    bytes
}

/// Finds the UUID in a namespace descriptor list.
pub fn decode_namespace_uuid(mut bytes: &[u8]) -> Result<Uuid, MalformedData> {
    while let Some((&[kind, length @ 1..=255, _, _], rest)) = bytes.split_first_chunk() {
        let Some((value, rest)) = rest.split_at_checked(length.into()) else { break };
        if kind == UUID_DESCRIPTOR_TYPE && length == 16 {
            return Ok(Uuid::read_field(value));
        }
        bytes = rest;
    }
    Err(MalformedData("namespace UUID descriptor"))
}
