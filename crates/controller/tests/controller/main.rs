//! The controller on real sockets and stores.

mod activity;
mod api;
mod config;
mod control_plane;
mod failover;
mod fixture;
mod security;
mod store_conformance;
mod store_damage;
mod store_etcd;
mod store_migration;
mod store_quota;
mod support;
