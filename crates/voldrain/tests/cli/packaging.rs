//! The shipped example configurations.

use crate::harness::Workspace;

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
