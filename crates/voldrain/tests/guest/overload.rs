//! No command reaches the kernel's timeout, at which it would reset the whole controller.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use crate::fixture::{CONNECT_OPTIONS, Fixture, describe_volume, get_port};
use crate::guest::Kernel;

crate::test_on_both_kernels!(
    deep_queue_behind_a_low_rate_limit_resets_no_controller,
    deep_queue_behind_a_low_rate_limit_is_submitted_again_beyond_its_memory,
    stalled_writes_are_submitted_again_before_the_kernels_timeout,
    reads_behind_a_slow_network_are_submitted_again_before_the_kernels_timeout,
);

#[track_caller]
fn assert_no_controller_reset(fixture: &mut Fixture) {
    assert_eq!(
        fixture.guest.run("dmesg | grep -E 'timeout|error recovery|resetting' | grep nvme || true"),
        ""
    );
    fixture.assert_consistent();
}

/// Starts fio with `options`. It reads back what it has written.
fn start_verified_writes(fixture: &mut Fixture, device: &str, options: &str) {
    fixture.guest.run(&format!(
        "(fio --name=writes --filename={device} --direct=1 --ioengine=libaio --rw=randwrite --verify=crc32c \
              --verify_state_save=0 --output-format=json --output=/tmp/fio.json --eta=never {options} || true
          touch /tmp/finished) >/tmp/fio.log 2>&1 &"
    ));
}

/// Waits for fio, and asserts that it succeeded and that the paths took more commands than its `write_count`.
/// Returns the longest latency of a write, in seconds.
#[track_caller]
fn assert_writes_were_submitted_again(fixture: &mut Fixture, write_count: u64) -> f64 {
    // fio writes its warnings before the report.
    let output = fixture.guest.run("wait_until test -e /tmp/finished; grep -v '^fio: ' /tmp/fio.json");
    let job = &serde_json::from_str::<Value>(&output).expect(&output)["jobs"][0];
    assert_eq!((&job["error"], &job["write"]["total_ios"]), (&json!(0), &json!(write_count)));
    let command_count: u64 = fixture.guest.run("count_writes").parse().unwrap();
    println!("{command_count} commands for {write_count} writes");
    assert!(command_count > write_count, "no write was returned and submitted again");
    job["write"]["clat_ns"]["max"].as_f64().unwrap() / 1e9
}

/// A write whose data came in its capsule cannot wait for memory, so the node returns it.
fn deep_queue_behind_a_low_rate_limit_is_submitted_again_beyond_its_memory(kernel: Kernel) {
    let mut volume = describe_volume("limited", "16MiB");
    volume["max_iops"] = json!(1);
    let mut fixture = Fixture::start(kernel, 3, &[]);
    fixture.run(
        "for node in node-0 node-1 node-2; do
             voldrain cluster stop --dir $DIR $node
             sed -i '1i buffer_memory = \"32MiB\"' $DIR/$node/config.toml
             voldrain cluster start --dir $DIR $node
         done",
    );
    fixture.apply_volumes(&[volume]);
    fixture.connect_all("");
    let device = fixture.find_device("limited");
    // One queue holds as much as the node takes, so each CPU fills its own.
    let jobs =
        "--numjobs=2 --cpus_allowed=0,1 --cpus_allowed_policy=split --offset_increment=8m --group_reporting";
    start_verified_writes(&mut fixture, &device, &format!("--bs=32k --size=4m --iodepth=128 {jobs}"));
    assert_writes_were_submitted_again(&mut fixture, 256);
    assert_no_controller_reset(&mut fixture);
}

fn stalled_writes_are_submitted_again_before_the_kernels_timeout(kernel: Kernel) {
    let mut volume = describe_volume("stalled", "64MiB");
    (volume["target_node"], volume["min_copies"]) = (json!("node-0"), json!(2));
    let mut fixture = Fixture::start(kernel, 3, &[volume]);
    let subsystem_nqn = fixture.get_volume("stalled").attachments[0].subsystem_nqn.clone();
    let port = get_port(&fixture.get_volume("stalled"), "node-0");
    // Only the target, because the kernel would reset the controllers of the frozen nodes.
    fixture.guest.run(&format!("nvme connect {CONNECT_OPTIONS} --trsvcid={port} --nqn={subsystem_nqn}"));
    let device = fixture.find_device("stalled");
    fixture.guest.run("echo 15000 | tee /sys/class/nvme/*/nvme*n*/queue/io_timeout");
    fixture.cluster.freeze(&["node-1", "node-2"]).unwrap();
    start_verified_writes(&mut fixture, &device, "--bs=128k --size=8m --iodepth=64");
    fixture.guest.run("wait_until has_more_writes 0; sleep 16");
    fixture.run("voldrain cluster thaw --dir $DIR node-1 node-2");
    let max_latency_s = assert_writes_were_submitted_again(&mut fixture, 64);
    assert!(max_latency_s > 15.0, "the longest write took {max_latency_s} s, which is within the timeout");
    assert_no_controller_reset(&mut fixture);
}

fn deep_queue_behind_a_low_rate_limit_resets_no_controller(kernel: Kernel) {
    let mut volume = describe_volume("limited", "128MiB");
    volume["max_iops"] = json!(1);
    let mut fixture = Fixture::start(kernel, 3, &[volume]);
    fixture.connect_all("");
    let device = fixture.find_device("limited");
    // At the limit each job would take over a minute. The large writes also exceed their namespace's memory.
    // The timeout is lowered from 30 s to 15 s, just above the 14.5 s at which a node returns a started write.
    let output = fixture.guest.run(&format!(
        "for file in /sys/class/nvme/*/nvme*n*/queue/io_timeout; do echo 15000 >$file; done
         fio --filename={device} --direct=1 --ioengine=libaio --rw=write --output-format=json --eta=never \
             --name=small --bs=4k --size=400k --iodepth=100 --name=large --offset=1m --bs=1m --size=64m --iodepth=64 \
             --name=sustained --stonewall --offset=65m --bs=4k --rw=randwrite --size=2m --iodepth=128"
    ));
    let report: Value = serde_json::from_str(&output).unwrap();
    let jobs = [0, 1, 2].map(|index| &report["jobs"][index]["write"]);
    assert_eq!(jobs.map(|job| job["total_ios"].as_u64().unwrap()), [100, 64, 512]);
    for job in jobs {
        // The limit admits 5 requests in 5 s, and yields for the others only then.
        let latency_s = job["clat_ns"]["percentile"]["20.000000"].as_f64().unwrap() / 1e9;
        assert!(
            latency_s > 4.5,
            "a fifth of the writes took at most {latency_s} s, so the limit did not apply"
        );
    }
    let iops = jobs[2]["iops"].as_f64().unwrap();
    assert!(iops >= 16.0, "128 requests in flight got {iops} a second");
    assert_no_controller_reset(&mut fixture);
}

/// Returns the port of a proxy to `node_port`, whose connections each pass at most `bytes_per_second` to the host.
fn start_slow_proxy(node_port: u16, bytes_per_second: f64) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for mut host in listener.incoming().map_while(Result::ok) {
            let mut node = TcpStream::connect(("127.0.0.1", node_port)).unwrap();
            let (mut host_reader, mut node_writer) = (host.try_clone().unwrap(), node.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut host_reader, &mut node_writer));
            thread::spawn(move || {
                let mut buffer = vec![0; 64 << 10];
                while let Ok(length @ 1..) = node.read(&mut buffer)
                    && host.write_all(&buffer[..length]).is_ok()
                {
                    thread::sleep(Duration::from_secs_f64(length as f64 / bytes_per_second));
                }
            });
        }
    });
    port
}

fn reads_behind_a_slow_network_are_submitted_again_before_the_kernels_timeout(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "128MiB")]);
    let volume = fixture.get_volume("volume");
    // All reads are dispatched at once, and their 120 MiB take 40 s.
    let port = start_slow_proxy(get_port(&volume, &volume.target_node), f64::from(3 << 20));
    let subsystem_nqn = &volume.attachments[0].subsystem_nqn;
    fixture.guest.run(&format!(
        "nvme connect {CONNECT_OPTIONS} --trsvcid={port} --nqn={subsystem_nqn} --nr-io-queues=1"
    ));
    let device = fixture.find_device("volume");
    let output = fixture.guest.run(&format!(
        "fio --name=reads --filename={device} --direct=1 --ioengine=libaio --rw=read --bs=1m --size=120m --iodepth=120 \
             --output-format=json --eta=never"
    ));
    let job = &serde_json::from_str::<Value>(&output).expect(&output)["jobs"][0];
    assert_eq!((&job["error"], &job["read"]["total_ios"]), (&json!(0), &json!(120)));
    let max_latency_s = job["read"]["clat_ns"]["max"].as_f64().unwrap() / 1e9;
    assert!(max_latency_s > 30.0, "the longest read took {max_latency_s} s, which is within the timeout");
    assert_no_controller_reset(&mut fixture);
}
