//! Authorization of HTTP requests.
//!
//! If tokens are configured, a request needs the right one, which a web page cannot know. Otherwise
//! every client is trusted, except a browser that acts for another site's page: see `cross_site`.

use std::net::SocketAddr;

use epochwright_link::{Acceptor, Insecure, SecurityArgs, Tokens};
use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;

use super::cross_site;
use crate::outcome::Refusal;

/// The permission that a path needs or a token grants. Each includes the ones before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Permission {
    Anyone,
    Call,
    Administer,
}

/// The access rules of an HTTP port. The default suits a loopback port without tokens or TLS.
#[derive(Default)]
pub struct Access {
    pub(super) acceptor: Acceptor,
    /// Only hashes of the tokens are kept. They compare in constant time.
    tokens: Vec<(blake3::Hash, Permission)>,
    /// If true, clients may reach the port by host names that this process does not know.
    beyond_loopback: bool,
}

impl Access {
    /// The rules for a port at `address`. Fails if the port would be unprotected on a network
    /// without `--insecure`.
    pub fn new(
        address: SocketAddr,
        security: &SecurityArgs,
        tokens: &Tokens,
    ) -> anyhow::Result<Self> {
        let credentials = security.credentials();
        let beyond_loopback = !address.ip().to_canonical().is_loopback();
        if tokens.strongest().is_none() {
            security.insecure.permit(&address.to_string(), Insecure::ADD_CREDENTIALS)?;
        } else if beyond_loopback && credentials.is_none() {
            tracing::warn!("tokens cross the network in the clear; --credentials turns on TLS");
        }
        let rights = [
            (tokens.strongest(), Permission::Administer),
            (tokens.call.as_deref(), Permission::Call),
        ];
        let hash =
            |(token, right): (Option<&str>, _)| Some((blake3::hash(token?.as_bytes()), right));
        Ok(Self {
            acceptor: credentials.as_ref().map_or(Ok(Acceptor::default()), Acceptor::https)?,
            tokens: rights.into_iter().filter_map(hash).collect(),
            beyond_loopback,
        })
    }

    pub(super) fn check(&self, head: &Parts, needed: Permission) -> Result<(), Refusal> {
        if self.tokens.is_empty() {
            return cross_site::check(head, self.beyond_loopback);
        }
        match self.permission_of(head) {
            right if right >= needed => Ok(()),
            Permission::Anyone => Err(Refusal::UNAUTHORIZED),
            _ => Err(Refusal::NOT_AN_ADMINISTRATOR),
        }
    }

    fn permission_of(&self, head: &Parts) -> Permission {
        const SCHEME: &[u8] = b"Bearer ";
        let shown = (head.headers.get(AUTHORIZATION))
            .and_then(|header| header.as_bytes().split_at_checked(SCHEME.len()))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .map(|(_, secret)| blake3::hash(secret.trim_ascii()));
        let known = self.tokens.iter().find(|(token, _)| Some(*token) == shown);
        known.map_or(Permission::Anyone, |(_, right)| *right)
    }
}
