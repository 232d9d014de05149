//! The fields of etcd's v3 gRPC messages that the backend uses. They are declared here rather than
//! generated, so that a build needs no `protoc`. The tags are those of etcd's `rpc.proto`.

use bytes::Bytes;
use prost::{Message, Oneof};

pub const RANGE_METHOD: &str = "/etcdserverpb.KV/Range";
pub const TRANSACTION_METHOD: &str = "/etcdserverpb.KV/Txn";
pub const COMPACT_METHOD: &str = "/etcdserverpb.KV/Compact";
pub const LEASE_GRANT_METHOD: &str = "/etcdserverpb.Lease/LeaseGrant";
pub const LEASE_REVOKE_METHOD: &str = "/etcdserverpb.Lease/LeaseRevoke";
pub const LEASE_READ_METHOD: &str = "/etcdserverpb.Lease/LeaseTimeToLive";
pub const STATUS_METHOD: &str = "/etcdserverpb.Maintenance/Status";
pub const MEMBER_LIST_METHOD: &str = "/etcdserverpb.Cluster/MemberList";
pub const AUTHENTICATE_METHOD: &str = "/etcdserverpb.Auth/Authenticate";

/// The texts of etcd's `rpctypes/error.go`. Other errors share their status codes.
pub const NO_SPACE_ERROR: &str = "etcdserver: mvcc: database space exceeded";
pub const LEASE_EXISTS_ERROR: &str = "etcdserver: lease already exists";
pub const LEASE_NOT_FOUND_ERROR: &str = "etcdserver: requested lease not found";

pub const COMPARE_TARGET_VERSION: i32 = 0;
pub const COMPARE_TARGET_VALUE: i32 = 3;

#[derive(Clone, Message)]
pub struct ResponseHeader {
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct RangeRequest {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub range_end: String,
    #[prost(int64, tag = "3")]
    pub limit: i64,
    #[prost(int64, tag = "4")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub has_more: bool,
}

#[derive(Clone, Message)]
pub struct PutRequest {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct DeleteRequest {
    #[prost(string, tag = "1")]
    pub key: String,
}

#[derive(Clone, Oneof)]
pub enum Operation {
    #[prost(message, tag = "1")]
    Range(RangeRequest),
    #[prost(message, tag = "2")]
    Put(PutRequest),
    #[prost(message, tag = "3")]
    Delete(DeleteRequest),
}

#[derive(Clone, Message)]
pub struct OperationRequest {
    #[prost(oneof = "Operation", tags = "1, 2, 3")]
    pub operation: Option<Operation>,
}

#[derive(Clone, Message)]
pub struct OperationResponse {
    #[prost(message, optional, tag = "1")]
    pub range: Option<RangeResponse>,
}

/// Tests for equality, which is the default operator.
#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    pub target: i32,
    #[prost(string, tag = "3")]
    pub key: String,
    #[prost(int64, optional, tag = "4")]
    pub version: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = "7")]
    pub value: Option<Bytes>,
}

#[derive(Clone, Message)]
pub struct TransactionRequest {
    #[prost(message, repeated, tag = "1")]
    pub compares: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub operations: Vec<OperationRequest>,
}

#[derive(Clone, Message)]
pub struct TransactionResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub responses: Vec<OperationResponse>,
}

#[derive(Clone, Message)]
pub struct CompactionRequest {
    #[prost(int64, tag = "1")]
    pub revision: i64,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct AuthenticateRequest {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub password: String,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct AuthenticateResponse {
    #[prost(string, tag = "2")]
    pub token: String,
}

#[derive(Clone, Message)]
pub struct LeaseGrantRequest {
    #[prost(int64, tag = "1")]
    pub duration_seconds: i64,
    #[prost(int64, tag = "2")]
    pub id: i64,
}

/// `LeaseRevokeRequest` and `LeaseTimeToLiveRequest`.
#[derive(Clone, Message)]
pub struct LeaseRequest {
    #[prost(int64, tag = "1")]
    pub id: i64,
}

/// `LeaseTimeToLiveResponse`.
#[derive(Clone, Message)]
pub struct LeaseResponse {
    /// Zero if the lease does not exist.
    #[prost(int64, tag = "4")]
    pub granted_seconds: i64,
}

#[derive(Clone, Message)]
pub struct StatusResponse {
    #[prost(int64, tag = "3")]
    pub size_bytes: i64,
    #[prost(uint64, tag = "5")]
    pub raft_index: u64,
    /// Zero before etcd 3.6, and until 3.6.5 without `--quota-backend-bytes`. It is negative without a quota.
    #[prost(int64, tag = "12")]
    pub quota_bytes: i64,
}

#[derive(Clone, Message)]
pub struct ListedMember {
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct MemberListResponse {
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<ListedMember>,
}
