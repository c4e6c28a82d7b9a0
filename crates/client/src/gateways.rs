//! Chooses the gateway for each attempt, and the pause before it.

use std::convert::Infallible;
use std::error::Error as _;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, Method, Response, StatusCode, Url};
use tokio::time::{Instant, sleep, timeout};

use crate::http::Http;
use crate::token::{RenewedToken, TokenSource, bearer};
use crate::tuning::TUNING;
use crate::uplink::Uplink;
use crate::{Error, Liveness, Problem};

pub(crate) struct Gateways {
    http: Http,
    token: Option<RenewedToken>,
    all: Vec<Gateway>,
    liveness: Liveness,
    uplink: Uplink,
    turn: AtomicUsize,
    last_error: Mutex<String>,
    process: u32,
}

struct Gateway {
    url: Url,
    avoid_until: Mutex<Instant>,
}

impl Gateways {
    pub(crate) fn new(
        urls: impl IntoIterator<Item: AsRef<str>>,
        token: Option<String>,
        source: Option<TokenSource>,
        ca: Option<&Path>,
        background: bool,
    ) -> Result<Self, Error> {
        let all = urls.into_iter().map(|url| Gateway::new(url.as_ref()));
        let all = all.collect::<Result<Vec<_>, _>>()?;
        if all.is_empty() {
            return Err(Error::Usage("a client needs at least one gateway's URL".into()));
        }
        let mut headers = HeaderMap::new();
        if background {
            headers.insert("epochwright-priority", HeaderValue::from_static("background"));
        }
        if let Some(token) = token {
            headers.insert(AUTHORIZATION, bearer(&token).map_err(Error::Usage)?);
        }
        Ok(Self {
            http: Http::new(headers, ca, all.iter().all(|gateway| gateway.url.scheme() == "http"))?,
            token: source.map(RenewedToken::new),
            turn: AtomicUsize::new(rand::random_range(0..all.len())),
            liveness: Liveness::new(all.len()),
            uplink: Uplink::default(),
            all,
            last_error: Mutex::new("no reply yet".into()),
            process: std::process::id(),
        })
    }

    /// A forked process shares its parent's sockets, and so could be given its parent's replies.
    pub(crate) fn check_process(&self) -> Result<(), Error> {
        let advice = "a client does not survive a fork; make one in each process";
        if self.process == std::process::id() { Ok(()) } else { Err(Error::Usage(advice.into())) }
    }

    pub(crate) fn count(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn last_error(&self) -> String {
        self.last_error.lock().clone()
    }

    pub(crate) async fn watch(&self) -> Infallible {
        let probe = |index: usize| {
            let request = self.http.client().get(self.all[index].at("/healthz")).send();
            async { async { request.await?.bytes().await }.await.is_ok() }
        };
        self.liveness.watch(probe).await
    }

    /// A first attempt goes to the gateway whose turn it is, and a retry to the one that it names.
    pub(crate) fn attempt(&self, retry_at: Option<usize>) -> Attempt<'_> {
        let (start, silence) = match retry_at {
            None => (self.turn.fetch_add(1, Relaxed), TUNING.first_response_timeout),
            Some(start) => (start, TUNING.later_response_timeout),
        };
        self.liveness.count_request();
        let is_retry = retry_at.is_some();
        let index = self.usable_from(start, is_retry);
        Attempt { gateways: self, gateway: &self.all[index], index, silence, is_retry }
    }

    /// The first gateway from `start` on that is not silent and, if possible, has not failed
    /// recently and is not slow. A retry may go to a slow one, since the quick ones may have refused it.
    fn usable_from(&self, start: usize, is_retry: bool) -> usize {
        let (count, now) = (self.all.len(), Instant::now());
        let cost = |index: usize| {
            let is_avoided = *self.all[index].avoid_until.lock() > now;
            (self.liveness.is_silent(index), is_avoided, !is_retry && self.liveness.is_slow(index))
        };
        let order = (0..count).map(|step| (start + step) % count);
        let best = order.min_by_key(|&index| cost(index)).expect("there is a gateway");
        if !is_retry {
            // The turns that were passed over, or the next gateway would get them all.
            self.turn.fetch_add((best + count - start % count) % count, Relaxed);
        }
        best
    }
}

impl Gateway {
    fn new(text: &str) -> Result<Self, Error> {
        let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.ok_or_else(|| {
            Error::Usage(format!("`{text}` is not a gateway's URL, such as http://127.0.0.1:7400"))
        })?;
        Ok(Self { url, avoid_until: Mutex::new(Instant::now()) })
    }

    fn at(&self, path: &str) -> String {
        format!("{}{path}", self.url.as_str().trim_end_matches('/'))
    }
}

/// The attempts of one request, which go to each gateway in turn.
pub(crate) struct Attempts<'a> {
    gateways: &'a Gateways,
    next: Option<usize>,
    made: u32,
}

impl<'a> Attempts<'a> {
    pub(crate) fn new(gateways: &'a Gateways) -> Self {
        Self { gateways, next: None, made: 0 }
    }

    /// Returns the next attempt. Retries wait first.
    pub(crate) async fn next(&mut self) -> Attempt<'a> {
        if self.made > 0 {
            sleep(backoff(self.made).mul_f64(jitter())).await;
        }
        let attempt = self.gateways.attempt(self.next);
        (self.next, self.made) = (Some(attempt.next_gateway()), self.made + 1);
        attempt
    }
}

/// The longest pause after this many attempts, of which there was at least one.
pub(crate) fn backoff(attempts: u32) -> Duration {
    TUNING.first_backoff.saturating_mul(2u32.saturating_pow(attempts - 1)).min(TUNING.max_backoff)
}

/// The part of the longest pause to wait for.
pub(crate) fn jitter() -> f64 {
    rand::random_range(0.5..1.0)
}

/// One HTTP request, to one gateway.
pub(crate) struct Attempt<'a> {
    gateways: &'a Gateways,
    gateway: &'a Gateway,
    index: usize,
    silence: Duration,
    is_retry: bool,
}

/// Why an attempt failed.
pub(crate) struct AttemptError {
    pub(crate) cause: String,
    pub(crate) may_have_arrived: bool,
}

impl From<String> for AttemptError {
    fn from(cause: String) -> Self {
        Self { cause, may_have_arrived: true }
    }
}

impl Attempt<'_> {
    /// Where a retry of this attempt goes.
    pub(crate) fn next_gateway(&self) -> usize {
        (self.index + 1) % self.gateways.count()
    }

    pub(crate) async fn send(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Response, AttemptError> {
        let Some(token) = &self.gateways.token else {
            return self.send_once(method, path, body, None).await;
        };
        let unsent = |cause| AttemptError { cause, may_have_arrived: false };
        let first = token.header(None).await.map_err(unsent)?;
        let response = self.send_once(method.clone(), path, body.clone(), Some(&first)).await?;
        if response.status() != StatusCode::UNAUTHORIZED {
            return Ok(response);
        }
        match token.header(Some(&first)).await.map_err(unsent)? {
            same if same == first => Ok(response),
            renewed => self.send_once(method, path, body, Some(&renewed)).await,
        }
    }

    async fn send_once(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
        authorization: Option<&HeaderValue>,
    ) -> Result<Response, AttemptError> {
        let mut request = self.gateways.http.client().request(method, self.gateway.at(path));
        if let Some(token) = authorization {
            request = request.header(AUTHORIZATION, token);
        }
        if self.is_retry {
            // Otherwise the retries of a mild overload would look like a flood.
            request = request.header("epochwright-retry", "1");
        }
        let (upload, liveness) = (self.gateways.uplink.begin(body.len()), &self.gateways.liveness);
        let mut sending = pin!(request.body(body).send());
        let response = async {
            loop {
                if let Some(response) = liveness.unless_silent(self.index, &mut sending).await {
                    return Some(response);
                }
                match timeout(upload.allowance().min(TUNING.upload_grace), &mut sending).await {
                    Err(_) if !liveness.is_silent(self.index) => {}
                    response => return response.ok(),
                }
            }
        };
        self.until(upload.overdue(self.silence), response).await.inspect(|_| upload.answered())
    }

    /// Sends a request without a body, and reads the whole response.
    pub(crate) async fn ask(
        &self,
        method: Method,
        path: &str,
    ) -> Result<(StatusCode, Vec<u8>), AttemptError> {
        let response = self.send(method, path, Vec::new()).await?;
        Ok((response.status(), self.await_part(response.bytes()).await?.into()))
    }

    /// Waits for the next part of the response, until the gateway has been silent for too long.
    pub(crate) async fn await_part<T>(
        &self,
        part: impl Future<Output = reqwest::Result<T>>,
    ) -> Result<T, AttemptError> {
        let part = self.gateways.liveness.unless_silent(self.index, part);
        self.until(sleep(self.silence), part).await
    }

    /// `part` gives nothing if the probes blame the gateway.
    async fn until<T>(
        &self,
        overdue: impl Future<Output = ()>,
        part: impl Future<Output = Option<reqwest::Result<T>>>,
    ) -> Result<T, AttemptError> {
        let part = tokio::select! {
            biased;
            part = part => part,
            () = overdue => return Err(format!("no response for {:?}", self.silence).into()),
        };
        part.ok_or_else(|| "no response, while other gateways answer".to_owned())?.map_err(
            |error| AttemptError {
                cause: root_cause(&error),
                may_have_arrived: !error.is_connect(),
            },
        )
    }

    pub(crate) fn failed(&self, cause: &str) {
        *self.gateway.avoid_until.lock() = Instant::now() + TUNING.avoid_for;
        self.note(cause);
    }

    /// Records that the gateway works but answered `retry`.
    pub(crate) fn postponed(&self, problem: &Problem) {
        self.note(&problem.code);
    }

    fn note(&self, cause: &str) {
        let origin = self.gateway.url.origin().ascii_serialization();
        *self.gateways.last_error.lock() = format!("{origin}: {cause}");
    }
}

pub(crate) fn certificates(file: &Path) -> Result<Vec<Certificate>, Error> {
    let unusable =
        |reason: String| Error::Usage(format!("cannot trust {}: {reason}", file.display()));
    let pem = std::fs::read(file).map_err(|error| unusable(error.to_string()))?;
    let pem = String::from_utf8_lossy(&pem).replace('\u{feff}', "");
    // Files that were joined may lack a final newline, and the parser would skip the next one.
    let pem = pem.replace("----------BEGIN", "-----\n-----BEGIN");
    let all = Certificate::from_pem_bundle(pem.as_bytes()).ok().filter(|all| !all.is_empty());
    all.ok_or_else(|| unusable("it holds no PEM certificates in ASCII or UTF-8".into()))
}

pub(crate) fn root_cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(error.source(), |&cause| cause.source());
    causes.last().map_or_else(|| error.to_string(), ToString::to_string)
}
