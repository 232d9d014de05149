//! The names of volumes and nodes, which appear in URL paths and as command arguments.

/// Names of volumes, nodes and failure domains.
pub const MAX_NAME_BYTES: usize = 253;

/// Returns a message about `subject` if `name` is empty or has a character that a name may not have.
pub fn check_name_characters(subject: &str, name: &str) -> Result<(), String> {
    let is_valid = name.starts_with(char::is_alphanumeric)
        && name.chars().all(|character| character.is_alphanumeric() || "-_.:@+".contains(character));
    if is_valid {
        return Ok(());
    }
    Err(format!(
        "the {subject} {name:?} must start with a letter or digit, and contain only letters, digits and - _ . : @ +"
    ))
}
