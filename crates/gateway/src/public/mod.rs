//! The public: end users with their issuer's tokens, and requests without a token.
//!
//! Checking a signature costs more than a call, so a token is checked once, and is then known by its hash. The
//! token itself is kept nowhere. Checks run on a few threads of their own, at which addresses take turns. So bad
//! tokens delay no known one, and delay a new one on another connection by a turn or two.
//!
//! All users share one account of the gateway's memory and one flow at the workers, and all anonymous requests
//! another. So a crowd cannot push out the cluster's own tokens. Within it, each has an [`Allowance`].

mod address;
mod allowance;
pub(crate) mod ids;
mod keys;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use epochwright_engine::allow::ROLES_CLAIM;
use epochwright_engine::{Allow, Application, FunctionId};
use epochwright_link::PublicArgs;
use hyper::{HeaderMap, StatusCode};
use ipnet::IpNet;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Header, Validation};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use quick_cache::sync::Cache;
use serde_json::Value;
use tokio::sync::Semaphore;

pub(crate) use self::allowance::{Allowance, WatchPermit};
use self::allowance::{Allowances, Holder};
use self::keys::{Key, Keys};
use crate::limits;
use crate::outcome::Refusal;
use crate::tuning::TUNING;

const NO_KEYS: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "unavailable",
    "the gateway has no keys of the tokens' issuer yet; send this again, with the same ID",
);
pub(crate) const EXPIRED: Refusal = unauthorized("this token has expired; sign in again");
const NOT_SIGNED: Refusal = unauthorized("this token is not signed with one of the issuer's keys");
const INCOMPLETE: Refusal =
    unauthorized("a token needs `exp`, a `sub` of 1 to 1,024 bytes, and the right `iss` and `aud`");

const fn unauthorized(message: &'static str) -> Refusal {
    Refusal::fixed(StatusCode::UNAUTHORIZED, "unauthorized", message)
}

/// What a good token says.
pub(crate) struct User {
    pub(crate) subject: Box<str>,
    pub(crate) scope: ids::Scope,
    /// Those of the application's roles and claims that it has.
    pub(crate) held: Box<[Allow]>,
    pub(crate) allowance: Arc<Allowance>,
    expires: SystemTime,
    key: Arc<Key>,
}

impl User {
    pub(crate) fn is_valid(&self) -> bool {
        SystemTime::now() < self.expires && !self.key.withdrawn.initialized()
    }

    /// Ends when it is no longer valid.
    pub(crate) async fn ended(&self) {
        // The clock may be set while this sleeps.
        let expired = async {
            while let Ok(left) = self.expires.duration_since(SystemTime::now()) {
                tokio::time::sleep(left.min(TUNING.public.key_renewal)).await;
            }
        };
        tokio::select! {
            () = expired => {}
            _ = self.key.withdrawn.wait() => {}
        }
    }
}

/// The metrics of a gateway without an issuer stay at zero.
pub(crate) fn register(public: Option<&Public>, gateway: &mut Registry) {
    let keys = ConstGauge::new(public.map_or(0, |it| it.keys.count() as u64));
    gateway.register("issuer_keys", "The issuer's keys that it has", keys);
    let counters = public.map(|it| [it.checks.clone(), it.allowances.refusals.clone()]);
    let [checks, refusals] = counters.unwrap_or_default();
    gateway.register("token_checks", "End users' tokens whose signatures were checked", checks);
    gateway.register("public_limited", "Refusals for a user's or an address's limits", refusals);
}

pub struct Public {
    issuer: String,
    audience: String,
    roles_claim: String,
    proxies: Vec<IpNet>,
    /// Every mark of the application, once.
    marks: Vec<Allow>,
    keys: Keys,
    users: Cache<[u8; 32], Arc<User>>,
    allowances: Allowances,
    checkers: Arc<Semaphore>,
    checks: Counter,
}

impl Public {
    /// `None` without an issuer. It begins to fetch the keys, so it needs a runtime.
    pub fn start(args: &PublicArgs, application: &dyn Application) -> Option<Self> {
        let (issuer, audience) = args.oidc_issuer.clone().zip(args.oidc_audience.clone())?;
        let mut marks = Vec::new();
        let functions = (0..application.functions().len() as u16).map(FunctionId);
        for mark in functions.flat_map(|function| application.allowed(function)) {
            if !marks.contains(mark) {
                marks.push(mark.clone());
            }
        }
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let checkers = cores.div_ceil(TUNING.public.cores_per_checker);
        Some(Self {
            keys: Keys::follow(issuer.clone()),
            issuer,
            audience,
            roles_claim: args.oidc_roles_claim.as_deref().unwrap_or(ROLES_CLAIM).into(),
            proxies: args.trusted_proxies.clone(),
            marks,
            users: Cache::new(TUNING.public.known_tokens),
            allowances: Allowances::new(args.user_rate, args.user_watches, checkers),
            checkers: Semaphore::new(checkers).into(),
            checks: Counter::default(),
        })
    }

    /// That of the address from which a request comes. `peer` is the other end of its connection.
    pub(crate) fn allowance_of(&self, peer: IpAddr, headers: &HeaderMap) -> Arc<Allowance> {
        self.allowances.of(Holder::Address(address::of_client(peer, headers, &self.proxies)))
    }

    /// The user of the token with this hash, if that has been checked and is still good.
    pub(crate) fn known(&self, hash: blake3::Hash) -> Option<Arc<User>> {
        self.users.get(hash.as_bytes()).filter(|user| user.is_valid())
    }

    /// Checks a token that comes from the address which has the allowance `sender`.
    pub(crate) async fn check(
        self: &Arc<Self>,
        token: &[u8],
        sender: &Allowance,
        is_suspect: bool,
    ) -> Result<Arc<User>, Refusal> {
        let header = (token.len() <= TUNING.public.token_bytes).then_some(token);
        let header = header.and_then(|token| jsonwebtoken::decode_header(token).ok());
        let header = header.ok_or(Refusal::UNAUTHORIZED)?;
        let keys = self.keys.matching(&header).await.ok_or(NO_KEYS)?;
        if keys.is_empty() {
            return Err(NOT_SIGNED);
        }
        // Each queue is first come, first served, and bounds the places that are taken in the next.
        let _suspect = if is_suspect { Some(sender.suspects.acquire().await) } else { None };
        let _turn = sender.checks.acquire().await.expect("it is never closed");
        let checker = self.checkers.clone().acquire_owned().await.expect("it is never closed");
        let hash = blake3::hash(token);
        if let Some(user) = self.known(hash) {
            return Ok(user);
        }
        let (public, token) = (self.clone(), token.to_vec());
        let verify = move || {
            let _checker = checker;
            public.checks.inc();
            let user = Arc::new(public.verify(&token, &header, keys)?);
            public.users.insert(hash.into(), user.clone());
            Ok(user)
        };
        tokio::task::spawn_blocking(verify).await.unwrap_or(Err(NOT_SIGNED))
    }

    fn verify(&self, token: &[u8], header: &Header, keys: Vec<Arc<Key>>) -> Result<User, Refusal> {
        let mut validation = Validation::new(header.alg);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        validation.set_issuer(&[&self.issuer]);
        validation.set_audience(&[&self.audience]);
        (validation.validate_nbf, validation.leeway) = (true, TUNING.public.clock_skew.as_secs());
        for key in keys {
            match jsonwebtoken::decode(token, &key.decoding, &validation) {
                Ok(decoded) => return self.user(&decoded.claims, key),
                Err(error) => match error.kind() {
                    ErrorKind::InvalidSignature => {}
                    ErrorKind::ExpiredSignature => return Err(EXPIRED),
                    ErrorKind::ImmatureSignature => {
                        return Err(unauthorized("this token is not valid yet"));
                    }
                    _ => return Err(INCOMPLETE),
                },
            }
        }
        Err(NOT_SIGNED)
    }

    fn user(&self, claims: &Value, key: Arc<Key>) -> Result<User, Refusal> {
        // The library also takes a list of issuers.
        let subject = claims["sub"].as_str().filter(|_| claims["iss"] == self.issuer);
        let subject = subject.filter(|it| (1..=limits::KEY_BYTES).contains(&it.len()));
        let since_1970 = claims["exp"].as_f64().and_then(|it| Duration::try_from_secs_f64(it).ok());
        let expires = since_1970.and_then(|time| SystemTime::UNIX_EPOCH.checked_add(time));
        let (subject, expires) = subject.zip(expires).ok_or(INCOMPLETE)?;
        let scope = ids::Scope::of(&self.issuer, subject);
        let held = self.marks.iter().filter(|mark| mark.is_held(claims, &self.roles_claim));
        let (held, allowance) = (held.cloned().collect(), self.allowances.of(Holder::User(scope)));
        let user = User { subject: subject.into(), scope, held, allowance, expires, key };
        if user.is_valid() { Ok(user) } else { Err(EXPIRED) }
    }
}
