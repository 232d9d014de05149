//! What a node reports about its TLS files.

use voldrain_schema::define_schema;

use crate::control;

define_schema! {
    message CredentialStatus for control::CredentialStatus {
        1 => valid_from_ms: u64,
        2 => expires_at_ms: u64,
        3 => issuer: Option<Authority>,
        4 => trusted_keys: Vec<Bytes>,
        5 => load_error: Option<String>,
    }

    message Authority for control::Authority {
        1 => subject: String,
        2 => public_key: Bytes,
        3 => expires_at_ms: u64,
    }
}
