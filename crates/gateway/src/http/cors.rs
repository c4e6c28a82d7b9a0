//! Lets the pages of chosen sites call a gateway from a browser.

use hyper::StatusCode;
use hyper::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_MAX_AGE, HeaderValue,
    VARY,
};

use super::response::{JSON, Response, whole};

/// Parses an origin as browsers write it, which is the only form that would ever match.
pub(crate) fn parse_origin(text: &str) -> anyhow::Result<HeaderValue> {
    let host = text.strip_prefix("https://").or(text.strip_prefix("http://"));
    anyhow::ensure!(
        host.is_some_and(|host| !host.is_empty() && !host.contains(['/', '*'])),
        "write one origin without a path, such as https://staff.example.com"
    );
    Ok(text.to_ascii_lowercase().parse()?)
}

/// The answer to the `OPTIONS` request that a browser sends before it sends a token.
pub(super) fn preflight() -> Response {
    let mut response = whole(StatusCode::NO_CONTENT, JSON, "");
    let headers = response.headers_mut();
    let allowed = "authorization, content-type, idempotency-key, traceparent, tracestate";
    headers.insert(ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static(allowed));
    headers.insert(ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("7200"));
    response
}

/// Lets a page from `origin` read the response.
pub(super) fn share(response: &mut Response, origin: HeaderValue) {
    response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    response.headers_mut().insert(VARY, HeaderValue::from_static("origin"));
}
