//! A Debian guest under QEMU's software emulation, which runs shell scripts for a test.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_voldrain");
pub const HOST_NQN: &str = "nqn.2014-08.org.example:guest";
/// The guest's address, and the outer address at which its forwarded port is reachable.
pub const GUEST_ADDRESS: &str = "127.0.0.15";

/// Queued I/O never times out in the kernel, so a fault of the target shows as a hang.
const SCRIPT_TIMEOUT: Duration = Duration::from_secs(600);
const BOOT_TIMEOUT: Duration = Duration::from_secs(180);
/// An emulated kernel can crash while it boots.
const BOOT_ATTEMPT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kernel {
    Linux6_1,
    Linux6_12,
}

pub struct Guest {
    qemu: Child,
    console_lines: mpsc::Receiver<String>,
    console_log: String,
    share: TempDir,
    script_count: usize,
}

/// Builds the image unless it is cached, and returns its directory.
fn prepare_image() -> PathBuf {
    let directory = env::var_os("VOLDRAIN_GUEST_IMAGE").map_or_else(
        || env::home_dir().expect("a home directory").join(".cache/voldrain/guest-image"),
        PathBuf::from,
    );
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guest/build-image.sh");
    assert!(Command::new(script).arg(&directory).status().unwrap().success(), "{script} failed");
    directory
}

impl Guest {
    pub fn boot(kernel: Kernel, forwarded_port: Option<u16>) -> Self {
        let image = prepare_image();
        let mut console_log = String::new();
        for _ in 0..BOOT_ATTEMPT_COUNT {
            let mut guest = Self::spawn(&image, kernel, forwarded_port);
            if guest.wait_for_status(BOOT_TIMEOUT).is_some() {
                guest.run(&format!(
                    "echo {HOST_NQN} >/etc/nvme/hostnqn; cat /proc/sys/kernel/random/uuid >/etc/nvme/hostid"
                ));
                return guest;
            }
            console_log = std::mem::take(&mut guest.console_log);
        }
        panic!("{kernel:?} did not boot in {BOOT_ATTEMPT_COUNT} attempts:\n{console_log}");
    }

    fn spawn(image: &Path, kernel: Kernel, forwarded_port: Option<u16>) -> Self {
        let share = TempDir::new().unwrap();
        fs::write(share.path().join("init.sh"), include_str!("init.sh")).unwrap();
        fs::write(share.path().join("functions.sh"), include_str!("functions.sh")).unwrap();
        let version = match kernel {
            Kernel::Linux6_1 => "6.1",
            Kernel::Linux6_12 => "6.12",
        };
        let forwarding =
            forwarded_port.map(|port| format!(",hostfwd=tcp:{GUEST_ADDRESS}:{port}-{GUEST_ADDRESS}:{port}"));
        let format_export = |tag: &str, path: &Path| {
            format!("local,mount_tag={tag},security_model=none,path={}", path.display())
        };
        let mut qemu = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guest/run-qemu"))
            .arg(image)
            .args([version, "", "-m", "1024", "-serial", "stdio"])
            .args(["-virtfs", &format_export("share", share.path())])
            .args([
                "-virtfs",
                &(format_export("binary", Path::new(BINARY).parent().unwrap()) + ",readonly=on"),
            ])
            // With `event_idx`, one lost notification stops a queue for good.
            .args(["-device", "virtio-net-pci,netdev=outer,romfile=,event_idx=off", "-netdev"])
            .arg(format!(
                "user,id=outer,ipv6=off,net=127.0.0.0/24,host=127.0.0.1{}",
                forwarding.unwrap_or_default()
            ))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let console = BufReader::new(qemu.stdout.take().unwrap());
        let (sender, console_lines) = mpsc::channel();
        thread::spawn(move || {
            let mut lines = console.split(b'\n').map_while(Result::ok);
            lines.try_for_each(|line| sender.send(String::from_utf8_lossy(&line).into_owned()))
        });
        Self { qemu, console_lines, console_log: String::new(), share, script_count: 0 }
    }

    fn wait_for_status(&mut self, timeout: Duration) -> Option<i32> {
        let deadline = Instant::now() + timeout;
        loop {
            let line =
                self.console_lines.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()?;
            match line.split_once("guest-status ") {
                Some((_, status)) => return status.trim().parse().ok(),
                None => self.console_log.extend([&line, "\n"]),
            }
        }
    }

    fn execute_script(&mut self, script: &str, timeout: Duration) -> (Option<i32>, String) {
        self.script_count += 1;
        let name = self.script_count;
        fs::write(self.get_share_path(&format!("{name}.sh")), script).unwrap();
        let is_sent = writeln!(self.qemu.stdin.as_mut().unwrap(), "{name} {}", timeout.as_secs()).is_ok();
        let status = is_sent.then(|| self.wait_for_status(timeout + Duration::from_secs(30))).flatten();
        let output = fs::read(self.get_share_path(&format!("{name}.out"))).unwrap_or_default();
        (status, String::from_utf8_lossy(&output).trim().to_owned())
    }

    /// Runs `script` under `bash -euo pipefail` with functions.sh, and returns its output.
    #[track_caller]
    pub fn run(&mut self, script: &str) -> String {
        let (status, output) = self.execute_script(script, SCRIPT_TIMEOUT);
        assert_eq!(status, Some(0), "the script failed or timed out:\n{script}\noutput:\n{output}");
        output
    }

    /// Returns the outer path of the guest's `/share/{name}`.
    pub fn get_share_path(&self, name: &str) -> PathBuf {
        self.share.path().join(name)
    }

    /// Asserts that the kernel failed no I/O of a block device and logged no warning of its own.
    /// Errors on a hidden path device (`nvme0c1n1`) are failovers.
    #[track_caller]
    pub fn assert_no_kernel_errors(&mut self) {
        let pattern = "error, dev nvme[0-9]+n|Buffer I/O error|failing I/O|EXT4-fs error|WARNING:|BUG:";
        assert_eq!(self.run(&format!("dmesg | grep -E '{pattern}' || true")), "");
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        if thread::panicking() {
            let script = "busybox top -bn1 | head -n 12; dmesg | tail -n 60; tail -n 30 /tmp/*.log; grep . /sys/class/nvme/*/{state,*/ana_state}";
            let (_, output) = self.execute_script(&format!("set +e; {script}"), Duration::from_secs(20));
            eprintln!("guest console:\n{}\nguest state:\n{output}", self.console_log);
        }
        let _ = self.qemu.kill();
        let _ = self.qemu.wait();
    }
}
