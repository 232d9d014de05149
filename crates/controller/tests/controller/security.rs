//! Identities, roles, requests from browsers, and secrets.

use std::sync::Arc;

use futures::{SinkExt, TryStreamExt};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio_rustls::rustls;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use voldrain_api::*;
use voldrain_controller::Settings;
use voldrain_transport::{CertificateAuthority, Credentials, Identity};
use voldrain_types::control::{ControllerMessage, Hello, NodeMessage, SecretKey};
use voldrain_types::{DiskClaim, DiskGeneration, DiskOrigin, GenerationToken};

use crate::api::{JSON_TYPE, build_label_request};
use crate::support::emulated_node::{EmulatedNode, build_hello, open_stream};
use crate::support::*;

struct SecureCluster {
    controller: TestController,
    authority: CertificateAuthority,
    directory: TempDir,
}

impl SecureCluster {
    async fn start() -> Self {
        let (directory, authority) = (TempDir::new().unwrap(), generate_authority());
        let tls_directory = directory.path().join("tls");
        issue_certificate(&authority, "controller", &tls_directory);
        let settings = Settings { tls_dir: Some(tls_directory), ..build_settings(directory.path()) };
        let cluster = Self { controller: TestController::start(settings).unwrap(), authority, directory };
        wait_for_online_nodes(&cluster.build_client("read-only/probe"), 0).await;
        cluster
    }

    fn issue_certificate(&self, identity: &str) -> TlsFiles {
        issue_certificate(&self.authority, identity, &self.directory.path().join(identity))
    }

    fn load_credentials(&self, identity: &str) -> Credentials {
        Credentials::load(&self.issue_certificate(identity)).unwrap()
    }

    fn build_client(&self, identity: &str) -> Client {
        build_client(&[self.controller.api_address], Some(self.issue_certificate(identity)))
    }

    async fn send_anonymous_request(&self, request_line: &str) -> u16 {
        let ca_file = self.directory.path().join("tls/ca.crt");
        let mut roots = rustls::RootCertStore::empty();
        roots.add(rustls::pki_types::CertificateDer::from_pem_file(ca_file).unwrap()).unwrap();
        let provider = self
            .load_credentials("admin/a")
            .build_client_config(Identity::Controller)
            .crypto_provider()
            .clone();
        let builder =
            rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
        let address = self.controller.api_address;
        let socket = TcpStream::connect(address).await.unwrap();
        let stream = tokio_rustls::TlsConnector::from(Arc::new(config)).connect(address.ip().into(), socket);
        send_raw_request(stream.await.unwrap(), request_line, &[], "").await.0
    }
}

#[tokio::test]
async fn maintenance_and_volume_roles_are_limited_to_their_calls() {
    let cluster = SecureCluster::start().await;
    for (identity, expected) in [
        ("maintenance/patching", [true, true, false, false, false, false, false, false]),
        ("volumes/csi", [true, false, true, true, false, false, true, true]),
    ] {
        let client = cluster.build_client(identity);
        let kinds = [
            client.get_volume("recover").await.err(),
            client.cordon(&build_label_request("node-0", "patch")).await.err(),
            client.create_volume(&VolumeSpec::default()).await.err(),
            client.delete_volume("recover", &Default::default()).await.err(),
            client.recover_volume("attach", &RecoverRequest::default()).await.err(),
            client.remove_node("node-0", &Default::default()).await.err(),
            client
                .start_transfer(
                    "v",
                    &StartTransferRequest { kind: TransferKind::Export, secret: HostSecret(String::new()) },
                )
                .await
                .err(),
            client.end_transfer("v", &EndTransferRequest { kind: TransferKind::Import }).await.err(),
        ]
        .map(|error| error.and_then(|error| error.get_kind()));
        assert_eq!(kinds.map(|kind| kind != Some(ErrorKind::PermissionDenied)), expected, "{identity}");
    }
}

#[tokio::test]
async fn only_an_admin_changes_the_cluster_and_the_event_names_that_admin() {
    let cluster = SecureCluster::start().await;
    let credentials = cluster.load_credentials("node/node-0");
    let _node = EmulatedNode::start("node-0", &[cluster.controller.node_address], Some(credentials));
    let reader = cluster.build_client("read-only/monitor");
    wait_for_online_nodes(&reader, 1).await;
    let request = build_label_request("node-0", "patch");
    for identity in ["read-only/monitor", "node/node-0", "controller"] {
        let error = cluster.build_client(identity).cordon(&request).await.unwrap_err();
        assert_eq!(error.get_kind(), Some(ErrorKind::PermissionDenied), "{identity}");
    }
    let error = cluster.build_client("node/node-0").get_cluster().await.unwrap_err();
    assert_eq!(error.get_kind(), Some(ErrorKind::PermissionDenied));
    assert!(reader.check_ok_to_stop(&OkToStopRequest { nodes: request.nodes.clone() }).await.unwrap().ok);

    cluster.build_client("admin/operator").cordon(&request).await.unwrap();
    let events = reader.list_events(&EventQuery { last: Some(1), ..EventQuery::default() }).await.unwrap();
    assert_eq!(events[0].actor, "admin/operator");
}

#[tokio::test]
async fn client_without_a_certificate_reaches_only_the_health_routes() {
    let cluster = SecureCluster::start().await;
    for (request_line, expected) in [
        ("GET /healthz", 200),
        ("GET /readyz", 200),
        ("GET /metrics", 403),
        ("GET /v1/volumes", 403),
        ("POST /v1/drains", 403),
    ] {
        assert_eq!(cluster.send_anonymous_request(request_line).await, expected, "{request_line}");
    }
}

#[tokio::test]
async fn new_authority_takes_effect_without_a_restart_and_ends_the_old_one() {
    let cluster = SecureCluster::start().await;
    let new_authority = generate_authority();
    let new_files = issue_certificate(&new_authority, "admin/new", &cluster.directory.path().join("new"));
    let old_files = TlsFiles { ca_file: new_files.ca_file.clone(), ..cluster.issue_certificate("admin/old") };
    issue_certificate(&new_authority, "controller", &cluster.directory.path().join("tls"));
    let addresses = [cluster.controller.api_address];
    wait_for_online_nodes(&build_client(&addresses, Some(new_files)), 0).await;
    assert!(build_client(&addresses, Some(old_files)).get_statuses().await[0].1.is_err());
}

#[tokio::test]
async fn node_cannot_register_under_another_name() {
    let cluster = SecureCluster::start().await;
    let (address, credentials) = (cluster.controller.node_address, cluster.load_credentials("node/node-0"));
    let mut stream = open_stream(address, Some(&credentials), build_hello("node-1")).await.unwrap();
    assert!(
        matches!(stream.try_next().await, Ok(Some(ControllerMessage::Refused { reason })) if reason.contains("node/node-0"))
    );

    let mut stream = open_stream(address, Some(&credentials), build_hello("node-0")).await.unwrap();
    stream.send(NodeMessage::Hello(build_hello("node-1"))).await.unwrap();
    wait_until("the stream to close", async || {
        stream.try_next().await.ok().flatten().is_none().then_some(())
    })
    .await;
    let error = cluster.build_client("admin/operator").get_node("node-1").await.unwrap_err();
    assert_eq!(error.get_kind(), Some(ErrorKind::NotFound));
}

#[tokio::test]
async fn operator_cannot_open_a_node_stream() {
    let cluster = SecureCluster::start().await;
    let credentials = cluster.load_credentials("admin/node-0");
    assert!(
        open_stream(cluster.controller.node_address, Some(&credentials), build_hello("node-0"))
            .await
            .is_err()
    );
}

#[tokio::test]
async fn plain_loopback_refuses_other_origins_and_rebound_names() {
    let cluster = TestCluster::start(1).await;
    let body = serde_json::to_string(&build_label_request("node-0", "patch")).unwrap();
    for header in
        ["Origin: http://example.org", "Origin: null", "Origin: http://localhost:81", "Host: example.org"]
    {
        assert_eq!(cluster.send_raw("POST /v1/cordon", &[JSON_TYPE, header], &body).await.0, 403, "{header}");
    }
    assert_eq!(cluster.send_raw("GET /v1/nodes", &["Host: 127.0.0.1.example.org"], "").await.0, 403);
    assert_eq!(cluster.client.get_node("node-0").await.unwrap().state, NodeState::Schedulable);
    let same_origin = [JSON_TYPE, "Host: [::1]:7400", "Origin: http://[::1]:7400"];
    assert_eq!(cluster.send_raw("POST /v1/cordon", &same_origin, &body).await.0, 200);
}

#[tokio::test]
async fn host_secret_appears_in_no_response() {
    const KEY_TEXT: &str = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACtVQoZ";
    let cluster = TestCluster::start(3).await;
    create_volumes(&cluster.client, 1).await;
    let secret = Some(HostSecret(format!("DHHC-1:00:{KEY_TEXT}:")));
    let host = cluster
        .client
        .set_host_secret(&HostSecretRequest { host_nqn: HOST_NQN.to_owned(), secret, revoke_previous: false })
        .await;
    assert!(host.unwrap().has_secret);
    for path in ["/v1/hosts", "/v1/volumes", "/v1/events", "/v1/cluster", "/metrics"] {
        let (status, body) = cluster.send_raw(&format!("GET {path}"), &[], "").await;
        assert!(status == 200 && !body.contains(KEY_TEXT), "{path}");
    }
}

#[tokio::test]
async fn volumes_role_grows_and_attaches_by_manifest_but_changes_no_setting() {
    let cluster = SecureCluster::start().await;
    let credentials = cluster.load_credentials("node/node-0");
    let _node = EmulatedNode::start("node-0", &[cluster.controller.node_address], Some(credentials));
    let client = cluster.build_client("volumes/csi");
    wait_for_online_nodes(&client, 1).await;
    let spec = VolumeSpec { replicas: Some(1), max_iops: Some(100), ..build_volume_spec("v") };
    client.create_volume(&spec).await.unwrap();
    let larger = VolumeSpec { size: Size(spec.size.0 * 2), ..spec.clone() };
    assert_eq!(client.create_volume(&larger).await.unwrap().size_bytes, larger.size.0);
    for changed in
        [VolumeSpec { shared: Some(true), ..larger.clone() }, VolumeSpec { max_iops: Some(0), ..larger }]
    {
        let request = ApplyRequest { volumes: vec![changed.clone()], dry_run: false };
        for error in [client.apply(&request).await.err(), client.create_volume(&changed).await.err()] {
            assert_eq!(error.and_then(|error| error.get_kind()), Some(ErrorKind::PermissionDenied));
        }
        cluster.build_client("admin/operator").apply(&request).await.unwrap();
    }
}

#[tokio::test]
async fn certificate_of_another_node_cannot_replace_an_offline_node() {
    // A node of release 0.3.0 has no identity key.
    for identity_key in [Some(SecretKey([1; 32])), None] {
        let cluster = SecureCluster::start().await;
        let client = cluster.build_client("admin/operator");
        let get_first_message = async |hello: Hello| {
            let credentials = cluster.load_credentials(&format!("node/{}", hello.name));
            let stream = open_stream(cluster.controller.node_address, Some(&credentials), hello);
            stream.await.unwrap().try_next().await.unwrap().unwrap()
        };
        let hello = Hello { identity_key, ..build_hello("node-0") };
        assert!(matches!(get_first_message(hello.clone()).await, ControllerMessage::Snapshot { .. }));
        wait_until("node-0 to go offline", async || {
            (!client.get_node("node-0").await.unwrap().online).then_some(())
        })
        .await;

        // Each snapshot has the disk's id and token.
        let origin = DiskOrigin::Joined {
            cluster: client.get_cluster().await.unwrap().cluster_id,
            generation: DiskGeneration(9),
        };
        let build_renamed_hello = |identity_key, token| {
            let disk = DiskClaim { origin, tokens: vec![GenerationToken(token)], ..hello.disks[0].clone() };
            Hello { identity_key, disks: vec![disk], ..build_hello("node-1") }
        };
        for (forged_key, token) in [(None, 1), (None, 2), (Some(SecretKey([2; 32])), 1)] {
            let message = get_first_message(build_renamed_hello(forged_key, token)).await;
            assert!(
                client.get_node("node-0").await.is_ok(),
                "a process without the disk of node-0 has taken its place"
            );
            assert!(
                matches!(message, ControllerMessage::Refused { reason } if reason.contains("identity key"))
            );
        }
        if identity_key.is_some() {
            let message = get_first_message(build_renamed_hello(identity_key, 1)).await;
            assert!(matches!(message, ControllerMessage::Snapshot { .. }), "{message:?}");
            assert!(client.get_node("node-0").await.is_err() && client.get_node("node-1").await.is_ok());
        }
    }
}
