//! The shipped example configurations and playbook.

use crate::harness::{Workspace, wait_for_outcome};

#[tokio::test]
async fn every_key_of_the_example_configurations_is_accepted() {
    let workspace = Workspace::new().await;
    let examples = [
        ("node run --config-file", include_str!("../../../../packaging/config/node.toml")),
        ("controller run --config-file", include_str!("../../../../packaging/config/controller.toml")),
        ("status --config", include_str!("../../../../packaging/config/client.toml")),
    ];
    for (arguments, example) in examples {
        // Enables the optional keys, and keeps all paths and addresses local.
        let text = (example.replace("\n# ", "\n## ").replace("\n#", "\n"))
            .replace("/etc/voldrain", "etc")
            .replace("/var/lib/voldrain", "data")
            .replace("192.0.2.", "127.0.0.");
        workspace.write_file("example.toml", text);
        // The missing credentials are the first problem after the file has been validated.
        workspace.run(&format!("{arguments} example.toml")).await.expect_error("ca.crt");
    }
}

#[tokio::test]
#[ignore = "needs ansible-playbook"]
async fn ansible_example_continues_with_the_wave_that_is_still_retired() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(1).await;
    workspace.run_ok("drain node-1 --label ansible-patch --retire").await;
    workspace.write_file("inventory", "[voldrain_nodes]\nnode-0\nnode-1\nnode-2\n");
    workspace.write_file("play.yml", include_str!("../../../../packaging/examples/ansible-patch.yml"));
    let mut command = workspace.build_command("ansible-playbook");
    command.args("-i inventory -e wave_size=1 --skip-tags upgrade,reboot play.yml".split(' '));
    command.envs(["ANSIBLE_HOME", "ANSIBLE_REMOTE_TEMP"].map(|name| (name, workspace.get_path("ansible"))));
    let outcome =
        wait_for_outcome(command.env("LC_ALL", "C.UTF-8").spawn().unwrap()).await.expect_exit_code(0);
    let tasks = outcome.stdout.split("TASK [Drain and retire the wave]").skip(1);
    let drained_nodes: Vec<_> =
        tasks.map(|text| text.split(['[', ' ']).find(|word| word.starts_with("node-"))).collect();
    assert_eq!(drained_nodes, ["node-1", "node-0", "node-2"].map(Some));
    assert_eq!(workspace.get_json("get nodes --label ansible-patch").await, serde_json::json!([]));
}
