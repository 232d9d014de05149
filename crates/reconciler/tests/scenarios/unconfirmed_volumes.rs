//! Commands on a volume whose record a store rollback has left unconfirmed.

use std::time::Duration;

use voldrain_api::{self as api, ErrorKind};
use voldrain_reconciler::Command;

use crate::model::Model;
use crate::operator::*;

#[test]
fn unconfirmed_volume_refuses_every_command_that_starts_an_epoch() {
    let mut model = Model::new(4, 4);
    model.create_volumes(vec![api::VolumeSpec { shared: Some(true), ..build_spec("volume", &[0, 1, 2]) }]);
    let (backup, uuid) = (model.store.clone(), model.get_volume().uuid);
    model.kill_node(0);
    model.restore_store(&backup);
    model.run_for(Duration::from_secs(10));
    let Command::Detach { request: detach, .. } = build_detach(true) else { unreachable!() };
    for volume in ["volume".to_owned(), format!("volume={uuid}")] {
        let request = api::SetVolumeRequest { shared: Some(false), ..Default::default() };
        let commands = [
            Command::SetVolume { volume: volume.clone(), request },
            Command::Detach { volume, request: detach.clone() },
        ];
        for command in commands {
            let error = model.execute(command).unwrap_err();
            assert!(error.kind == ErrorKind::Unavailable && error.message.contains("rolled back"), "{error}");
        }
    }
}
