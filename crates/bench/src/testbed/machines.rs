//! Gives each daemon of a temporary cluster a network namespace and a disk, like a machine of its own.
//!
//! The benchmark first moves into private network and mount namespaces, where its hosts run. So nothing
//! here is visible to the rest of the machine, and the kernel frees it all when the processes have ended.
//! Every packet passes through one router namespace, whose rules drop it without the sender's knowledge.

use std::fs::{self, File};
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use voldrain_cluster::{Daemon, NAMESPACE_DIRECTORY};

/// Holds the network namespace that the benchmark has left.
const ORIGIN_VARIABLE: &str = "VOLDRAIN_BENCH_ORIGIN";
pub const HOST_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 2));
const ROUTER_NAME: &str = "router";
const DISK_DIRECTORY_NAME: &str = "disks";
/// The images are sparse.
const DISK_SIZE_BYTES: u64 = 1 << 38;
const ROUTER_RULES: &str = "table ip voldrain {
    set powered_off { type ipv4_addr; }
    chain fault {
    }
    chain forward {
        type filter hook forward priority 0;
        ip saddr @powered_off drop
        ip daddr @powered_off drop
        jump fault
    }
}
";

/// Runs `command` with `input` as its stdin.
fn run_program(command: &mut Command, input: &str) -> Result<()> {
    let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {}", command.get_program().display()))?;
    // If the program exits without reading, its own message says why.
    let _ = child.stdin.take().context("stdin is not piped")?.write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

fn run_in_namespace(name: &str, arguments: &[&str], input: &str) -> Result<()> {
    let option = format!("--net={NAMESPACE_DIRECTORY}/{name}");
    run_program(Command::new("nsenter").arg(option).args(arguments), input)
}

fn run_nft(script: &str) -> Result<()> {
    run_in_namespace(ROUTER_NAME, &["nft", "-f", "-"], script)
}

/// Executes this program again in private namespaces. Returns only there, or on failure.
pub fn enter_private_namespaces() -> Result<()> {
    let current = fs::read_link("/proc/self/ns/net")?;
    if std::env::var_os(ORIGIN_VARIABLE).is_some_and(|origin| origin != current.as_os_str()) {
        return Ok(());
    }
    ensure!(
        rustix::process::geteuid().is_root(),
        "--isolate and --fault need root, for namespaces and disks"
    );
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount", "--propagation", "private"]).env(ORIGIN_VARIABLE, current);
    let error = command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot run unshare")
}

/// Returns the `ip` commands that connect `address` to the router: the router's, then the machine's.
fn format_link_commands(address: IpAddr, index: usize, namespace: &str) -> Result<[String; 2]> {
    let IpAddr::V4(address) = address else { anyhow::bail!("{address} is not an IPv4 address") };
    let gateway = Ipv4Addr::from_bits(address.to_bits() - 1);
    Ok([
        format!(
            "link add name port{index} type veth peer name eth0 netns {namespace}\n\
             address add {gateway}/24 dev port{index}\nlink set dev port{index} up\n"
        ),
        format!(
            "link set dev lo up\naddress add {address}/24 dev eth0\nlink set dev eth0 up\n\
             route add default via {gateway}\n"
        ),
    ])
}

fn create_network(daemons: &[Daemon]) -> Result<()> {
    const IP_BATCH: [&str; 3] = ["ip", "-batch", "-"];
    const HOSTS_NAME: &str = "hosts";
    fs::create_dir_all(NAMESPACE_DIRECTORY)?;
    run_program(Command::new("mount").args(["-t", "tmpfs", "tmpfs", NAMESPACE_DIRECTORY]), "")?;
    let names = daemons.iter().map(|daemon| daemon.name.as_str()).chain([ROUTER_NAME]);
    let script: String = names.map(|name| format!("netns add {name}\n")).collect();
    let script = format!("{script}netns attach {HOSTS_NAME} {}\n", std::process::id());
    run_program(Command::new(IP_BATCH[0]).args(&IP_BATCH[1..]), &script)?;
    let machines = daemons.iter().map(|daemon| (daemon.name.as_str(), daemon.get_http_address().ip()));
    for (index, (name, address)) in machines.chain([(HOSTS_NAME, HOST_ADDRESS)]).enumerate() {
        let [router_script, machine_script] = format_link_commands(address, index, name)?;
        run_in_namespace(ROUTER_NAME, &IP_BATCH, &router_script)?;
        run_in_namespace(name, &IP_BATCH, &machine_script)?;
    }
    run_in_namespace(ROUTER_NAME, &["tee", "/proc/sys/net/ipv4/ip_forward"], "1")?;
    run_nft(ROUTER_RULES)
}

fn get_mount_point(directory: &Path, daemon: &Daemon) -> PathBuf {
    directory.join(DISK_DIRECTORY_NAME).join(&daemon.name)
}

/// Replaces the daemon's empty data directory with a link into ext4 on a loop device.
fn create_disk(directory: &Path, daemon: &Daemon) -> Result<()> {
    let mount_point = get_mount_point(directory, daemon);
    let image = mount_point.with_extension("img");
    fs::create_dir_all(&mount_point)?;
    File::create(&image)?.set_len(DISK_SIZE_BYTES)?;
    let options = ["-q", "-J", "size=64", "-N", "200000", "-E", "lazy_journal_init=1"];
    run_program(Command::new("mkfs.ext4").args(options).arg(&image), "")?;
    run_program(Command::new("mount").args(["-o", "loop,noinit_itable"]).arg(&image).arg(&mount_point), "")?;
    fs::create_dir(mount_point.join("data"))?;
    fs::remove_dir(daemon.get_data_directory())?;
    Ok(std::os::unix::fs::symlink(mount_point.join("data"), daemon.get_data_directory())?)
}

/// Must follow `enter_private_namespaces`.
pub fn create_machines(directory: &Path, daemons: &[Daemon]) -> Result<()> {
    create_network(daemons).context("cannot create the network namespaces")?;
    daemons.iter().try_for_each(|daemon| {
        create_disk(directory, daemon).with_context(|| format!("cannot create the disk of {}", daemon.name))
    })
}

/// Unmounts the disks below `directory`, which also detaches their loop devices.
pub fn unmount_disks(directory: &Path) {
    let entries = fs::read_dir(directory.join(DISK_DIRECTORY_NAME)).into_iter().flatten().flatten();
    for path in entries.map(|entry| entry.path()).filter(|path| path.is_dir()) {
        // Fails for a disk whose creation failed.
        let _ = run_program(Command::new("umount").arg(path), "");
    }
}

/// A machine without power sends and receives nothing.
pub fn set_power(daemon: &Daemon, is_on: bool) -> Result<()> {
    let verb = if is_on { "delete" } else { "add" };
    run_nft(&format!("{verb} element ip voldrain powered_off {{ {} }}", daemon.get_http_address().ip()))
}

/// Drops the packets that match one of `conditions`, instead of those of the last call.
pub fn set_dropped_packets(conditions: &[String]) -> Result<()> {
    let rules = conditions.iter().map(|condition| format!("add rule ip voldrain fault {condition} drop\n"));
    run_nft(&format!("flush chain ip voldrain fault\n{}", rules.collect::<String>()))
}
