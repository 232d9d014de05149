//! Links between real sockets on loopback.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use futures::{SinkExt, StreamExt};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio_util::codec::Framed;
use voldrain_transport::*;
use voldrain_types::control::ControllerMessage;

const VALIDITY: Duration = Duration::from_secs(3600);

fn frame_test_messages(stream: Stream) -> MessageStream<ControllerMessage, ControllerMessage> {
    Framed::new(stream, MessageCodec::new(Preamble::CONTROL.max_version))
}

fn parse_identity(text: &str) -> Identity {
    text.parse().unwrap()
}

struct TestAuthority {
    directory: CertificateDirectory,
    temporary_directory: TempDir,
}

impl TestAuthority {
    fn new() -> Self {
        let temporary_directory = TempDir::new().unwrap();
        let directory = CertificateDirectory::new(temporary_directory.path());
        directory.create_authority_if_missing().unwrap();
        Self { directory, temporary_directory }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.temporary_directory.path().join(name)
    }

    fn get_files(&self, identity: &str) -> TlsFiles {
        TlsFiles::in_directory(&self.directory.get_identity_directory(&parse_identity(identity)))
    }

    fn issue_credentials(&self, identity: &str) -> Credentials {
        self.directory.issue_certificate(&parse_identity(identity), &[], VALIDITY).unwrap();
        Credentials::load(&self.get_files(identity)).unwrap()
    }

    /// Loads a copy of an identity's files, which later rotation steps do not change.
    fn copy_credentials(&self, identity: &str, destination: &Path) -> Credentials {
        let (source, copy) = (self.get_files(identity), TlsFiles::in_directory(destination));
        fs::create_dir_all(destination).unwrap();
        fs::copy(source.ca_file, &copy.ca_file).unwrap();
        fs::copy(source.certificate_file, &copy.certificate_file).unwrap();
        fs::copy(source.key_file, &copy.key_file).unwrap();
        Credentials::load(&copy).unwrap()
    }
}

struct Link {
    client: Stream,
    server: Stream,
    client_identity: Option<Identity>,
}

/// Sets up a control link to a server that is expected to be the controller.
async fn open_link(client: Option<&Credentials>, server: Option<&Credentials>) -> io::Result<Link> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let connect_client = async {
        let mut stream = connect(listener.local_addr()?, client, Identity::Controller).await?;
        exchange_preamble(&mut stream, Preamble::CONTROL).await.map(|_| stream)
    };
    let accept_client = async {
        let (mut stream, identity) = accept(listener.accept().await?.0, server).await?;
        exchange_preamble(&mut stream, Preamble::CONTROL).await.map(|_| (stream, identity))
    };
    let (client, (server, client_identity)) = tokio::try_join!(connect_client, accept_client)?;
    Ok(Link { client, server, client_identity })
}

async fn get_link_error(client: Option<&Credentials>, server: Option<&Credentials>) -> String {
    open_link(client, server).await.err().expect("the link must be refused").to_string()
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < Duration::from_secs(60), "the condition did not hold within 60 s");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn server_learns_the_identity_and_receives_messages() {
    let authority = TestAuthority::new();
    let [node, controller] = ["node/a", "controller"].map(|identity| authority.issue_credentials(identity));
    let link = open_link(Some(&node), Some(&controller)).await.unwrap();
    assert_eq!(link.client_identity, Some(parse_identity("node/a")));

    let message = ControllerMessage::Refused { reason: "x".repeat(100_000) };
    let mut sender = frame_test_messages(link.client);
    let mut receiver = frame_test_messages(link.server);
    let (sent, received) = tokio::join!(sender.send(message.clone()), receiver.next());
    sent.unwrap();
    assert_eq!(received.unwrap().unwrap(), message);
}

#[tokio::test]
async fn node_is_not_accepted_as_the_controller() {
    let authority = TestAuthority::new();
    let [client, server] = ["node/a", "node/b"].map(|identity| authority.issue_credentials(identity));
    let error = get_link_error(Some(&client), Some(&server)).await;
    assert!(error.contains("identifies as node/b, expected controller"), "{error}");
}

#[tokio::test]
async fn certificate_of_another_authority_is_refused_in_both_directions() {
    let (authority, other_authority) = (TestAuthority::new(), TestAuthority::new());
    let [node, controller] = ["node/a", "controller"].map(|identity| authority.issue_credentials(identity));
    // Each foreign peer trusts the first CA, so only the other side can refuse the link.
    let [foreign_node, foreign_controller] = ["node/a", "controller"].map(|identity| {
        other_authority.issue_credentials(identity);
        let files = TlsFiles {
            ca_file: authority.get_files(identity).ca_file,
            ..other_authority.get_files(identity)
        };
        Credentials::load(&files).unwrap()
    });
    assert!(get_link_error(Some(&foreign_node), Some(&controller)).await.contains("Unknown"));
    assert!(get_link_error(Some(&node), Some(&foreign_controller)).await.contains("Unknown"));
}

#[tokio::test]
async fn link_with_tls_on_one_side_only_is_refused() {
    let controller = TestAuthority::new().issue_credentials("controller");
    assert!(open_link(None, Some(&controller)).await.is_err());
    assert!(open_link(Some(&controller), None).await.is_err());
}

#[tokio::test]
async fn expired_certificate_is_refused() {
    let authority = TestAuthority::new();
    let controller = authority.issue_credentials("controller");
    authority.directory.issue_certificate(&parse_identity("node/a"), &[], Duration::from_secs(1)).unwrap();
    let node = Credentials::load(&authority.get_files("node/a")).unwrap();
    wait_until(async || {
        let result = open_link(Some(&node), Some(&controller)).await;
        result.is_err_and(|error| error.to_string().to_lowercase().contains("expired"))
    })
    .await;
}

#[tokio::test]
async fn adjacent_rotation_steps_interoperate_and_the_last_refuses_old_certificates() {
    let authority = TestAuthority::new();
    let copies = TempDir::new().unwrap();
    let [_, reloading_controller] =
        ["node/a", "controller"].map(|identity| authority.issue_credentials(identity));
    let copy_both = |step: &str| {
        ["node/a", "controller"]
            .map(|identity| authority.copy_credentials(identity, &copies.path().join(step).join(identity)))
    };
    let mut steps = vec![copy_both("initial")];
    authority.directory.prepare_rotation().unwrap();
    steps.push(copy_both("prepared"));
    authority.directory.activate_rotation(VALIDITY).unwrap();
    steps.push(copy_both("activated"));
    authority.directory.finish_rotation().unwrap();
    steps.push(copy_both("finished"));

    for pair in steps.windows(2) {
        open_link(Some(&pair[0][0]), Some(&pair[1][1])).await.unwrap();
        open_link(Some(&pair[1][0]), Some(&pair[0][1])).await.unwrap();
    }
    // The prepared node trusts both CAs and holds the old certificate.
    wait_until(async || open_link(Some(&steps[1][0]), Some(&reloading_controller)).await.is_err()).await;
    open_link(Some(&steps[3][0]), Some(&reloading_controller)).await.unwrap();
}

#[test]
fn rotation_steps_out_of_order_are_refused() {
    let TestAuthority { directory, .. } = &TestAuthority::new();
    assert!(directory.activate_rotation(VALIDITY).unwrap_err().to_string().contains("`prepare`"));
    directory.prepare_rotation().unwrap();
    assert!(directory.finish_rotation().unwrap_err().to_string().contains("`activate`"));
    directory.activate_rotation(VALIDITY).unwrap();
    assert!(directory.prepare_rotation().unwrap_err().to_string().contains("`finish`"));
}

#[test]
fn authority_key_without_its_certificate_is_not_replaced() {
    let authority = TestAuthority::new();
    let key = fs::read(authority.get_path("ca.key")).unwrap();
    fs::remove_file(authority.get_path("ca.crt")).unwrap();
    let error = authority.directory.create_authority_if_missing().unwrap_err();
    assert!(matches!(error, AuthorityError::KeyWithoutCertificate(_)), "{error}");
    assert_eq!(fs::read(authority.get_path("ca.key")).unwrap(), key);
}

#[test]
fn key_of_another_authority_issues_nothing() {
    let (authority, other) = (TestAuthority::new(), TestAuthority::new());
    fs::copy(other.get_path("ca.key"), authority.get_path("ca.key")).unwrap();
    let error = authority.directory.issue_certificate(&Identity::Controller, &[], VALIDITY).unwrap_err();
    assert!(matches!(error, AuthorityError::KeyMismatch(_)), "{error}");
    assert!(!authority.directory.has_certificate(&Identity::Controller));
}

#[test]
fn rotation_completes_after_an_interrupted_preparation() {
    let authority = TestAuthority::new();
    authority.directory.prepare_rotation().unwrap();
    fs::remove_file(authority.get_path("next/ca.crt")).unwrap();
    authority.directory.activate_rotation(VALIDITY).unwrap_err();
    authority.directory.prepare_rotation().unwrap();
    authority.directory.activate_rotation(VALIDITY).unwrap();
    authority.directory.finish_rotation().unwrap();
}

#[tokio::test]
async fn authority_saved_by_an_editor_is_trusted_during_a_rotation() {
    let authority = TestAuthority::new();
    let controller = authority.issue_credentials("controller");
    for path in ["ca.crt", "ca.key"].map(|name| authority.get_path(name)) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("\u{feff}{}", text.trim_end().replace('\n', "\r\n"))).unwrap();
    }
    authority.directory.prepare_rotation().unwrap();
    open_link(Some(&authority.issue_credentials("node/a")), Some(&controller)).await.unwrap();
}

#[test]
fn renewal_keeps_the_host_names() {
    let TestAuthority { directory, .. } = &TestAuthority::new();
    let host_names = ["voldrain.example.org", "192.0.2.1", "2001:db8::1"].map(str::to_owned);
    directory.issue_certificate(&Identity::Controller, &host_names, VALIDITY).unwrap();
    directory.issue_certificate(&Identity::Controller, &[], VALIDITY).unwrap();
    assert_eq!(directory.list_certificates().unwrap()[0].host_names, host_names);
}

#[test]
fn key_of_another_certificate_is_refused() {
    let authority = TestAuthority::new();
    let _credentials = ["node/a", "node/b"].map(|identity| authority.issue_credentials(identity));
    let files =
        TlsFiles { key_file: authority.get_files("node/b").key_file, ..authority.get_files("node/a") };
    assert!(Credentials::load(&files).unwrap_err().to_string().contains("node/b/tls.key"));
}

#[test]
fn daemon_refuses_the_certificate_of_another_identity() {
    let authority = TestAuthority::new();
    authority.issue_credentials("node/a");
    let error = Credentials::load_for(&authority.get_files("node/a"), &parse_identity("node/b")).unwrap_err();
    assert_eq!(error.to_string(), "the certificate identifies node/a, expected node/b");
}

#[test]
fn identity_name_is_never_a_path() {
    for text in ["node/..", "node/a/b", "node/", "admin/.hidden", "controller/a", "root/a"] {
        assert!(text.parse::<Identity>().is_err(), "{text}");
    }
}

#[tokio::test]
async fn oversized_message_is_refused_from_its_length_alone() {
    let mut link = open_link(None, None).await.unwrap();
    link.client.write_u32(MAX_CONTROL_MESSAGE_BYTES as u32 + 1).await.unwrap();
    let error = frame_test_messages(link.server).next().await.unwrap().unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

#[test]
fn highest_common_version_is_negotiated() {
    let build_preamble =
        |min_version, max_version| Preamble { protocol: Protocol::Control, min_version, max_version };
    assert_eq!(build_preamble(1, 3).negotiate_version(&build_preamble(2, 5).encode()), Ok(3));
    assert_eq!(build_preamble(2, 5).negotiate_version(&build_preamble(1, 3).encode()), Ok(3));
    assert_eq!(
        build_preamble(4, 4).negotiate_version(&build_preamble(2, 3).encode()).unwrap_err().to_string(),
        "no common Control protocol version: this process supports 4 to 4, the peer 2 to 3"
    );
}

#[test]
fn peer_of_the_first_release_is_refused_with_the_upgrade_step() {
    let error = Preamble::CONTROL.negotiate_version(b"VOLDRAIN\0\x01\0\x01\0\x01\0\0").unwrap_err();
    assert!(error.to_string().contains("runs voldrain 0.1.0"), "{error}");
}

#[test]
fn preamble_of_another_protocol_is_refused() {
    let replication_preamble = b"VOLDRAIN\0\x02\0\x01\0\x01\0\0";
    let expected = PreambleError::UnexpectedProtocol { expected: Protocol::Control, actual: 2 };
    assert_eq!(Preamble::CONTROL.negotiate_version(replication_preamble), Err(expected));
}

#[test]
fn only_loopback_is_allowed_without_credentials() {
    let cases = [
        ("127.0.0.2:1", true),
        ("[::1]:1", true),
        ("0.0.0.0:1", false),
        ("[::]:1", false),
        ("192.0.2.1:1", false),
    ];
    for (address, expected) in cases {
        assert_eq!(check_listen_address(address.parse().unwrap(), false).is_ok(), expected, "{address}");
        assert!(check_listen_address(address.parse().unwrap(), true).is_ok());
    }
}

#[test]
fn configuration_error_names_the_line_after_a_byte_order_mark() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "\u{feff}ca_file = 'a'\r\n\r\nkeyfile = 'b'\r\n").unwrap();
    let error = read_config_file::<TlsFiles>(file.path()).unwrap_err().to_string();
    assert!(error.contains(":3: unknown field `keyfile`"), "{error}");
}
