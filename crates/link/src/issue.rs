//! The `credentials` command. It creates a certificate authority, signs two certificates, and
//! discards the authority's key.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};

use crate::credentials::NODE_NAME;
use crate::tokens::{ADMIN_FILE, CALL_FILE};
use crate::{Credentials, write_secret};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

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
}

impl IssueArgs {
    pub fn run(&self) -> anyhow::Result<()> {
        let (authority, dir) = (self.issue()?.authority(), self.dir.display());
        println!(
            "Made certificates for {} days, and two tokens.\n\
             Start every node, or `up`, with --credentials {dir}\n\
             Give clients {} and {dir}/{CALL_FILE}, and operators {dir}/{ADMIN_FILE}",
            self.days,
            authority.display()
        );
        Ok(())
    }

    pub fn issue(&self) -> anyhow::Result<Credentials> {
        let dir = self.dir.display();
        fs::create_dir_all(&self.dir).with_context(|| format!("cannot create {dir}"))?;
        ensure!(
            fs::read_dir(&self.dir)?.next().is_none(),
            "{dir} is not empty, and a cluster may depend on what it holds; choose another --dir"
        );
        let folder = Credentials::in_folder(&self.dir);

        // During a renewal nodes trust two authorities, which must differ in name.
        let name = format!("Epochwright authority {:08x}", rand::random::<u32>());
        let mut authority = self.certificate(&name, Vec::new())?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, new_key()?)?;

        let hosts = LOOPBACK.map(str::to_owned).into_iter().chain(self.hosts.clone()).collect();
        for (holder, names, purposes) in [
            ("gateway", hosts, vec![ServerAuth]),
            ("node", vec![NODE_NAME.to_owned()], vec![ServerAuth, ClientAuth]),
        ] {
            let mut certificate = self.certificate(&format!("Epochwright {holder}"), names)?;
            certificate.extended_key_usages = purposes;
            certificate.use_authority_key_identifier_extension = true;
            let key = new_key()?;
            let signed = certificate.signed_by(&key, &authority)?;
            fs::write(folder.file(&format!("{holder}.pem")), signed.pem())?;
            write_secret(&folder.file(&format!("{holder}.key")), &key.serialize_pem())?;
        }
        fs::write(folder.authority(), authority.pem())?;
        for file in [CALL_FILE, ADMIN_FILE] {
            let [high, low] = rand::random::<[u128; 2]>();
            write_secret(&folder.file(file), &format!("{high:032x}{low:032x}\n"))?;
        }
        Ok(folder)
    }

    fn certificate(&self, subject: &str, names: Vec<String>) -> anyhow::Result<CertificateParams> {
        let mut certificate = CertificateParams::new(names).context("--hosts must be ASCII")?;
        certificate.distinguished_name.push(DnType::CommonName, subject);
        // Make it valid from yesterday, for machines whose clocks are behind.
        let start = SystemTime::now() - DAY;
        certificate.not_before = start.into();
        certificate.not_after = (start + DAY * self.days).into();
        Ok(certificate)
    }
}

/// Browsers accept this curve, and its handshakes are cheaper than those of rcgen's default.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}
