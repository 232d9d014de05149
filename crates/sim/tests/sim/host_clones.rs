//! Two machines with one host NQN.

use voldrain_history::Operation;
use voldrain_sim::{Machine, World};

use crate::script::*;

/// Has the NQN of host 0.
const CLONE: usize = 2;

fn wait_for_admission(world: &mut World, host: usize) -> Outcome {
    world.run_until(seconds(15), |world| {
        (!world.was_host_admitted(host)).then(|| format!("host {host} is refused"))
    })
}

#[test]
fn clone_is_refused_whatever_restarts() {
    check_script(|world| {
        world.start_host(CLONE);
        world.run_for(seconds(8))?;
        // The clone is alone on the target's node.
        world.block_traffic(Machine::Host(0), Machine::Node(0));
        world.run_for(seconds(20))?;
        world.heal_network();
        world.kill_controller(0);
        (0..3).for_each(|node| world.kill_node(node));
        world.start_controller(0);
        (0..3).for_each(|node| world.start_node(node));
        world.run_for(seconds(25))?;
        assert!(!world.was_host_admitted(CLONE));
        world.cut_host_power(CLONE);
        write_block(world, 0)
    });
}

#[test]
fn incumbent_reconnects_without_a_controller() {
    check_script(|world| {
        world.kill_controller(0);
        world.start_host(CLONE);
        for _ in 0..3 {
            world.reset_connections(Machine::Host(0));
            write_block(world, 0)?;
            world.run_for(seconds(3))?;
        }
        assert!(!world.was_host_admitted(CLONE));
        world.cut_host_power(CLONE);
        Ok(())
    });
}

#[test]
fn silent_incumbent_is_fenced_until_it_reboots() {
    check_script(|world| {
        // Its target cannot be told.
        world.isolate_machines(&[Machine::Host(0), Machine::Node(0)]);
        world.start_host(CLONE);
        wait_for_admission(world, CLONE)?;
        write_block(world, CLONE)?;
        check_stall(world, 0, Operation::Write)?;
        world.heal_network();
        check_stall(world, 0, Operation::Write)?;
        read_block(world, CLONE)?;
        world.cut_host_power(CLONE);
        check_stall(world, 0, Operation::Write)?;
        world.run_for(seconds(30))?;
        world.cut_host_power(0);
        world.start_host(0);
        wait_for_admission(world, 0)?;
        read_block(world, 0)
    });
}
