//! Dialling and accepting.

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use parking_lot::Mutex;
use rustls::client::{Resumption, verify_server_name};
use rustls::pki_types::ServerName;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::credentials::{Identity, NODE_NAME, PublicKey, provider, roots};
use crate::handshakes::Handshakes;
use crate::tuning::TUNING;
use crate::{Attempt, Credentials, Link, Reloaded, greeting, names, retransmission};

/// Dials other nodes and accepts their connections. The default is plain TCP.
#[derive(Clone, Default)]
pub struct Links {
    tls: Option<Arc<MutualTls>>,
    handshakes: Arc<Handshakes>,
}

struct MutualTls {
    connector: Reloaded<TlsConnector>,
    acceptor: Acceptor,
    revoked: Reloaded<Vec<PublicKey>>,
}

/// The server side of TLS, or by default of plain TCP.
#[derive(Clone, Default)]
pub struct Acceptor(Option<Reloaded<TlsAcceptor>>);

impl Links {
    pub fn mutual(credentials: &Credentials) -> anyhow::Result<Self> {
        let files = [credentials.identity_files("node"), vec![credentials.authority()]].concat();
        let (dialling, accepting) = (loader(credentials), loader(credentials));
        let connector = Reloaded::watch(files.clone(), move || Ok(dialling()?.0))?;
        let acceptor = Reloaded::watch(files, move || Ok(accepting()?.1))?
            .warning_of_expiry(vec![credentials.file("node.pem"), credentials.authority()])?;
        let revoked = credentials.revoked_keys()?;
        let tls = MutualTls { connector, acceptor: Acceptor(Some(acceptor)), revoked };
        Ok(Self { tls: Some(Arc::new(tls)), ..Self::default() })
    }

    /// Connects to a node, and waits for its greeting. The caller must apply a timeout.
    pub async fn dial(&self, address: &str) -> io::Result<Link> {
        let attempt = Attempt::to(format!("connect to {address}"));
        attempt.end(self.connect(address).await)
    }

    async fn connect(&self, address: &str) -> io::Result<Link> {
        let socket = TcpStream::connect(&*names::resolve_with_port(address).await?).await?;
        socket.set_nodelay(true)?;
        retransmission::hasten(&socket);
        let link = async {
            let Some(mutual) = &self.tls else { return greet(Link::plain(socket)).await };
            let stream = Box::pin(mutual.connector.get().connect(node_name(), socket)).await?;
            greet(mutual.require_node(Link::tls(stream.into()))?).await
        };
        link.await.inspect_err(|error| warn_of_refusal(address, error))
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<Link> {
        let from = socket.peer_addr()?.to_string();
        retransmission::hasten(&socket);
        let link = async {
            let link = match &self.tls {
                Some(mutual) => mutual.require_node(mutual.acceptor.accept(socket).await?)?,
                None => Acceptor::default().accept(socket).await?,
            };
            greet(link).await
        };
        self.handshakes.run(link).await.inspect_err(|error| warn_of_refusal(&from, error))
    }
}

/// After the first load, it fails for a certificate that other nodes would refuse. At the first
/// there is no better one to keep, and the clock may not have been set yet.
fn loader(
    credentials: &Credentials,
) -> impl Fn() -> anyhow::Result<(TlsConnector, TlsAcceptor)> + use<> {
    let (credentials, has_loaded) = (credentials.clone(), Cell::new(false));
    move || {
        let identity = credentials.identity("node")?;
        if has_loaded.replace(true) {
            credentials.vouch_for(&identity.0).context("ca.pem does not vouch for node.pem")?;
        }
        node_tls(&credentials, identity)
    }
}

fn node_tls(
    credentials: &Credentials,
    (chain, key): Identity,
) -> anyhow::Result<(TlsConnector, TlsAcceptor)> {
    const MISMATCH: &str = "node.key is not the key of node.pem";
    let roots = Arc::new(roots(&credentials.authority())?);
    let mut client = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(Arc::clone(&roots))
        .with_client_auth_cert(chain.clone(), key.clone_key())
        .context(MISMATCH)?;
    let mut server = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
        )
        .with_single_cert(chain, key)
        .context(MISMATCH)?;
    // Disable resumption: every node has the same name, so one node's ticket would be offered
    // to all others.
    client.resumption = Resumption::disabled();
    server.send_tls13_tickets = 0;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

async fn greet(link: Link) -> io::Result<Link> {
    timeout(TUNING.handshake_timeout, greeting::exchange(link, *greeting::FOLDER)).await?
}

impl MutualTls {
    /// Checks the name and the key in the peer's certificate. An operator's own authority may also sign
    /// certificates for other services.
    fn require_node(&self, link: Link) -> io::Result<Link> {
        let check = |certificate: ParsedCertificate| {
            if self.revoked.get().contains(&certificate.subject_public_key_info()) {
                return Err(CertificateError::Revoked.into());
            }
            verify_server_name(&certificate, &node_name())
        };
        ParsedCertificate::try_from(link.peer_certificate().ok_or(ErrorKind::PermissionDenied)?)
            .and_then(check)
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        Ok(link)
    }
}

fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("it is a DNS name")
}

/// Logs a failure of TLS or of the greeting at once, with a rate limit.
fn warn_of_refusal(other: &str, error: &io::Error) {
    static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    let summary = match error.kind() {
        ErrorKind::InvalidData => "TLS failed; every node needs the same --credentials",
        ErrorKind::Unsupported => "refused a connection",
        _ => return,
    };
    let mut last = WARNED_AT.lock();
    if last.is_none_or(|last| last.elapsed() > TUNING.warning_interval) {
        *last = Some(Instant::now());
        tracing::warn!(other, %error, "{summary}");
    }
}

impl Acceptor {
    /// An acceptor for HTTP/2 and HTTP/1.1 with the gateway's certificate. Clients need no
    /// certificate.
    pub fn https(credentials: &Credentials) -> anyhow::Result<Self> {
        let certificate = credentials.file("gateway.pem");
        let (files, credentials) = (credentials.identity_files("gateway"), credentials.clone());
        let load = move || {
            let (chain, key) = credentials.identity("gateway")?;
            let server = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain, key);
            let mut server = server.context("gateway.key is not the key of gateway.pem")?;
            server.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
            Ok(Arc::new(server).into())
        };
        Ok(Self(Some(Reloaded::watch(files, load)?.warning_of_expiry(vec![certificate])?)))
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<Link> {
        socket.set_nodelay(true)?;
        let Some(tls) = &self.0 else { return Ok(Link::plain(socket)) };
        let handshake = Box::pin(timeout(TUNING.handshake_timeout, tls.get().accept(socket)));
        Ok(Link::tls(handshake.await??.into()))
    }
}
