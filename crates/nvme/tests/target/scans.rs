//! What Linux has made of a namespace or a controller, as far as its commands show.

use std::time::Duration;

use voldrain_nvme::codec::*;
use voldrain_nvme::server::{ConnectionKey, is_controller_of_port};
use voldrain_types::control::{HostEntry, Update};
use voldrain_types::*;

use crate::fixture::*;

impl Fixture {
    /// Answers each notice with `scan` for `duration_s`, and returns the second of each.
    pub fn list_scan_times(
        &mut self,
        admin: ConnectionKey,
        duration_s: u64,
        mut scan: impl FnMut(&mut Self),
    ) -> Vec<u64> {
        let mut times = Vec::new();
        for second in 0..duration_s {
            if let Some(Pdu::Response(completion)) = self.receive_pdu(admin) {
                assert_eq!(Notice::from_result(completion.result), Some(Notice::NamespacesChanged));
                self.fetch_log(admin, log_id::CHANGED_NAMESPACES);
                scan(self);
                self.send_event_request(admin);
                times.push(second);
            }
            self.advance_time(Duration::from_secs(1));
        }
        times
    }

    /// Sends the commands of Linux's scan. It identifies a namespace a second time if it adds it.
    fn scan_namespace(&mut self, admin: ConnectionKey, nsid: u32, is_added: bool) {
        self.fetch_page(admin, Operation::Identify { kind: identify_kind::NAMESPACE_DESCRIPTORS, nsid });
        for _ in 0..=u8::from(is_added) {
            self.fetch_page(admin, Operation::Identify { kind: identify_kind::NAMESPACE, nsid });
        }
        self.fetch_log(admin, log_id::ANA);
    }
}

#[test]
fn notice_is_repeated_until_linux_has_added_the_namespace() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    fixture.scan_namespace(admin, NSID, false);
    fixture.send_event_request(admin);
    let times = fixture.list_scan_times(admin, 20, |fixture| fixture.scan_namespace(admin, NSID, false));
    assert_eq!(times, [1, 2, 4, 8, 16]);
    // The node whose path kept the former NSID has returned.
    fixture.apply_update(assign_record(create_record(VOLUME, HOST, NSID)));
    let times = fixture.list_scan_times(admin, 40, |fixture| fixture.scan_namespace(admin, NSID, true));
    assert_eq!(times, [1, 2], "expected the scan that adds the namespace, and one that enables its path");
}

#[test]
fn linux_scans_once_more_after_it_has_added_namespaces() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    fixture.apply_update(assign_record(create_record(VolumeId(11), HOST, NSID + 1)));
    fixture.fetch_log(admin, log_id::CHANGED_NAMESPACES);
    let scan_namespaces =
        |fixture: &mut Fixture| (NSID..=NSID + 1).for_each(|nsid| fixture.scan_namespace(admin, nsid, true));
    scan_namespaces(&mut fixture);
    fixture.send_event_request(admin);
    assert_eq!(fixture.list_scan_times(admin, 40, scan_namespaces), [1]);
}

#[test]
fn status_lists_a_volume_until_the_host_has_identified_it() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    assert_eq!(fixture.unidentified_volumes, [VOLUME]);
    fixture.apply_update(assign_record(create_record(VolumeId(11), HOST, NSID + 1)));
    assert_eq!(fixture.unidentified_volumes, [VOLUME, VolumeId(11)]);
    fixture.scan_namespace(admin, NSID, true);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.unidentified_volumes, [VolumeId(11)]);
    fixture.scan_namespace(admin, NSID + 1, true);
    assert_eq!(fixture.unidentified_volumes, []);
}

#[test]
fn host_that_rejects_the_controller_id_gets_another() {
    let mut fixture = Fixture::new();
    let mut connect_and_close = |is_accepted: bool| {
        let admin = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
        let controller_id = fixture.receive_completion(admin).result as u16;
        fixture.enable_controller(admin);
        let page =
            fixture.fetch_page(admin, Operation::Identify { kind: identify_kind::CONTROLLER, nsid: 0 });
        assert_eq!(IdentifyController::decode(&page).unwrap().controller_id, controller_id);
        if is_accepted {
            fixture.execute_command(admin, Operation::SetFeature { feature: feature::QUEUE_COUNT, value: 0 });
        }
        fixture.target.handle_connection_closed(fixture.now, admin);
        controller_id
    };
    let [first, rejected, next, last] = [true, false, true, true].map(&mut connect_and_close);
    assert_eq!((first, rejected, last), (CONTROLLER_ID, CONTROLLER_ID, next));
    assert!(next != CONTROLLER_ID && is_controller_of_port(next, CONTROLLER_ID));
    assert!(!is_controller_of_port(next, CONTROLLER_ID + 1));
}

#[test]
fn log_lists_detached_and_deleted_namespaces_but_no_moved_one() {
    let mut fixture = Fixture::new();
    let [moved, deleted] = [VolumeId(11), VolumeId(12)];
    fixture.apply_update(assign_record(create_record(moved, HOST, NSID + 1)));
    fixture.apply_update(assign_record(create_record(deleted, HOST, NSID + 2)));
    let admin = fixture.connect_host().admin;
    let mut apply_and_list = |update: Update| {
        fixture.apply_update(update);
        decode_namespace_list(&fixture.fetch_log(admin, log_id::DETACHED_NAMESPACES))
    };
    let hosts = vec![HostEntry { detached_nsids: vec![1], ..create_host(HOST) }.into()];
    assert_eq!(apply_and_list(Update { hosts, ..Update::default() }), [1]);
    let (removed_volumes, deleted_volumes) = (vec![moved, deleted], vec![deleted]);
    assert_eq!(
        apply_and_list(Update { removed_volumes, deleted_volumes, ..Update::default() }),
        [1, NSID + 2]
    );
    // The host's last volume on this node.
    let detach = assign_record(VolumeRecord { attachments: Vec::new(), ..create_record(VOLUME, HOST, NSID) });
    assert_eq!(apply_and_list(Update { removed_hosts: vec![HOST], ..detach }), [1, NSID, NSID + 2]);
}
