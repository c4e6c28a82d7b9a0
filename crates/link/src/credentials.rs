//! The folder with a cluster's certificates and tokens.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore};

use crate::Reloaded;

/// The name in the node certificate. Nodes check it instead of a host name, so they can run
/// anywhere.
pub(crate) const NODE_NAME: &str = "node.epochwright.invalid";

/// A folder with `ca.pem`, `node.pem`, `node.key`, `gateway.pem`, `gateway.key`, `call.token` and
/// `admin.token`. Each is read only by the nodes that need it.
#[derive(Clone, Debug)]
pub struct Credentials(PathBuf);

/// A certificate chain, and the private key of its first certificate.
pub(crate) type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

pub(crate) type PublicKey = SubjectPublicKeyInfoDer<'static>;

impl Credentials {
    pub fn in_folder(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    /// The certificate that nodes and clients trust.
    pub fn authority(&self) -> PathBuf {
        self.file("ca.pem")
    }

    pub(crate) fn file(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub(crate) fn identity_files(&self, of: &str) -> Vec<PathBuf> {
        ["pem", "key"].map(|kind| self.file(&format!("{of}.{kind}"))).into()
    }

    /// The public keys of the certificates in `revoked.pem`. A renewal keeps a certificate's key.
    pub(crate) fn revoked_keys(&self) -> anyhow::Result<Reloaded<Vec<PublicKey>>> {
        let file = self.file("revoked.pem");
        Reloaded::watch(vec![file.clone()], move || {
            let has_any = file.try_exists()? && !read(&file)?.trim_ascii().is_empty();
            let revoked = if has_any { every_certificate(&file)? } else { Vec::new() };
            let key = |it| Ok(ParsedCertificate::try_from(it)?.subject_public_key_info());
            revoked.iter().map(key).collect()
        })
    }

    pub(crate) fn identity(&self, of: &str) -> anyhow::Result<Identity> {
        let chain = certificates(&self.file(&format!("{of}.pem")))?;
        let file = self.file(&format!("{of}.key"));
        // Drop the parser's error, which may quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(&read(&file)?).ok();
        Ok((chain, key.with_context(|| format!("{} holds no PEM private key", file.display()))?))
    }

    /// Fails unless nodes that trust `ca.pem` would now accept `chain` at both ends of a link.
    pub(crate) fn vouch_for(&self, chain: &[CertificateDer<'_>]) -> anyhow::Result<()> {
        let (roots, now) = (Arc::new(roots(&self.authority())?), UnixTime::now());
        let (own, issuers) = chain.split_first().context("there is no certificate")?;
        WebPkiServerVerifier::builder_with_provider(Arc::clone(&roots), provider())
            .build()?
            .verify_server_cert(own, issuers, &NODE_NAME.try_into()?, &[], now)?;
        WebPkiClientVerifier::builder_with_provider(roots, provider())
            .build()?
            .verify_client_cert(own, issuers, now)?;
        Ok(())
    }
}

/// The TLS settings for a gateway client that trusts only the certificates in `authority`, if any.
pub fn trusting(authority: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let roots = authority.map_or(Ok(RootCertStore::empty()), roots)?;
    let client =
        ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(client.with_root_certificates(roots).with_no_client_auth())
}

/// The provider is explicit, because rustls refuses to choose one if the application links a
/// second.
pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

pub(crate) fn roots(file: &Path) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(file)? {
        roots.add(certificate).with_context(|| format!("cannot trust {}", file.display()))?;
    }
    Ok(roots)
}

pub(crate) fn certificates(file: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    // Files that were joined may lack a final newline, and the parser would skip the next one.
    let pem = String::from_utf8_lossy(&read(file)?).replace('\u{feff}', "");
    let pem = pem.replace("----------BEGIN", "-----\n-----BEGIN");
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let all = all.unwrap_or_default();
    ensure!(!all.is_empty(), "{} holds no PEM certificates", file.display());
    Ok(all)
}

/// For a file of which none may be skipped, however it was appended. So lines do not matter, and each
/// section must be a whole certificate.
fn every_certificate(file: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    // Without its zeros, UTF-16 is ASCII.
    let text = String::from_utf8_lossy(&read(file)?).replace('\0', "");
    let parse = |section: &str| {
        let (body, _) = section.strip_prefix(" CERTIFICATE-----")?.split_once("-----END")?;
        let body = String::from_iter(body.split_whitespace());
        let pem = format!("-----BEGIN CERTIFICATE-----\n{body}\n-----END CERTIFICATE-----\n");
        CertificateDer::from_pem_slice(pem.as_bytes()).ok()
    };
    let all: Option<Vec<_>> = text.split("-----BEGIN").skip(1).map(parse).collect();
    all.filter(|all| !all.is_empty() && all.len() == text.matches("-----END").count())
        .with_context(|| format!("{} must hold only whole PEM certificates", file.display()))
}

fn read(file: &Path) -> anyhow::Result<Vec<u8>> {
    epochwright_disk::read_unmarked(file).with_context(|| format!("cannot read {}", file.display()))
}

/// Replaces `file` atomically and durably. If it is new, only its owner can read it.
pub fn write_secret(file: &Path, secret: &str) -> anyhow::Result<()> {
    write(file, secret, epochwright_disk::PRIVATE)
}

pub(crate) fn write_certificate(file: &Path, pem: &str) -> anyhow::Result<()> {
    write(file, pem, epochwright_disk::PUBLIC)
}

fn write(file: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    epochwright_disk::replace(file, text.as_bytes(), mode)
        .with_context(|| format!("cannot write {}", file.display()))
}
