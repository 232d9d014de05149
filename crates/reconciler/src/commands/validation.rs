//! Checks of names, labels and sizes, and lookups by name.

use bytesize::ByteSize;
use voldrain_api::limits::check_limit;
use voldrain_api::{ApiError, ErrorKind, limits};
use voldrain_types::{BLOCK_SIZE, HostId, NodeId, VolumeId, check_name_characters};

use crate::Reconciler;

pub(crate) fn reject_argument<T>(message: String) -> Result<T, ApiError> {
    Err(ApiError::new(ErrorKind::InvalidArgument, message))
}

/// Quotes a string from a request, shortened to a length that suits a message.
pub(crate) fn quote_text(text: &str) -> String {
    format!("{:?}", &text[..text.floor_char_boundary(limits::MAX_NAME_BYTES)])
}

fn validate_text(subject: &str, text: &str, limit: usize) -> Result<(), ApiError> {
    check_limit(&format!("the length of the {subject} in bytes"), text.len(), limit)?;
    if text.trim().is_empty() {
        reject_argument(format!("the {subject} is empty"))
    } else if text.chars().any(char::is_control) || text.trim() != text {
        reject_argument(format!("the {subject} {text:?} has a control character or surrounding white space"))
    } else {
        Ok(())
    }
}

pub(crate) fn validate_name(subject: &str, name: &str) -> Result<(), ApiError> {
    validate_text(subject, name, limits::MAX_NAME_BYTES)?;
    check_name_characters(subject, name).or_else(reject_argument)
}

pub(crate) fn validate_label(label: &str) -> Result<(), ApiError> {
    validate_label_text("label", label)
}

/// Checks free text under the limits of a label.
pub(crate) fn validate_label_text(subject: &str, text: &str) -> Result<(), ApiError> {
    validate_text(subject, text, limits::MAX_LABEL_BYTES)
}

pub(crate) fn validate_host_nqn(nqn: &str) -> Result<(), ApiError> {
    validate_text("host NQN", nqn, limits::MAX_NQN_BYTES)?;
    if nqn.strip_prefix("nqn.").is_some_and(|rest| !rest.is_empty()) {
        return Ok(());
    }
    reject_argument(format!("the host NQN {nqn:?} must have a form such as nqn.2026-01.com.example:host-1"))
}

pub(crate) fn validate_size(size_bytes: u64) -> Result<(), ApiError> {
    if size_bytes > limits::MAX_VOLUME_SIZE_BYTES {
        let (size, limit) = (ByteSize(size_bytes), ByteSize(limits::MAX_VOLUME_SIZE_BYTES));
        return Err(ApiError::new(
            ErrorKind::LimitExceeded,
            format!("the size is {size}, and the limit is {limit}"),
        ));
    }
    if size_bytes == 0 || !size_bytes.is_multiple_of(BLOCK_SIZE as u64) {
        return reject_argument(format!(
            "the size of {size_bytes} bytes is not a positive multiple of {BLOCK_SIZE}"
        ));
    }
    Ok(())
}

impl Reconciler {
    pub(crate) fn find_node(&self, name: &str) -> Result<NodeId, ApiError> {
        let id = self.node_names.get(name).copied();
        id.ok_or_else(|| ApiError::new(ErrorKind::NotFound, format!("node {} not found", quote_text(name))))
    }

    /// Resolves a non-empty list of names, in order and without repetitions.
    pub(crate) fn find_nodes(&self, names: &[String]) -> Result<Vec<NodeId>, ApiError> {
        check_limit("the number of nodes", names.len(), limits::MAX_NODES_PER_REQUEST)?;
        if names.is_empty() {
            return reject_argument("the list of nodes is empty".into());
        }
        let mut ids = Vec::with_capacity(names.len());
        for name in names {
            let id = self.find_node(name)?;
            if !ids.contains(&id) {
                ids.push(id);
            }
        }
        Ok(ids)
    }

    pub(crate) fn find_host(&self, nqn: &str) -> Result<HostId, ApiError> {
        let id = self.host_names.get(nqn).copied();
        id.ok_or_else(|| ApiError::new(ErrorKind::NotFound, format!("host {} not found", quote_text(nqn))))
    }

    /// `name` may be `NAME=UUID`, which matches no other volume of that name.
    pub(crate) fn find_volume(&self, name: &str) -> Result<VolumeId, ApiError> {
        let id = match name.split_once('=') {
            None => self.volume_names.get(name).copied(),
            Some((name, uuid)) => (self.volume_names.get(name).copied())
                .filter(|id| uuid.parse() == Ok(self.volumes[id].get_record().uuid)),
        };
        id.ok_or_else(|| ApiError::new(ErrorKind::NotFound, format!("volume {} not found", quote_text(name))))
    }
}
