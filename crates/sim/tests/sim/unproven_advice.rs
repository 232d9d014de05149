//! The wait for an unproven replica should list only the remedies that end it.

use voldrain_api::{NodeState, Role};
use voldrain_history::Operation;

use crate::script::*;

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the advised uncordon does not resume the volume")]
fn wait_for_an_unproven_replica_advises_no_uncordon_of_one_from_the_same_wave() {
    let run_steps = || -> Outcome {
        let mut world = start_world(create_settings(0))?;
        world.drain(&[1, 2], true)?;
        world.wait_for_node_state(&[1, 2], NodeState::Retired)?;
        write_blocks(&mut world, 0..8)?;
        world.kill_node(0);
        world.start_node(0);
        world.run_for(seconds(10))?;
        write_blocks(&mut world, 0..8)?;
        // The next delta's lineage starts after the wave's epoch, like that of a delta on release 0.2.0.
        world.set_lineages_omitted(true);
        let replicas = world.get_volume(0).unwrap().replicas;
        let delta = replicas.iter().find(|replica| replica.role == Role::Delta).unwrap();
        retire_node(&mut world, (3..6).find(|node| delta.node == format!("node-{node}")).unwrap())?;
        world.set_lineages_omitted(false);
        write_blocks(&mut world, 8..12)?;
        world.cut_power(0);
        world.uncordon(&[1])?;
        check_stall(&mut world, 0, Operation::Read)?;
        let message = world.get_volume(0).unwrap().message.unwrap();
        assert!(message.contains("the replica on node-1 may hold writes"), "{message}");
        if message.contains("uncordon node-2") {
            world.uncordon(&[2])?;
            world.run_for(seconds(30))?;
            let volume = world.get_volume(0).unwrap();
            assert!(volume.ready, "the advised uncordon does not resume the volume: {:?}", volume.message);
        }
        Ok(())
    };
    run_steps().unwrap_or_else(|failure| panic!("{failure}"));
}
