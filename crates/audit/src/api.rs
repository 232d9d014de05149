//! Calls to the controller's HTTP API, made with curl.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::{Instant, sleep};

/// How long a call is repeated. It exceeds the longest injected outage.
const RETRY_TIMEOUT: Duration = Duration::from_secs(90);
const CURL_CONNECTION_FAILED: i32 = 7;

pub struct Api {
    endpoints: Vec<String>,
    tls_directory: Option<PathBuf>,
    endpoint_index: Cell<usize>,
}

pub struct Response {
    pub status: u16,
    pub body: Value,
    /// An earlier attempt got no definite answer, and may still take effect.
    pub has_unanswered_attempt: bool,
}

impl Api {
    pub fn new(endpoints: Vec<String>, tls_directory: Option<PathBuf>) -> Self {
        Self { endpoints, tls_directory, endpoint_index: Cell::new(0) }
    }

    /// The index of the endpoint that answered last.
    pub fn get_leader_index(&self) -> usize {
        self.endpoint_index.get()
    }

    /// Makes the next call start at another endpoint, which may be a deposed leader.
    pub fn rotate_endpoint(&self) {
        self.endpoint_index.set((self.endpoint_index.get() + 1) % self.endpoints.len());
    }

    /// Sends a POST if there is a `body` and a GET otherwise.
    pub async fn send(&self, path: &str, body: Option<&Value>) -> Result<Response> {
        self.send_until_answered(if body.is_some() { "POST" } else { "GET" }, path, body).await
    }

    pub async fn delete(&self, path: &str) -> Result<()> {
        self.send_until_answered("DELETE", path, None).await?.into_body(path).map(drop)
    }

    async fn send_until_answered(&self, method: &str, path: &str, body: Option<&Value>) -> Result<Response> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let mut has_unanswered_attempt = false;
        let mut index = self.endpoint_index.get();
        loop {
            let mut curl = Command::new("curl");
            let max_time = if path.ends_with("/verify") { "30" } else { "3" };
            curl.args([
                "--silent",
                "--noproxy",
                "*",
                "--max-time",
                max_time,
                "--write-out",
                "\n%{http_code}",
            ]);
            // Without probes, a call to a machine that loses power would last for all of `max_time`.
            curl.args(["--keepalive-time", "1", "--request", method]);
            if let Some(directory) = &self.tls_directory {
                for (flag, file_name) in [("--cacert", "ca.crt"), ("--cert", "tls.crt"), ("--key", "tls.key")]
                {
                    curl.arg(flag).arg(directory.join(file_name));
                }
            }
            if let Some(body) = body {
                curl.args(["--header", "Content-Type: application/json", "--data", &body.to_string()]);
            }
            let output =
                curl.arg(format!("{}{path}", self.endpoints[index])).kill_on_drop(true).output().await?;
            let text = String::from_utf8_lossy(&output.stdout);
            let (response_text, status) = text.rsplit_once('\n').unwrap_or_default();
            let status = if output.status.success() { status.parse()? } else { 0 };
            if ![0, 503, 504].contains(&status) {
                ensure!(status != 500, "{path} answered 500: {response_text}");
                self.endpoint_index.set(index);
                return Ok(Response {
                    status,
                    body: serde_json::from_str(response_text)?,
                    has_unanswered_attempt,
                });
            }
            has_unanswered_attempt |= output.status.code() != Some(CURL_CONNECTION_FAILED);
            if Instant::now() > deadline {
                bail!("{path} got no answer in {RETRY_TIMEOUT:?}: status {status}, {response_text}");
            }
            index = (index + 1) % self.endpoints.len();
            sleep(Duration::from_millis(150)).await;
        }
    }

    pub async fn get(&self, path: &str) -> Result<Value> {
        self.send(path, None).await?.into_body(path)
    }

    pub async fn post(&self, path: &str, body: Value) -> Result<Value> {
        self.send(path, Some(&body)).await?.into_body(path)
    }

    pub async fn list(&self, path: &str) -> Result<Vec<Value>> {
        Ok(get_items(&self.get(path).await?["items"]).to_vec())
    }

    /// Returns whether `condition` held within `timeout`.
    pub async fn wait_until(&self, condition: Value, timeout: Duration) -> Result<bool> {
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            if self.post("/v1/wait", json!({"until": condition, "timeout_ms": 1000})).await?["satisfied"]
                == true
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails unless `condition` holds within `RETRY_TIMEOUT`.
    pub async fn require(&self, condition: Value) -> Result<()> {
        if !self.wait_until(condition.clone(), RETRY_TIMEOUT).await? {
            let answer = self.post("/v1/wait", json!({"until": condition, "timeout_ms": 1})).await?;
            bail!("{condition} did not hold within {RETRY_TIMEOUT:?}: {answer}");
        }
        Ok(())
    }

    /// Returns the first answer to a GET of `path` that satisfies `is_expected`.
    pub async fn poll(
        &self,
        path: &str,
        expectation: &str,
        is_expected: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let body = self.get(path).await?;
            if is_expected(&body) {
                return Ok(body);
            }
            ensure!(Instant::now() < deadline, "expected {expectation}, but {path} answered {body}");
            sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Response {
    pub fn into_body(self, path: &str) -> Result<Value> {
        ensure!((200..300).contains(&self.status), "{path} answered {}: {}", self.status, self.body);
        Ok(self.body)
    }
}

pub fn get_items(array: &Value) -> &[Value] {
    array.as_array().unwrap_or_else(|| panic!("expected an array, got {array}"))
}

pub fn get_text(string: &Value) -> &str {
    string.as_str().unwrap_or_else(|| panic!("expected a string, got {string}"))
}

/// Lists the nodes whose replicas of `volume` have one of `roles`.
pub fn list_replica_nodes<'a>(volume: &'a Value, roles: &[&str]) -> Vec<&'a str> {
    let replicas = get_items(&volume["replicas"]).iter();
    let replicas = replicas.filter(|replica| roles.contains(&get_text(&replica["role"])));
    replicas.map(|replica| get_text(&replica["node"])).collect()
}
