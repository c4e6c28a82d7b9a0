//! How a request ID is written in a header, a path or a query.

use std::borrow::Cow;

use hyper::StatusCode;
use hyper::header::HeaderName;
use hyper::http::request::Parts;

use super::Frontend;
use super::routes::decode;
use crate::caller::Caller;
use crate::outcome::Refusal;
use crate::validate::check_id;

pub(super) const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
pub(super) const UNREADABLE_ID: &str = "a request ID must be UTF-8, given once, and percent-encoded \
    in a URL; behind a proxy that decodes paths, look it up at /v1/requests?id={id}";

pub(super) fn of_call<'a>(head: &'a Parts, caller: &Caller) -> Option<Cow<'a, str>> {
    let mut headers = head.headers.get_all(IDEMPOTENCY_KEY).into_iter();
    match (headers.next(), headers.next()) {
        (None, _) => Some(caller.make_id().into()),
        (Some(id), None) => str::from_utf8(id.as_bytes()).ok().map(Cow::from),
        _ => None,
    }
}

/// A bare `/` in `segment` shows that a proxy has decoded the path. It may have tidied it too, and
/// the answer would then be about another ID. Proxies leave a query alone.
pub(super) fn of_lookup<'a>(head: &Parts, segment: Option<&'a str>) -> Option<Cow<'a, str>> {
    if let Some(segment) = segment {
        return decode("the request ID", segment).ok().filter(|_| !segment.contains('/'));
    }
    let mut ids = head.uri.query()?.split('&').filter_map(|pair| pair.strip_prefix("id="));
    let (Some(id), None) = (ids.next(), ids.next()) else { return None };
    Some(decode("the request ID", &id.replace('+', " ")).ok()?.into_owned().into())
}

impl Frontend {
    /// The IETF's `Idempotency-Key` is written in double quotes, which are not part of the ID. But an
    /// ID that the cluster has stored with its quotes must go on getting its first reply.
    pub(super) async fn unquoted<'a>(
        &self,
        caller: &Caller,
        id: &'a str,
    ) -> Result<Cow<'a, str>, Refusal> {
        let Some(Ok(bare)) = id.starts_with('"').then(|| serde_json::from_str::<String>(id)) else {
            return Ok(id.into());
        };
        if caller.is_public() || check_id(id).and(caller.check_id(id)).is_err() {
            return Ok(bare.into());
        }
        match Box::pin(self.lookup(caller, id)).await?.0 {
            StatusCode::NOT_FOUND => Ok(bare.into()),
            StatusCode::OK | StatusCode::CONFLICT => Ok(id.into()),
            _ => Err(Refusal::UNAVAILABLE),
        }
    }
}
