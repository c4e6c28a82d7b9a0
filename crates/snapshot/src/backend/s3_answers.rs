//! Accepts "there is no such object" and "these are all the objects" only from S3 itself.
//!
//! Data is given up, or deleted, on the strength of those two answers. But a proxy also says 404 while the
//! service behind it restarts, and S3 may begin a listing with status 200 and then report an error in
//! its body. The `object_store` crate would take the first for a missing object, and the second for an
//! empty bucket. Here both become failures of the gateway, so that another one is asked.
//!
//! Every request also keeps to its gateway's [`Pace`].

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

use super::advance;
use super::s3_pace::Pace;

#[derive(Debug)]
pub(super) struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checking(ReqwestConnector::default().connect(options)?, Pace::new())))
    }
}

#[derive(Debug)]
struct Checking(HttpClient, Pace);

#[async_trait]
impl HttpService for Checking {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        // Requests for credentials come through here too, and are not signed.
        let is_for_s3 = request.headers().contains_key("x-amz-date");
        let gap = self.1.turn().await;
        let response = advance::execute(&self.0, request).await?;
        let check = match response.status().as_u16() {
            200..300 if is_listing => whole_page,
            404 if is_for_s3 => no_such_key,
            429 | 503 => {
                self.1.refused(gap);
                return Ok(response);
            }
            _ => return Ok(response),
        };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        check(&body).map_err(|why| HttpError::new_boxed(HttpErrorKind::Decode, why.into()))?;
        Ok(HttpResponse::from_parts(head, body.into()))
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
    #[derive(Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct Failure {
        code: String,
    }
    match quick_xml::de::from_reader(body) {
        Ok(Failure { code }) if code == "NoSuchKey" => Ok(()),
        Ok(Failure { code }) => Err(format!("status 404, with the code {code:.40}")),
        Err(_) => Err("status 404, which is not an answer of S3".into()),
    }
}
