//! The credentials that `up` passes to its nodes and uses itself.
//!
//! A node's command must restart it from any shell with the same protection, and must contain no
//! secret. So commands only name files, and tokens from the environment are first written to files.

use std::path::{Path, PathBuf};

use anyhow::Context;
use epochwright_link::{Credentials, Links, client_token, write_secret};

use crate::readiness::StatusClient;
use crate::up::UpArgs;

pub(crate) struct Security {
    /// The certificate that clients must trust, if there is TLS.
    pub ca: Option<PathBuf>,
    pub status_client: StatusClient,
    pub links: Links,
    /// The file with the keys of the launcher's store, if it has any.
    pub store_key: Option<PathBuf>,
    insecure: Vec<String>,
    credentials: Vec<String>,
    tokens: Vec<String>,
}

impl Security {
    pub(crate) fn resolve(up: &UpArgs, dir: &Path) -> anyhow::Result<Self> {
        let UpArgs { security: args, tokens, public, .. } = up;
        let absolute = |folder: &PathBuf| {
            folder.canonicalize().with_context(|| format!("cannot find {}", folder.display()))
        };
        let folder = args.credentials.as_ref().map(absolute).transpose()?;
        let credentials = folder.as_ref().map(Credentials::in_folder);
        let mut secrets = tokens.read(credentials.as_ref())?;
        // With an issuer, a request without a token is anonymous. So `up` and its runners need one.
        let own = own_token_file(dir);
        if public.oidc_issuer.is_some() && secrets.strongest().is_none() {
            keep_secret(&own)?;
            secrets.admin = client_token(Some(&own))?;
            tracing::info!("the administration token is in {}", own.display());
        } else if own.try_exists()? {
            std::fs::remove_file(&own)?;
        }
        let mut tokens = Vec::new();
        for (option, name, secret) in [
            ("--token-file", "call.token", &secrets.call),
            ("--admin-token-file", "admin.token", &secrets.admin),
        ] {
            if let Some(secret) = secret {
                let file = dir.join("secrets").join(name);
                epochwright_disk::create_folder(&dir.join("secrets"))?;
                write_secret(&file, secret)?;
                tokens.extend(naming(option, &file));
            }
        }
        let ca = credentials.map(|credentials| credentials.authority());
        Ok(Self {
            status_client: StatusClient::new(ca.as_deref(), secrets.strongest())?,
            ca,
            links: args.links()?,
            store_key: None,
            insecure: Vec::from_iter(args.insecure.insecure.then(|| "--insecure".to_owned())),
            credentials: folder.iter().flat_map(|folder| naming("--credentials", folder)).collect(),
            tokens,
        })
    }

    /// Gives the launcher's store keys of its own if the cluster has credentials, and returns their file.
    pub(crate) fn protect_store(&mut self, dir: &Path) -> anyhow::Result<Option<PathBuf>> {
        if self.ca.is_some() {
            keep_secret(self.store_key.insert(dir.join("secrets").join("store.key")))?;
        }
        Ok(self.store_key.clone())
    }

    pub(crate) fn url(&self, address: &str) -> String {
        format!("{}://{address}", if self.ca.is_some() { "https" } else { "http" })
    }

    /// The options for a node that runs `subcommand`.
    pub(crate) fn options(&self, subcommand: &str) -> Vec<String> {
        match subcommand {
            "ceph" => {
                let key = self.store_key.iter().flat_map(|file| naming("--key-file", file));
                self.insecure.iter().cloned().chain(key).collect()
            }
            "log" | "coordinator" => [&self.insecure[..], &self.credentials].concat(),
            "runner" => {
                // It is a client, with the strongest token, which comes last.
                let token = self.tokens.last().map(|file| naming("--token-file", file.as_ref()));
                let ca = self.ca.as_deref().map(|file| naming("--ca", file));
                let client = Vec::from_iter(token.into_iter().chain(ca).flatten());
                [&self.insecure[..], &self.credentials, &client].concat()
            }
            _ => [&self.insecure[..], &self.credentials, &self.tokens].concat(),
        }
    }
}

/// It exists only if `up` has had to make a token.
pub(crate) fn own_token_file(dir: &Path) -> PathBuf {
    dir.join("secrets").join("own.token")
}

/// Makes a random secret, unless the file has one.
fn keep_secret(file: &Path) -> anyhow::Result<()> {
    if !file.try_exists()? {
        epochwright_disk::create_folder(file.parent().expect("it is in the cluster's folder"))?;
        let [a, b]: [u128; 2] = rand::random();
        write_secret(file, &format!("{a:032x}{b:032x}"))?;
    }
    Ok(())
}

fn naming(option: &str, path: &Path) -> [String; 2] {
    [option.to_owned(), path.display().to_string()]
}
