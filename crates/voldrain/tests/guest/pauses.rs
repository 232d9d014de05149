//! Measures what a kernel host sees of switchovers, beside a control. The figures are printed, and
//! only the absence of errors is asserted.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::fixture::{Fixture, describe_volume, get_port, get_standby_node};
use crate::guest::Kernel;

crate::test_on_both_kernels!(
    switchover_gap_is_measured,
    drain_of_a_host_with_150_volumes_is_measured,
    host_with_many_volumes_is_measured,
    target_failure_with_nvme_cli_is_measured,
    target_failure_with_the_agent_is_measured,
    cut_path_with_the_agent_is_measured,
);

/// Surrounds each action, so that a window holds its whole effect despite the error of the clock offset.
const WINDOW_MARGIN: Duration = Duration::from_millis(300);

fn get_time_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as i64
}

/// Labelled spans of the guest's clock, in milliseconds, during one run of fio.
struct Probe {
    clock_offset_ms: i64,
    windows: Vec<(&'static str, Range<i64>)>,
}

impl Probe {
    fn start(fixture: &mut Fixture, fio_options: &str) -> Self {
        let guest_time_ms =
            fixture.guest.run(&format!("start_latency_probe {fio_options}; sleep 1; date +%s%3N"));
        Self { clock_offset_ms: guest_time_ms.parse::<i64>().unwrap() - get_time_ms(), windows: Vec::new() }
    }

    fn record_window(&mut self, label: &'static str, action: impl FnOnce()) -> Duration {
        let start_ms = get_time_ms();
        std::thread::sleep(WINDOW_MARGIN);
        action();
        std::thread::sleep(WINDOW_MARGIN);
        let end_ms = get_time_ms();
        self.windows.push((label, start_ms + self.clock_offset_ms..end_ms + self.clock_offset_ms));
        Duration::from_millis((end_ms - start_ms) as u64)
    }

    /// Records a window with `action`, and then one of the same length without it.
    fn record_with_control(&mut self, label: &'static str, action: impl FnOnce()) {
        let duration = self.record_window(label, action);
        self.record_window("control", || std::thread::sleep(duration.saturating_sub(2 * WINDOW_MARGIN)));
    }

    /// Prints, for each label, the longest completion gap and the longest latency of its windows.
    fn finish(self, fixture: &mut Fixture, title: &str) {
        fixture.guest.run("sleep 1; stop_latency_probe");
        let log = std::fs::read_to_string(fixture.guest.get_share_path("latency.log")).unwrap();
        let parse_line = |line: &str| {
            let mut fields = line.split(", ").map(|field| field.parse::<i64>().unwrap());
            (fields.next().unwrap(), fields.next().unwrap() / 1_000_000)
        };
        let completions: Vec<(i64, i64)> = log.lines().map(parse_line).collect();
        let mut rows = std::collections::BTreeMap::<_, [Vec<i64>; 3]>::new();
        for (label, window) in &self.windows {
            let pairs =
                completions.windows(2).filter(|pair| pair[1].0 >= window.start && pair[0].0 < window.end);
            let [gaps, latencies, rates] = rows.entry(label).or_default();
            gaps.push(pairs.clone().map(|pair| pair[1].0 - pair[0].0).max().expect("I/O around the window"));
            latencies.extend(pairs.clone().map(|pair| pair[1].1).max());
            rates.push(pairs.count() as i64 * 1000 / (window.end - window.start));
        }
        for (label, mut columns) in rows {
            columns.iter_mut().for_each(|column| column.sort_unstable());
            let window_count = columns[0].len();
            let [gap, latency, rate] =
                columns.map(|column| (column[window_count / 2], column[window_count - 1]));
            println!(
                "{title}, {label}: (median, worst) of {window_count} windows: longest gap {gap:?} ms, \
                 longest latency {latency:?} ms; {} IOPS",
                rate.0
            );
        }
    }
}

fn switchover_gap_is_measured(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "16MiB")]);
    fixture.connect_all("");
    let device = fixture.find_device("volume");
    for depth in [1, 16] {
        let mut probe = Probe::start(&mut fixture, &format!("--filename={device} --iodepth={depth}"));
        for _ in 0..12 {
            let command =
                format!("voldrain move volume --to {}", get_standby_node(&fixture.get_volume("volume")));
            probe.record_with_control("switchover", || drop(fixture.run(&command)));
        }
        probe.finish(&mut fixture, &format!("{kernel:?}, queue depth {depth}"));
    }
    fixture.assert_consistent();
}

fn drain_of_a_host_with_150_volumes_is_measured(kernel: Kernel) {
    let volumes: Vec<_> = (0..150).map(|index| describe_volume(&format!("volume-{index}"), "1MiB")).collect();
    let mut fixture = Fixture::start(kernel, 5, &volumes);
    fixture.start_agent("");
    fixture
        .guest
        .run("has_all_devices() { [ $(ls /dev/nvme*n* | wc -l) = 150 ]; }; wait_until has_all_devices");
    let files = "--filename=$(echo /dev/nvme*n* | tr ' ' :) --file_service_type=roundrobin";
    let mut probe = Probe::start(&mut fixture, &format!("{files} --iodepth=16"));
    for node_index in 0..5 {
        probe.record_with_control("drain", || {
            drop(fixture.run(&format!("voldrain drain node-{node_index} --label patch")))
        });
        fixture.run(&format!("voldrain uncordon node-{node_index} --label patch"));
    }
    probe.finish(&mut fixture, &format!("{kernel:?}, 150 volumes"));
    fixture.assert_no_reconnection();
    fixture.guest.run(&format!(
        "fio --name=verify {files} --direct=1 --ioengine=libaio --iodepth=16 --rw=write --bs=256k \
             --disk_util=0 --verify=crc32c --verify_fatal=1 --verify_state_save=0"
    ));
    fixture.assert_consistent();
}

/// `VOLUME_COUNT` and `NODE_COUNT` replace the defaults, with which every node has too many namespaces for an ANA group each.
fn host_with_many_volumes_is_measured(kernel: Kernel) {
    let read_count = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (volume_count, node_count) = (read_count("VOLUME_COUNT", 1100), read_count("NODE_COUNT", 3));
    let title = format!("{kernel:?}, {volume_count} volumes on {node_count} nodes");
    let volumes: Vec<_> =
        (0..volume_count).map(|index| describe_volume(&format!("volume-{index}"), "1MiB")).collect();
    let mut fixture = Fixture::start(kernel, node_count, &volumes);
    let measure_free_kib = |fixture: &mut Fixture| {
        fixture.guest.run("awk '/MemAvailable/ { print $2 }' /proc/meminfo").parse::<usize>().unwrap()
    };
    let (free_kib, started_at) = (measure_free_kib(&mut fixture), Instant::now());
    let (port, path_count) = (fixture.get_discovery_port(), 3 * volume_count);
    // More frequent checks of so many paths would take much of the guest's processor.
    fixture.guest.run(&format!(
        "voldrain host run --discovery 127.0.0.1:{port} >/tmp/agent.log 2>&1 &
         has_all_devices() {{ set -- /dev/nvme*n*; [ $# = {volume_count} ]; }}
         until has_all_devices && has_path_count {path_count}; do sleep 2; done"
    ));
    let (duration, used_kib) = (started_at.elapsed(), free_kib - measure_free_kib(&mut fixture));
    println!(
        "{title}: all devices after {duration:.1?}, with {} KiB of memory each",
        used_kib / volume_count
    );

    // A write of its own name to each device, and later a read, show that each has a usable path.
    fixture.guest.run("for device in /dev/nvme*n*; do echo $device >$device; done");
    let files = "--filename=$(echo /dev/nvme*n*00 | tr ' ' :) --file_service_type=roundrobin --offset=4k";
    let mut probe = Probe::start(&mut fixture, &format!("{files} --iodepth=16"));
    for node_index in 0..3 {
        probe.record_with_control("drain", || {
            drop(fixture.run(&format!("voldrain drain node-{node_index} --label patch")))
        });
        fixture.run(&format!("voldrain uncordon node-{node_index} --label patch"));
    }
    probe.finish(&mut fixture, &title);
    fixture.guest.run("for device in /dev/nvme*n*; do read -r name <$device; [ $name = $device ]; done");
    fixture.assert_no_reconnection();
    fixture.guest.assert_no_kernel_errors();
}

fn target_failure_with_nvme_cli_is_measured(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "16MiB")]);
    fixture.connect_all("");
    measure_target_failures(&mut fixture, &format!("{kernel:?}, nvme-cli"));
}

fn target_failure_with_the_agent_is_measured(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "16MiB")]);
    fixture.start_agent("");
    measure_target_failures(&mut fixture, &format!("{kernel:?}, agent"));
    println!("{}", fixture.list_aborts().join("\n"));
}

/// A target that is cut off and killed stands for a power loss, except that the controller notices it at once.
fn cut_path_with_the_agent_is_measured(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "16MiB")]);
    fixture.share_iproute2();
    fixture.start_agent("");
    let device = fixture.find_device("volume");
    let mut probe = Probe::start(&mut fixture, &format!("--filename={device} --iodepth=1"));
    for (trial, is_killed) in (0..3).flat_map(|trial| [(trial, false), (trial, true)]) {
        std::thread::sleep(get_settling_time(trial));
        let volume = fixture.get_volume("volume");
        let (node, port) = (&volume.target_node, get_port(&volume, &volume.target_node));
        probe.record_window(if is_killed { "cut and killed target" } else { "cut path" }, || {
            fixture.set_port_cut(port, true);
            if is_killed {
                fixture.run(&format!("voldrain cluster kill --dir $DIR {node}"));
            }
            fixture.guest.run("wait_for_writes");
        });
        fixture.set_port_cut(port, false);
        restart_node(&mut fixture, node);
    }
    probe.finish(&mut fixture, &format!("{kernel:?}, agent"));
}

fn restart_node(fixture: &mut Fixture, node: &str) {
    fixture
        .run(&format!("voldrain cluster kill --dir $DIR {node}; voldrain cluster start --dir $DIR {node}"));
    fixture.wait_until_healthy();
    fixture.guest.run("wait_until are_controllers_live");
}

/// Returns a different delay for each `trial`, so that failures meet every phase of the Keep Alive period.
fn get_settling_time(trial: u32) -> Duration {
    Duration::from_secs(3) + Duration::from_millis(830) * trial
}

fn measure_target_failures(fixture: &mut Fixture, title: &str) {
    let device = fixture.find_device("volume");
    let mut probe = Probe::start(fixture, &format!("--filename={device} --iodepth=1"));
    for (trial, label) in (0..3).flat_map(|trial| [(trial, "killed target"), (trial, "silent target")]) {
        std::thread::sleep(get_settling_time(trial));
        let node = fixture.get_volume("volume").target_node;
        probe.record_window(label, || {
            match label {
                "killed target" => drop(fixture.run(&format!("voldrain cluster kill --dir $DIR {node}"))),
                _ => fixture.cluster.freeze(&[&node]).unwrap(),
            }
            fixture.guest.run("wait_for_writes");
        });
        restart_node(fixture, &node);
    }
    probe.finish(fixture, title);

    let measure_idle_write = |trial| {
        std::thread::sleep(get_settling_time(trial));
        let node = fixture.get_volume("volume").target_node;
        let frozen_at = Instant::now();
        fixture.cluster.freeze(&[&node]).unwrap();
        fixture.guest.run(&format!("write_block {device} A"));
        let elapsed_ms = frozen_at.elapsed().as_millis();
        restart_node(fixture, &node);
        elapsed_ms
    };
    let elapsed_ms: Vec<_> = (0..3).map(measure_idle_write).collect();
    println!("{title}, silent target of an idle volume: a write ended {elapsed_ms:?} ms after the freeze");
    fixture.assert_consistent();
}
