//! No command reaches the kernel's timeout, at which it would reset the whole controller.

use serde_json::{Value, json};

use crate::fixture::{Fixture, describe_volume};
use crate::guest::Kernel;

crate::test_on_both_kernels!(deep_queue_behind_a_low_rate_limit_resets_no_controller);

fn deep_queue_behind_a_low_rate_limit_resets_no_controller(kernel: Kernel) {
    let mut volume = describe_volume("limited", "128MiB");
    volume["max_iops"] = json!(1);
    let mut fixture = Fixture::start(kernel, 3, &[volume]);
    fixture.connect_all("");
    let device = fixture.find_device("limited");
    // At the limit each job would take over a minute. The large writes also exceed their namespace's memory.
    // The timeout is lowered from 30 s to 10 s.
    let output = fixture.guest.run(&format!(
        "for file in /sys/class/nvme/*/nvme*n*/queue/io_timeout; do echo 10000 >$file; done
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
    assert_eq!(
        fixture.guest.run("dmesg | grep -E 'timeout|error recovery|resetting' | grep nvme || true"),
        ""
    );
    fixture.assert_consistent();
}
