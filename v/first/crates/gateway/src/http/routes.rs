//! What each path does.

use std::borrow::Cow;

use futures::StreamExt;
use futures::channel::mpsc;
use hyper::body::Incoming;
use hyper::header::{ALLOW, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode};
use percent_encoding::percent_decode_str;
use tokio::time::timeout;

use super::response::{JSON, Response, whole};
use super::{Front, body};
use crate::control::Status;
use crate::outcome::Refusal;
use crate::submission::{Calls, Chunk, Client, Submission};
use crate::validate::{Unchecked, Validator, check_id, make_id, utf8};
use crate::{limits, metrics};

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const UNREADABLE_ID: &str = "a request ID must be UTF-8, given once, and percent-encoded in a path";

#[derive(Clone, Copy)]
enum Route<'a> {
    Call(&'a str),
    Batch,
    Lookup(&'a str),
    Status,
    Metrics,
    Health,
    Readiness,
}

impl<'a> Route<'a> {
    fn parse(path: &'a str) -> Result<Self, Refusal> {
        let route = match path {
            "/v1/batch" => Some(Self::Batch),
            "/v1/status" => Some(Self::Status),
            "/metrics" => Some(Self::Metrics),
            "/healthz" => Some(Self::Health),
            "/readyz" => Some(Self::Readiness),
            _ => (path.strip_prefix("/v1/call/").map(Self::Call))
                .or_else(|| path.strip_prefix("/v1/requests/").map(Self::Lookup)),
        };
        route.ok_or_else(|| {
            let message = "there is no such path; try POST /v1/call/{entity}/{key}/{function}, \
                           POST /v1/batch, GET /v1/requests/{id} or GET /v1/status";
            Refusal::new(StatusCode::NOT_FOUND, "not_found", message)
        })
    }

    fn method(self) -> &'static str {
        if matches!(self, Self::Call(_) | Self::Batch) { "POST" } else { "GET" }
    }
}

// Rare or long paths are boxed, because every single call pays for the size of this future.
impl Front {
    pub(super) async fn respond(&self, request: Request<Incoming>) -> Response {
        let (head, mut body) = request.into_parts();
        let route = Route::parse(head.uri.path());
        let allowed = route.as_ref().map_or("", |route| route.method());
        let id = match route {
            Ok(Route::Call(_)) => call_id(&head),
            Ok(Route::Lookup(segment)) => decode("the request ID", segment).ok(),
            _ => None,
        };
        let refusal = match self.attempt(route, &head, id.as_deref(), &mut body).await {
            Ok(response) => return response,
            Err(refusal) => refusal,
        };

        Box::pin(body::discard(body)).await;
        let mut text = Vec::new();
        let status = refusal.write(id.as_deref(), &mut text);
        self.metrics.replied(status, 1);
        let mut response = whole(status, JSON, text);
        if status == StatusCode::METHOD_NOT_ALLOWED {
            response.headers_mut().insert(ALLOW, HeaderValue::from_static(allowed));
        }
        response
    }

    async fn attempt(
        &self,
        route: Result<Route<'_>, Refusal>,
        head: &Parts,
        id: Option<&str>,
        body: &mut Incoming,
    ) -> Result<Response, Refusal> {
        let open = matches!(route, Ok(Route::Health | Route::Readiness));
        if !open && self.token.as_ref().is_some_and(|token| !token.is_in(&head.headers)) {
            return Err(Refusal::UNAUTHORIZED);
        }
        let route = route?;
        let method = if head.method == Method::HEAD { "GET" } else { head.method.as_str() };
        if method != route.method() {
            let message = format!("this path takes {}, not {method}", route.method());
            return Err(Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "bad_request", message));
        }
        let id = || id.ok_or_else(|| Refusal::bad_request(UNREADABLE_ID));
        let reply = |chunk: Chunk| whole(chunk.status, JSON, chunk);
        let status = || Status::of(&self.control.borrow());
        Ok(match route {
            Route::Call(path) => reply(self.call(id()?, path, body).await?),
            Route::Batch => Box::pin(self.batch(body)).await?,
            Route::Lookup(_) => reply(self.lookup(id()?).await?),
            Route::Status => {
                let text = serde_json::to_vec(&status()).expect("a vector takes any write");
                whole(StatusCode::OK, JSON, text)
            }
            Route::Metrics => {
                let text = self.metrics.render(&self.admission, &status());
                whole(StatusCode::OK, metrics::CONTENT_TYPE, text)
            }
            Route::Health => whole(StatusCode::OK, JSON, r#"{"healthy":true}"#),
            Route::Readiness if Box::pin(self.is_ready()).await => {
                whole(StatusCode::OK, JSON, r#"{"ready":true}"#)
            }
            Route::Readiness => whole(StatusCode::SERVICE_UNAVAILABLE, JSON, r#"{"ready":false}"#),
        })
    }

    async fn call(&self, id: &str, path: &str, body: &mut Incoming) -> Result<Chunk, Refusal> {
        let mut segments = path.split('/');
        let [Some(entity), Some(key), Some(function), None] = [(); 4].map(|()| segments.next())
        else {
            return Err(Refusal::bad_request(
                "the path must be /v1/call/{entity}/{key}/{function}, with %2F for a `/` in a key",
            ));
        };
        let entity = &decode("the entity type", entity)?;
        let key = &decode("the key", key)?;
        let function = &decode("the function", function)?;
        let body = body::receive(body, "a call", limits::CALL_BYTES, &self.admission).await?;
        let arguments = if body.bytes.is_empty() { "{}" } else { utf8("the body", &body.bytes)? };

        let mut calls = Calls::with_capacity(1, id.len() + key.len() + arguments.len());
        let call = Unchecked { id, entity, key, function, arguments };
        Validator::new(&self.catalog).call(&call, &mut calls)?;
        drop(body);
        self.ask(calls).await
    }

    async fn lookup(&self, id: &str) -> Result<Chunk, Refusal> {
        check_id(id)?;
        self.ask(Calls::lookup(id)).await
    }

    /// A lookup takes every step that a call does, so its answer shows that a call could commit.
    async fn is_ready(&self) -> bool {
        if !self.admission.answered_within(limits::RECENT_REPLY) {
            let _ = timeout(limits::PROBE, self.lookup(&make_id())).await;
        }
        self.admission.answered_within(limits::RECENT_REPLY)
    }

    /// Submits one call, and waits for its reply.
    async fn ask(&self, call: Calls) -> Result<Chunk, Refusal> {
        let mut admitted = self.admission.admit(1)?;
        let (sender, mut chunks) = mpsc::unbounded();
        let client = Client::new(sender, &self.admission);
        let submission = Submission::new(call, client, &mut admitted, &self.admission);
        self.submit.send(submission).await.map_err(|_| Refusal::UNAVAILABLE)?;
        chunks.next().await.ok_or(Refusal::UNAVAILABLE)
    }
}

fn call_id(head: &Parts) -> Option<Cow<'_, str>> {
    let mut headers = head.headers.get_all(IDEMPOTENCY_KEY).into_iter();
    match (headers.next(), headers.next()) {
        (None, _) => Some(make_id().into()),
        (Some(id), None) => str::from_utf8(id.as_bytes()).ok().map(Cow::from),
        _ => None,
    }
}

/// Decodes a path segment. A stray `%` is refused, since guessing could name the wrong entity.
fn decode<'a>(what: &str, segment: &'a str) -> Result<Cow<'a, str>, Refusal> {
    let is_escape = |after: &str| after.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    if !segment.split('%').skip(1).all(is_escape) {
        return Err(Refusal::bad_request(format!("{what} has a stray `%`; write it as %25")));
    }
    let decoded = percent_decode_str(segment).decode_utf8();
    decoded.map_err(|_| Refusal::bad_request(format!("{what} is not percent-encoded UTF-8")))
}
