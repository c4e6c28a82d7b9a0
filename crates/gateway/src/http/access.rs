//! Who may ask for what.
//!
//! With tokens, a request needs the right one, and a web page cannot know it. Without, anything
//! that can connect is trusted, except a browser that acts for a page from elsewhere: see `cross_site`.

use std::net::SocketAddr;

use epochwright_link::{Acceptor, Insecure, SecurityArgs, Tokens};
use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;

use super::cross_site;
use crate::outcome::Refusal;

/// What a path needs, and what a token gives. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Permission {
    Anyone,
    Call,
    Administer,
}

/// The guard of an HTTP port. The default is that of a loopback port with no tokens and no TLS.
#[derive(Default)]
pub struct Access {
    pub(super) acceptor: Acceptor,
    /// Only hashes are kept, and they compare in constant time.
    tokens: Vec<(blake3::Hash, Permission)>,
    /// Clients may know the port by names that we do not.
    beyond_loopback: bool,
}

impl Access {
    /// For a port at `address`. Fails if that would be open to a network by accident.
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
