//! The options with which a command finds a cluster's gateways.

use std::path::PathBuf;
use std::time::Duration;

use epochwright_client::{Client, Options};

use crate::Manifest;
use crate::security::own_token_file;

#[derive(clap::Args)]
pub struct GatewayArgs {
    /// The gateways' URLs, if there is no --dir
    #[arg(long, env = "EPOCHWRIGHT_GATEWAYS", value_name = "URL,...", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:7400")]
    gateways: Vec<String>,
    /// Use the gateways of the cluster that `up` runs in this folder
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// A file with the bearer token, if the cluster requires one [default: $EPOCHWRIGHT_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The certificate to trust for https [default: that of --dir, or the system's]
    #[arg(long, env = "EPOCHWRIGHT_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl GatewayArgs {
    pub fn token(&self) -> anyhow::Result<Option<String>> {
        epochwright_link::client_token(self.token_file().as_deref())
    }

    fn token_file(&self) -> Option<PathBuf> {
        let own = || self.dir.as_deref().map(own_token_file).filter(|file| file.exists());
        self.token_file.clone().or_else(own)
    }

    /// Whether `--dir` names a folder in which no cluster runs now.
    pub fn is_stopped(&self) -> bool {
        self.dir.as_deref().is_some_and(|dir| dir.is_dir() && Manifest::running(dir).is_err())
    }

    /// A client that retries each request for `timeout`. It must be made inside a tokio runtime.
    pub fn client(&self, timeout: Duration) -> anyhow::Result<Client> {
        self.client_with(Options { timeout, ..Options::default() })
    }

    /// The token and the certificate in `options` are replaced.
    pub fn client_with(&self, options: Options) -> anyhow::Result<Client> {
        let (gateways, ca) = match &self.dir {
            None => (self.gateways.clone(), None),
            Some(dir) => Manifest::running(dir).map(|manifest| (manifest.gateways, manifest.ca))?,
        };
        // A pipe can be read only once.
        let (token_file, ca) =
            (self.token_file().filter(|it| it.is_file()), self.ca.clone().or(ca));
        let token = self.token()?.filter(|_| token_file.is_none());
        Ok(Client::with_options(gateways, Options { token, token_file, ca, ..options })?)
    }
}
