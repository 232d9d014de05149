//! A congested network slows the fleet and changes no membership, and a real failure during it is still handled.

use std::ops::Range;
use std::time::Duration;

use voldrain_api::NodeState;
use voldrain_history::Operation;
use voldrain_sim::{Machine, Settings, VolumeShape, World};

use crate::gray_failures::MILLISECOND;
use crate::script::*;

const SEED_COUNT: u64 = 2;
const NODE_COUNT: usize = 8;
const VOLUME_COUNT: usize = 32;
/// Each node's volumes need 600 KiB/s: 50 reads and 50 writes of 4 KiB a second, and a write is sent twice.
const BYTES_PER_SECOND: u64 = 300 << 10;
const REQUEST_INTERVAL: Duration = Duration::from_micros(1250);
const MAX_REQUESTS_IN_FLIGHT: usize = 512;

/// Runs `script` on a loaded fleet, with one shard a node and with three.
fn check_loaded_fleet(script: impl Fn(&mut World) -> Outcome) {
    voldrain_sim::init_logging();
    let run_seed = |seed| {
        let mut world = World::new(Settings {
            node_count: NODE_COUNT,
            failure_domain_count: NODE_COUNT,
            shard_count: [1, 3][seed as usize % 2],
            // The smallest window is scaled down like the bandwidth.
            min_window_bytes: Some(32 << 10),
            ..create_settings(seed)
        });
        let shapes = (0..VOLUME_COUNT).map(|index| {
            let round = index / NODE_COUNT;
            let nodes = [0, 1 + round, 2 + round + round % 2].map(|offset| (index + offset) % NODE_COUNT);
            VolumeShape { hosts: vec![0], ..create_shape(&nodes) }
        });
        world.create_volumes(&Vec::from_iter(shapes))?;
        world.run_for(seconds(2))?;
        offer_load(&mut world, 2)?;
        script(&mut world)?;
        limit_nodes(&mut world, 0..NODE_COUNT, None);
        (0..NODE_COUNT).for_each(|node| world.set_ingress_bandwidth(node, None));
        world.wait_for_idle_hosts()?;
        world.check_no_error_within(seconds(15))?;
        world.check_recovery()
    };
    (0..SEED_COUNT).for_each(|seed| run_seed(seed).unwrap_or_else(|failure| panic!("{failure}")));
}

fn limit_nodes(world: &mut World, nodes: Range<usize>, bytes_per_second: Option<u64>) {
    nodes.for_each(|node| world.set_egress_bandwidth(node, bytes_per_second));
}

/// Offers 800 requests a second to the volumes in turn. Returns how many the host had room for.
fn offer_load(world: &mut World, second_count: u64) -> Result<u64, voldrain_sim::Failure> {
    offer_requests(world, 0..second_count as usize * 800)
}

fn offer_requests(world: &mut World, steps: Range<usize>) -> Result<u64, voldrain_sim::Failure> {
    let mut request_count = 0;
    for step in steps {
        let (volume, round) = (step % VOLUME_COUNT, step / VOLUME_COUNT);
        let operation = if (round + volume / 2) % 2 == 0 { Operation::Write } else { Operation::Read };
        if world.count_requests_in_flight(0) < MAX_REQUESTS_IN_FLIGHT {
            world.submit_request(0, volume, operation, round as u64 % BLOCK_COUNT);
            request_count += 1;
        }
        world.run_for(REQUEST_INTERVAL)?;
    }
    Ok(request_count)
}

fn check_no_reaction(world: &World) -> Outcome {
    assert_eq!((world.get_coverage().switchover_count, world.list_degraded_nodes().len()), (0, 0));
    world.check_no_failure_handling()
}

#[test]
fn congestion_on_all_nodes_keeps_queues_short_and_links_full() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..NODE_COUNT, Some(BYTES_PER_SECOND));
        offer_load(world, 4)?;
        world.take_max_queue_delay();
        let request_count = offer_load(world, 8)?;
        let (queue_delay, warnings) = (world.take_max_queue_delay(), world.list_warnings());
        assert!(queue_delay < MILLISECOND * 350, "a packet was queued for {queue_delay:?}");
        assert!(request_count >= 8 * 400 * 80 / 100, "{request_count} requests in 8 s");
        assert!(warnings.iter().any(|warning| warning.contains("is saturated")), "{warnings:?}");
        check_no_reaction(world)?;
        limit_nodes(world, 0..NODE_COUNT, None);
        offer_load(world, 5)?;
        assert_eq!(world.list_warnings(), [""; 0]);
        check_no_reaction(world)
    });
}

#[test]
fn congestion_on_one_node_only_moves_its_targets() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..1, Some(BYTES_PER_SECOND));
        offer_load(world, 10)?;
        let counts = (world.get_coverage().switchover_count, world.list_degraded_nodes().len());
        assert_eq!(counts, ((VOLUME_COUNT / NODE_COUNT) as u64, 0));
        world.check_no_failure_handling()
    });
}

#[test]
fn congestion_on_over_a_quarter_of_the_nodes_causes_no_reaction() {
    for limited_count in [3, 5] {
        check_loaded_fleet(|world| {
            limit_nodes(world, 0..limited_count, Some(BYTES_PER_SECOND));
            offer_load(world, 10)?;
            check_no_reaction(world)
        });
    }
}

#[test]
fn drain_completes_during_congestion() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..NODE_COUNT, Some(BYTES_PER_SECOND));
        offer_load(world, 3)?;
        world.drain(&[0, 1], true)?;
        offer_load(world, 10)?;
        assert_eq!([0, 1].map(|node| world.get_drain(node).unwrap().state), [NodeState::Retired; 2]);
        assert_eq!(world.get_coverage().failover_count, 0);
        world.uncordon(&[0, 1])?;
        offer_load(world, 5)?;
        assert_eq!(world.get_coverage().failover_count, 0);
        Ok(())
    });
}

#[test]
fn power_loss_during_congestion_moves_only_the_targets_of_that_node() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..NODE_COUNT, Some(BYTES_PER_SECOND));
        offer_load(world, 4)?;
        world.cut_power(0);
        offer_load(world, 3)?;
        assert_eq!(world.get_coverage().failover_count, (VOLUME_COUNT / NODE_COUNT) as u64);
        offer_load(world, 5)?;
        assert_eq!(world.get_coverage().failover_count, (VOLUME_COUNT / NODE_COUNT) as u64);
        assert_eq!(world.list_degraded_nodes(), [""; 0]);
        Ok(())
    });
}

#[test]
fn cuts_during_congestion_are_avoided_without_a_failover() {
    for other in [Machine::Node(1), Machine::Host(0)] {
        check_loaded_fleet(|world| {
            limit_nodes(world, 0..NODE_COUNT, Some(BYTES_PER_SECOND));
            offer_load(world, 4)?;
            world.block_traffic(Machine::Node(0), other);
            world.block_traffic(other, Machine::Node(0));
            offer_load(world, 8)?;
            limit_nodes(world, 0..NODE_COUNT, None);
            world.wait_for_idle_hosts()?;
            assert_eq!((world.get_coverage().failover_count, world.list_degraded_nodes().len()), (0, 0));
            Ok(())
        });
    }
}

#[test]
fn backlog_that_outlasts_the_io_timeout_fails_no_request() -> Outcome {
    let mut world = start_world(Settings { min_window_bytes: Some(32 << 10), ..create_settings(0) })?;
    world.set_egress_bandwidth(0, Some(BYTES_PER_SECOND));
    // Two copies of 128 writes of 64 KiB take 55 s.
    world.set_deep_writes(0, &[0], 128, 16);
    world.run_for(seconds(1))?;
    world.set_deep_writes(0, &[], 0, 0);
    world.run_for(seconds(45))?;
    assert!(world.count_requests_in_flight(0) > 0);
    world.run_for(seconds(35))?;
    assert_eq!(world.count_requests_in_flight(0), 0);
    world.check_no_error_within(seconds(80))?;
    check_no_reaction(&world)
}

#[test]
fn senders_keep_the_inbound_queue_of_a_congested_receiver_short() {
    check_loaded_fleet(|world| {
        world.set_ingress_bandwidth(0, Some(BYTES_PER_SECOND));
        offer_load(world, 4)?;
        world.take_max_queue_delay();
        offer_load(world, 4)?;
        let queue_delay = world.take_max_queue_delay();
        assert!(queue_delay < MILLISECOND * 350, "a packet waited in an inbound queue for {queue_delay:?}");
        Ok(())
    });
}

#[test]
fn congested_host_keeps_its_queue_short_and_moves_no_target() {
    check_loaded_fleet(|world| {
        // The host's 512 writes in flight would fill the queue for 7 s.
        world.set_host_bandwidth(0, BYTES_PER_SECOND);
        offer_load(world, 8)?;
        world.take_max_queue_delay();
        world.take_max_pause();
        offer_load(world, 6)?;
        let (queue_delay, pause) = (world.take_max_queue_delay(), world.take_max_pause());
        assert!(
            queue_delay < seconds(2) && pause < seconds(5),
            "a queue of {queue_delay:?}, and a pause of {pause:?}"
        );
        world.set_host_bandwidth(0, u64::MAX);
        check_no_reaction(world)
    });
}

/// Returns the largest share of dropped bytes, and the number of requests, in 8 s with queues of 60 ms.
fn overflow_queues(
    world: &mut World,
    egress_count: usize,
    ingress_count: usize,
) -> Result<(f64, u64), voldrain_sim::Failure> {
    limit_nodes(world, 0..egress_count, Some(BYTES_PER_SECOND));
    (0..ingress_count).for_each(|node| world.set_ingress_bandwidth(node, Some(BYTES_PER_SECOND)));
    world.set_queue_capacity(MILLISECOND * 60);
    offer_load(world, 4)?;
    world.take_max_drop_share();
    let request_count = offer_load(world, 8)?;
    Ok((world.take_max_drop_share(), request_count))
}

#[test]
fn short_queues_of_all_nodes_drop_little_and_cause_no_reaction() {
    for (egress_count, ingress_count) in [(NODE_COUNT, 0), (NODE_COUNT, NODE_COUNT)] {
        check_loaded_fleet(|world| {
            let (drop_share, request_count) = overflow_queues(world, egress_count, ingress_count)?;
            assert!(drop_share < 0.15, "a queue dropped {drop_share} of its bytes");
            assert!(request_count >= 8 * 400 * 65 / 100, "{request_count} requests in 8 s");
            check_no_reaction(world)
        });
    }
}

#[test]
fn short_queue_of_a_host_with_three_quarters_of_its_bandwidth_drops_little() {
    check_loaded_fleet(|world| {
        world.set_host_bandwidth(0, 4 * BYTES_PER_SECOND);
        let (drop_share, request_count) = overflow_queues(world, 0, 0)?;
        assert!(drop_share < 0.15, "the host's queue dropped {drop_share} of its bytes");
        assert!(request_count >= 8 * 600 / 2, "{request_count} requests in 8 s");
        world.set_host_bandwidth(0, u64::MAX);
        check_no_reaction(world)
    });
}

#[test]
fn very_slow_disk_is_excluded_during_congestion() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..NODE_COUNT, Some(BYTES_PER_SECOND));
        offer_load(world, 4)?;
        world.set_disk_delay(0, MILLISECOND * 150..MILLISECOND * 200);
        offer_load(world, 5)?;
        assert_eq!(world.list_degraded_nodes(), ["node-0"]);
        world.set_disk_delay(0, Duration::ZERO..MILLISECOND);
        Ok(())
    });
}

/// This and the following tests show the network's entries in docs/known-issues.md.
#[test]
#[should_panic(expected = "one receiver dropped")]
fn short_queue_of_one_receiver_drops_little() {
    check_loaded_fleet(|world| {
        let (drop_share, _) = overflow_queues(world, 0, 1)?;
        assert!(drop_share < 0.15, "one receiver dropped {drop_share} of its bytes");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "one host dropped")]
fn short_queue_of_one_host_drops_little() {
    check_loaded_fleet(|world| {
        world.set_host_bandwidth(0, BYTES_PER_SECOND);
        let (drop_share, _) = overflow_queues(world, 0, 0)?;
        assert!(drop_share < 0.15, "one host dropped {drop_share} of its bytes");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a large write took")]
fn large_writes_take_under_5_s_during_congestion() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..NODE_COUNT, Some(BYTES_PER_SECOND));
        world.set_deep_writes(0, &[0, 8, 16, 24], 2, 32);
        offer_load(world, 12)?;
        let latency = world.take_max_latency();
        assert!(latency < seconds(5), "a large write took {latency:?}");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a burst caused a failover")]
fn first_burst_on_a_slow_network_causes_no_failover() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..1, Some(BYTES_PER_SECOND));
        world.set_deep_writes(0, &[0], 4, 32);
        offer_load(world, 3)?;
        assert!(world.get_coverage().failover_count == 0, "a burst caused a failover");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the slow node stays in service")]
fn node_short_of_cpu_is_excluded_during_congestion() {
    check_loaded_fleet(|world| {
        limit_nodes(world, 0..NODE_COUNT, Some(BYTES_PER_SECOND));
        offer_load(world, 4)?;
        for step in 0..800 {
            world.set_paused(Machine::Node(0), step % 20 != 19);
            offer_requests(world, 8 * step..8 * step + 8)?;
        }
        assert!(world.list_degraded_nodes() == ["node-0"], "the slow node stays in service");
        Ok(())
    });
}
