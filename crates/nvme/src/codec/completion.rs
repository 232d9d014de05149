//! Completion queue entries and status codes.

use super::layout::{Field, define_layout};

/// The 15-bit status field: code in bits 0 to 7, code type in bits 8 to 10, Do Not Retry in bit 14.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Status(pub u16);

impl Status {
    pub const SUCCESS: Self = Self(0);
    pub const INVALID_OPCODE: Self = Self(0x01);
    pub const INVALID_FIELD: Self = Self(0x02);
    pub const INTERNAL_ERROR: Self = Self(0x06);
    pub const INVALID_NAMESPACE: Self = Self(0x0B);
    pub const COMMAND_SEQUENCE_ERROR: Self = Self(0x0C);
    pub const INVALID_DATA_LENGTH: Self = Self(0x0F);
    pub const LBA_OUT_OF_RANGE: Self = Self(0x80);
    pub const EVENT_REQUEST_LIMIT_EXCEEDED: Self = Self(0x105);
    pub const CONNECT_CONTROLLER_BUSY: Self = Self(0x181);
    pub const CONNECT_INVALID_PARAMETERS: Self = Self(0x182);
    pub const CONNECT_INVALID_HOST: Self = Self(0x184);
    pub const AUTHENTICATION_REQUIRED: Self = Self(0x191);
    pub const UNRECOVERED_READ_ERROR: Self = Self(0x281);
    /// Linux submits the command again, without disabling the path or counting a retry.
    pub const INTERNAL_PATH_ERROR: Self = Self(0x300);
    pub const ANA_INACCESSIBLE: Self = Self(0x302);

    const DO_NOT_RETRY: u16 = 0x4000;

    #[must_use]
    pub const fn with_do_not_retry(self) -> Self {
        Self(self.0 | Self::DO_NOT_RETRY)
    }

    /// Returns the code and its type without the flags, for comparison with the constants.
    pub const fn get_code(self) -> Self {
        Self(self.0 & 0x7FF)
    }

    pub const fn is_success(self) -> bool {
        self.get_code().0 == 0
    }

    pub const fn has_do_not_retry(self) -> bool {
        self.0 & Self::DO_NOT_RETRY != 0
    }

    /// Whether the command may succeed on another path. Includes the ANA statuses.
    pub const fn is_path_error(self) -> bool {
        self.0 & 0x700 == 0x300
    }
}

impl std::fmt::Display for Status {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = match self.get_code() {
            Self::SUCCESS => "success",
            Self::INVALID_OPCODE => "invalid opcode",
            Self::INVALID_FIELD => "invalid field",
            Self::INVALID_NAMESPACE => "invalid namespace",
            Self::LBA_OUT_OF_RANGE => "LBA out of range",
            Self::CONNECT_CONTROLLER_BUSY => "controller busy",
            Self::CONNECT_INVALID_PARAMETERS => "invalid connect parameters",
            Self::CONNECT_INVALID_HOST => "host not allowed",
            Self::AUTHENTICATION_REQUIRED => "authentication required",
            Self::UNRECOVERED_READ_ERROR => "unrecovered read error",
            Self::INTERNAL_PATH_ERROR => "internal path error",
            Self::ANA_INACCESSIBLE => "path inaccessible",
            _ => "status",
        };
        write!(formatter, "{name} ({:#06x})", self.0)
    }
}

impl std::fmt::Debug for Status {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, formatter)
    }
}

// Bit 0 on the wire is the phase tag, which fabrics do not use.
impl Field for Status {
    #[inline]
    fn read_field(bytes: &[u8]) -> Self {
        Self(u16::read_field(bytes) >> 1)
    }

    #[inline]
    fn write_field(&self, bytes: &mut [u8]) {
        (self.0 << 1).write_field(bytes);
    }
}

define_layout! {
    /// A completion queue entry.
    #[derive(Copy)]
    pub struct Completion[16] {
        /// Dwords 0 and 1.
        result: u64 = [0..8],
        queue_head: u16 = [8..10],
        queue_id: u16 = [10..12],
        command_id: u16 = [12..14],
        status: Status = [14..16],
    }
}

/// Set in the result of Connect, above the controller identifier, when the queue must authenticate.
pub const CONNECT_AUTHENTICATION_REQUIRED: u64 = 1 << 17;

/// An asynchronous event. Reading its log page without `retain_event` enables the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    AnaChanged,
    NamespacesChanged,
    DiscoveryChanged,
}

impl Notice {
    pub const ALL: [Self; 3] = [Self::AnaChanged, Self::NamespacesChanged, Self::DiscoveryChanged];

    /// Returns the result of the Asynchronous Event Request that reports this notice.
    pub const fn to_result(self) -> u64 {
        match self {
            Self::AnaChanged => 0x000C_0302,
            Self::NamespacesChanged => 0x0004_0002,
            Self::DiscoveryChanged => 0x0070_F002,
        }
    }

    pub fn from_result(result: u64) -> Option<Self> {
        Self::ALL.into_iter().find(|notice| notice.to_result() == result & 0x00FF_FF07)
    }

    /// Returns the bit of this notice in OAES and in [`super::feature::EVENT_CONFIGURATION`].
    pub const fn get_mask(self) -> u32 {
        match self {
            Self::AnaChanged => 1 << 11,
            Self::NamespacesChanged => 1 << 8,
            Self::DiscoveryChanged => 1 << 31,
        }
    }
}
