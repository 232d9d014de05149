//! The demo and the benchmarks, at small sizes, on real processes.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use voldrain_api::LabelRequest;
use voldrain_cluster::{ClusterGuard, ClusterSpec, LocalCluster};

const BINARY: &str = env!("CARGO_BIN_EXE_voldrain");
const SMALL_CYCLE: &str = "bench patch-cycle --closed-ports --volumes 40 --volume-size 256KiB --hosts 4 --iops 200 --probes 1 \
    --warm-up 200ms --seed 1";

/// Temporary clusters and relative paths are in `directory`.
fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).current_dir(directory).env("TMPDIR", directory);
    command
}

fn parse_report(output: Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["history"]["read_count"].as_u64() > Some(0), "{report}");
    report
}

fn run_benchmark(directory: &Path, arguments: &str) -> Value {
    parse_report(build_command(directory, arguments).args(["-o", "json"]).output().unwrap())
}

fn run_cycle(arguments: &str) -> Value {
    run_benchmark(TempDir::new().unwrap().path(), &format!("{SMALL_CYCLE} --no-control {arguments}"))
}

fn start_cluster(directory: &Path, node_count: usize) -> ClusterGuard {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(LocalCluster::up(directory, &ClusterSpec::new(BINARY, node_count))).unwrap().into_guard()
}

/// Starts a benchmark with JSON output, and returns once it has logged a line with `text`.
fn start_until_logged(directory: &Path, arguments: &str, text: &str) -> Child {
    let mut command = build_command(directory, arguments);
    let mut benchmark =
        command.args(["-o", "json"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stderr = BufReader::new(benchmark.stderr.take().unwrap());
    assert!(stderr.by_ref().lines().any(|line| line.unwrap().contains(text)));
    benchmark.stderr = Some(stderr.into_inner());
    benchmark
}

/// Returns the report of a run that ends with `exit_code`, and its failures as one string.
fn parse_failed_report(benchmark: Child, exit_code: i32) -> (Value, String) {
    let output = benchmark.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let failures = report["failures"].to_string();
    (report, failures)
}

fn count_entries(directory: &Path) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

#[test]
fn demo_moves_targets_and_leaves_no_files() {
    let directory = TempDir::new().unwrap();
    let report = run_benchmark(directory.path(), "demo");
    assert!(report["counts"]["switchover_count"].as_u64() > Some(0));
    assert_eq!(count_entries(directory.path()), 0);
}

#[test]
fn demo_whose_output_is_closed_completes_and_leaves_no_files() {
    let directory = TempDir::new().unwrap();
    let (_, writer) = std::io::pipe().unwrap();
    let mut demo = build_command(directory.path(), "demo");
    assert!(demo.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap().success());
    assert_eq!(count_entries(directory.path()), 0);
}

#[test]
fn interrupted_demo_stops_its_daemons_and_leaves_no_files() {
    let directory = TempDir::new().unwrap();
    let mut demo = build_command(directory.path(), "demo").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines().map(Result::unwrap);
    let cluster_directory = lines.next().unwrap().split_once(" in ").unwrap().1.to_owned();
    assert!(lines.any(|line| line.contains("connecting")));
    let statuses = LocalCluster::open(cluster_directory.as_ref()).unwrap().get_status().unwrap();

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    for status in statuses {
        assert!(!Path::new(&format!("/proc/{}", status.pid.unwrap())).exists(), "{} still runs", status.name);
    }
    assert_eq!(count_entries(directory.path()), 0);
}

#[test]
fn patch_cycle_writes_reports_and_a_history_that_checks_offline() {
    let directory = TempDir::new().unwrap();
    let flags = "--nodes 6 --failure-domains 3 --away 1s --workers 2 --report-dir out --history-dir history";
    let report = run_benchmark(directory.path(), &format!("{SMALL_CYCLE} {flags}"));
    let drain = &report["waves"][0]["drain"];
    assert_eq!(drain["counts"]["switchover_count"], report["waves"][0]["target_count"]);
    assert_eq!(drain["counts"]["catch_up_bytes"], 0);
    assert_eq!(drain["new_connection_count"], 0);
    let steps = report["steps"].as_array().unwrap();
    assert_eq!(Vec::from_iter(steps.iter().map(|step| &step["step"])), ["drain", "retire", "catch-up"]);
    assert!(
        steps.iter().all(|step| step["is_finished"] == true && step["nodes"].as_array().unwrap().len() == 2)
    );
    assert!(report["machines"]["round_trip"]["count"].as_u64() > Some(0));
    assert_eq!(report["control"]["phase_starts"].as_array().unwrap().len(), 4);
    assert!(std::fs::read_to_string(directory.path().join("out/report.html")).unwrap().contains("<polyline"));

    let files =
        std::fs::read_dir(directory.path().join("history")).unwrap().map(|entry| entry.unwrap().path());
    let output = build_command(directory.path(), "check-history -o json").args(files).output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap(), report["history"]);
}

#[test]
fn overlapping_replicas_get_deltas_and_trapped_volumes_are_rebuilt() {
    let report = run_cycle("--nodes 8 --layout uneven --wave-size 3 --away 1s");
    assert!(report["counts"]["delta_count"].as_u64() > Some(0));
    assert!(
        report["counts"]["rebuild_count"].as_u64() >= report["waves"][0]["trapped_volume_count"].as_u64()
    );
}

#[test]
fn a_frozen_node_shows_as_a_pause_of_its_volumes() {
    let report = run_cycle("--nodes 5 --scenario freeze-node --away 4s");
    assert!(report["counts"]["failover_count"].as_u64() > Some(0));
    // Nothing can detect a frozen node sooner than the interval of its heartbeats.
    assert!(report["run"]["worst_pause_ms"].as_f64() > Some(250.0));
    assert_eq!(report["run"]["slowest_volumes"][0]["cause"], "failure");
    assert!(report["run"]["longest_product_pause"]["pause_ms"].as_f64() > Some(0.0));
    // The other targets waited for their replicas on the frozen node.
    let volumes = report["run"]["slowest_volumes"].as_array().unwrap();
    assert!(
        volumes.iter().any(|volume| volume["wait"]["node"] == report["waves"][0]["nodes"][0]),
        "{volumes:?}"
    );
}

#[test]
fn an_interrupted_run_reports_what_it_has_measured() {
    let directory = TempDir::new().unwrap();
    let flags = format!("{SMALL_CYCLE} --nodes 6 --away 1h --report-dir out");
    let benchmark = start_until_logged(directory.path(), &flags, "stopping the nodes");
    kill_process(Pid::from_child(&benchmark), Signal::TERM).unwrap();
    let (report, failures) = parse_failed_report(benchmark, 1);
    assert!(report["is_interrupted"] == true && failures.contains("interrupted by a signal"), "{failures}");
    assert_eq!(report["steps"][0]["step"], "drain");
    assert!(report["run"]["worst_pause_ms"].as_f64() > Some(0.0));
    assert!(
        std::fs::read_to_string(directory.path().join("out/report.txt"))
            .unwrap()
            .contains("FAILED: interrupted")
    );
}

#[test]
fn a_pause_that_has_not_ended_is_reported_and_so_are_the_unread_blocks() {
    let directory = TempDir::new().unwrap();
    let cluster = start_cluster(&directory.path().join("cluster"), 4);
    let flags =
        format!("{SMALL_CYCLE} --scenario external-faults --duration 1h --config cluster/config.toml");
    let mut benchmark = start_until_logged(directory.path(), &flags, "measuring");
    let nodes = ["node-0", "node-1", "node-2", "node-3"];
    cluster.freeze(&nodes).unwrap();
    let mut lines = BufReader::new(benchmark.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("in flight")));
    kill_process(Pid::from_child(&benchmark), Signal::INT).unwrap();
    assert!(lines.any(|line| line.contains("removing")));
    cluster.thaw(&nodes).unwrap();
    let (report, failures) = parse_failed_report(benchmark, 1);
    assert!(failures.contains("written blocks were not read back"), "{failures}");
    // The read-back of an interrupted run waits for 10 s.
    assert!(report["run"]["worst_pause_ms"].as_f64() > Some(10_000.0));
}

#[test]
fn the_volumes_have_demotion_unless_the_option_disallows_it() {
    let directory = TempDir::new().unwrap();
    let cluster = start_cluster(&directory.path().join("cluster"), 4);
    for (option, expected_count) in [("--demotion=false", 0), ("", 40)] {
        let flags =
            format!("{SMALL_CYCLE} --scenario soak --duration 1h --config cluster/config.toml {option}");
        let benchmark = start_until_logged(directory.path(), &flags, "measuring");
        let volumes = tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(async { cluster.create_client().unwrap().list_volumes(&Default::default()).await });
        kill_process(Pid::from_child(&benchmark), Signal::TERM).unwrap();
        parse_failed_report(benchmark, 1);
        assert_eq!(volumes.unwrap().iter().filter(|volume| volume.demotion).count(), expected_count);
    }
}

#[test]
fn requests_dropped_from_a_backlog_shorten_no_pause() {
    let flags =
        "--nodes 4 --scenario stalls --stall-count 1 --stall-time 700ms --stall-gap 500ms --max-backlog 1ms";
    let arguments = format!("{} {flags}", SMALL_CYCLE.replace("--probes 1", "--probes 2"));
    let report = run_benchmark(TempDir::new().unwrap().path(), &arguments);
    assert!(report["run"]["dropped_request_count"].as_u64() > Some(0));
    // Nothing can detect a frozen target sooner than the interval of its heartbeats.
    assert!(report["run"]["worst_pause_ms"].as_f64() > Some(250.0));
    let row = &report["stalls"][0];
    assert!(row["group"] == "moved" && row["delayed_percent"].as_f64() > Some(0.0), "{row}");
    assert!(row["control"]["request_count"].as_u64() > Some(0), "{row}");
}

#[test]
fn replicas_go_elsewhere_if_their_planned_node_takes_none() {
    let directory = TempDir::new().unwrap();
    let cluster = start_cluster(&directory.path().join("cluster"), 5);
    // A full stderr blocks the benchmark at its first message, which follows the plan and precedes the creation.
    let (mut reader, mut stderr) = UnixStream::pair().unwrap();
    stderr.set_nonblocking(true).unwrap();
    while stderr.write(b".").is_ok() {}
    stderr.set_nonblocking(false).unwrap();
    let flags =
        format!("{SMALL_CYCLE} --scenario soak --duration 200ms -o json --config cluster/config.toml");
    let benchmark =
        build_command(directory.path(), &flags).stdout(Stdio::piped()).stderr(OwnedFd::from(stderr)).spawn();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = cluster.create_client().unwrap();
        while !client.get_background().await.unwrap().paused {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        let request =
            LabelRequest { nodes: vec!["node-4".to_owned()], label: "repair".to_owned(), reason: None };
        client.cordon(&request).await.unwrap();
    });
    std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    let report = parse_report(benchmark.unwrap().wait_with_output().unwrap());
    assert!(report["setup"]["replaced_replica_count"].as_u64() > Some(0));
}

#[test]
fn a_run_starts_without_a_missing_worker_and_reports_a_lost_one() {
    let directory = TempDir::new().unwrap();
    let address = voldrain_cluster::reserve_address().unwrap();
    let mut workers = [(); 2].map(|()| {
        build_command(directory.path(), &format!("bench worker --coordinator {address}")).spawn().unwrap()
    });
    let flags =
        format!("--nodes 4 --scenario soak --duration 1s --listen {address} --workers 3 --worker-timeout 5s");
    let benchmark = start_until_logged(directory.path(), &format!("{SMALL_CYCLE} {flags}"), "measuring");
    // Frozen, the benchmark cannot finish before the loss.
    kill_process(Pid::from_child(&benchmark), Signal::STOP).unwrap();
    workers[0].kill().and_then(|()| workers[0].wait()).unwrap();
    kill_process(Pid::from_child(&benchmark), Signal::CONT).unwrap();
    let (report, failures) = parse_failed_report(benchmark, 3);
    assert!(failures.contains("the volumes of 1 workers are not in the result"), "{failures}");
    assert!(report["settings"]["worker_count"] == 2 && report["history"]["read_count"].as_u64() > Some(0));
    workers[1].wait().unwrap();
}

#[test]
fn the_last_replica_of_some_volumes_crashes_and_they_resume_without_it() {
    let report = run_cycle("--nodes 6 --layout uneven --wave-size 2 --scenario second-crash --away 1s");
    assert!(report["waves"][0]["dependent_volume_count"].as_u64() > Some(0));
    let crash = &report["second_crash"];
    assert!(crash["missed_bytes"] == 128 << 10 && crash["resume_s"].is_number(), "{crash}");
}

#[test]
fn each_kind_of_copy_is_measured_beside_a_control() {
    for (kind, node) in
        [("catch-up", "node-0"), ("rebuild", "node-4"), ("loaded-rebuild", "node-4"), ("balance", "node-4")]
    {
        let copy = &run_cycle(&format!("--nodes 5 --scenario copy --copy {kind} --control 500ms"))["copy"];
        assert!(copy["node"] == node && copy["is_finished"] == true, "{copy}");
        assert!(copy["copied_bytes"].as_u64() > Some(1 << 20), "{copy}");
        assert!(copy["control_write_p99_ms"].as_f64() > Some(0.0), "{copy}");
    }
}

#[test]
fn fleet_rebuild_reports_how_the_replicas_were_spread() {
    let copy = &run_cycle("--nodes 6 --scenario copy --copy fleet-rebuild --control 500ms")["copy"];
    let get_count = |name: &str| copy["spread"][name].as_u64().unwrap();
    assert!(copy["is_finished"] == true && get_count("destination_count") > 1, "{copy}");
    assert!(get_count("max_destination_replica_count") < get_count("replica_count"), "{copy}");
}

const ROLLOUT_RUN: &str =
    "--scenario rollout-run --wave-size 2 --away 500ms --rollout-option=--settle-time=0s";

fn check_rollout_run(report: &Value) {
    let rollout = &report["rollout"];
    assert!(rollout["wave_count"].as_u64() >= Some(3) && rollout["victim"].is_string(), "{rollout}");
    assert!(!rollout["restarted_leaders"].as_array().unwrap().is_empty(), "{rollout}");
    assert_eq!(report["steps"][0]["step"], "drain-and-retire");
}

#[test]
fn a_real_rollout_restarts_the_leaders_machine_beside_a_crash() {
    check_rollout_run(&run_cycle(&format!("--nodes 8 --waves 3 {ROLLOUT_RUN}")));
}

/// The machines of `scripts/run-fleet`, each on a loopback address of its own. Dropping it stops them.
struct Fleet(TempDir);

impl Fleet {
    const MACHINE_COUNT: usize = 9;

    fn run_script(&self, arguments: &str) -> bool {
        let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/run-fleet"));
        command
            .args(arguments.split(' '))
            .current_dir(&self.0)
            .env("VOLDRAIN", BINARY)
            .env("PROBE_PORT", "0");
        command.status().unwrap().success()
    }

    fn run_on_machines(&self, action: &str) -> bool {
        let run = |index| self.run_script(&format!("{action} fleet m{index} data-{index} logs-{index}"));
        (0..Self::MACHINE_COUNT).filter(|index| !run(*index)).count() == 0
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.run_on_machines("stop");
    }
}

#[test]
#[ignore = "needs etcd"]
fn workers_restart_the_machines_of_a_fleet_and_probe_each_of_them() {
    let fleet = Fleet(TempDir::new().unwrap());
    let [.., high, low] = std::process::id().to_be_bytes();
    let get_address = |index: usize| format!("127.{high}.{low}.{}", index + 2);
    let describe_machine = |index| {
        let roles = ["node,load,benchmark", "node,load", "node,load,control"]
            [usize::from(index > 0) + usize::from(index > 5)];
        format!("m{index} {} {roles}\r\n", get_address(index))
    };
    let machines = String::from_iter((0..Fleet::MACHINE_COUNT).map(describe_machine));
    std::fs::write(fleet.0.path().join("machines"), format!("# A comment\r\n{machines}")).unwrap();
    assert!(
        fleet.run_script(
            r#"prepare fleet machines shards=1 capacity="1TiB" trusted_networks=["127.0.0.0/8"]"#
        )
    );
    assert!(fleet.run_on_machines("start"));

    let flags =
        format!("--config fleet/client.toml --listen {}:7450 --workers 9 --layout automatic", get_address(0));
    let cycle = SMALL_CYCLE.replace("--hosts 4", "--hosts 9");
    let report =
        run_benchmark(fleet.0.path(), &format!("{cycle} --no-control {flags} --waves 3 {ROLLOUT_RUN}"));
    check_rollout_run(&report);
    assert_eq!(report["machines"]["machine_count"], Fleet::MACHINE_COUNT);
    assert_ne!(report["run"]["longest_pauses"][0]["culprit"], "unknown");
}

#[test]
fn rollout_completes_while_volumes_are_created_and_deleted() {
    let report = run_cycle("--nodes 6 --layout uneven --scenario rollout --wave-size 2 --away 500ms");
    assert!(report["churned_volume_count"].as_u64() > Some(0));
}

#[test]
fn operator_commands_restart_the_nodes_of_an_existing_cluster_which_is_left_clean() {
    let directory = TempDir::new().unwrap();
    let _cluster = start_cluster(&directory.path().join("cluster"), 4);
    let mut command = build_command(
        directory.path(),
        &format!("{SMALL_CYCLE} --away 500ms -o json --config cluster/config.toml"),
    );
    for verb in ["stop", "start"] {
        command.arg(format!("--{verb}-command=\"$BINARY\" cluster {verb} --dir cluster \"$VOLDRAIN_NODE\""));
    }
    parse_report(command.env("BINARY", BINARY).output().unwrap());
    for kind in ["volumes", "drains"] {
        let output =
            build_command(directory.path(), &format!("get {kind} -o json --config cluster/config.toml"))
                .output();
        assert_eq!(serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap(), serde_json::json!([]));
    }
}

#[test]
fn hosts_authenticate_to_an_existing_cluster_with_tls_and_are_deleted() {
    let directory = TempDir::new().unwrap();
    let spec = ClusterSpec { has_tls: true, ..ClusterSpec::new(BINARY, 4) };
    let _cluster = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(LocalCluster::up(directory.path(), &spec))
        .unwrap()
        .into_guard();
    run_benchmark(directory.path(), &format!("{SMALL_CYCLE} --away 500ms --no-control --config config.toml"));
    let output = build_command(directory.path(), "get hosts -o json --config config.toml").output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap(), serde_json::json!([]));
}

#[test]
fn placement_scenario_repairs_with_the_fewest_moves_and_fills_the_new_node() {
    let report = &run_cycle("--nodes 8 --failure-domains 4 --scenario placement --away 100ms")["placement"];
    assert!(
        report["min_repair_count"].as_u64() > Some(0) && report["balance_count"].as_u64() > Some(0),
        "{report}"
    );
    assert_eq!(report["repair_count"], report["min_repair_count"]);
}

#[test]
fn io_benchmark_runs_every_shape() {
    let flags = "bench io --volume-size 4MiB --depth 8 --iops 200 --duration 300ms --no-disk";
    let report = run_benchmark(TempDir::new().unwrap().path(), flags);
    assert_eq!(report["shapes"].as_array().unwrap().len(), 10);
    assert_eq!(report["shapes"][0]["iops"], 0.0);
}

#[test]
fn io_benchmark_runs_the_steps_of_each_shape_on_sparse_volumes() {
    let flags = "bench io --volumes 4 --volume-size 1GiB --working-set 8MiB --evict-cache --depth 2 --iops 200 \
        --duration 200ms --no-disk --discard-writes 100 --shapes discard,restart,crash-restart,overload-small";
    let report = run_benchmark(TempDir::new().unwrap().path(), flags);
    let steps: Vec<_> =
        report["shapes"].as_array().unwrap().iter().map(|row| row["step"].as_str().unwrap()).collect();
    let restart_steps = "control away start catch-up afterwards";
    assert_eq!(
        steps.join(" "),
        format!("control discard {restart_steps} {restart_steps} alone peak overload afterwards")
    );
    assert_eq!(report["shapes"][12]["competitor_iops"], 0.0);
    assert!(report["shapes"][14]["competitor_iops"].as_f64() > Some(0.0));
}

#[test]
fn a_failover_that_the_benchmark_did_not_cause_fails_the_run() {
    let directory = TempDir::new().unwrap();
    let cluster = start_cluster(&directory.path().join("cluster"), 4);
    let flags = format!("{SMALL_CYCLE} --scenario soak --duration 1s --config cluster/config.toml");
    let mut command = build_command(directory.path(), &flags);
    let mut benchmark = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(benchmark.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("measuring")));

    let benchmark_pid = Pid::from_child(&benchmark);
    // Frozen, the benchmark cannot finish before the failure.
    kill_process(benchmark_pid, Signal::STOP).unwrap();
    let restart = async { cluster.kill(&["node-0"]).await.and(cluster.start(&["node-0"]).await) };
    let result = tokio::runtime::Runtime::new().unwrap().block_on(restart);
    kill_process(benchmark_pid, Signal::CONT).unwrap();
    result.unwrap();
    assert!(
        lines.any(
            |line| line.contains("FAILED: no fault was injected in the run") && line.contains("failover")
        )
    );
    lines.for_each(drop);
    assert_eq!(benchmark.wait().unwrap().code(), Some(3));
}

/// Returns the report of `fault`, after checking that the run left no files.
fn run_fault(scenario: &str, fault: &str) -> Value {
    let directory = TempDir::new().unwrap();
    let flags =
        format!("--nodes 6 --scenario {scenario} --fault {fault} --control 1s --duration 4s --recovery 1s");
    let report = run_benchmark(directory.path(), &format!("{SMALL_CYCLE} {flags}"));
    assert_eq!(count_entries(directory.path()), 0);
    report["faults"][0].clone()
}

#[test]
#[ignore = "needs root and nftables"]
fn privileged_power_loss_in_mid_wave_fails_over() {
    let fault = run_fault("fault-mid-wave", "power-loss");
    assert_eq!(fault["events"]["node-offline"]["count"], 1, "{fault}");
    assert!(fault["events"]["failover"]["count"].as_u64() > Some(0), "{fault}");
    assert_eq!(fault["p99_timeline_ms"].as_array().unwrap().len(), 4);
}

#[test]
#[ignore = "needs root and nftables"]
fn privileged_host_cut_is_reported_and_no_node_goes_offline() {
    let fault = run_fault("fault", "host-cut");
    assert!(fault["events"]["silent-path"]["count"].as_u64() > Some(0), "{fault}");
    assert!(fault["events"]["node-offline"].is_null(), "{fault}");
    assert!(fault["slowest_request_ms"].as_f64() >= Some(400.0), "{fault}");
}

#[test]
#[ignore = "needs root and nftables"]
fn privileged_node_cut_separates_nodes_that_share_volumes() {
    let fault = run_fault("fault --failure-domains 3", "node-cut");
    assert!(fault["events"]["replica-dropped"]["count"].as_u64() > Some(0), "{fault}");
}

#[test]
#[ignore = "needs root and nftables"]
fn privileged_cut_between_two_nodes_is_named_and_fails_nothing_over() {
    let fault = run_fault("fault", "node-cut");
    assert_eq!(fault["events"]["link-degraded"]["count"], 1, "{fault}");
    assert!(fault["events"]["failover"].is_null(), "{fault}");
}

#[test]
#[ignore = "needs root and nftables"]
fn privileged_disk_stall_delays_the_writes_of_the_victims_targets() {
    let report = run_cycle(
        "--nodes 6 --scenario stalls-mid-wave --stall disk --stall-count 2 --stall-gap 300ms --demotion=false",
    );
    let mut rows = report["stalls"].as_array().unwrap().iter();
    assert!(rows.any(|row| row["group"] == "moved"
        && row["requests"] == "writes"
        && row["delayed_percent"].as_f64() > Some(0.0)));
}

#[test]
fn fault_needs_a_fault_scenario_and_a_temporary_cluster() {
    let directory = TempDir::new().unwrap();
    for (arguments, expected_text) in [
        ("bench patch-cycle --fault slow-disk", "--fault needs --scenario fault"),
        ("bench patch-cycle --scenario fault", "--fault <FAULT>"),
        ("--config none.toml bench patch-cycle --scenario fault --fault slow-disk", "remove --config"),
    ] {
        let output = build_command(directory.path(), arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected_text), "{stderr}");
    }
}
