//! Accepts "there is no such object" and "these are all the objects" only from S3 itself.
//!
//! Data is given up, or deleted, on the strength of those two answers. But a proxy also says 404 while the
//! service behind it restarts, and S3 may begin a listing with status 200 and then report an error in
//! its body. The `object_store` crate would take the first for a missing object, and the second for an
//! empty bucket. Here both become failures of the gateway, so that another one is asked.
//!
//! Every request also keeps to its gateway's [`Pace`], and a failure that lasts is logged with its cause.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use epochwright_link::Attempt;
use http::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    DnsFuture, DnsResolver, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest,
    HttpResponse, HttpService, ReqwestConnector,
};
use rand::seq::SliceRandom;
use serde::Deserialize;

use super::adapter::Busy;
use super::advance;
use super::s3_pace::Pace;

#[derive(Debug)]
pub(super) struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_dns_resolver(Arc::new(Resolver));
        Ok(HttpClient::new(Checking(ReqwestConnector::default().connect(&options)?, Pace::new())))
    }
}

#[derive(Debug)]
struct Resolver;

impl DnsResolver for Resolver {
    /// A service with many addresses expects its clients to use all of them.
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut addresses = epochwright_link::resolve(&host).await?;
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(|it| it.ip()).collect())
        })
    }
}

#[derive(Debug)]
struct Checking(HttpClient, Pace);

#[async_trait]
impl HttpService for Checking {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Requests for credentials come through here too, and are not signed.
        let is_for_s3 = request.headers().contains_key("x-amz-date");
        let aim = match *request.method() {
            _ if !is_for_s3 => "get the snapshot store's keys from",
            Method::GET => "read the snapshot store at",
            Method::PUT => "write to the snapshot store at",
            Method::DELETE => "delete from the snapshot store at",
            _ => return self.ask(request, is_for_s3).await,
        };
        let server = request.uri().authority().map_or("", |it| it.as_str());
        let attempt = Attempt::to(format!("{aim} {server}"));
        let answer = self.ask(request, is_for_s3).await;
        _ = attempt.end(match &answer {
            Ok(response) => {
                response.extensions().get::<Refusal>().map_or(Ok(()), |it| Err(it.0.clone()))
            }
            Err(error) => {
                Err(Vec::from_iter(anyhow::Chain::new(error).map(ToString::to_string)).join(": "))
            }
        });
        answer
    }
}

/// Why a request was refused, in words that are fit for a log.
#[derive(Clone)]
struct Refusal(String);

impl Checking {
    async fn ask(&self, request: HttpRequest, is_for_s3: bool) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let is_read = is_for_s3 && request.method() == Method::GET;
        let response = self.send(request).await?;
        let status = response.status();
        if (status.is_success() && !is_listing) || status == StatusCode::RANGE_NOT_SATISFIABLE {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = body.bytes().await?;
        let check = match status {
            StatusCode::NOT_FOUND if is_for_s3 => no_such_key,
            _ if status.is_success() => whole_page,
            _ => {
                // The rest of such a body may quote the request, with its session token.
                let reason = Failure::of(&body).map_or_else(String::new, |it| it.to_string());
                let refusal = format!("status {status}. {reason}");
                if is_read && asks_for_less(status) {
                    return Err(HttpError::new(HttpErrorKind::Unknown, Busy(refusal)));
                }
                head.extensions.insert(Refusal(refusal));
                return Ok(HttpResponse::from_parts(head, reason.into()));
            }
        };
        check(&body).map_err(|why| HttpError::new_boxed(HttpErrorKind::Decode, why.into()))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }

    /// Some services take one write a second for each name. Two workers that test the store by writing one
    /// object must not conclude from that that one of them has lost it.
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut repeats = if request.method() == Method::PUT { 2 } else { 0 };
        loop {
            let gap = self.1.turn().await;
            let response = advance::execute(&self.0, request.clone()).await?;
            if asks_for_less(response.status()) {
                self.1.refused(gap);
            }
            if response.status() != StatusCode::TOO_MANY_REQUESTS || repeats == 0 {
                return Ok(response);
            }
            repeats -= 1;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

fn asks_for_less(status: StatusCode) -> bool {
    matches!(status.as_u16(), 429 | 503)
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Failure {
    code: String,
    #[serde(default)]
    message: String,
}

impl Failure {
    fn of(body: &[u8]) -> Option<Self> {
        quick_xml::de::from_reader(body).ok()
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.40} {:.300}", self.code, self.message)
    }
}

fn whole_page(body: &[u8]) -> Result<(), String> {
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Page {
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    }
    match quick_xml::de::from_reader::<_, Page>(body) {
        Ok(page) if !page.is_truncated || !page.next_continuation_token.is_empty() => Ok(()),
        _ => Err("a listing is incomplete".into()),
    }
}

pub(super) fn no_such_key(body: &[u8]) -> Result<(), String> {
    match Failure::of(body) {
        Some(Failure { code, .. }) if code == "NoSuchKey" => Ok(()),
        Some(Failure { code, .. }) => Err(format!("status 404, with the code {code:.40}")),
        None => Err("status 404, which is not an answer of S3".into()),
    }
}
