//! Removes the old versions that a bucket with versioning keeps of deleted objects.
//!
//! The `object_store` crate has no such requests, but it signs any URL.

use futures::{StreamExt, TryStreamExt, stream};
use http::{Method, Request, StatusCode};
use object_store::ClientOptions;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::ClientConfigKey::{
    AllowHttp, AllowInvalidCertificates, ProxyCaCertificate, ProxyExcludes, ProxyUrl,
};
use object_store::client::{
    HttpClient, HttpConnector, HttpRequestBody, HttpResponse, ReqwestConnector,
};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use serde::Deserialize;

use crate::Error;
use crate::name::ObjectName;
use crate::tuning::BACKEND;

/// The name of no object. Deleting it shows whether the bucket keeps versions.
const PROBE: &str = "versioning-probe";

pub(super) struct Versions {
    service: AmazonS3,
    http: HttpClient,
    folder: Path,
}

#[derive(Default)]
struct Page {
    is_truncated: bool,
    next_key_marker: Option<String>,
    next_version_id_marker: Option<String>,
    versions: Vec<Version>,
}

/// A page as it is sent, with its elements in any order.
#[derive(Deserialize)]
struct Listing {
    #[serde(rename = "$value")]
    elements: Vec<Element>,
}

#[derive(Deserialize)]
enum Element {
    IsTruncated(bool),
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    Version(Version),
    #[serde(other)]
    Other,
}

impl Page {
    /// `None` unless it says that it is the last page, or where the next one begins.
    fn parse(body: &[u8]) -> Option<Self> {
        let mut page = Self { is_truncated: true, ..Self::default() };
        let given = |marker: String| Some(marker).filter(|it| !it.is_empty());
        for element in quick_xml::de::from_reader::<_, Listing>(body).ok()?.elements {
            match element {
                Element::IsTruncated(is_truncated) => page.is_truncated = is_truncated,
                Element::NextKeyMarker(key) => page.next_key_marker = given(key),
                Element::NextVersionIdMarker(id) => page.next_version_id_marker = given(id),
                Element::Version(version) => page.versions.push(version),
                Element::Other => {}
            }
        }
        (!page.is_truncated || page.next_key_marker.is_some()).then_some(page)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    #[serde(rename = "VersionId")]
    id: String,
    is_latest: bool,
}

impl Versions {
    pub(super) fn new(builder: AmazonS3Builder, folder: &str) -> object_store::Result<Self> {
        let keys =
            [AllowHttp, AllowInvalidCertificates, ProxyUrl, ProxyCaCertificate, ProxyExcludes];
        let set = |key| Some((key, builder.get_config_value(&AmazonS3ConfigKey::Client(key))?));
        let options = (keys.into_iter().filter_map(set))
            .fold(ClientOptions::new(), |options, (key, value)| options.with_config(key, value));
        let http = ReqwestConnector::default().connect(&options)?;
        Ok(Self { service: builder.build()?, http, folder: folder.into() })
    }

    /// Returns how many there were. It never removes an object's newest version, or a marker of its
    /// deletion, so no reader of the store sees a change.
    pub(super) async fn remove_old(&self) -> Result<usize, Error> {
        let mut page = match self.page_after(None).await {
            // A bucket without versioning needs no right to list versions, and not every service can.
            Err(Error::Versioned { .. }) if !self.keeps_versions().await? => return Ok(0),
            page => Some(page?),
        };
        let mut removed = 0;
        while let Some(listed) = page.take() {
            // This comes first, since the next page begins at a version of this one.
            if listed.is_truncated {
                page = Some(self.page_after(Some(&listed)).await?);
            }
            let old = Vec::from_iter(listed.versions.into_iter().filter_map(|version| {
                let path = Path::parse(version.key).ok().filter(|_| !version.is_latest)?;
                ObjectName::of_listed(path.filename()?).map(|_| (path, version.id))
            }));
            removed += old.len();
            let remove = async |(path, id): (Path, String)| {
                let query = vec![("versionId", id)];
                self.send(Method::DELETE, &path, query, "s3:DeleteObjectVersion").await.map(drop)
            };
            let removals = stream::iter(old).map(remove);
            removals.buffer_unordered(BACKEND.parallel_reads).try_collect::<()>().await?;
        }
        Ok(removed)
    }

    async fn page_after(&self, last: Option<&Page>) -> Result<Page, Error> {
        let prefix = (!self.folder.as_ref().is_empty()).then(|| format!("{}/", self.folder));
        let query = [
            ("versions", Some(String::new())),
            ("delimiter", Some("/".into())),
            ("prefix", prefix),
            ("key-marker", last.and_then(|it| it.next_key_marker.clone())),
            ("version-id-marker", last.and_then(|it| it.next_version_id_marker.clone())),
        ];
        let query = query.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
        let answer = self.send(Method::GET, &Path::ROOT, query, "s3:ListBucketVersions").await?;
        let body = answer.into_body().bytes().await.map_err(Error::unavailable)?;
        Page::parse(&body).ok_or_else(|| Error::unavailable("a listing of versions is incomplete"))
    }

    /// That includes a bucket whose versioning is suspended.
    async fn keeps_versions(&self) -> Result<bool, Error> {
        let probe = self.folder.clone().join(PROBE);
        let answer = self.send(Method::DELETE, &probe, Vec::new(), "s3:DeleteObject").await?;
        Ok(answer.headers().get("x-amz-delete-marker").is_some_and(|it| it == "true"))
    }

    async fn send(
        &self,
        method: Method,
        path: &Path,
        query: Vec<(&str, String)>,
        action: &'static str,
    ) -> Result<HttpResponse, Error> {
        let (options, life) = (SignedUrlOptions::default().with_query(query), BACKEND.signed_for);
        let url = self.service.signed_url_opts(method.clone(), path, life, &options).await;
        let request = Request::builder().uri(url.map_err(Error::unavailable)?.as_str());
        let request = request.method(&method).body(HttpRequestBody::empty());
        let answer = self.http.execute(request.map_err(Error::unavailable)?).await;
        let answer = answer.map_err(Error::unavailable)?;
        match answer.status() {
            status if status.is_success() => Ok(answer),
            StatusCode::NOT_FOUND if method == Method::DELETE => {
                let (head, body) = answer.into_parts();
                let body = body.bytes().await.map_err(Error::unavailable)?;
                super::s3_answers::no_such_key(&body).map_err(Error::unavailable)?;
                Ok(HttpResponse::from_parts(head, body.into()))
            }
            status => Err(match status.as_u16() {
                status @ (400 | 403 | 405 | 501) => Error::Versioned { action, status },
                _ => Error::unavailable(format!("{action} got status {status}")),
            }),
        }
    }
}
