//! A database starts from a clone, a revert and a backup that were made under load in the middle of a rollout.

use crate::fixture::{Fixture, describe_volume};
use crate::guest::{HOST_NQN, Kernel};

#[test]
#[ignore = "boots a QEMU guest"]
fn postgres_starts_from_a_clone_a_revert_and_a_backup_in_a_new_cluster() {
    let mut fixture = Fixture::start(Kernel::Linux6_12, 3, &[describe_volume("database", "512MiB")]);
    fixture.start_agent("");
    let device = fixture.find_device("database");
    fixture
        .guest
        .run(&format!("create_database {device}; start_loop pgbench run_transactions; wait_for_loops"));
    // The later backup is an increment of this one.
    fixture.run("voldrain backup volume database --repository local");

    // The first node of the rollout stays down for the snapshot and for the backup.
    let share = fixture.guest.get_share_path("");
    let script = format!(
        r#"voldrain cluster stop --dir "$DIR" "$1"
        if mkdir "$DIR/once"; then
            cd '{}'
            touch away
            until [ -e counted ]; do sleep 0.1; done
            voldrain create snapshot loaded --volume database
            voldrain backup volume database --repository local -o json >"$DIR/backup.json"
            touch copied
        fi
        voldrain cluster start --dir "$DIR" "$1""#,
        share.display()
    );
    std::fs::write(fixture.cluster.get_directory().join("patch.sh"), script).unwrap();
    fixture.run(
        "(voldrain rollout run --label patch --wave-size 1 --exec 'sh -e $DIR/patch.sh {node}' && touch $DIR/patched) \
         >$DIR/rollout.log 2>&1 &",
    );
    let count = fixture.guest.run(
        "wait_until test -e /share/away
         run_as_postgres psql -At -c 'select count(*) from pgbench_history'
         touch /share/counted
         wait_until test -e /share/copied",
    );
    fixture.run("until [ -e $DIR/patched ]; do sleep 0.1; done");
    fixture.guest.run(&format!("wait_for_new_iteration; stop_loops; check_database {device}"));
    let check_copy = |fixture: &mut Fixture, name: &str| {
        fixture.run(&format!("voldrain attach {name} --host {HOST_NQN}"));
        let device = fixture.find_device(name);
        println!("{name}: {}", fixture.guest.run(&format!("check_database_copy {device} {count}")));
        fixture.run(&format!("voldrain detach {name} --host {HOST_NQN}"));
    };

    fixture.run("voldrain create volume clone --from-snapshot database@loaded");
    check_copy(&mut fixture, "clone");
    let uuid = fixture.get_volume("database").uuid;
    fixture.run(&format!("voldrain detach database --host {HOST_NQN}; voldrain revert database --to loaded"));
    fixture.guest.run(&format!("lacks_device() {{ ! has_device {uuid}; }}; wait_until lacks_device"));
    check_copy(&mut fixture, "database");
    fixture.assert_consistent();

    let backup: voldrain_api::BackupSummary =
        serde_json::from_str(&fixture.run("cat $DIR/backup.json")).unwrap();
    fixture.guest.run("kill $(cat /tmp/agent.pid); nvme disconnect-all");
    fixture.replace_cluster();
    fixture.run(&format!("voldrain create volume restored --from-backup {} --host {HOST_NQN}", backup.id));
    fixture.connect_all("");
    check_copy(&mut fixture, "restored");
    fixture.assert_consistent();
}
