//! The ways in which a volume may be used.

use tonic::Status;

use super::VolumeCapability;
use super::volume_capability::access_mode::Mode;
use super::volume_capability::{self, MountVolume};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

impl FileSystem {
    pub fn parse(name: &str) -> Option<Self> {
        [Self::Ext4, Self::Xfs].into_iter().find(|file_system| file_system.get_name() == name)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }

    /// Returns the smallest volume on which mkfs creates it with a journal.
    pub fn get_min_size_bytes(self) -> u64 {
        match self {
            Self::Ext4 => 8 << 20,
            Self::Xfs => 300 << 20,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AccessType {
    Block,
    /// Raw block on several nodes, whose applications coordinate their writes.
    SharedBlock,
    Mount {
        file_system: FileSystem,
        flags: Vec<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub kind: AccessType,
    pub is_read_only: bool,
    /// One pod may use it.
    pub is_exclusive: bool,
}

impl Access {
    pub fn parse(capability: Option<&VolumeCapability>) -> Result<Self, Status> {
        let refuse = |message: String| Err(Status::invalid_argument(message));
        let Some(VolumeCapability { access_type: Some(access_type), access_mode: Some(access_mode) }) =
            capability
        else {
            return refuse("volume_capability is missing or incomplete".to_owned());
        };
        let mode = access_mode.mode();
        let is_single_node = matches!(
            mode,
            Mode::SingleNodeWriter
                | Mode::SingleNodeReaderOnly
                | Mode::SingleNodeSingleWriter
                | Mode::SingleNodeMultiWriter
        );
        let kind = match access_type {
            volume_capability::AccessType::Block(_) if is_single_node => AccessType::Block,
            volume_capability::AccessType::Block(_) if mode == Mode::MultiNodeMultiWriter => {
                AccessType::SharedBlock
            }
            volume_capability::AccessType::Mount(MountVolume { fs_type, mount_flags }) if is_single_node => {
                let name = if fs_type.is_empty() { "ext4" } else { fs_type };
                let Some(file_system) = FileSystem::parse(name) else {
                    return refuse(format!("the file system {name:?} is not supported: use ext4 or xfs"));
                };
                AccessType::Mount { file_system, flags: mount_flags.clone() }
            }
            _ => {
                return refuse(format!(
                    "the access mode {} is not supported: use ReadWriteOnce or ReadWriteOncePod, or ReadWriteMany \
                     with volumeMode Block",
                    mode.as_str_name()
                ));
            }
        };
        Ok(Self {
            kind,
            is_read_only: mode == Mode::SingleNodeReaderOnly,
            is_exclusive: mode == Mode::SingleNodeSingleWriter,
        })
    }

    pub fn is_shared(&self) -> bool {
        self.kind == AccessType::SharedBlock
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use voldrain_fuzz::{fuzz_parser, mutate_message};

    use super::*;
    use crate::csi::Empty;

    fn parse(access_type: volume_capability::AccessType, mode: Mode) -> Result<Access, Status> {
        let access_mode = Some(volume_capability::AccessMode { mode: mode.into() });
        Access::parse(Some(&VolumeCapability { access_type: Some(access_type), access_mode }))
    }

    #[test]
    fn only_raw_block_is_shared_between_nodes() {
        let mount = || volume_capability::AccessType::Mount(MountVolume::default());
        let block = || volume_capability::AccessType::Block(Empty {});
        assert!(parse(block(), Mode::MultiNodeMultiWriter).unwrap().is_shared());
        assert!(!parse(block(), Mode::SingleNodeWriter).unwrap().is_shared());
        assert!(!parse(mount(), Mode::SingleNodeMultiWriter).unwrap().is_shared());
        for mode in [
            Mode::MultiNodeMultiWriter,
            Mode::MultiNodeSingleWriter,
            Mode::MultiNodeReaderOnly,
            Mode::Unknown,
        ] {
            assert!(parse(mount(), mode).unwrap_err().message().contains(mode.as_str_name()));
        }
    }

    #[test]
    fn fuzzed_capabilities_share_only_raw_block() {
        let mount = MountVolume { fs_type: "xfs".into(), mount_flags: vec!["noatime".into()] };
        let samples =
            [volume_capability::AccessType::Mount(mount), volume_capability::AccessType::Block(Empty {})]
                .map(|access_type| {
                    let access_mode =
                        Some(volume_capability::AccessMode { mode: Mode::SingleNodeWriter.into() });
                    VolumeCapability { access_type: Some(access_type), access_mode }.encode_to_vec()
                });
        fuzz_parser(5000, samples.into(), mutate_message, |input| {
            let capability = VolumeCapability::decode(input).ok()?;
            let access = Access::parse(Some(&capability)).ok()?;
            assert_eq!(
                access.is_shared(),
                capability.access_mode.unwrap().mode().as_str_name().starts_with("MULTI_NODE")
            );
            assert!(
                !access.is_shared()
                    || matches!(capability.access_type, Some(volume_capability::AccessType::Block(_)))
            );
            Some(capability.encode_to_vec())
        });
    }
}
