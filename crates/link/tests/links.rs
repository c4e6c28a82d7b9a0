//! Which peers can connect, and whether a link delivers all its bytes.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use epochwright_link::{Credentials, Insecure, IssueArgs, Link, Links, PROTOCOL, trusting};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;

const NODE_NAME: &str = "node.epochwright.invalid";

fn issue() -> (TempDir, Credentials) {
    let dir = tempfile::tempdir().unwrap();
    let credentials =
        IssueArgs { dir: dir.path().into(), hosts: vec![], days: 2, renew: false }.issue().unwrap();
    (dir, credentials)
}

fn mutual(credentials: &Credentials) -> Links {
    Links::mutual(credentials).unwrap()
}

/// The dialler writes `hello` at once.
async fn meet(dialler: &Links, listener: &Links) -> (io::Result<Link>, io::Result<Link>) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let dial = async {
        let mut link = dialler.dial(&address).await?;
        link.write_all(b"hello").await?;
        link.flush().await?;
        Ok(link)
    };
    tokio::join!(dial, async { listener.accept(socket.accept().await?.0).await })
}

#[tokio::test]
async fn only_a_node_of_the_same_cluster_is_accepted() {
    let ((_dir, ours), (their_dir, theirs)) = (issue(), issue());
    let node = mutual(&ours);
    assert!(matches!(meet(&node, &node).await, (Ok(_), Ok(_))));
    assert!(meet(&Links::default(), &node).await.1.is_err());
    assert!(meet(&node, &mutual(&theirs)).await.0.is_err());

    // First an outsider that trusts our authority, and then one that has stolen the gateway's key.
    fs::copy(ours.authority(), theirs.authority()).unwrap();
    assert!(meet(&mutual(&theirs), &node).await.1.is_err());
    for kind in ["pem", "key"] {
        let stolen = ours.authority().with_file_name(format!("gateway.{kind}"));
        fs::copy(stolen, their_dir.path().join(format!("node.{kind}"))).unwrap();
    }
    assert!(meet(&mutual(&theirs), &node).await.1.is_err());
    assert!(meet(&node, &mutual(&theirs)).await.0.is_err());
}

#[tokio::test]
async fn another_protocol_is_refused_at_either_end_with_both_numbers() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (links, address) = (Links::default(), listener.local_addr().unwrap().to_string());
    let later_release = async |mut socket: TcpStream| {
        socket.write_all(&[*b"EPWR", 4000_u32.to_be_bytes()].concat()).await.unwrap();
        assert_eq!(socket.read_u64().await.unwrap(), 0x4550_5752 << 32 | u64::from(PROTOCOL));
    };
    let socket = async || listener.accept().await.unwrap().0;
    let (dialled, ()) =
        tokio::join!(links.dial(&address), async { later_release(socket().await).await });
    let theirs = TcpStream::connect(&address).await.unwrap();
    let (accepted, ()) = tokio::join!(links.accept(socket().await), later_release(theirs));
    for error in [dialled, accepted].map(|link| link.unwrap_err().to_string()) {
        let both = format!("speaks protocol 4000, and this one speaks protocol {PROTOCOL};");
        assert!(error.contains(&both), "{error}");
    }
}

#[tokio::test]
async fn a_client_without_a_certificate_is_refused() {
    let (_dir, ours) = issue();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let client = TlsConnector::from(Arc::new(trusting(Some(&ours.authority())).unwrap()));
    let accept = async { mutual(&ours).accept(listener.accept().await?.0).await };
    let (_, accepted) = tokio::join!(client.connect(NODE_NAME.try_into().unwrap(), socket), accept);
    assert!(accepted.unwrap_err().to_string().contains("no certificates"));
}

#[tokio::test]
async fn another_certificate_from_a_shared_authority_is_refused() {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let [node, printer] = [NODE_NAME, "printer.example"].map(|name| {
        let (dir, key) = (tempfile::tempdir().unwrap(), KeyPair::generate().unwrap());
        let signed = CertificateParams::new([name.into()]).unwrap().signed_by(&key, &authority);
        fs::write(dir.path().join("ca.pem"), authority.pem()).unwrap();
        fs::write(dir.path().join("node.pem"), signed.unwrap().pem()).unwrap();
        fs::write(dir.path().join("node.key"), key.serialize_pem()).unwrap();
        mutual(&Credentials::in_folder(dir.path()))
    });
    assert!(meet(&node, &node).await.1.is_ok());
    assert!(meet(&printer, &node).await.1.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_handshake_that_never_begins_is_given_up() {
    let (_dir, ours) = issue();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _silent = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let accepted = mutual(&ours).accept(listener.accept().await.unwrap().0).await;
    assert_eq!(accepted.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[tokio::test]
async fn a_polled_link_keeps_every_byte_through_full_buffers() {
    let (_dir, ours) = issue();
    for links in [Links::default(), mutual(&ours)] {
        let (sender, receiver) = meet(&links, &links).await;
        let mut receiver = receiver.unwrap();
        assert_eq!(receiver.read_u8().await.unwrap(), b'h');
        let mut sender = sender.unwrap().into_polled().unwrap();
        let mut receiver = receiver.into_polled().unwrap();

        let sent: Vec<u8> = (0..16 << 20).map(|index: u32| (index % 251) as u8).collect();
        let (mut rest, mut received, mut buffer) = (&sent[..], Vec::<u8>::new(), vec![0; 100_000]);
        let mut was_full = false;
        while received.len() < 4 + sent.len() {
            let mut write = || {
                while !rest.is_empty() {
                    rest = &rest[sender.write(rest)?..];
                }
                sender.flush()
            };
            was_full |= write().is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            while let Ok(count) = receiver.read(&mut buffer) {
                received.extend(&buffer[..count]);
            }
        }
        assert!(was_full && received[..4] == *b"ello" && received[4..] == sent);

        drop(sender);
        receiver.socket().set_nonblocking(false).unwrap();
        assert_eq!(receiver.read(&mut buffer).unwrap_or(0), 0);
    }
}

#[test]
fn secrets_are_private_and_never_replaced_or_quoted() {
    let (dir, ours) = issue();
    for secret in ["node.key", "gateway.key", "call.token", "admin.token"] {
        let mode = fs::metadata(dir.path().join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
    }
    assert!(
        IssueArgs { dir: dir.path().into(), hosts: vec![], days: 2, renew: false }.issue().is_err()
    );
    fs::write(dir.path().join("node.key"), "-----BEGIN hush").unwrap();
    let error = format!("{:?}", Links::mutual(&ours).err().unwrap());
    assert!(error.contains("node.key holds no") && !error.contains("hush"), "{error}");
}

#[tokio::test]
async fn certificates_and_keys_may_begin_with_a_byte_order_mark() {
    let (folder, credentials) = issue();
    for file in ["ca.pem", "node.pem", "node.key"].map(|name| folder.path().join(name)) {
        let text = std::fs::read_to_string(&file).unwrap().replace('\n', "\r\n");
        std::fs::write(file, format!("\u{feff}{text}")).unwrap();
    }
    let links = mutual(&credentials);
    let (dialled, accepted) = meet(&links, &links).await;
    assert!(dialled.is_ok() && accepted.is_ok());
}

#[test]
fn only_loopback_needs_no_permission() {
    let permit = |insecure, address| Insecure { insecure }.permit(address, "").is_ok();
    for address in ["127.0.0.1:1", "127.8.9.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1", "localhost:1"]
    {
        assert!(permit(false, address), "{address}");
    }
    for address in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"] {
        assert!(!permit(false, address) && permit(true, address), "{address}");
    }
}

#[tokio::test]
async fn a_running_node_takes_up_new_certificates_and_survives_broken_ones() {
    let ((our_dir, ours), (their_dir, theirs)) = (issue(), issue());
    let (node, before, other) = (mutual(&ours), mutual(&ours), mutual(&theirs));
    let renewal = IssueArgs { dir: our_dir.path().into(), hosts: vec![], days: 9, renew: true };
    let old = fs::read(our_dir.path().join("node.pem")).unwrap();
    renewal.issue().unwrap();
    assert_ne!(fs::read(our_dir.path().join("node.pem")).unwrap(), old);
    assert!(matches!(meet(&mutual(&ours), &before).await, (Ok(_), Ok(_))));

    // With only the first of these replaced, the folder is of no use.
    for file in ["node.key", "node.pem", "ca.pem"] {
        assert!(meet(&node, &other).await.0.is_err());
        fs::copy(their_dir.path().join(file), our_dir.path().join(file)).unwrap();
        if file == "node.key" {
            tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
            assert!(matches!(meet(&node, &before).await, (Ok(_), Ok(_))));
        }
    }
    let accepts_both_ways = async {
        while !matches!(
            (meet(&node, &other).await, meet(&other, &node).await),
            ((Ok(_), Ok(_)), (Ok(_), Ok(_)))
        ) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(30), accepts_both_ways).await.unwrap();
}

#[tokio::test]
async fn a_certificate_that_the_authority_does_not_vouch_for_is_not_taken_up() {
    let (their_dir, _) = issue();
    let mut nodes = Vec::new();
    for files in [&["ca.pem"][..], &["node.key", "node.pem"]] {
        let (dir, ours) = issue();
        let node = mutual(&ours);
        for file in files {
            fs::copy(their_dir.path().join(file), dir.path().join(file)).unwrap();
        }
        nodes.push((dir, node));
    }
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    for (_dir, node) in &nodes {
        assert!(matches!(meet(node, node).await, (Ok(_), Ok(_))));
    }
}

#[test]
fn a_renewal_by_an_authority_that_was_replaced_changes_nothing() {
    let ((dir, ours), (_their_dir, theirs)) = (issue(), issue());
    fs::copy(theirs.authority(), ours.authority()).unwrap();
    let read = || ["node.pem", "gateway.pem"].map(|file| fs::read(dir.path().join(file)).unwrap());
    let before = read();
    let renewal = IssueArgs { dir: dir.path().into(), hosts: vec![], days: 9, renew: true };
    assert!(renewal.issue().is_err() && read() == before);
}

/// The clock is paused, so no handshake ends by its timeout.
#[tokio::test(start_paused = true)]
async fn silent_strangers_hold_a_bounded_number_of_files_and_keep_no_node_out() {
    let (_dir, credentials) = issue();
    let node = mutual(&credentials);
    // Each connection has both its ends in this process.
    let (_, max_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, max_files, max_files).unwrap();
    // A blocking task keeps the paused clock from advancing.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut strangers, mut accepting) = (Vec::new(), Vec::new());
    for _ in 0..600 {
        strangers.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let (node, socket) = (node.clone(), listener.accept().await.unwrap().0);
        accepting.push(tokio::spawn(async move { node.accept(socket).await }));
    }
    assert!(matches!(meet(&node, &node).await, (Ok(_), Ok(_))));
    assert!(accepting.iter().filter(|task| !task.is_finished()).count() <= 512);
}

#[tokio::test]
async fn one_node_is_revoked_at_both_ends_even_after_a_renewal() {
    let (dir, shared) = issue();
    fs::write(dir.path().join("revoked.pem"), "\n").unwrap();
    let folders = ["kept", "leaked"].map(|name| dir.path().join("private/nodes").join(name));
    for folder in &folders {
        fs::create_dir_all(folder).unwrap();
        fs::copy(shared.authority(), folder.join("ca.pem")).unwrap();
    }
    let renewal = IssueArgs { dir: dir.path().into(), hosts: vec![], days: 9, renew: true };
    renewal.issue().unwrap();
    let (node, [kept, leaked]) =
        (mutual(&shared), folders.each_ref().map(|it| mutual(&Credentials::in_folder(it))));
    assert!(matches!(meet(&leaked, &node).await, (Ok(_), Ok(_))));

    renewal.issue().unwrap();
    fs::copy(folders[1].join("node.pem"), dir.path().join("revoked.pem")).unwrap();
    let began = std::time::Instant::now();
    while meet(&leaked, &node).await.1.is_ok() {
        assert!(began.elapsed().as_secs() < 60, "it is still accepted");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert!(meet(&node, &leaked).await.0.is_err());
    assert!(matches!(meet(&kept, &node).await, (Ok(_), Ok(_))));
    assert!(matches!(meet(&node, &kept).await, (Ok(_), Ok(_))));
}

#[tokio::test]
async fn a_revocation_counts_after_a_certificate_without_a_final_newline() {
    for mark in ["", "\u{feff}"] {
        let (dir, shared) = issue();
        let pem = |name| fs::read_to_string(dir.path().join(name)).unwrap();
        let joined = [pem("gateway.pem").trim_end(), mark, pem("node.pem").trim_end()].concat();
        let leaked = mutual(&shared);
        fs::write(dir.path().join("revoked.pem"), joined).unwrap();
        assert!(meet(&leaked, &mutual(&shared)).await.1.is_err());
    }
}

#[tokio::test]
async fn a_revocation_counts_whatever_surrounds_it_or_its_file_is_refused() {
    let (dir, shared) = issue();
    let pem = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let (leaked, node) = (mutual(&shared), pem("node.pem"));
    let append = |bytes: &[u8]| {
        let joined = [pem("gateway.pem").as_bytes(), bytes].concat();
        fs::write(dir.path().join("revoked.pem"), joined).unwrap();
    };
    let wide = format!("\u{feff}{node}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [format!("# stolen{node}"), format!(" {node}"), node.replace('\n', "\n  ")];
    for form in texts.map(String::into_bytes).into_iter().chain([wide]) {
        append(&form);
        assert!(meet(&leaked, &mutual(&shared)).await.1.is_err());
    }
    for damaged in [&node[1..], &node[..100], &pem("node.key")] {
        append(damaged.as_bytes());
        assert!(Links::mutual(&shared).is_err());
    }
}
