//! Protects a gateway that has no tokens from other sites' web pages.
//!
//! Any page can make a browser POST to loopback. But the browser names the page's origin, in
//! headers that scripts cannot set and that other clients do not send. A page can also point its
//! own host name at loopback (DNS rebinding), which makes the request same-origin. That name then
//! appears in `Host`.

use std::net::{Ipv4Addr, Ipv6Addr};

use hyper::Method;
use hyper::header::{HOST, HeaderName, HeaderValue, ORIGIN};
use hyper::http::request::Parts;

use crate::outcome::Refusal;

const FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");
const FETCH_DESTINATION: HeaderName = HeaderName::from_static("sec-fetch-dest");

pub(super) fn check(head: &Parts, any_name: bool) -> Result<(), Refusal> {
    let header = |name| head.headers.get(name).map(HeaderValue::as_bytes);
    let host = head.uri.authority().map(|host| host.as_str().as_bytes()).or_else(|| header(HOST));
    let origin = header(ORIGIN);

    let is_own = |origin: &[u8]| {
        let named = origin.strip_prefix(b"http://").or(origin.strip_prefix(b"https://"));
        named.zip(host).is_some_and(|(named, host)| named.eq_ignore_ascii_case(host))
    };
    // A user may follow a link to the console, but no other page may embed it in a frame.
    let is_visit = || head.method == Method::GET && header(FETCH_DESTINATION) == Some(b"document");
    let is_same_site = matches!(header(FETCH_SITE), None | Some(b"same-origin" | b"none"));
    if !origin.is_none_or(is_own) || !(is_same_site || is_visit()) {
        return Err(Refusal::OTHER_SITE);
    }
    let is_safe = |host| str::from_utf8(host).is_ok_and(|host| is_local(host, origin.is_some()));
    if any_name || host.is_none_or(is_safe) { Ok(()) } else { Err(Refusal::OTHER_HOST) }
}

/// Whether `host`, with or without a port, is a name that no internet site can control.
fn is_local(host: &str, from_a_page: bool) -> bool {
    if let Some(bracketed) = host.strip_prefix('[') {
        return bracketed.split_once(']').is_some_and(|(ip, _)| ip.parse::<Ipv6Addr>().is_ok());
    }
    let name = host.split_once(':').map_or(host, |(name, _)| name);
    let last_label = name.rsplit_once('.').map_or(name, |(_, last)| last);
    // Hand-written clients send arbitrary words as the host, and nobody can register a name without
    // a dot.
    name.parse::<Ipv4Addr>().is_ok()
        || last_label.eq_ignore_ascii_case("localhost")
        || (last_label == name && !from_a_page)
}
