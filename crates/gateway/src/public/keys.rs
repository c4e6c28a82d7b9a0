//! The issuer's public keys.
//!
//! They are fetched again at intervals, and when a token names one that is unknown, though only so often. A
//! fetch that fails changes nothing, so users go on while the issuer is down. A key that a fetch no longer
//! finds is withdrawn, with all of its tokens.

use std::sync::Arc;

use anyhow::{Context, ensure};
use epochwright_link::is_on_loopback;
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Header};
use reqwest::redirect::Policy;
use reqwest::{Client, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::allowance::Rate;
use crate::tuning::TUNING;

pub(super) struct Key {
    jwk: Jwk,
    pub(super) decoding: DecodingKey,
    pub(super) withdrawn: SetOnce<()>,
}

impl Key {
    /// `None` unless it is a public key for signatures. An issuer may list others too.
    fn parse(listed: Value) -> Option<Self> {
        let jwk: Jwk = serde_json::from_value(listed).ok()?;
        let decoding = DecodingKey::from_jwk(&jwk).ok()?;
        let (purpose, operations) = (&jwk.common.public_key_use, &jwk.common.key_operations);
        let is_usable = decoding.family() != AlgorithmFamily::Hmac
            && purpose.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature)
            && operations.as_ref().is_none_or(|all| all.contains(&KeyOperations::Verify));
        is_usable.then(|| Self { jwk, decoding, withdrawn: SetOnce::new() })
    }

    fn matches(&self, header: &Header) -> bool {
        let own = &self.jwk.common;
        self.decoding.family() == header.alg.family()
            && own.key_algorithm.is_none_or(|it| it == header.alg.into())
            && (header.kid.is_none() || header.kid == own.key_id)
    }
}

#[derive(Default)]
struct Fetched {
    keys: Vec<Arc<Key>>,
    /// How many fetches have begun, and how many have ended, well or not.
    begun: u64,
    ended: u64,
}

pub(super) struct Keys {
    fetched: watch::Receiver<Fetched>,
    wanted: Arc<Notify>,
    extra_fetches: Rate,
    _task: AbortOnDropHandle<()>,
}

impl Keys {
    pub(super) fn follow(issuer: String) -> Self {
        let ((publish, fetched), wanted) = (watch::channel(Fetched::default()), Arc::default());
        let task = tokio::spawn(renew(issuer, publish, Arc::clone(&wanted)));
        let extra_fetches = Rate::new(TUNING.public.extra_fetch_interval, TUNING.public.burst);
        Self { fetched, wanted, extra_fetches, _task: AbortOnDropHandle::new(task) }
    }

    pub(super) fn count(&self) -> usize {
        self.fetched.borrow().keys.len()
    }

    /// Those that may have signed a token with this header, or `None` while there are no keys at all.
    pub(super) async fn matching(&self, header: &Header) -> Option<Vec<Arc<Key>>> {
        let look = || {
            let Fetched { keys, begun, .. } = &*self.fetched.borrow();
            let matching = Vec::from_iter(keys.iter().filter(|it| it.matches(header)).cloned());
            ((!keys.is_empty()).then_some(matching), *begun)
        };
        let (found, mut awaited) = look();
        if header.alg.family() == AlgorithmFamily::Hmac {
            return Some(Vec::new());
        } else if found.as_ref().is_some_and(|keys| !keys.is_empty()) {
            return found;
        } else if self.extra_fetches.take(1) {
            awaited += 1;
            self.wanted.notify_one();
        }
        let mut fetched = self.fetched.clone();
        let has_ended = async { drop(fetched.wait_for(|it| it.ended >= awaited).await) };
        let _ = timeout(TUNING.public.wait_for_keys, has_ended).await;
        look().0
    }
}

async fn renew(issuer: String, publish: watch::Sender<Fetched>, wanted: Arc<Notify>) {
    let (mut source, mut last_problem) = (None, None);
    loop {
        publish.send_modify(|fetched| fetched.begun += 1);
        let outcome = fetch(&issuer, &mut source).await;
        let problem = outcome.as_ref().err().map(|error| format!("{error:#}"));
        if problem.is_some() && problem != last_problem {
            tracing::warn!(issuer, problem, "cannot fetch the issuer's keys; keeping those known");
        }
        last_problem = problem;
        publish.send_modify(|fetched| {
            fetched.ended += 1;
            if let Ok(listed) = outcome {
                replace(&mut fetched.keys, listed);
            }
        });
        let pause = match publish.borrow().keys.is_empty() {
            true => TUNING.public.keyless_retry,
            false => TUNING.public.key_renewal,
        };
        let _ = timeout(pause, wanted.notified()).await;
    }
}

fn replace(keys: &mut Vec<Arc<Key>>, mut listed: Vec<Key>) {
    let gone = keys.extract_if(.., |key| listed.iter().all(|it| it.jwk != key.jwk));
    let withdrawn = gone.filter(|key| key.withdrawn.set(()).is_ok()).count();
    listed.retain(|new| keys.iter().all(|key| key.jwk != new.jwk));
    if withdrawn + listed.len() > 0 {
        tracing::info!(added = listed.len(), withdrawn, "the issuer's keys have changed");
    }
    keys.extend(listed.into_iter().map(Arc::new));
}

/// `source` keeps where the keys are, until fetching them fails.
async fn fetch(issuer: &str, source: &mut Option<(Client, Url)>) -> anyhow::Result<Vec<Key>> {
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<Value>,
    }
    let (client, url) = match source.take() {
        Some(known) => known,
        None => discover(issuer).await?,
    };
    let KeySet { keys } = get(&client, &url).await?;
    *source = Some((client, url));
    Ok(keys.into_iter().filter_map(Key::parse).collect())
}

async fn discover(issuer: &str) -> anyhow::Result<(Client, Url)> {
    #[derive(Deserialize)]
    struct Document {
        issuer: String,
        jwks_uri: String,
    }
    let base = issuer.trim_end_matches('/');
    let url = Url::parse(&format!("{base}/.well-known/openid-configuration"))?;
    let is_local = is_on_loopback(&url);
    let is_protected = move |url: &Url| url.scheme() == "https" || is_local && is_on_loopback(url);
    let builder = move || {
        let redirects = Policy::custom(move |attempt| match is_protected(attempt.url()) {
            true => Policy::default().redirect(attempt),
            false => attempt.error("it is redirected to an address without https://"),
        });
        let builder = Client::builder().redirect(redirects).timeout(TUNING.public.fetch_timeout);
        if is_local { builder.no_proxy() } else { builder }
    };
    // Loading the system's certificates is slow, and a small container has none.
    let build = move || match builder().build() {
        Err(_) if is_local => builder().tls_certs_only([]).build(),
        built => built,
    };
    let client = tokio::task::spawn_blocking(build).await??;
    let document: Document = get(&client, &url).await?;
    ensure!(
        document.issuer == issuer,
        "it calls itself `{}`; give that to --oidc-issuer",
        document.issuer
    );
    let keys = Url::parse(&document.jwks_uri).context("its `jwks_uri` is no URL")?;
    ensure!(is_protected(&keys), "its `jwks_uri`, {keys}, needs https://");
    Ok((client, keys))
}

async fn get<T: DeserializeOwned>(client: &Client, url: &Url) -> anyhow::Result<T> {
    let mut response = client.get(url.clone()).send().await?.error_for_status()?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend_from_slice(&chunk);
        ensure!(body.len() <= crate::limits::CALL_BYTES, "{url} has over 1 MiB");
    }
    serde_json::from_slice(&body).with_context(|| format!("{url} is not as OpenID Connect says"))
}
