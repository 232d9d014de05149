//! `backup store` delivers the backup to destinations that are not regular files.

use voldrain_controller::Backup;

use crate::harness::Workspace;

#[tokio::test]
async fn backup_reaches_standard_output_and_a_named_pipe() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let output = workspace.spawn("backup store -").wait_with_output().await.unwrap();
    assert!(output.status.success());
    assert_eq!(Backup::decode(&output.stdout).unwrap().summary.node_count, 3);

    let pipe_path = workspace.get_path("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    let arguments = format!("backup store {}", pipe_path.display());
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(std::fs::read(pipe_path).unwrap()));
    workspace.run_ok(&arguments).await;
    let bytes = receiver.recv_timeout(std::time::Duration::from_secs(30)).unwrap();
    assert_eq!(Backup::decode(&bytes).unwrap().summary.node_count, 3);
}

#[tokio::test]
async fn backup_replaces_the_target_of_a_symbolic_link() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    std::fs::create_dir(workspace.get_path("backups")).unwrap();
    std::os::unix::fs::symlink("store", workspace.get_path("backups/latest")).unwrap();
    // The target is missing at first, and then has other contents.
    for _ in 0..2 {
        workspace.run_ok("backup store backups/latest").await;
        assert!(workspace.get_path("backups/latest").is_symlink());
        Backup::decode(&std::fs::read(workspace.get_path("backups/store")).unwrap()).unwrap();
        workspace.write_file("backups/store", "outdated");
    }
}
