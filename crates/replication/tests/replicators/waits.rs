//! A request that takes long is explained by what it waited for.

use voldrain_replication::FinishedRequest;

use super::*;

/// Holds `operation` for 400 ms with the fault that `inject_fault` sets up, and returns its cause and node.
fn explain_wait(operation: HostOperation, inject_fault: impl Fn(&mut Cluster)) -> (WaitCause, u32) {
    let mut cluster = Cluster::start();
    assert!(cluster.try_request(0, 1, build_write(4096)));
    inject_fault(&mut cluster);
    let request = cluster.build_request(1, 0, operation);
    let timing = FinishedRequest::new(cluster.now, &request);
    cluster.replicators[0].handle_host_request(cluster.now, request);
    cluster.run_for(50 * MILLISECOND);
    assert!(cluster.replicators[0].explain_wait(cluster.now, &timing).is_none());
    cluster.run_for(350 * MILLISECOND);
    assert!(cluster.responses.iter().all(|response| response.tag != 0), "the request did not wait");
    let wait = cluster.replicators[0].explain_wait(cluster.now, &timing).unwrap();
    assert_eq!((wait.volume_name, wait.duration), ("0", 400 * MILLISECOND));
    (wait.source.cause, wait.source.node.0)
}

#[test]
fn stalled_disk_is_distinguished_from_a_silent_link() {
    for index in 0..3 {
        let source = explain_wait(build_write(4096), |cluster| cluster.stalled_index = Some(index));
        assert_eq!(source, (WaitCause::Disk, index as u32));
    }
    for operation in [build_write(4096), READ] {
        assert_eq!(explain_wait(operation, |cluster| cluster.isolated_index = Some(2)), (WaitCause::Link, 2));
    }
}

#[test]
fn window_that_a_stalled_disk_has_filled_names_that_disk() {
    let source = explain_wait(build_write(1 << 20), |cluster| {
        cluster.stalled_index = Some(2);
        (0..8).for_each(|_| cluster.submit_request(0, 1, 1, build_write(1 << 20)));
        cluster.run_for(MILLISECOND);
    });
    assert_eq!(source, (WaitCause::Disk, 2));
}
