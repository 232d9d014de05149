//! DH-HMAC-CHAP authentication of a host, with the NULL Diffie-Hellman group.
//!
//! Every queue whose Connect result has [`crate::codec::CONNECT_AUTHENTICATION_REQUIRED`] runs one
//! transaction before any other command:
//!
//! 1. Authentication Send with [`Transaction::encode_negotiation`] in the capsule.
//! 2. Authentication Receive of [`MAX_MESSAGE_BYTES`], which returns the challenge.
//! 3. Authentication Send with the result of [`Transaction::answer_challenge`].
//! 4. Authentication Receive, whose data goes to [`Transaction::check_outcome`].
//!
//! The target is not authenticated to the host, and the connection is not encrypted.

mod secret;

use ring::hmac;

use crate::codec::layout::define_layout;
use secret::find_algorithm;
pub use secret::{Secret, SecretError};

/// The length to request in Authentication Receive.
pub const MAX_MESSAGE_BYTES: u32 = 4096;

// The message type in the low byte and the message identifier in the high byte.
const NEGOTIATE: u16 = 0x0000;
const CHALLENGE: u16 = 0x0101;
const REPLY: u16 = 0x0201;
const SUCCESS: u16 = 0x0301;
const FAILURE: u16 = 0xF100;

const PROTOCOL_DH_HMAC_CHAP: u8 = 1;
const NULL_GROUP: u8 = 0;
const NEGOTIATION_HEADER_BYTES: usize = 8;
const PROTOCOL_DESCRIPTOR_BYTES: usize = 64;

/// Why a transaction failed. The discriminant is the explanation code of the failure message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuthenticationError {
    #[error("the secret does not match")]
    Failed = 1,
    #[error("the peer does not offer DH-HMAC-CHAP")]
    ProtocolUnusable = 2,
    #[error("secure channel concatenation is not supported")]
    ConcatenationUnsupported = 3,
    #[error("no common hash function")]
    HashUnusable = 4,
    #[error("only the NULL Diffie-Hellman group is supported")]
    GroupUnusable = 5,
    #[error("malformed authentication message")]
    IncorrectPayload = 6,
    #[error("unexpected authentication message")]
    IncorrectMessage = 7,
}

use AuthenticationError::*;

define_layout! {
    /// The start of every message. Negotiation and failure messages use only its first 8 bytes.
    pub struct MessageHeader[16] {
        kind: u16 = [0..2],
        transaction_id: u16 = [4..6],
        /// The hash length, the secure channel mode of a negotiation, or the reason of a failure.
        length: u8 = [6..7],
        /// The protocol count of a negotiation, or the explanation of a failure.
        detail: u8 = [7..8],
        /// The hash of a challenge. In a reply, 1 asks the target to authenticate too.
        hash_id: u8 = [8..9],
        group_id: u8 = [9..10],
        public_key_length: u16 = [10..12],
        sequence_number: u32 = [12..16],
    }
}

/// Parses a message of the expected `kind`, or returns the error that a failure message carries.
fn parse_message(message: &[u8], kind: u16) -> Result<(MessageHeader, &[u8]), AuthenticationError> {
    let header = MessageHeader::decode(message).map_err(|_| IncorrectPayload)?;
    if header.kind == FAILURE {
        let errors =
            [ProtocolUnusable, ConcatenationUnsupported, HashUnusable, GroupUnusable, IncorrectPayload];
        return Err(errors.into_iter().find(|error| *error as u8 == header.detail).unwrap_or(Failed));
    }
    if header.kind != kind {
        return Err(IncorrectMessage);
    }
    Ok((header, &message[MessageHeader::SIZE..]))
}

/// The parameters of one authentication. The NQNs are those of the queue's Connect.
#[derive(Clone, Copy, Debug)]
pub struct Transaction<'a> {
    /// Chosen by the host.
    pub id: u16,
    pub secret: &'a Secret,
    pub host_nqn: &'a str,
    pub subsystem_nqn: &'a str,
}

impl Transaction<'_> {
    /// Returns the host's first message, which offers SHA-256, SHA-384 and SHA-512.
    pub fn encode_negotiation(&self) -> Vec<u8> {
        let header =
            MessageHeader { kind: NEGOTIATE, transaction_id: self.id, detail: 1, ..Default::default() };
        let mut message = header.encode()[..NEGOTIATION_HEADER_BYTES].to_vec();
        message.extend([PROTOCOL_DH_HMAC_CHAP, 0, 3, 1, 1, 2, 3]);
        message.resize(NEGOTIATION_HEADER_BYTES + PROTOCOL_DESCRIPTOR_BYTES, NULL_GROUP);
        message
    }

    /// Returns the host's reply to the target's `challenge` message.
    pub fn answer_challenge(&self, challenge: &[u8]) -> Result<Vec<u8>, AuthenticationError> {
        let (key, input, length) = self.prepare_response(challenge)?;
        let header = MessageHeader { kind: REPLY, transaction_id: self.id, length, ..Default::default() };
        // The last field is the unused challenge to the target.
        Ok([&header.encode(), hmac::sign(&key, &input).as_ref(), &vec![0; length.into()]].concat())
    }

    /// Checks the target's last message.
    pub fn check_outcome(&self, message: &[u8]) -> Result<(), AuthenticationError> {
        let (header, _) = parse_message(message, SUCCESS)?;
        if header.transaction_id == self.id { Ok(()) } else { Err(IncorrectPayload) }
    }

    /// Verifies the host's `reply` to `challenge` in constant time, and returns the success message.
    pub fn verify_reply(&self, challenge: &[u8], reply: &[u8]) -> Result<Vec<u8>, AuthenticationError> {
        let (key, input, length) = self.prepare_response(challenge)?;
        let (header, body) = parse_message(reply, REPLY)?;
        let response = body.get(..length.into()).ok_or(IncorrectPayload)?;
        if header.transaction_id != self.id || header.length != length {
            return Err(IncorrectPayload);
        }
        hmac::verify(&key, &input, response).map_err(|_| Failed)?;
        // The target has no secret of its own with which to answer a challenge.
        if header.hash_id != 0 {
            return Err(ProtocolUnusable);
        }
        Ok(MessageHeader { kind: SUCCESS, transaction_id: self.id, length, ..Default::default() }
            .encode()
            .to_vec())
    }

    /// Returns the HMAC key, the HMAC input and the length of the response to `challenge`.
    fn prepare_response(&self, challenge: &[u8]) -> Result<(hmac::Key, Vec<u8>, u8), AuthenticationError> {
        let (header, body) = parse_message(challenge, CHALLENGE)?;
        let algorithm = find_algorithm(header.hash_id).ok_or(HashUnusable)?;
        if header.group_id != NULL_GROUP {
            return Err(GroupUnusable);
        }
        let length = algorithm.digest_algorithm().output_len();
        if header.transaction_id != self.id || usize::from(header.length) != length {
            return Err(IncorrectPayload);
        }
        let input = [
            body.get(..length).ok_or(IncorrectPayload)?,
            &header.sequence_number.to_le_bytes(),
            &self.id.to_le_bytes(),
            b"\0HostHost",
            self.host_nqn.as_bytes(),
            b"\0",
            self.subsystem_nqn.as_bytes(),
        ];
        Ok((self.secret.derive_key(algorithm, self.host_nqn), input.concat(), header.length))
    }
}

/// Returns the transaction identifier of `message`, or 0 if it is truncated.
pub fn get_transaction_id(message: &[u8]) -> u16 {
    message.get(4..6).map_or(0, |id| u16::from_le_bytes([id[0], id[1]]))
}

/// Returns the target's challenge for the host's `negotiation`. `nonce` must be unpredictable and
/// `sequence_number` must not be 0.
pub fn create_challenge(
    negotiation: &[u8],
    nonce: &[u8; 64],
    sequence_number: u32,
) -> Result<Vec<u8>, AuthenticationError> {
    let (request, _) = parse_message(negotiation, NEGOTIATE)?;
    if request.length != 0 {
        return Err(ConcatenationUnsupported);
    }
    let descriptor = negotiation[NEGOTIATION_HEADER_BYTES..]
        .chunks_exact(PROTOCOL_DESCRIPTOR_BYTES)
        .take(request.detail.into())
        .find(|descriptor| descriptor[0] == PROTOCOL_DH_HMAC_CHAP)
        .ok_or(ProtocolUnusable)?;
    let (hash_id, algorithm) = descriptor[4..34]
        .iter()
        .take(descriptor[2].into())
        .find_map(|hash_id| Some((*hash_id, find_algorithm(*hash_id)?)))
        .ok_or(HashUnusable)?;
    if !descriptor[34..].iter().take(descriptor[3].into()).any(|group_id| *group_id == NULL_GROUP) {
        return Err(GroupUnusable);
    }
    let length = algorithm.digest_algorithm().output_len();
    let header = MessageHeader {
        kind: CHALLENGE,
        transaction_id: request.transaction_id,
        length: length as u8,
        hash_id,
        sequence_number,
        ..Default::default()
    };
    Ok([&header.encode(), &nonce[..length]].concat())
}

/// Returns the target's failure message.
pub fn encode_failure(transaction_id: u16, error: AuthenticationError) -> Vec<u8> {
    MessageHeader { kind: FAILURE, transaction_id, length: 1, detail: error as u8, ..Default::default() }
        .encode()
        .to_vec()
}
