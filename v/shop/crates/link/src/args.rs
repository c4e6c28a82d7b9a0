//! A node's security options, and the addresses on which they allow it to listen.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::builder::BoolishValueParser;

use crate::{Credentials, Links};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct SecurityArgs {
    /// Use TLS and tokens, from a folder that the `credentials` command made
    #[arg(long, env = "EPOCHWRIGHT_CREDENTIALS", value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    #[command(flatten)]
    pub insecure: Insecure,
}

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Insecure {
    /// Listen beyond loopback without credentials: whoever can connect can do anything
    #[arg(long, env = "EPOCHWRIGHT_INSECURE", value_parser = BoolishValueParser::new())]
    pub insecure: bool,
}

impl SecurityArgs {
    pub fn credentials(&self) -> Option<Credentials> {
        self.credentials.clone().map(Credentials::in_folder)
    }

    pub fn links(&self) -> anyhow::Result<Links> {
        self.credentials().map_or(Ok(Links::default()), |credentials| Links::mutual(&credentials))
    }

    /// The links for a node that is about to listen on `address`. Fails if it may not listen there.
    pub fn links_listening_on(&self, address: &str) -> anyhow::Result<Links> {
        if self.credentials.is_none() {
            self.insecure.permit(address, Insecure::ADD_CREDENTIALS)?;
        }
        self.links()
    }
}

impl Insecure {
    pub const ADD_CREDENTIALS: &str =
        "make credentials with the `credentials` command, and pass --credentials DIR";

    /// Checks that an unprotected service may listen on `address`. If not, the error advises
    /// `remedy`.
    pub fn permit(self, address: &str, remedy: &str) -> anyhow::Result<()> {
        let is_loopback = |address: SocketAddr| address.ip().to_canonical().is_loopback();
        let mut resolved =
            address.to_socket_addrs().with_context(|| format!("cannot listen on {address}"))?;
        if !resolved.all(is_loopback) {
            ensure!(
                self.insecure,
                "{address} is beyond loopback, and anyone who reaches it could read and change \
                 everything; {remedy}, or pass --insecure if you trust the whole network"
            );
            tracing::warn!(address, "listening without credentials, as --insecure allows");
        }
        Ok(())
    }
}
