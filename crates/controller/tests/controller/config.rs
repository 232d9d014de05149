//! Flags, the configuration file and refusals at start.

use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use voldrain_controller::store::{Backend, EmbeddedBackend, Write};
use voldrain_controller::{Config, RunArgs, Settings, StoreConfig};

use crate::store_conformance::{build_standby, win_election};
use crate::support::*;

fn load_config(directory: &TempDir, text: &str, settings: Settings) -> anyhow::Result<Config> {
    let config_file = directory.path().join("controller.toml");
    std::fs::write(&config_file, text).unwrap();
    RunArgs { config_file: Some(config_file), settings }.load_config()
}

#[test]
fn flags_override_a_file_with_crlf_and_a_byte_order_mark() {
    let directory = TempDir::new().unwrap();
    let text = "\u{feff}name = \"from-file\"\r\n\r\ndata_dir = \"data\"\r\nleader_timeout = \"3s\"\r\n";
    let settings = Settings { name: Some("from-flag".to_owned()), ..Settings::default() };
    let config = load_config(&directory, text, settings).unwrap();
    assert_eq!((config.name.as_str(), config.leader_timeout), ("from-flag", Duration::from_secs(3)));
    assert!(
        matches!(config.store, StoreConfig::Embedded { data_directory } if data_directory == directory.path().join("data"))
    );
}

#[test]
fn rebuild_after_flag_overrides_the_file_and_reaches_the_policy() {
    let directory = TempDir::new().unwrap();
    let text = "data_dir = \"a\"\nrebuild_after = \"7s\"\n[policy]\nwave_window = \"1s\"";
    for (rebuild_after, expected_seconds) in [(None, 7), (Some(Duration::from_secs(9)), 9)] {
        let config =
            load_config(&directory, text, Settings { rebuild_after, ..Settings::default() }).unwrap();
        assert_eq!(config.policy.rebuild_after.as_secs(), expected_seconds);
    }
}

#[test]
fn invalid_settings_are_refused_with_their_cause() {
    let directory = TempDir::new().unwrap();
    for (text, expected) in [
        ("", "needs data_dir"),
        ("data_directory = \"a\"", "unknown field `data_directory`"),
        ("data_dir = \"a\"\n[policy]\nunknown = 1", "unknown field `unknown`"),
        ("data_dir = \"a\"\n[policy]\nrebuild_timeout = \"7s\"", "unknown field `rebuild_timeout`"),
        ("data_dir = \"a\"\n[policy.mechanisms]\npacing = false", "unknown field `mechanisms`"),
        ("data_dir = \"a\"\napi_listen = \"0.0.0.0:7400\"", "without credentials"),
        ("data_dir = \"a\"\nnode_listen = \"[::]:7401\"", "without credentials"),
        ("data_dir = \"a\"\nleader_timeout = \"0s\"", "leader_timeout is 0ns"),
        ("data_dir = \"a\"\netcd_endpoints = [\"http://localhost:2379\"]", "store is not \"etcd\""),
        ("data_dir = \"a\"\n[policy.pacing]\nmax_window = 1", "policy.pacing.max_window is 1"),
        ("store = \"etcd\"\netcd_user = \"a\"", "must be set together"),
    ] {
        let message = load_config(&directory, text, Settings::default()).unwrap_err().to_string();
        assert!(message.contains(expected), "{text:?} gave {message:?}");
    }
}

#[test]
fn second_controller_on_a_data_directory_is_refused() {
    let directory = TempDir::new().unwrap();
    let _controller = TestController::start(build_settings(directory.path())).unwrap();
    let error = TestController::start(build_settings(directory.path())).err().unwrap();
    assert!(error.to_string().contains("another controller is using"), "{error}");
}

#[tokio::test]
async fn undecodable_record_stops_the_controller_and_is_named() {
    let directory = TempDir::new().unwrap();
    let backend: Arc<dyn Backend> = Arc::new(EmbeddedBackend::open(directory.path()).unwrap());
    let (leader, _) = win_election(&mut build_standby(&backend, "writer")).await;
    leader
        .commit_writes(vec![Write { key: "volume/1".to_owned(), value: Some(vec![0xff; 8].into()) }])
        .await
        .unwrap();
    drop((leader, backend));
    let controller = TestController::start(build_settings(directory.path())).unwrap();
    wait_until("the controller to fail", async || controller.has_failed().then_some(())).await;
    let error = controller.stop().unwrap_err();
    assert!(error.to_string().contains("cannot load the record \"volume/1\""), "{error}");
}
