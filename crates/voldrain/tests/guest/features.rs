//! Optional NVMe features, as the kernel and nvme-cli use them.

use serde_json::{Value, json};

use crate::fixture::{CONNECT_OPTIONS, Fixture, describe_volume, wait_until};
use crate::guest::{HOST_NQN, Kernel};

crate::test_on_both_kernels!(
    digests_and_512_byte_blocks_carry_verified_data,
    discard_frees_space_on_every_replica_and_reads_as_zeros,
    mounted_filesystem_grows_online,
    agent_follows_attach_and_detach,
    persistent_discovery_controller_is_notified_of_a_new_node,
);

fn digests_and_512_byte_blocks_carry_verified_data(kernel: Kernel) {
    let mut volume = describe_volume("small-blocks", "16MiB");
    volume["logical_block_size"] = json!(512);
    let mut fixture = Fixture::start(kernel, 3, &[volume]);
    fixture.connect_all("--hdr-digest --data-digest");
    let device = fixture.find_device("small-blocks");
    assert_eq!(fixture.guest.run(&format!("blockdev --getss --getpbsz {device}")), "512\n4096");
    fixture.guest.run(&format!(
        "verify_device {device} 1
         fio --name=unaligned --filename={device} --size=2m --direct=1 --ioengine=libaio --iodepth=32 \
             --rw=randwrite --bsrange=512-6k --verify=crc32c --verify_fatal=1 --verify_state_save=0
         nvme disconnect-all"
    ));
    fixture.assert_consistent();
}

fn discard_frees_space_on_every_replica_and_reads_as_zeros(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("thin", "64MiB")]);
    fixture.connect_all("");
    let device = fixture.find_device("thin");
    let get_replica_mebibytes = |fixture: &Fixture| -> Vec<u64> {
        let script = "for node in $DIR/node-*; do find $node -type f -name 'container-*' -printf '%k\\n' | \
                      awk '{ sum += $1 } END { print int(sum / 1024) }'; done";
        fixture.run(script).lines().map(|line| line.parse().unwrap()).collect()
    };
    fixture.guest.run(&format!(
        "head -c 64M /dev/zero | tr '\\0' x | dd of={device} bs=1M iflag=fullblock oflag=direct"
    ));
    wait_until("every replica holds the data", || {
        get_replica_mebibytes(&fixture).iter().filter(|size| **size >= 64).count() == 3
    });
    let remaining_bytes = fixture.guest.run(&format!(
        "blkdiscard -f --offset 1M --length 31M {device} 2>/dev/null
         blkdiscard -f --zeroout --offset 32M --length 31M {device} 2>/dev/null
         dd if={device} bs=1M skip=1 count=62 iflag=direct status=none | cmp -n $((62 << 20)) - /dev/zero
         dd if={device} bs=1M iflag=direct status=none | tr -cd x | wc -c"
    ));
    assert_eq!(remaining_bytes, (2 << 20).to_string());
    wait_until("every replica has freed the space", || {
        get_replica_mebibytes(&fixture).iter().all(|size| *size < 8)
    });
    fixture.assert_consistent();
}

fn mounted_filesystem_grows_online(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("growing", "32MiB")]);
    fixture.connect_all("");
    let device = fixture.find_device("growing");
    fixture.guest.run(&format!(
        "mkfs.ext4 -q {device}; mount {device} /mnt; fallocate -l 8M /mnt/file
         start_loop fio verify_device /mnt/file; wait_for_loops"
    ));
    fixture.run("voldrain grow growing --size 128MiB");
    fixture.guest.run(&format!(
        "wait_until has_size {device} $((128 << 20))
         resize2fs {device}
         dd if=/dev/zero of=/mnt/large bs=1M count=64 conv=fsync
         stop_loops; umount /mnt; e2fsck -fn {device}"
    ));
    fixture.assert_consistent();
}

fn describe_single_replica(name: &str, node: &str) -> Value {
    json!({ "name": name, "size": "4MiB", "replica_nodes": [node], "hosts": [HOST_NQN] })
}

fn agent_follows_attach_and_detach(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 2, &[describe_single_replica("first", "node-0")]);
    fixture.start_agent("--removal-delay 1s");
    fixture.apply_volumes(&[describe_single_replica("second", "node-1")]);
    let devices = [fixture.find_device("first"), fixture.find_device("second")];
    let listing: Vec<Value> = serde_json::from_str(&fixture.guest.run("voldrain host list -o json")).unwrap();
    let listed: Vec<_> = listing.iter().map(|volume| json!([volume["name"], volume["device"]])).collect();
    assert_eq!(listed, [json!(["first", devices[0]]), json!(["second", devices[1]])]);

    fixture.run(&format!("voldrain detach first --host {HOST_NQN}"));
    fixture
        .guest
        .run(&format!("wait_until test ! -e {}; wait_until test ! -e /sys/class/nvme/nvme0", devices[0]));
    assert_eq!(fixture.guest.run(&format!("write_block {0} A; read_block {0}", devices[1])), "A");
}

/// The guest has no udev, so the test does what nvme-cli's rule does on the kernel's event.
fn persistent_discovery_controller_is_notified_of_a_new_node(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 2, &[describe_single_replica("first", "node-0")]);
    fixture.connect_all("--persistent");
    let port = fixture.get_discovery_port();
    fixture.guest.run("busybox uevent sh -c 'echo $NVME_AEN >>/tmp/events.log' >/dev/null 2>&1 & wait_until grep -q \" $! \" /proc/net/netlink");
    fixture.apply_volumes(&[describe_single_replica("second", "node-1")]);
    fixture.guest.run(&format!(
        "wait_until grep -qs 0x70f002 /tmp/events.log
         nvme connect-all --device=nvme0 {CONNECT_OPTIONS} --trsvcid={port}"
    ));
    let device = fixture.find_device("second");
    assert_eq!(fixture.guest.run(&format!("write_block {device} A; read_block {device}")), "A");
}
