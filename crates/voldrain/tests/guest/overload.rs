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
    // At the limit each job would take over a minute. The large writes also exceed their namespace's memory,
    // so the node returns some and the kernel submits them again. The timeout is lowered from 30 s to 10 s.
    let output = fixture.guest.run(&format!(
        "for file in /sys/class/nvme/*/nvme*n*/queue/io_timeout; do echo 10000 >$file; done
         fio --filename={device} --direct=1 --ioengine=libaio --rw=write --output-format=json --eta=never \
             --name=small --bs=4k --size=400k --iodepth=100 --name=large --offset=1m --bs=1m --size=64m --iodepth=64"
    ));
    let report: Value = serde_json::from_str(&output).unwrap();
    let [small, large] = [0, 1].map(|index| &report["jobs"][index]["write"]);
    assert_eq!((&small["total_ios"], &large["total_ios"]), (&json!(100), &json!(64)));
    let get_max_seconds = |job: &Value| job["clat_ns"]["max"].as_f64().unwrap() / 1e9;
    println!(
        "longest small write: {:.1} s; longest large write: {:.1} s",
        get_max_seconds(small),
        get_max_seconds(large)
    );
    assert!(get_max_seconds(small) > 7.0, "the limit did not apply");
    assert!(get_max_seconds(large) > 10.0, "no write was returned and submitted again");
    assert_eq!(
        fixture.guest.run("dmesg | grep -E 'timeout|error recovery|resetting' | grep nvme || true"),
        ""
    );
    fixture.assert_consistent();
}
