//! The `credentials` command. It creates a certificate authority and signs two certificates, and
//! later renews those.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use serde::{Deserialize, Serialize};

use crate::credentials::{NODE_NAME, write_certificate};
use crate::tokens::{ADMIN_FILE, CALL_FILE};
use crate::{Credentials, write_secret};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];
/// The authority outlasts many renewals, because replacing it involves every client.
const MIN_AUTHORITY_DAYS: u32 = 20 * 365;
/// In a subfolder, which `kubectl create secret --from-file` and `cp DIR/*` leave behind.
const AUTHORITY_FILE: &str = "private/authority.json";
/// Each folder in this one is for a node with a key of its own.
const NODES_FOLDER: &str = "private/nodes";

#[derive(clap::Args)]
pub struct IssueArgs {
    /// A new or empty folder to put them in
    #[arg(long, default_value = "credentials")]
    pub dir: PathBuf,
    /// The names and IP addresses at which clients reach the gateways, besides loopback
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    pub hosts: Vec<String>,
    /// How long the certificates last. Apple's systems accept at most 825
    #[arg(long, default_value_t = 825, value_parser = clap::value_parser!(u32).range(2..=36_500))]
    pub days: u32,
    /// Renew the certificates in --dir instead. They keep their hosts, unless you give --hosts
    #[arg(long)]
    pub renew: bool,
}

/// What a renewal needs, and no node does.
#[derive(Serialize, Deserialize)]
struct Authority {
    name: String,
    key: String,
    hosts: Vec<String>,
}

impl IssueArgs {
    pub fn run(&self) -> anyhow::Result<()> {
        let (authority, dir, days) = (self.issue()?.authority(), self.dir.display(), self.days);
        if self.renew {
            println!("Renewed node.pem and gateway.pem for {days} days. Nodes reload them.");
            return Ok(());
        }
        println!(
            "Made certificates for {days} days, and two tokens.\n\
             Start every node, or `up`, with --credentials {dir}\n\
             Give clients {} and {dir}/{CALL_FILE}, and operators {dir}/{ADMIN_FILE}\n\
             Only renewals need {dir}/private, so do not copy that to the nodes",
            authority.display()
        );
        Ok(())
    }

    pub fn issue(&self) -> anyhow::Result<Credentials> {
        let folder = Credentials::in_folder(&self.dir);
        let read = |name: &str| {
            let file = folder.file(name);
            epochwright_disk::read_text(&file)
                .with_context(|| format!("cannot read {}", file.display()))
        };
        let mut authority = match self.renew {
            // The parser's error is dropped, since it may quote the key.
            true => serde_json::from_str(&read(AUTHORITY_FILE)?)
                .ok()
                .with_context(|| format!("{} is damaged", folder.file(AUTHORITY_FILE).display()))?,
            false => self.create(&folder)?,
        };
        if !self.hosts.is_empty() {
            authority.hosts.clone_from(&self.hosts);
        }
        let issuer =
            Issuer::new(self.authority(&authority.name)?, KeyPair::from_pem(&authority.key)?);

        // The keys stay the same, so nodes can reload the certificates in any order.
        let hosts =
            LOOPBACK.map(str::to_owned).into_iter().chain(authority.hosts.clone()).collect();
        let mut issued = Vec::new();
        let node = |holder| (holder, vec![NODE_NAME.to_owned()], vec![ServerAuth, ClientAuth]);
        let shared = [node("node".to_owned()), ("gateway".into(), hosts, vec![ServerAuth])];
        for (holder, names, purposes) in
            shared.into_iter().chain(own_nodes(&folder)?.into_iter().map(node))
        {
            let mut certificate = certificate(&format!("Epochwright {holder}"), names, self.days)?;
            certificate.extended_key_usages = purposes;
            certificate.use_authority_key_identifier_extension = true;
            // The default follows from the key, and browsers refuse a serial number that repeats.
            certificate.serial_number = Some((rand::random::<u64>() >> 1).into());
            let key = KeyPair::from_pem(&read(&format!("{holder}.key"))?)?;
            issued.push((format!("{holder}.pem"), certificate.signed_by(&key, &issuer)?));
        }
        folder.vouch_for(&[issued[0].1.der().clone()]).with_context(|| {
            format!(
                "ca.pem does not trust the authority in {AUTHORITY_FILE}, so nothing was renewed"
            )
        })?;
        for (file, signed) in issued {
            write_certificate(&folder.file(&file), &signed.pem())?;
        }
        write_secret(&folder.file(AUTHORITY_FILE), &serde_json::to_string(&authority)?)?;
        Ok(folder)
    }

    /// Writes everything that a renewal keeps.
    fn create(&self, folder: &Credentials) -> anyhow::Result<Authority> {
        let dir = self.dir.display();
        // Clients of other users read `ca.pem` from it.
        epochwright_disk::create_folder_with_mode(&self.dir, 0o755)
            .with_context(|| format!("cannot create {dir}"))?;
        ensure!(
            fs::read_dir(&self.dir)?.next().is_none(),
            "{dir} is not empty, and a cluster may depend on what it holds; choose another --dir"
        );
        epochwright_disk::create_folder(&folder.file("private"))?;
        for file in ["gateway.key", "node.key"] {
            write_secret(&folder.file(file), &new_key()?.serialize_pem())?;
        }
        for file in [CALL_FILE, ADMIN_FILE] {
            let [high, low] = rand::random::<[u128; 2]>();
            write_secret(&folder.file(file), &format!("{high:032x}{low:032x}\n"))?;
        }
        // While an authority is being replaced, nodes trust two, which must differ in name.
        let (name, key) =
            (format!("Epochwright authority {:08x}", rand::random::<u32>()), new_key()?);
        write_certificate(&folder.authority(), &self.authority(&name)?.self_signed(&key)?.pem())?;
        Ok(Authority { name, key: key.serialize_pem(), hosts: Vec::new() })
    }

    fn authority(&self, name: &str) -> anyhow::Result<CertificateParams> {
        let mut authority = certificate(name, Vec::new(), self.days.max(MIN_AUTHORITY_DAYS))?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(authority)
    }
}

/// The nodes that have keys of their own, as paths without an extension. A new one gets its key.
fn own_nodes(folder: &Credentials) -> anyhow::Result<Vec<String>> {
    let (nodes, mut holders) = (folder.file(NODES_FOLDER), Vec::new());
    for entry in
        nodes.try_exists()?.then(|| fs::read_dir(&nodes)).transpose()?.into_iter().flatten()
    {
        let entry = entry?;
        if entry.path().is_dir() {
            let key = entry.path().join("node.key");
            if !key.try_exists()? {
                write_secret(&key, &new_key()?.serialize_pem())?;
            }
            holders.push(format!("{NODES_FOLDER}/{}/node", entry.file_name().display()));
        }
    }
    Ok(holders)
}

fn certificate(subject: &str, names: Vec<String>, days: u32) -> anyhow::Result<CertificateParams> {
    let mut certificate = CertificateParams::new(names).context("--hosts must be ASCII")?;
    certificate.distinguished_name.push(DnType::CommonName, subject);
    // Make it valid from yesterday, for machines whose clocks are behind.
    let start = SystemTime::now() - DAY;
    certificate.not_before = start.into();
    certificate.not_after = (start + DAY * days).into();
    Ok(certificate)
}

/// Browsers accept this curve, and its handshakes are cheaper than those of rcgen's default.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}
