//! An etcd cluster of real processes on loopback.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use voldrain_cluster::reserve_address;
use voldrain_controller::store::EtcdConfig;

/// Dropping it kills the process.
pub struct Process(pub Child);

impl Process {
    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub struct EtcdCluster {
    pub members: Vec<Process>,
    pub endpoints: Vec<String>,
    _directory: TempDir,
}

impl EtcdCluster {
    /// Returns before the members are ready.
    pub fn start(member_count: usize) -> Self {
        Self::start_with(member_count, None, &[])
    }

    /// With `tls_directory`, the members require a client certificate from the CA in it.
    pub fn start_with(member_count: usize, tls_directory: Option<&Path>, flags: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let build_urls = |scheme| -> Vec<_> {
            (0..member_count).map(|_| format!("{scheme}://{}", reserve_address().unwrap())).collect()
        };
        let endpoints = build_urls(if tls_directory.is_some() { "https" } else { "http" });
        let peer_urls = build_urls("http");
        let peers: Vec<_> =
            peer_urls.iter().enumerate().map(|(index, url)| format!("member-{index}={url}")).collect();
        let start_member = |index: usize| {
            let mut command = Command::new("etcd");
            command
                .args(["--name", &format!("member-{index}"), "--initial-cluster", &peers.join(",")])
                .args([
                    "--listen-client-urls",
                    &endpoints[index],
                    "--advertise-client-urls",
                    &endpoints[index],
                ])
                .args([
                    "--listen-peer-urls",
                    &peer_urls[index],
                    "--initial-advertise-peer-urls",
                    &peer_urls[index],
                ])
                .args(flags)
                .current_dir(directory.path())
                .stderr(Stdio::null());
            if let Some(tls_directory) = tls_directory {
                command.arg("--client-cert-auth");
                for (flag, name) in
                    [("--trusted-ca-file", "ca.crt"), ("--cert-file", "tls.crt"), ("--key-file", "tls.key")]
                {
                    command.arg(flag).arg(tls_directory.join(name));
                }
            }
            Process(command.spawn().expect("these tests need etcd on the PATH (Debian: etcd-server)"))
        };
        Self { members: (0..member_count).map(start_member).collect(), endpoints, _directory: directory }
    }

    pub fn build_config(&self) -> EtcdConfig {
        EtcdConfig { endpoints: self.endpoints.clone(), prefix: "/test".to_owned(), ..EtcdConfig::default() }
    }

    /// Runs `etcdctl` and returns its stdout, or its stderr if it fails.
    pub fn run_etcdctl(&self, arguments: &[&str]) -> Result<String, String> {
        let output = Command::new("etcdctl")
            .env("ETCDCTL_API", "3")
            .args(["--endpoints", &self.endpoints.join(","), "--command-timeout", "30s"])
            .args(arguments)
            .output()
            .expect("these tests need etcdctl on the PATH (Debian: etcd-client)");
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        if output.status.success() { Ok(stdout) } else { Err(stderr) }
    }
}
