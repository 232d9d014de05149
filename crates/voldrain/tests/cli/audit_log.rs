//! The controller's log has every changing call.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::harness::{Workspace, wait_until};

#[tokio::test]
async fn call_is_logged_although_its_client_disconnects_before_the_response() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let address = workspace.open_cluster().get_daemons()[0].addresses[0];
    // The response waits for nodes to save the change.
    workspace.run_ok("cluster freeze --dir cluster node-0 node-1 node-2").await;
    let body = r#"{"nodes": ["node-0"], "label": "repair"}"#;
    let headers =
        format!("Host: {address}\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream
        .write_all(format!("POST /v1/cordon HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
        .await
        .unwrap();
    wait_until("the label is added", async || {
        workspace.get_node("node-0").await["cordon_labels"][0] == "repair"
    })
    .await;
    drop(stream);
    wait_until("the call is logged", async || {
        workspace.read_file("cluster/controller-0/log").contains("/v1/cordon")
    })
    .await;
}
