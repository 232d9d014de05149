//! Empty, cloned, superseded and foreign disks under a known name.

use rayon::prelude::*;
use voldrain_api::RefusalReason;
use voldrain_sim::{Settings, VolumeShape, World};

use crate::script::*;

fn run_wrong_disks(seed: u64) -> Outcome {
    voldrain_sim::init_logging();
    let settings = Settings::from_seed(seed);
    let mut world = World::new(settings);
    let shape = VolumeShape { replica_count: 3, ..create_shape(&[]) };
    world.create_volumes(&vec![shape; settings.volume_count])?;
    for reason in RefusalReason::ALL {
        world.set_loading(true);
        world.inject_wrong_disk(*reason)?;
        world.check_recovery()?;
        world.check_disks()?;
    }
    Ok(())
}

#[test]
fn wrong_disk_is_refused_under_random_faults_and_the_right_one_returns() {
    (0..100).into_par_iter().try_for_each(run_wrong_disks).unwrap_or_else(|failure| panic!("{failure}"));
}
