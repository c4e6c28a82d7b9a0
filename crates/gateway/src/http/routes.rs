//! The handler of each path.

use std::borrow::Cow;
use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use epochwright_engine::{Allow, indexes};
use futures::StreamExt;
use hyper::body::{Frame, Incoming};
use hyper::header::{ALLOW, CACHE_CONTROL, CONTENT_SECURITY_POLICY, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode, Version};
use percent_encoding::percent_decode_str;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::access::{Access, Identified, Permission};
use super::batcher::Reply;
use super::open_requests::OpenRequest;
use super::request_id::{self, IDEMPOTENCY_KEY, UNREADABLE_ID};
use super::response::{JSON, NDJSON, Response, healthy, readiness, streamed, whole};
use super::{Frontend, Handler, body};
use crate::backpressure::{Token, is_nearly};
use crate::caller::Caller;
use crate::control::Status;
use crate::outcome::Refusal;
use crate::refusals::Names;
use crate::traces::Parent;
use crate::tuning::TUNING;
use crate::validate::{Unchecked, Validator, check_id, make_id, utf8};
use crate::{console, limits, metrics};

const PRIORITY: HeaderName = HeaderName::from_static("epochwright-priority");
const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");

#[derive(Clone, Copy)]
enum Route<'a> {
    /// The rest of the path, and whether it is a read.
    Call(&'a str, bool),
    Batch,
    /// Each with the rest of the path.
    CachedRead(&'a str),
    Watch(&'a str),
    Watches,
    Indexes,
    /// With the rest of the path.
    Index(&'a str),
    /// The ID's segment of the path, unless the ID is in the query.
    Lookup(Option<&'a str>),
    /// Each with its topic.
    Events(&'a str),
    Topic(&'a str),
    Types,
    /// With the entity type.
    Entities(&'a str),
    Actions,
    /// With the rest of the path.
    Action(&'a str),
    Jobs,
    /// With the rest of the path.
    Job(&'a str),
    /// With the rest of the path.
    Import(&'a str),
    Suspects,
    /// With the rest of the path.
    Suspect(&'a str),
    Status,
    OpenApi,
    Overview,
    Latency,
    /// One of the console's files: its media type and its text.
    File(&'static str, &'static str),
    Metrics,
    Health,
    Readiness,
}

impl<'a> Route<'a> {
    fn parse(path: &'a str) -> Result<Self, Refusal> {
        let route = match path {
            "/v1/batch" => Some(Self::Batch),
            "/v1/watch" => Some(Self::Watches),
            "/v1/requests" => Some(Self::Lookup(None)),
            "/v1/entities" => Some(Self::Types),
            "/v1/indexes" => Some(Self::Indexes),
            "/v1/actions" => Some(Self::Actions),
            "/v1/jobs" => Some(Self::Jobs),
            "/v1/suspects" => Some(Self::Suspects),
            "/v1/status" => Some(Self::Status),
            "/v1/openapi.json" => Some(Self::OpenApi),
            "/v1/overview" => Some(Self::Overview),
            "/v1/latency" => Some(Self::Latency),
            "/metrics" => Some(Self::Metrics),
            "/healthz" => Some(Self::Health),
            "/readyz" => Some(Self::Readiness),
            _ => (path.strip_prefix("/v1/call/").map(|rest| Self::Call(rest, false)))
                .or_else(|| path.strip_prefix("/v1/read/").map(|rest| Self::Call(rest, true)))
                .or_else(|| path.strip_prefix("/v1/watch/").map(Self::Watch))
                .or_else(|| path.strip_prefix("/v1/requests/").map(|id| Self::Lookup(Some(id))))
                .or_else(|| path.strip_prefix("/v1/indexes/").map(Self::Index))
                .or_else(|| path.strip_prefix("/v1/events/").map(Self::Events))
                .or_else(|| path.strip_prefix("/v1/topics/").map(Self::Topic))
                .or_else(|| path.strip_prefix("/v1/entities/").map(Self::Entities))
                .or_else(|| path.strip_prefix("/v1/actions/").map(Self::Action))
                .or_else(|| path.strip_prefix("/v1/jobs/").map(Self::Job))
                .or_else(|| path.strip_prefix("/v1/imports/").map(Self::Import))
                .or_else(|| path.strip_prefix("/v1/suspects/").map(Self::Suspect))
                .or_else(|| console::file(path).map(|(kind, text)| Self::File(kind, text))),
        };
        route.ok_or_else(|| {
            let message = "there is no such path; try POST /v1/call/{entity}/{key}/{function}, \
                           POST /v1/read/{entity}/{key}/{function}, POST /v1/batch, \
                           GET /v1/watch/{entity}/{key}/{function}, \
                           GET /v1/requests/{id}, GET /v1/events/{topic} or GET /v1/status";
            Refusal::new(StatusCode::NOT_FOUND, "not_found", message)
        })
    }

    fn needs(self, has_public: bool) -> Permission {
        match self {
            Self::File(..) if has_public => Permission::Call,
            Self::Health | Self::Readiness | Self::File(..) => Permission::Anyone,
            Self::Call(..) | Self::Batch | Self::Lookup(_) => Permission::Public,
            Self::OpenApi => Permission::Call,
            Self::Events(_) | Self::Topic(_) | Self::Index(_) | Self::Import(_) => Permission::Call,
            Self::CachedRead(_) | Self::Watch(_) | Self::Watches => Permission::Public,
            Self::Types | Self::Entities(_) | Self::Indexes => Permission::Administer,
            Self::Actions | Self::Action(_) => Permission::Administer,
            Self::Jobs | Self::Job(_) => Permission::Administer,
            Self::Suspects | Self::Suspect(_) => Permission::Administer,
            Self::Status | Self::Overview | Self::Latency | Self::Metrics => Permission::Administer,
        }
    }

    fn method(self) -> &'static str {
        if matches!(
            self,
            Self::Call(..)
                | Self::Batch
                | Self::Watches
                | Self::Index(_)
                | Self::Action(_)
                | Self::Job(_)
                | Self::Suspect(_)
        ) {
            "POST"
        } else {
            "GET"
        }
    }
}

/// The read that a query of an index is. Its key only chooses the worker that runs it.
fn query_path(path: &str) -> Result<String, Refusal> {
    let names = path.split_once('/').filter(|(_, index)| !index.contains('/'));
    let (entity, index) =
        names.ok_or_else(|| Refusal::bad_request("the path must end in /{entity}/{index}"))?;
    Ok(format!("{}/{}/{entity}.{index}", indexes::TYPE, rand::random::<u8>()))
}

// The futures of rare or long routes are boxed, because every call pays for the size of this
// future.
impl Handler for Frontend {
    fn access(&self) -> &Access {
        &self.access
    }

    fn is_short_of_memory(&self, token: Token) -> bool {
        let (unread, limit) = (&self.backpressure.unread_bytes, TUNING.backlog.unread_bytes);
        is_nearly(unread.used(), limit) && unread.of(token).is_heavy(limit)
    }

    async fn respond(
        &self,
        request: Request<Incoming>,
        identity: Identified,
        open: &OpenRequest,
    ) -> Response {
        let (head, mut body) = request.into_parts();
        let route = Route::parse(head.uri.path()).map(|route| match (route, &head.method) {
            (Route::Call(path, true), &Method::GET | &Method::HEAD) => Route::CachedRead(path),
            _ => route,
        });
        let allowed = route.as_ref().map_or("", |route| route.method());
        let is_stranger = !matches!(identity, Ok((Permission::Call | Permission::Administer, _)));
        let needed =
            route.as_ref().map_or(Permission::Call, |it| it.needs(self.access.has_public()));
        let caller = self.access.check(&head, identity, needed);
        let id = match route {
            Ok(Route::Call(..) | Route::Watch(_) | Route::Indexes | Route::Index(_)) => {
                request_id::of_call(&head, caller.as_ref().unwrap_or(&Caller::default()))
            }
            Ok(Route::Lookup(segment)) => request_id::of_lookup(&head, segment),
            _ => None,
        };
        let route = if open.has_room() { route } else { Err(Refusal::OVERLOADED) };
        let refusal = match self.attempt(&caller, route, &head, id.as_deref(), &mut body).await {
            Ok(response) => return response,
            Err(refusal) => refusal,
        };

        caller.iter().for_each(|caller| self.count_refusal(caller, &refusal, 1));

        // HTTP/2 can refuse a body without breaking the connection, and a stranger's is worth no memory.
        if head.version != Version::HTTP_2 || !is_stranger {
            Box::pin(body::discard(body, open)).await;
        }
        let mut text = Vec::new();
        let status = refusal.write(id.as_deref(), &mut text);
        self.metrics.replied(status, 1);
        let mut response = whole(status, JSON, text);
        if status == StatusCode::METHOD_NOT_ALLOWED {
            response.headers_mut().insert(ALLOW, HeaderValue::from_static(allowed));
        }
        response
    }
}

impl Frontend {
    async fn attempt(
        &self,
        caller: &Result<Caller, Refusal>,
        route: Result<Route<'_>, Refusal>,
        head: &Parts,
        id: Option<&str>,
        body: &mut Incoming,
    ) -> Result<Response, Refusal> {
        let (caller, route) = (caller.as_ref().map_err(Refusal::clone)?, route?);
        let method = if head.method == Method::HEAD { "GET" } else { head.method.as_str() };
        if method != route.method() {
            let message = format!("this path takes {}, not {method}", route.method());
            return Err(Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "bad_request", message));
        }
        let id = || id.ok_or_else(|| Refusal::bad_request(UNREADABLE_ID));
        let reply = |(status, line): Reply| whole(status, JSON, line);
        let refusals = &self.backpressure.throttle.refusals;
        let replicas = || self.events.log.get().map(|log| log.replicas()).unwrap_or_default();
        let status = || {
            let overload = self.with_names(|names| refusals.overload(names, Instant::now()));
            Status::of(&self.control.borrow()).with_log(replicas()).with_overload(overload)
        };
        let query = head.uri.query().unwrap_or_default();
        Ok(match route {
            Route::Call(path, is_read) => {
                reply(self.call(caller, id()?, head, is_read, path, body).await?)
            }
            Route::Indexes | Route::Index(_) => {
                let path = match route {
                    Route::Index(path) => query_path(path)?,
                    _ => format!("{}/{}/list", indexes::TYPE, indexes::CATALOG),
                };
                reply(Box::pin(self.call(caller, id()?, head, true, &path, body)).await?)
            }
            Route::Batch => Box::pin(self.batch(caller, head, body)).await?,
            Route::CachedRead(path) => Box::pin(self.cached_read(caller, head, path)).await?,
            Route::Watch(path) => Box::pin(self.watch(caller, id()?, head, path)).await?,
            Route::Watches => Box::pin(self.watch_many(caller, head, body)).await?,
            Route::Lookup(segment) => {
                caller.check_lookups()?;
                // A query has the ID as a batch does, and a path as the header does.
                let id = match segment {
                    Some(_) => self.unquoted(caller, id()?).await?,
                    None => id()?.into(),
                };
                caller.check_id(&id)?;
                reply(self.lookup(caller, &id).await?)
            }
            Route::Events(topic) => {
                let topic = decode("the topic", topic)?;
                caller.check_topic(&topic)?;
                let marks_its_end = head.version >= Version::HTTP_11;
                let lines =
                    Box::pin(self.events.stream(caller.token, &topic, query, marks_its_end))
                        .await?;
                let is_allowed = self.access.keeps_allowing(caller, topic.into_owned());
                let frames = lines.map(move |lines| match is_allowed() {
                    true => lines.map(Frame::data),
                    false => Err(io::ErrorKind::PermissionDenied.into()),
                });
                streamed(NDJSON, frames.boxed())
            }
            Route::Topic(topic) => {
                let topic = decode("the topic", topic)?;
                caller.check_topic(&topic)?;
                whole(
                    StatusCode::OK,
                    JSON,
                    Box::pin(self.events.describe(caller.token, &topic, query)).await?,
                )
            }
            Route::Types => whole(StatusCode::OK, JSON, self.browser.types()),
            Route::Entities(entity) => {
                caller.check_browsing()?;
                let entity = decode("the entity type", entity)?;
                let page = Box::pin(self.browser.page(&entity, query, &self.control)).await?;
                whole(StatusCode::OK, JSON, page)
            }
            Route::Actions => reply(Box::pin(self.list_actions(caller, head)).await?),
            Route::Action(path) => reply(Box::pin(self.change_action(caller, head, path)).await?),
            Route::Jobs => reply(Box::pin(self.list_jobs(caller, head)).await?),
            Route::Job(path) => reply(Box::pin(self.change_job(caller, head, path)).await?),
            Route::Import(job) => Box::pin(self.list_import(caller, job)).await?,
            Route::Suspects => whole(StatusCode::OK, JSON, self.list_suspects(caller)?),
            Route::Suspect(path) => {
                whole(StatusCode::OK, JSON, Box::pin(self.cancel_suspect(caller, path)).await?)
            }
            Route::Status => {
                let text = serde_json::to_vec(&status()).expect("a vector takes any write");
                whole(StatusCode::OK, JSON, text)
            }
            Route::OpenApi => whole(StatusCode::OK, JSON, self.openapi.clone()),
            Route::Overview => whole(
                StatusCode::OK,
                JSON,
                Box::pin(self.console.overview(&self.control, status)).await,
            ),
            Route::Latency => whole(StatusCode::OK, JSON, self.metrics.stages.json().to_string()),
            Route::File(kind, text) => {
                let mut response = whole(StatusCode::OK, kind, text);
                let policy = HeaderValue::from_static(console::POLICY);
                response.headers_mut().insert(CONTENT_SECURITY_POLICY, policy);
                response
            }
            Route::Metrics => {
                let text = self.metrics.render(
                    &self.backpressure,
                    &self.events,
                    &status(),
                    self.with_names(|names| refusals.totals(names)),
                    self.access.public.as_deref(),
                );
                whole(StatusCode::OK, metrics::CONTENT_TYPE, text)
            }
            Route::Health => healthy(),
            Route::Readiness => readiness(Box::pin(self.is_ready()).await),
        })
    }

    async fn call(
        &self,
        caller: &Caller,
        id: &str,
        head: &Parts,
        is_read: bool,
        path: &str,
        body: &mut Incoming,
    ) -> Result<Reply, Refusal> {
        let [entity, key, function] = &names(path)?;
        let id = &*if is_read { id.into() } else { self.unquoted(caller, id).await? };
        let body = body::receive(
            head,
            caller.token,
            body,
            "a call",
            limits::CALL_BYTES,
            &self.backpressure,
        )
        .await?;
        let caller = &self.check_again(head, caller)?;
        let arguments = if body.bytes.is_empty() { "{}" } else { utf8("the body", &body.bytes)? };

        let id_is_new = !head.headers.contains_key(IDEMPOTENCY_KEY);
        let parent = &parent(head);
        let call = &Unchecked { id, id_is_new, is_read, entity, key, function, arguments, parent };
        let reply = self.submit(caller, call).await?;
        drop(body);
        reply.await.map_err(|_| Refusal::UNAVAILABLE)
    }

    /// The last check of a caller, once all of the request has arrived.
    pub(super) fn check_again(&self, head: &Parts, caller: &Caller) -> Result<Caller, Refusal> {
        let is_background = match head.headers.get(PRIORITY) {
            Some(priority) if priority != "background" => {
                return Err(Refusal::bad_request(
                    "`Epochwright-Priority` can only be `background`",
                ));
            }
            priority => priority.is_some(),
        };
        Ok(Caller { is_background, ..self.access.check_again(head, caller)? })
    }

    /// Counts attempts that the gateway has no room for. The throttle counts its own refusals.
    pub(super) fn count_refusal(&self, caller: &Caller, refusal: &Refusal, attempts: usize) {
        if refusal.is_for_lack_of_room() {
            self.backpressure.throttle.refusals.count(
                caller.as_refused(),
                attempts,
                Duration::ZERO,
            );
        }
    }

    fn with_names<T>(&self, make: impl FnOnce(&Names) -> T) -> T {
        make(&Names { functions: self.catalog.functions(), token: &|it| self.access.name_of(it) })
    }

    /// A read whose reply is the same for everyone, so that caches may keep it.
    async fn cached_read(
        &self,
        caller: &Caller,
        head: &Parts,
        path: &str,
    ) -> Result<Response, Refusal> {
        let ([entity, key, function], arguments) = (&names(path)?, &arguments_in_query(head)?);
        if !self.catalog.allowed(entity, function).contains(&Allow::Anyone) {
            let message = "only a function that allows anyone can be read with GET; use POST";
            return Err(Refusal::fixed(StatusCode::FORBIDDEN, "forbidden", message));
        }
        // A label from the request would be cached too.
        let (id, id_is_new, is_read, parent) = ("cached", true, true, &parent(head));
        let call = &Unchecked { id, id_is_new, is_read, entity, key, function, arguments, parent };
        let reply = self.submit(&Caller { is_hidden: true, ..caller.clone() }, call).await?;
        let (status, line) = reply.await.map_err(|_| Refusal::UNAVAILABLE)?;
        let mut response = whole(status, JSON, line);
        // An abort may have an exception's text, which is not for the public.
        let caching = if status == StatusCode::OK { "public, max-age=1" } else { "no-store" };
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static(caching));
        Ok(response)
    }

    async fn submit(
        &self,
        caller: &Caller,
        call: &Unchecked<'_>,
    ) -> Result<oneshot::Receiver<Reply>, Refusal> {
        let batcher = if call.is_read { &self.read_batcher } else { &self.batcher };
        let throttle = &self.backpressure.throttle;
        let submitted = {
            let mut validator = Validator::new(&self.catalog, throttle, caller);
            let reply = batcher.submit_call(caller.token, |calls| validator.call(call, calls));
            if validator.has_unfinished_check() { Err(Box::new(validator)) } else { Ok(reply?) }
        };
        match submitted {
            Ok(reply) => Ok(reply),
            Err(mut validator) => {
                Box::pin(validator.finish_check()).await;
                batcher.submit_call(caller.token, |calls| validator.call(call, calls))
            }
        }
    }

    pub(super) async fn lookup(&self, caller: &Caller, id: &str) -> Result<Reply, Refusal> {
        check_id(id)?;
        let reply = self.batcher.submit_call(caller.token, |calls| {
            calls.push_lookup(&caller.stored_id(id), caller.client());
            Ok(())
        })?;
        reply.await.map_err(|_| Refusal::UNAVAILABLE)
    }

    /// A lookup takes the same path as a call, so an answered lookup shows that a call could
    /// commit.
    async fn is_ready(&self) -> bool {
        if !self.backpressure.answered_within(TUNING.http.ready_after_reply) {
            let _ = timeout(
                TUNING.http.ready_probe_timeout,
                self.lookup(&Caller::default(), &make_id()),
            )
            .await;
        }
        self.backpressure.answered_within(TUNING.http.ready_after_reply)
            && self.has_seen_version.load(Ordering::Relaxed)
    }
}

/// The entity type, the key and the function at the end of a path.
pub(super) fn names(path: &str) -> Result<[Cow<'_, str>; 3], Refusal> {
    let mut segments = path.split('/');
    let [Some(entity), Some(key), Some(function), None] = [(); 4].map(|()| segments.next()) else {
        return Err(Refusal::bad_request(
            "the path must end in /{entity}/{key}/{function}, with %2F for a `/` in a key",
        ));
    };
    let (entity, key) = (decode("the entity type", entity)?, decode("the key", key)?);
    Ok([entity, key, decode("the function", function)?])
}

/// The arguments of a `GET`. Any other parameter is refused, since it is probably an argument.
pub(super) fn arguments_in_query(head: &Parts) -> Result<String, Refusal> {
    let mut pairs = head.uri.query().unwrap_or_default().split('&').filter(|it| !it.is_empty());
    let arguments = match (pairs.next().map(|it| it.strip_prefix("args=")), pairs.next()) {
        (None | Some(Some("")), None) => "{}",
        (Some(Some(arguments)), None) => arguments,
        _ => return Err(Refusal::bad_request("the query takes only `args`, a JSON object")),
    };
    Ok(decode("`args`", &arguments.replace('+', " "))?.into_owned())
}

pub(super) fn parent(head: &Parts) -> Parent {
    Parent::parse(head.headers.get(TRACEPARENT).and_then(|value| value.to_str().ok()))
}

/// Decodes a path segment. A stray `%` is refused, since guessing could name the wrong entity.
pub(super) fn decode<'a>(what: &str, segment: &'a str) -> Result<Cow<'a, str>, Refusal> {
    if !segment.contains('%') {
        return Ok(segment.into());
    }
    let is_escape = |after: &str| after.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    if !segment.split('%').skip(1).all(is_escape) {
        return Err(Refusal::bad_request(format!("{what} has a stray `%`; write it as %25")));
    }
    let decoded = percent_decode_str(segment).decode_utf8();
    decoded.map_err(|_| Refusal::bad_request(format!("{what} is not percent-encoded UTF-8")))
}
