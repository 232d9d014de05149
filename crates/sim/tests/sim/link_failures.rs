//! A cut link gets its verdict although the target's report never changes again.

use voldrain_api::Role;
use voldrain_sim::Machine::{Controller, Node};
use voldrain_sim::{Settings, VolumeShape, World};

use crate::script::*;

/// Runs `script` on three nodes, so that no delta causes further reports, and then requires a write to complete.
fn check_resumption(min_copies: u8, script: impl Fn(&mut World) -> Outcome) {
    voldrain_sim::init_logging();
    for seed in 0..10 {
        let run_seed = || {
            let mut world = World::new(Settings { node_count: 3, ..create_settings(seed) });
            world.create_volumes(&[VolumeShape {
                min_copies: Some(min_copies),
                ..create_shape(&[0, 1, 2])
            }])?;
            world.run_for(seconds(5))?;
            script(&mut world)?;
            write_block(&mut world, 0)?;
            world.check_recovery()
        };
        run_seed().unwrap_or_else(|failure| panic!("{failure}"));
    }
}

fn cut_link(world: &mut World, first: usize, second: usize) {
    world.block_traffic(Node(first), Node(second));
    world.block_traffic(Node(second), Node(first));
}

#[test]
fn target_leaves_a_cut_link_to_a_member_that_cannot_be_dropped() {
    check_resumption(3, |world| {
        cut_link(world, 0, 1);
        Ok(())
    });
}

#[test]
fn target_that_was_isolated_during_an_election_fails_over() {
    check_resumption(2, |world| {
        world.set_paused(Controller(0), true);
        (1..3).for_each(|node| cut_link(world, 0, node));
        world.submit_request(1, 0, voldrain_history::Operation::Write, 1);
        world.run_for(seconds(8))?;
        world.kill_controller(0);
        world.start_controller(0);
        world.run_for(seconds(5))
    });
}

#[test]
fn target_that_cannot_compare_all_members_after_a_power_loss_moves_to_one_that_can() {
    for other in 1..3 {
        check_resumption(2, |world| {
            write_block(world, 0)?;
            (0..3).for_each(|node| world.cut_power(node));
            cut_link(world, 0, other);
            (0..3).for_each(|node| world.start_node(node));
            world.run_for(seconds(10))
        });
    }
}

#[test]
fn member_that_is_isolated_after_a_power_loss_is_named_with_its_remedy() {
    check_resumption(2, |world| {
        write_block(world, 0)?;
        (0..3).for_each(|node| world.cut_power(node));
        (1..3).for_each(|node| cut_link(world, 0, node));
        (0..3).for_each(|node| world.start_node(node));
        let remedy = "stop it and run `voldrain replace node node-0`";
        world.wait_for_volume(|volume| {
            volume.message.as_ref().is_some_and(|message| message.contains(remedy))
        })?;
        world.lose_disk(0);
        world.declare_disk_lost(0)?;
        read_block(world, 0)?;
        world.heal_network();
        world.start_with_empty_disk(0);
        Ok(())
    });
}

#[test]
fn catch_up_prefers_a_source_that_it_reaches() {
    check_script(|world| {
        world.kill_node(2);
        write_blocks(world, 0..BLOCK_COUNT)?;
        // Node 1 would be the first choice, because it has no target.
        cut_link(world, 1, 2);
        world.start_node(2);
        wait_for_role(world, 2, Role::Syncing)?;
        let start = world.get_time();
        wait_for_role(world, 2, Role::InSync)?;
        assert!(world.get_time() - start < seconds(4), "the copy took {:?}", world.get_time() - start);
        Ok(())
    });
}
