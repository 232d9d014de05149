//! Seeded sequences of moves and faults under verified load.

use std::time::Duration;

use rand::Rng;
use voldrain_client::machine::Operation;
use voldrain_types::PathState;

use crate::network::{Network, NodeMode, create_blocks};

const NODE_COUNT: usize = 3;
const VOLUME_COUNT: u32 = 3;
const REGION_BYTES: u64 = 128 << 10;

/// Writes and reads its own region in turn, one request at a time.
struct Writer {
    nsid: u32,
    offset_bytes: u64,
    length_bytes: usize,
    value: u8,
    tag: u64,
    is_reading: bool,
}

impl Writer {
    fn submit_next(&mut self, network: &mut Network) {
        self.is_reading = !self.is_reading;
        self.tag = if self.is_reading {
            let length_bytes = self.length_bytes as u64;
            network.submit(self.nsid, Operation::Read { offset_bytes: self.offset_bytes, length_bytes })
        } else {
            self.value = self.value.wrapping_add(1);
            network.submit_write(self.nsid, self.offset_bytes, create_blocks(self.value, self.length_bytes))
        };
    }

    fn check_result(&self, network: &mut Network, seed: u64) {
        let data = network
            .wait_for_result(self.tag)
            .unwrap_or_else(|error| panic!("seed {seed}: {error}; {:?}", network.host.get_status()));
        let expected = create_blocks(self.value, self.length_bytes);
        let stored = &network.cluster.get_data(self.nsid)[self.offset_bytes as usize..][..self.length_bytes];
        assert!(stored == expected && (!self.is_reading || data == expected), "seed {seed}: wrong data");
    }
}

fn inject_fault(network: &mut Network) {
    let node = network.random.random_range(0..NODE_COUNT);
    let nsid = network.random.random_range(1..=VOLUME_COUNT);
    match network.random.random_range(0..10) {
        0 => network.modes[node] = NodeMode::Silent,
        1 => network.stop_node(node, NodeMode::Stopped),
        2 => network.restart_node(node),
        3 if network.cluster.get_target_node(nsid) != node => {
            network.cluster.set_path_state(nsid, node, PathState::NonOptimized);
        }
        4 | 5 => network.cluster.switch_over(nsid, node),
        6 => network.cluster.fail_over(nsid, node),
        _ => network.modes[node] = NodeMode::Running,
    }
}

fn run_scenario(seed: u64) {
    let mut network = Network::new(NODE_COUNT, seed, |config, cluster| {
        config.queue_depth = [1, 4, 127][seed as usize % 3];
        (1..=VOLUME_COUNT).for_each(|nsid| cluster.add_volume(nsid, &[0, 1, 2], 4096));
    });
    network.exchange_messages();
    let mut writers: Vec<Writer> = (0..12)
        .map(|index| Writer {
            nsid: index % VOLUME_COUNT + 1,
            offset_bytes: u64::from(index) * REGION_BYTES,
            length_bytes: if index < 9 { 4096 } else { 68 << 10 },
            value: 0,
            tag: 0,
            is_reading: true,
        })
        .collect();
    writers.iter_mut().for_each(|writer| writer.submit_next(&mut network));
    for _ in 0..4 {
        for _ in 0..25 {
            inject_fault(&mut network);
            let duration = Duration::from_millis(network.random.random_range(0..400));
            network.run_for(duration);
            let is_done = |writer: &&mut Writer| network.results.contains_key(&writer.tag);
            let finished: Vec<_> = writers.iter_mut().filter(is_done).collect();
            finished.iter().for_each(|writer| writer.check_result(&mut network, seed));
            finished.into_iter().for_each(|writer| writer.submit_next(&mut network));
        }
        network.modes.fill(NodeMode::Running);
        (1..=VOLUME_COUNT).for_each(|nsid| network.cluster.switch_over(nsid, nsid as usize % NODE_COUNT));
        writers.iter().for_each(|writer| writer.check_result(&mut network, seed));
        writers.iter_mut().for_each(|writer| writer.submit_next(&mut network));
    }
}

#[test]
fn every_request_succeeds_with_the_right_data_through_random_faults() {
    (0..100).for_each(run_scenario);
}
