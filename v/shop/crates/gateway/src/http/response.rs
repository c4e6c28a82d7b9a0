//! Responses, with the headers that go with each status.

use std::io;

use bytes::Bytes;
use futures::stream::BoxStream;
use http_body_util::{Either, Full, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{
    ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER,
    WWW_AUTHENTICATE,
};

pub(super) const JSON: &str = "application/json";
pub(super) const NDJSON: &str = "application/x-ndjson";
const ACCEL_BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");

pub(super) type Frames = BoxStream<'static, io::Result<Frame<Bytes>>>;
pub(super) type Body = Either<Full<Bytes>, StreamBody<Frames>>;
pub(crate) type Response = hyper::Response<Body>;

pub(super) fn whole(status: StatusCode, kind: &'static str, text: impl Into<Bytes>) -> Response {
    build(status, kind, Either::Left(Full::new(text.into())))
}

/// The answer to `/healthz`.
pub(super) fn healthy() -> Response {
    whole(StatusCode::OK, JSON, r#"{"healthy":true}"#)
}

/// The answer to `/readyz`.
pub(super) fn readiness(is_ready: bool) -> Response {
    let status = if is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    whole(status, JSON, format!(r#"{{"ready":{is_ready}}}"#))
}

/// Asks proxies to pass each frame on at once, and not to hold it back to buffer or compress it.
pub(super) fn streamed(kind: &'static str, frames: Frames) -> Response {
    let mut response = build(StatusCode::OK, kind, Either::Right(StreamBody::new(frames)));
    response.headers_mut().insert(ACCEL_BUFFERING, HeaderValue::from_static("no"));
    response
        .headers_mut()
        .insert(CACHE_CONTROL, HeaderValue::from_static("no-store, no-transform"));
    response
}

fn build(status: StatusCode, kind: &'static str, body: Body) -> Response {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let mut set =
        |name, value| response.headers_mut().insert(name, HeaderValue::from_static(value));
    set(CONTENT_TYPE, kind);
    if status == StatusCode::SERVICE_UNAVAILABLE {
        set(RETRY_AFTER, "1");
    } else if status == StatusCode::UNAUTHORIZED {
        set(WWW_AUTHENTICATE, "Bearer");
    } else if status == StatusCode::UNSUPPORTED_MEDIA_TYPE {
        set(ACCEPT_ENCODING, "identity");
    }
    response
}
