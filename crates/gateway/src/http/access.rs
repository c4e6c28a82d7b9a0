//! Authorization of HTTP requests.
//!
//! If tokens are configured, a request needs the right one, which a web page cannot know. Otherwise
//! every client is trusted, except a browser that acts for another site's page: see `cross_site`.

use std::net::SocketAddr;

use epochwright_link::{
    Acceptor, Insecure, NamedTokens, Reloaded, SecurityArgs, TokenArgs, Tokens,
};
use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, HeaderValue, ORIGIN};
use hyper::http::request::Parts;

use super::cross_site;
use crate::backpressure::Token;
use crate::caller::Caller;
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
    named_tokens: Option<Reloaded<NamedTokens>>,
    /// The sites whose pages may use this port from a browser.
    origins: Vec<HeaderValue>,
    /// If true, clients may reach the port by host names that this process does not know.
    beyond_loopback: bool,
}

impl Access {
    /// The rules for a port at `address`. Fails if the port would be unprotected on a network
    /// without `--insecure`. With credentials it always needs a token: one of `tokens`, or else of theirs.
    pub fn new(
        address: SocketAddr,
        security: &SecurityArgs,
        tokens: &Tokens,
    ) -> anyhow::Result<Self> {
        let credentials = security.credentials();
        let tokens = match (tokens.strongest(), &credentials) {
            (None, Some(folder)) => &TokenArgs::default().read(Some(folder))?,
            _ => tokens,
        };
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
            named_tokens: credentials.map(|folder| folder.named_tokens()).transpose()?,
            origins: Vec::new(),
            beyond_loopback,
        })
    }

    /// Lets the pages of these sites use the port from a browser.
    #[must_use]
    pub fn with_origins(self, origins: Vec<HeaderValue>) -> Self {
        Self { origins, ..self }
    }

    /// For a port that clients reach only through loopback, whatever address it listens on.
    #[must_use]
    pub fn behind_loopback(self) -> Self {
        Self { beyond_loopback: false, ..self }
    }

    /// The request's origin, if it is one of those.
    pub(super) fn allowed_origin(&self, headers: &HeaderMap) -> Option<&HeaderValue> {
        self.origins.iter().find(|origin| headers.get(ORIGIN) == Some(origin))
    }

    pub(super) fn check(&self, head: &Parts, needed: Permission) -> Result<Caller, Refusal> {
        if self.tokens.is_empty() {
            if self.allowed_origin(&head.headers).is_none() {
                cross_site::check(head, self.beyond_loopback)?;
            }
            return Ok(Caller::default());
        }
        match self.identify(token_hash(&head.headers)) {
            (permission, caller) if permission >= needed => Ok(caller),
            (Permission::Anyone, _) => Err(Refusal::UNAUTHORIZED),
            _ => Err(Refusal::NOT_AN_ADMINISTRATOR),
        }
    }

    /// Whether this port has tokens, and the request has none of them.
    pub(super) fn is_stranger(&self, headers: &HeaderMap) -> bool {
        self.known_token(headers).is_none()
    }

    /// The token that a request counts against, unless it is a stranger's.
    pub(super) fn known_token(&self, headers: &HeaderMap) -> Option<Token> {
        if self.tokens.is_empty() {
            return Some(None);
        }
        self.identify(token_hash(headers)).1.token.map(Some)
    }

    /// A named token may have been revoked or replaced while the request's body arrived.
    pub(super) fn check_again(&self, head: &Parts, caller: &Caller) -> Result<Caller, Refusal> {
        if caller.grant.is_some() { self.check(head, Permission::Call) } else { Ok(caller.clone()) }
    }

    /// A check for a stream of events, which can outlast its token.
    pub(super) fn keeps_allowing(&self, head: &Parts, topic: String) -> impl Fn() -> bool + use<> {
        let hash = token_hash(&head.headers)
            .filter(|hash| self.tokens.iter().all(|(token, _)| token != hash));
        let named = hash.zip(self.named_tokens.clone());
        move || {
            named.as_ref().is_none_or(|(hash, tokens)| {
                tokens.get().get(hash).is_some_and(|grant| grant.may_read(&topic))
            })
        }
    }

    fn identify(&self, hash: Option<blake3::Hash>) -> (Permission, Caller) {
        let token = hash.map(Into::into);
        if let Some((_, permission)) = self.tokens.iter().find(|(token, _)| Some(*token) == hash) {
            let only_calls = *permission != Permission::Administer;
            return (*permission, Caller { grant: None, only_calls, token });
        }
        let grant = || self.named_tokens.as_ref()?.get().get(&hash?).cloned();
        match grant() {
            Some(grant) if grant.admin => {
                (Permission::Administer, Caller { grant: Some(grant), only_calls: false, token })
            }
            Some(grant) => {
                (Permission::Call, Caller { grant: Some(grant), only_calls: true, token })
            }
            None => (Permission::Anyone, Caller::default()),
        }
    }
}

pub(super) fn token(headers: &HeaderMap) -> Token {
    token_hash(headers).map(Into::into)
}

fn token_hash(headers: &HeaderMap) -> Option<blake3::Hash> {
    const SCHEME: &[u8] = b"Bearer ";
    (headers.get(AUTHORIZATION))
        .and_then(|header| header.as_bytes().split_at_checked(SCHEME.len()))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
        .map(|(_, secret)| blake3::hash(secret.trim_ascii()))
}
