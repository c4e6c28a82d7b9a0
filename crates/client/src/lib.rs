//! A client that generates request IDs, batches calls and retries them.
//!
//! Calls wait in one queue, and a background task takes batches from it. The task sends a batch at
//! once if none is in flight, and otherwise waits briefly for more calls. A single call therefore
//! loses no time, while concurrent calls share HTTP requests. A call that gets no final reply
//! goes to one gateway after another, until it is answered or has timed out.
//!
//! Invariants:
//!
//! - A call keeps its ID in every attempt, so it takes effect at most once.
//! - [`Error::Aborted`] and [`Error::Rejected`] mean that no attempt had any effect. If an attempt
//!   may have had one, the error is [`Error::Unknown`], which contains the ID to look up.
//! - No batch contains an ID twice, because replies are matched to calls by ID.
//! - No call waits for another's reply.
//!
//! Calls that are in flight together are not ordered. To order two calls, await the first.

#![warn(missing_docs)]

mod batch;
mod call;
mod events;
mod gateways;
mod http;
mod liveness;
mod reply;
mod token;
mod tuning;
mod uplink;
mod watch;
mod watch_stream;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

#[doc(inline)]
pub use epochwright_api::Event;
use epochwright_api::limits::USER_ID_LIFETIME;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::StatusCode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::batch::PendingCall;
pub use crate::call::Call;
pub use crate::events::{Backlog, Events};
use crate::gateways::{Attempts, Gateways};
pub use crate::liveness::Liveness;
pub use crate::reply::{Error, Outcome, Problem, Reply};
pub use crate::token::TokenSource;
use crate::tuning::TUNING;
pub use crate::watch::Watch;

/// The options of a [`Client`].
#[derive(Clone)]
pub struct Options {
    /// The cluster's bearer token, if it has one.
    pub token: Option<String>,
    /// In place of `token`, a file that holds it. It is read again whenever a gateway refuses the last one.
    /// Each token in it must have the same ID prefix.
    pub token_file: Option<PathBuf>,
    /// In place of `token`, what renews an end user's.
    pub user_token: Option<TokenSource>,
    /// A PEM file with the certificates to trust for `https`, in place of the system's.
    pub ca: Option<PathBuf>,
    /// How long to keep trying before giving up with [`Error::Unknown`].
    pub timeout: Duration,
    /// If set, the request IDs that the client generates expire after this long, and the cluster
    /// then forgets them. Otherwise the cluster keeps every reply forever. For an end user the default is 12 hours.
    pub id_lifetime: Option<Duration>,
    /// Returns the W3C `traceparent` of the caller's current span, if it has one. It runs in the
    /// caller's task, for each call that has none of its own.
    pub traceparent: fn() -> Option<String>,
    /// Its calls give way to all others. `import` uses it.
    #[doc(hidden)]
    pub background: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            token: None,
            token_file: None,
            user_token: None,
            ca: None,
            timeout: Duration::from_secs(30),
            id_lifetime: None,
            traceparent: || None,
            background: false,
        }
    }
}

/// A connection to one cluster. Clones share their batches, so create one client and clone it.
#[derive(Clone)]
pub struct Client {
    gateways: Arc<Gateways>,
    queue: mpsc::Sender<PendingCall>,
    watches: mpsc::UnboundedSender<watch_stream::Command>,
    /// The highest position of any answered call.
    last_call: Arc<parking_lot::Mutex<Option<Vec<i64>>>>,
    timeout: Duration,
    id_lifetime: Option<Duration>,
    id_prefix: Arc<str>,
    traceparent: fn() -> Option<String>,
}

impl Client {
    /// Creates a client from base URLs, such as `http://127.0.0.1:7400`. It must be called inside a
    /// tokio runtime, and does not connect yet.
    pub fn new(gateways: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, Error> {
        Self::with_options(gateways, Options::default())
    }

    /// Like [`new`](Self::new), with a token, a certificate to trust or other time limits.
    pub fn with_options(
        gateways: impl IntoIterator<Item: AsRef<str>>,
        options: Options,
    ) -> Result<Self, Error> {
        let Options {
            token,
            token_file,
            user_token,
            ca,
            timeout,
            id_lifetime,
            traceparent,
            background,
        } = options;
        if [token.is_some(), token_file.is_some(), user_token.is_some()]
            .iter()
            .filter(|it| **it)
            .count()
            > 1
        {
            return Err(Error::Usage(
                "give only one of `token`, `token_file` and `user_token`".into(),
            ));
        }
        let in_file = token_file.as_deref().map(token::read).transpose().map_err(Error::Usage)?;
        let first = token.as_deref().or(in_file.as_deref());
        let confined = first.and_then(|it| it.trim().strip_prefix("ids~")?.split_once('~'));
        let id_prefix = confined.map_or("", |(prefix, _)| prefix).into();
        let is_user = user_token.is_some() || first.is_some_and(token::is_jwt);
        // Half of what a gateway allows, so that this clock may be wrong either way.
        let id_lifetime = id_lifetime.or(is_user.then_some(USER_ID_LIFETIME / 2));
        let source = user_token.or(token_file.map(TokenSource::of_file));
        let gateways = Arc::new(Gateways::new(gateways, token, source, ca.as_deref(), background)?);
        let (queue, queued) = mpsc::channel(TUNING.queued_calls);
        tokio::spawn(batch::dispatch(queued, gateways.clone()));
        let ((watches, commands), last_call) = (mpsc::unbounded_channel(), Arc::default());
        tokio::spawn(watch_stream::run(commands, gateways.clone(), timeout));
        Ok(Self {
            gateways,
            queue,
            watches,
            last_call,
            timeout,
            id_lifetime,
            id_prefix,
            traceparent,
        })
    }

    /// What this client's request IDs must start with. It is empty unless the token is confined to a
    /// prefix. The IDs that the client makes have it already.
    pub fn id_prefix(&self) -> &str {
        &self.id_prefix
    }

    /// Runs a function under a new request ID. `arguments` must serialize to a JSON object.
    pub async fn call<T: DeserializeOwned>(
        &self,
        entity: &str,
        key: &str,
        function: &str,
        arguments: impl Serialize,
    ) -> Result<T, Error> {
        self.send(self.prepare(entity, key, function, &arguments)?).await?.into_result()
    }

    /// Runs a function that changes nothing, as a [read](Call::into_read).
    pub async fn read<T: DeserializeOwned>(
        &self,
        entity: &str,
        key: &str,
        function: &str,
        arguments: impl Serialize,
    ) -> Result<T, Error> {
        self.send(Call::new(entity, key, function, &arguments)?.into_read()).await?.into_result()
    }

    /// Follows a function that changes nothing. It runs again whenever anything that it has read changes.
    pub fn watch<T>(
        &self,
        entity: &str,
        key: &str,
        function: &str,
        arguments: impl Serialize,
    ) -> Result<Watch<T>, Error> {
        self.gateways.check_process()?;
        Ok(Watch::new(self.clone(), Call::new(entity, key, function, &arguments)?.into_read()))
    }

    /// Creates a call with a new request ID, which has the lifetime set in the [`Options`].
    pub fn prepare(
        &self,
        entity: &str,
        key: &str,
        function: &str,
        arguments: &impl Serialize,
    ) -> Result<Call, Error> {
        let call = Call::new(entity, key, function, arguments)?;
        let id = [self.id_prefix(), call.id()].concat();
        Ok(self.id_lifetime.into_iter().fold(call.with_id(id), Call::with_lifetime))
    }

    /// Like [`call`](Self::call), but sends a prepared call and returns the whole reply.
    ///
    /// Dropping the future stops the retries, but the call may still take effect.
    pub async fn send(&self, mut call: Call) -> Result<Reply, Error> {
        self.gateways.check_process()?;
        if let Err(problem) = call.check_id() {
            let (id, outcome, error) = (Some(call.id().into()), Outcome::Rejected, Some(problem));
            return Ok(Reply { id, outcome, error, result: None, position: None });
        }
        call.traceparent = call.traceparent.or_else(self.traceparent);
        let (id, is_read) = (call.id().to_owned(), call.is_read);
        let (answer, answered) = oneshot::channel();
        let reply = async {
            self.queue.send(PendingCall::new(call, answer)).await.ok()?;
            answered.await.ok()
        };
        let reply = timeout(self.timeout, reply).await.ok().flatten();
        if let Some(Ok(Reply { position, .. })) = reply.as_ref().filter(|_| !is_read) {
            let mut last = self.last_call.lock();
            if *position > *last {
                last.clone_from(position);
            }
        }
        reply.unwrap_or_else(|| {
            let cause = self.gateways.last_error();
            Err(if is_read { Error::Unreachable(cause) } else { Error::Unknown { id, cause } })
        })
    }

    /// The final reply to a request, or `None` if none with this ID has been run so far. Once
    /// the ID has expired, the error is [`Error::Unknown`].
    pub async fn request(&self, id: &str) -> Result<Option<Reply>, Error> {
        // A proxy may decode and tidy a path, but it leaves a query alone.
        let path = format!("/v1/requests?id={}", utf8_percent_encode(id, NON_ALPHANUMERIC));
        let answers = [StatusCode::OK, StatusCode::CONFLICT, StatusCode::NOT_FOUND];
        let reply: Reply = self.ask(reqwest::Method::GET, &path, &answers).await?;
        match (reply.outcome, &reply.id) {
            // It is the path that was not found, which says nothing of the request.
            (Outcome::Rejected, None) => Err(reply.rejection()),
            (Outcome::Rejected, Some(_)) => Ok(None),
            _ => Ok(Some(reply)),
        }
    }

    /// A reader of a topic's events. It starts from the oldest that is kept, and waits for new ones.
    pub fn events(&self, topic: &str) -> Events {
        Events::new(self.gateways.clone(), self.timeout, topic)
    }

    /// What a topic holds after a cursor, or in all.
    pub async fn backlog(&self, topic: &str, after: Option<&str>) -> Result<Backlog, Error> {
        self.get(&events::path("topics", topic, after)?).await
    }

    /// The body of `/v1/status`.
    pub async fn status(&self) -> Result<Value, Error> {
        self.get("/v1/status").await
    }

    /// The body of `/v1/openapi.json`.
    #[doc(hidden)]
    pub async fn openapi(&self) -> Result<Value, Error> {
        self.get("/v1/openapi.json").await
    }

    /// What each function has recently done and cost, as `status` shows it. The format may change.
    pub async fn functions(&self) -> Result<Vec<Value>, Error> {
        let overview: Value = self.get("/v1/overview").await?;
        Ok(overview["functions"].as_array().cloned().unwrap_or_default())
    }

    /// The calls that are slow, or that hang or crash workers, as in `/v1/suspects`.
    pub async fn suspects(&self) -> Result<Vec<Value>, Error> {
        let listing: Value = self.get("/v1/suspects").await?;
        Ok(listing["suspects"].as_array().cloned().unwrap_or_default())
    }

    /// Aborts a call with `set_aside` before its next run, unless it has finished. `id` is its request
    /// ID, or an `id` from [`suspects`](Self::suspects).
    pub async fn cancel(&self, id: &str) -> Result<(), Error> {
        let id = utf8_percent_encode(id, NON_ALPHANUMERIC);
        let path = format!("/v1/suspects/{id}/cancel");
        self.ask::<Value>(reqwest::Method::POST, &path, &[StatusCode::OK]).await.map(drop)
    }

    /// For `import`: the rest of each request ID that begins with `job` and a colon, and has a final reply.
    /// It makes one attempt, which lasts for as long as the gateway keeps sending.
    #[doc(hidden)]
    pub async fn imported_ids(&self, job: &str) -> Result<Vec<String>, Error> {
        let path = format!("/v1/imports/{}", utf8_percent_encode(job, NON_ALPHANUMERIC));
        let mut attempts = Attempts::new(&self.gateways);
        let attempt = attempts.next().await;
        let failed = |cause: &str| {
            attempt.failed(cause);
            Error::Unreachable(self.gateways.last_error())
        };
        let sent = attempt.send(reqwest::Method::GET, &path, Vec::new()).await;
        let (mut response, mut body) = (sent.map_err(|it| failed(&it.cause))?, Vec::new());
        while let Some(part) =
            attempt.await_part(response.chunk()).await.map_err(|it| failed(&it.cause))?
        {
            body.extend_from_slice(&part);
        }
        let ids = serde_json::from_slice::<Vec<Vec<String>>>(&body);
        match (ids, serde_json::from_slice::<Reply>(&body)) {
            (Ok(ids), _) if response.status() == StatusCode::OK => {
                Ok(ids.into_iter().flatten().collect())
            }
            (_, Ok(reply)) if reply.outcome == Outcome::Rejected => Err(reply.rejection()),
            _ => Err(failed(&format!("no list of IDs, and the status {}", response.status()))),
        }
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.ask(reqwest::Method::GET, path, &[StatusCode::OK]).await
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        method: reqwest::Method,
        path: &str,
        answers: &[StatusCode],
    ) -> Result<T, Error> {
        self.gateways.check_process()?;
        let asking = async {
            let mut attempts = Attempts::new(&self.gateways);
            loop {
                let attempt = attempts.next().await;
                let (status, body) = match attempt.ask(method.clone(), path).await {
                    Ok(response) => response,
                    Err(failure) => {
                        attempt.failed(&failure.cause);
                        continue;
                    }
                };
                match (serde_json::from_slice(&body), serde_json::from_slice::<Reply>(&body)) {
                    (Ok(answer), _) if answers.contains(&status) => return Ok(answer),
                    (_, Ok(reply)) if reply.outcome == Outcome::Rejected => {
                        return Err(reply.rejection());
                    }
                    (_, Ok(reply)) => attempt.postponed(&reply.problem()),
                    (_, Err(_)) => attempt.failed(&format!("an unexpected {status}")),
                }
            }
        };
        let answer = timeout(self.timeout, asking).await;
        answer.unwrap_or_else(|_| Err(Error::Unreachable(self.gateways.last_error())))
    }
}
