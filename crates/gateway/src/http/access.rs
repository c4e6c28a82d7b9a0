//! Authorization of HTTP requests.
//!
//! If tokens are configured, a request needs the right one, which a web page cannot know. Otherwise
//! every client is trusted, except a browser that acts for another site's page: see `cross_site`. With an
//! issuer, a request that has none of the cluster's own tokens is from the [public](crate::public).

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use epochwright_cluster::overload::Client;
use epochwright_link::{
    Acceptor, Grant, Insecure, NamedTokens, Reloaded, SecurityArgs, TokenArgs, Tokens,
};
use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, HeaderValue, ORIGIN};
use hyper::http::request::Parts;

use super::cross_site;
use crate::caller::Caller;
use crate::outcome::Refusal;
use crate::public::Public;

/// The permission that a path needs or a token grants. Each includes the ones before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Permission {
    Anyone,
    /// End users and anonymous requests. A path that takes them must check each function's marks.
    Public,
    Call,
    Administer,
}

pub(crate) type Identity = (Permission, Caller);
/// Who has sent a request, or what to tell a stranger.
pub(crate) type Identified = Result<Identity, Refusal>;

/// The access rules of an HTTP port. The default suits a loopback port without tokens or TLS.
#[derive(Default)]
pub struct Access {
    pub(super) acceptor: Acceptor,
    /// Only hashes of the tokens are kept. They compare in constant time.
    tokens: Vec<(blake3::Hash, Permission)>,
    named_tokens: Option<Reloaded<NamedTokens>>,
    pub(crate) public: Option<Arc<Public>>,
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
            public: None,
            origins: Vec::new(),
            beyond_loopback,
        })
    }

    /// Lets the pages of these sites use the port from a browser.
    #[must_use]
    pub fn with_origins(self, origins: Vec<HeaderValue>) -> Self {
        Self { origins, ..self }
    }

    /// Lets end users and anonymous requests use the functions that allow them.
    #[must_use]
    pub fn with_public(self, public: Option<Public>) -> Self {
        Self { public: public.map(Arc::new), ..self }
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

    pub(super) fn has_origins(&self) -> bool {
        !self.origins.is_empty()
    }

    pub(super) fn has_public(&self) -> bool {
        self.public.is_some()
    }

    fn trusts_everyone(&self) -> bool {
        self.tokens.is_empty() && !self.has_public()
    }

    /// Who has sent a request over a connection from `peer`, unless that needs [`Self::check_user`].
    pub(super) fn known(&self, headers: &HeaderMap, peer: IpAddr) -> Option<Identity> {
        if self.trusts_everyone() {
            return Some((Permission::Administer, Caller::default()));
        }
        let caller = match token_hash(headers) {
            Some(hash) if let Some(identity) = self.own_token(hash) => return Some(identity),
            Some(hash) => Caller::user(self.public.as_ref()?.known(hash)?),
            None if headers.contains_key(AUTHORIZATION) => return None,
            None => Caller::anonymous(self.public.as_ref()?.allowance_of(peer, headers)),
        };
        Some((Permission::Public, caller))
    }

    /// Finds out whether a token that is not known is an end user's. `has_failed` says whether the last such
    /// token of its connection was not.
    pub(super) async fn check_user(
        &self,
        headers: &HeaderMap,
        peer: IpAddr,
        has_failed: &AtomicBool,
    ) -> Identified {
        let (public, token) =
            self.public.as_ref().zip(bearer(headers)).ok_or(Refusal::UNAUTHORIZED)?;
        let sender = public.allowance_of(peer, headers);
        let user = public.check(token, &sender, has_failed.load(Relaxed)).await;
        has_failed.store(user.is_err(), Relaxed);
        Ok((Permission::Public, Caller::user(user?)))
    }

    pub(super) fn check(
        &self,
        head: &Parts,
        identity: Identified,
        needed: Permission,
    ) -> Result<Caller, Refusal> {
        if self.trusts_everyone() && self.allowed_origin(&head.headers).is_none() {
            cross_site::check(head, self.beyond_loopback)?;
        }
        match identity {
            Ok((permission, caller)) if permission >= needed => Ok(caller),
            Ok((Permission::Public, _)) => Err(Refusal::NOT_PUBLIC),
            Ok(_) => Err(Refusal::NOT_AN_ADMINISTRATOR),
            Err(_) if needed == Permission::Anyone => Ok(Caller::default()),
            Err(refusal) => Err(refusal),
        }
    }

    /// A token may have expired, or been revoked or replaced, while the request's body arrived.
    pub(super) fn check_again(&self, head: &Parts, caller: &Caller) -> Result<Caller, Refusal> {
        if caller.grant.is_none() {
            return caller.check_expiry().map(|()| caller.clone());
        }
        let identity = token_hash(&head.headers).and_then(|hash| self.own_token(hash));
        self.check(head, identity.ok_or(Refusal::UNAUTHORIZED), Permission::Call)
    }

    /// A check for a stream of events, which can outlast its token.
    pub(super) fn keeps_allowing(
        &self,
        caller: &Caller,
        topic: String,
    ) -> impl Fn() -> bool + use<> {
        self.keeps_granting(caller, move |grant| grant.may_read(&topic))
    }

    /// The same for watches, which end at any change of their token's functions.
    pub(super) fn keeps_functions(&self, caller: &Caller) -> impl Fn() -> bool + use<> {
        let first = caller.grant.clone();
        self.keeps_granting(caller, move |now| {
            first
                .as_ref()
                .is_some_and(|it| (it.admin, &it.functions) == (now.admin, &now.functions))
        })
    }

    /// Only a named token can lose its grant.
    fn keeps_granting<F: Fn(&Grant) -> bool>(
        &self,
        caller: &Caller,
        allows: F,
    ) -> impl Fn() -> bool + use<F> {
        let hash = caller.grant.as_ref().and(caller.token).map(blake3::Hash::from);
        let named = hash.zip(self.named_tokens.clone());
        move || {
            named.as_ref().is_none_or(|(hash, tokens)| {
                tokens.get().get(hash).is_some_and(|grant| allows(grant))
            })
        }
    }

    /// What operators know a [client](Caller::client) as. The parentheses keep these apart from names.
    pub(super) fn name_of(&self, client: Client) -> String {
        let named = || {
            let tokens = self.named_tokens.as_ref()?.get();
            tokens.values().find(|grant| grant.number == client.0).map(|grant| grant.name.clone())
        };
        match client {
            Client(0) => "(none)".into(),
            Client::USERS => "(users)".into(),
            Client::ANONYMOUS => "(anonymous)".into(),
            Client(..=Grant::MAX_NUMBER) => named().unwrap_or_else(|| "(revoked)".into()),
            Client(number) if number % 2 == 1 => "(call)".into(),
            Client(_) => "(admin)".into(),
        }
    }

    fn own_token(&self, hash: blake3::Hash) -> Option<Identity> {
        let (permission, grant) = match self.tokens.iter().find(|(token, _)| *token == hash) {
            Some((_, permission)) => (*permission, None),
            None => {
                let grant = self.named_tokens.as_ref()?.get().get(&hash).cloned()?;
                (if grant.admin { Permission::Administer } else { Permission::Call }, Some(grant))
            }
        };
        let (only_calls, token) = (permission != Permission::Administer, Some(hash.into()));
        Some((permission, Caller { grant, only_calls, token, ..Caller::default() }))
    }
}

fn token_hash(headers: &HeaderMap) -> Option<blake3::Hash> {
    bearer(headers).map(blake3::hash)
}

fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
    const SCHEME: &[u8] = b"Bearer ";
    (headers.get(AUTHORIZATION))
        .and_then(|header| header.as_bytes().split_at_checked(SCHEME.len()))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
        .map(|(_, secret)| secret.trim_ascii())
}
