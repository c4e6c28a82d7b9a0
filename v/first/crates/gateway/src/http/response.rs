//! Responses, with the headers that go with each status.

use std::io;

use bytes::Bytes;
use futures::stream::BoxStream;
use http_body_util::{Either, Full, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{CONTENT_TYPE, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};

pub(super) const JSON: &str = "application/json";
pub(super) const NDJSON: &str = "application/x-ndjson";

pub(super) type Frames = BoxStream<'static, io::Result<Frame<Bytes>>>;
type Body = Either<Full<Bytes>, StreamBody<Frames>>;
pub(super) type Response = hyper::Response<Body>;

pub(super) fn whole(status: StatusCode, kind: &'static str, text: impl Into<Bytes>) -> Response {
    build(status, kind, Either::Left(Full::new(text.into())))
}

pub(super) fn streamed(kind: &'static str, frames: Frames) -> Response {
    build(StatusCode::OK, kind, Either::Right(StreamBody::new(frames)))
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
    }
    response
}
