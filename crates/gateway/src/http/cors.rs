//! Lets the pages of chosen sites call a gateway from a browser.

use hyper::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS,
    ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_HEADERS, HeaderValue, VARY,
};
use hyper::{HeaderMap, StatusCode};

use super::response::{JSON, Response, whole};

/// The answer to the `OPTIONS` request that a browser sends before it sends a token. The page is
/// trusted, so it may send any header, such as those that tracing libraries add.
pub(super) fn preflight(request: &HeaderMap) -> Response {
    let mut response = whole(StatusCode::NO_CONTENT, JSON, "");
    let headers = response.headers_mut();
    for names in request.get_all(ACCESS_CONTROL_REQUEST_HEADERS) {
        headers.append(ACCESS_CONTROL_ALLOW_HEADERS, names.clone());
    }
    headers.insert(ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("7200"));
    response
}

/// Lets a page from `origin` read the response. Without one, it only keeps a cache from giving it to such a page.
pub(super) fn share(response: &mut Response, origin: Option<HeaderValue>) {
    response.headers_mut().append(VARY, HeaderValue::from_static("origin"));
    let Some(origin) = origin else { return };
    response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    let exposed = HeaderValue::from_static("retry-after");
    response.headers_mut().insert(ACCESS_CONTROL_EXPOSE_HEADERS, exposed);
}
