//! A host's record.

use voldrain_schema::define_schema;

define_schema! {
    message HostRecord for crate::HostRecord {
        1 => id: u32,
        2 => host_nqn: String,
        3 => subsystem_nqn: String,
        4 => secret: Option<String>,
        5 => last_nsid: u32,
    }
}
