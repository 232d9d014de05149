//! A scenario's working directory and cluster, and expectations about commands and HTTP calls.

use std::fmt::Debug;
use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::api::{Api, get_items, get_text};

/// Holds the executable and the directory of each scenario.
pub const ROOT_DIRECTORY: &str = "/dev/shm";
pub const HOST_NQN: &str = "nqn.2014-08.org.example:host-1";
pub const RESTART_COMMAND: &str =
    "voldrain cluster stop --dir cluster {node} && voldrain cluster start --dir cluster {node}";
const CONDITION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LocalCluster {
    pub directory: PathBuf,
    /// Has the executable `voldrain`.
    binary_directory: PathBuf,
    pub endpoint: String,
    pub api: Api,
}

#[derive(Debug)]
pub struct Output {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn expect_equal<A: PartialEq<E> + Debug, E: Debug>(subject: &str, actual: A, expected: E) -> Result<()> {
    ensure!(actual == expected, "{subject} is {actual:?}, expected {expected:?}");
    Ok(())
}

pub fn expect_text(subject: &str, text: &str, expected: &str) -> Result<()> {
    ensure!(text.contains(expected), "{subject} lacks {expected:?}: {text}");
    Ok(())
}

/// Repeats `check` until it succeeds. Returns its last error at the timeout.
pub async fn wait_until<T>(mut check: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    loop {
        match check().await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(50)).await,
            result => return result.with_context(|| format!("after {CONDITION_TIMEOUT:?}")),
        }
    }
}

/// Returns the value of `field` in each object of `array`.
pub fn list_field(array: &Value, field: &str) -> Value {
    get_items(array).iter().map(|item| item[field].clone()).collect()
}

impl LocalCluster {
    pub fn new(directory: PathBuf, binary_directory: PathBuf) -> Self {
        Self { directory, binary_directory, endpoint: String::new(), api: Api::new(Vec::new(), None) }
    }

    /// Starts the daemons in the subdirectory `cluster`, with a heartbeat timeout that no loaded
    /// machine reaches.
    pub async fn start(&mut self, options: &str) -> Result<()> {
        self.start_with_policy(options, r#"heartbeat_timeout = "60s""#).await
    }

    pub async fn start_with_policy(&mut self, options: &str, policy: &str) -> Result<()> {
        let setting = format!("--controller-setting 'policy={{{policy}}}'");
        self.run(&format!("voldrain cluster up --dir cluster {options} {setting}")).await?;
        self.endpoint = get_text(&self.query("get controllers").await?[0]["endpoint"]).to_owned();
        let identity = self.directory.join("cluster/tls/admin/local");
        self.api = Api::new(vec![self.endpoint.clone()], identity.exists().then_some(identity));
        Ok(())
    }

    pub fn build_command(&self, script: &str) -> Command {
        let mut command = Command::new("bash");
        command.args(["-e", "-o", "pipefail", "-c", script]).current_dir(&self.directory);
        let path = std::env::var("PATH").unwrap_or_default();
        command.env("PATH", format!("{}:{path}", self.binary_directory.display()));
        command.env("VOLDRAIN_CONFIG", self.directory.join("cluster/config.toml"));
        command.env("no_proxy", "*").stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    /// Builds the command of a further node that logs to `log`. Scenarios use distinct `address_index` values.
    pub fn build_node_command(&self, options: &str, address_index: u8) -> Result<Command> {
        let (controller, address) =
            (self.read_setting("controller-0", "node_listen")?, format!("127.0.2.{address_index}"));
        Ok(self.build_command(&format!(
            "exec voldrain node run {options} --shards 1 --data-dir data --controllers {controller} \
             --nvme-listen {address}:4420 --replication-listen {address}:7422 2>log"
        )))
    }

    pub async fn capture_output(&self, script: &str) -> Result<Output> {
        let output = self.build_command(script).output().await?;
        let (stdout, stderr) = (String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?);
        Ok(Output { code: output.status.code(), stdout, stderr })
    }

    /// Runs `script` in bash, which stops at the first failed command.
    pub async fn expect_exit(&self, code: i32, script: &str) -> Result<Output> {
        let output = self.capture_output(script).await?;
        ensure!(output.code == Some(code), "expected exit code {code} from `{script}`: {output:?}");
        Ok(output)
    }

    /// Returns the stdout of `script`, which must succeed.
    pub async fn run(&self, script: &str) -> Result<String> {
        Ok(self.expect_exit(0, script).await?.stdout)
    }

    pub async fn query(&self, arguments: &str) -> Result<Value> {
        self.query_with_exit(0, arguments).await
    }

    /// Runs `voldrain -o json ARGUMENTS`, whose stdout must be one JSON value.
    pub async fn query_with_exit(&self, code: i32, arguments: &str) -> Result<Value> {
        let stdout = self.expect_exit(code, &format!("voldrain -o json {arguments}")).await?.stdout;
        serde_json::from_str(&stdout).with_context(|| format!("`{arguments}` printed {stdout:?}"))
    }

    /// Makes one call without retries. Returns its status, or 0 without an answer, and its body.
    pub async fn send_request(&self, path: &str, curl_options: &str) -> Result<(u16, String)> {
        let curl = r"curl --silent --write-out '\n%{http_code}' -H 'Content-Type: application/json'";
        let output = self.capture_output(&format!("{curl} {curl_options} '{}{path}'", self.endpoint)).await?;
        let (body, status) = output.stdout.rsplit_once('\n').with_context(|| format!("curl: {output:?}"))?;
        Ok((status.parse()?, body.to_owned()))
    }

    pub async fn expect_status(&self, expected: u16, path: &str, curl_options: &str) -> Result<String> {
        let (status, body) = self.send_request(path, curl_options).await?;
        ensure!(status == expected, "{path} {curl_options} answered {status}, expected {expected}: {body}");
        Ok(body)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        Ok(fs::write(self.directory.join(name), contents)?)
    }

    pub fn read_file(&self, name: &str) -> Result<String> {
        fs::read_to_string(self.directory.join(name)).with_context(|| format!("cannot read {name}"))
    }

    /// Returns a string from the configuration file of `daemon`.
    pub fn read_setting(&self, daemon: &str, key: &str) -> Result<String> {
        let text = self.read_file(&format!("cluster/{daemon}/config.toml"))?;
        let value = text.lines().find(|line| line.starts_with(key)).and_then(|line| line.split('"').nth(1));
        Ok(value.with_context(|| format!("{daemon} has no {key}"))?.to_owned())
    }

    /// Creates the volumes `volume-0` and up, with `fields` added to each.
    pub async fn create_volumes(&self, count: usize, fields: Value) -> Result<()> {
        let volumes = (0..count).map(|index| {
            let mut volume = fields.clone();
            (volume["name"], volume["size"]) = (json!(format!("volume-{index}")), json!("1MiB"));
            volume
        });
        self.write_file("volumes.json", json!({"volumes": volumes.collect::<Value>()}).to_string())?;
        self.run("voldrain apply -f volumes.json").await.map(drop)
    }

    /// Returns what commands can change, without what the controller may change by itself.
    pub async fn take_snapshot(&self) -> Result<Value> {
        let mut snapshot = json!({"rollouts": self.api.get("/v1/rollouts").await?});
        for (listing, fields) in [
            ("nodes", ["name", "cordon_labels", "drain_labels", "evacuating"]),
            ("volumes", ["name", "uuid", "size_bytes", "target_node"]),
            ("hosts", ["host_nqn", "subsystem_nqn", "has_secret", "volume_count"]),
        ] {
            let items = self.api.list(&format!("/v1/{listing}")).await?.into();
            snapshot[listing] = fields.iter().map(|field| list_field(&items, field)).collect();
        }
        let events = self.api.list("/v1/events?limit=10000").await?;
        snapshot["events"] = events.into_iter().filter(|event| event["actor"] != "controller").collect();
        Ok(snapshot)
    }

    pub async fn expect_unchanged(&self, snapshot: &Value) -> Result<()> {
        let current = self.take_snapshot().await?;
        ensure!(current == *snapshot, "the cluster changed from {snapshot} to {current}");
        Ok(())
    }
}
