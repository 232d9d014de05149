//! `recover volume` keeps every write that a remaining member holds, and stops the members that it gives up.

use voldrain_api::Role;
use voldrain_history::Operation;
use voldrain_sim::Machine::{self, Controller, Host, Node};
use voldrain_sim::World;

use crate::script::*;

#[test]
fn salvage_keeps_a_write_in_the_tail_of_a_stale_member_beside_an_unfinished_rebuild() {
    check_script(|world| {
        // Node 2 logs this write, and does not hear of its commit.
        write_block(world, 0)?;
        world.kill_node(2);
        wait_for_role(world, 2, Role::Stale)?;
        world.move_volume(1)?;
        // The new replica gets its gap, and its disk returns none of the blocks.
        world.drain(&[4, 5], false)?;
        for node in 0..2 {
            let data = world.locate_block(node, 0).data;
            world.damage_disk(node, |disk| disk.set_bad_sector(&data.file_name, data.offset));
        }
        world.evacuate(&[2])?;
        wait_for_role(world, 3, Role::Syncing)?;
        world.run_for(seconds(2))?;
        (0..2).for_each(|node| world.cut_power(node));
        world.cancel_evacuation(&[2])?;
        world.start_node(2);
        world.run_for(seconds(15))?;
        world.recover_volume(2)?;
        read_block(world, 1)
    });
}

/// Recovers the volume from the stale node 2 while nodes 0 and 1 run and do not reach `unreachable_machines`, and
/// then writes from host 0.
fn write_after_recovery(world: &mut World, unreachable_machines: &[Machine]) -> Outcome {
    world.kill_node(2);
    wait_for_role(world, 2, Role::Stale)?;
    world.run_for(seconds(2))?;
    for (node, machine) in (0..2).flat_map(|node| unreachable_machines.iter().map(move |other| (node, other)))
    {
        world.block_traffic(Node(node), *machine);
        world.block_traffic(*machine, Node(node));
    }
    // Otherwise the host library finds the path of the later epoch.
    world.block_traffic(Host(0), Node(2));
    world.start_node(2);
    world.run_for(seconds(15))?;
    world.recover_volume(2)?;
    // The command line waits for this.
    world.wait_for_volume(|volume| volume.ready)?;
    world.submit_request(0, 0, Operation::Write, 0);
    world.run_for(seconds(3))
}

#[test]
fn salvage_fences_the_members_that_only_the_controller_does_not_reach() {
    check_script(|world| write_after_recovery(world, &[Controller(0)]));
}

/// See the known issues in README.md.
#[test]
#[should_panic(expected = "LostWrite")]
fn salvage_fences_the_members_that_only_hosts_reach() {
    check_script(|world| write_after_recovery(world, &[Controller(0), Node(2)]));
}
