//! An S3 service in memory, whose requests a test can delay.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// Takes the number of the endpoint, and the object's name, which is empty for a listing.
type Delay = fn(usize, &str) -> Duration;

pub(crate) struct SlowS3 {
    bucket: Arc<Mutex<Bucket>>,
    endpoints: Vec<SocketAddr>,
    _runtime: Runtime,
}

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Bytes>,
    delay: Option<Delay>,
    /// It denies every snapshot, and leaves them out of its listings.
    liar: Option<usize>,
    /// The length of each range that was read, unless it counted from the object's end.
    ranges: Vec<usize>,
}

impl SlowS3 {
    pub(crate) fn start(endpoints: usize) -> Self {
        let (runtime, bucket) = (Runtime::new().unwrap(), Arc::default());
        let endpoints = Vec::from_iter((0..endpoints).map(|number| {
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            let address = listener.local_addr().unwrap();
            let routes = Router::new().fallback(serve).layer(DefaultBodyLimit::disable());
            let routes = routes.with_state((number, Arc::clone(&bucket)));
            runtime.spawn(axum::serve(listener, routes).into_future());
            address
        }));
        Self { bucket, endpoints, _runtime: runtime }
    }

    pub(crate) fn address(&self, endpoint: usize) -> String {
        format!("s3://bucket?endpoint=http://{}", self.endpoints[endpoint])
    }

    pub(crate) fn address_of_pair(&self) -> String {
        format!("{},http://{}", self.address(0), self.endpoints[1])
    }

    pub(crate) fn make_liar(&self, endpoint: usize) {
        self.bucket.lock().unwrap().liar = Some(endpoint);
    }

    pub(crate) fn take_ranges(&self) -> Vec<usize> {
        std::mem::take(&mut self.bucket.lock().unwrap().ranges)
    }

    pub(crate) fn put(&self, name: String, object: Bytes) {
        self.bucket.lock().unwrap().objects.insert(name, object);
    }

    /// Requests that are already waiting keep their delay.
    pub(crate) fn delay(&self, delay: Option<Delay>) {
        self.bucket.lock().unwrap().delay = delay;
    }
}

async fn serve(
    State((endpoint, bucket)): State<(usize, Arc<Mutex<Bucket>>)>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let name = uri.path().strip_prefix("/bucket/").unwrap_or_default();
    let delay = bucket.lock().unwrap().delay;
    tokio::time::sleep(delay.map_or(Duration::ZERO, |delay| delay(endpoint, name))).await;
    let (Bucket { objects, liar, ranges, .. }, mut shown) = (&mut *bucket.lock().unwrap(), None);
    if *liar == Some(endpoint) && method == Method::GET {
        let others = objects.iter().filter(|(name, _)| !name.contains('.'));
        shown = Some(others.map(|(name, object)| (name.clone(), object.clone())).collect());
    }
    let objects = shown.as_mut().unwrap_or(objects);
    let answer = match method {
        Method::PUT => {
            objects.insert(name.into(), body);
            StatusCode::OK.into_response()
        }
        Method::DELETE => {
            objects.remove(name);
            StatusCode::NO_CONTENT.into_response()
        }
        _ if name.is_empty() => list(objects).into_response(),
        _ => match objects.get(name) {
            Some(object) => {
                read(object, headers.get("range").map(|it| it.to_str().unwrap()), ranges)
            }
            None => {
                (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>").into_response()
            }
        },
    };
    ([("etag", "\"0\""), ("last-modified", "Thu, 01 Jan 1970 00:00:00 GMT")], answer)
        .into_response()
}

fn list(objects: &BTreeMap<String, Bytes>) -> String {
    let entries = String::from_iter(objects.iter().map(|(name, object)| {
        let date = "<LastModified>1970-01-01T00:00:00Z</LastModified>";
        format!("<Contents><Key>{name}</Key>{date}<Size>{}</Size></Contents>", object.len())
    }));
    format!("<ListBucketResult>{entries}<IsTruncated>false</IsTruncated></ListBucketResult>")
}

fn read(object: &Bytes, range: Option<&str>, ranges: &mut Vec<usize>) -> Response {
    let size = object.len();
    let (start, end) = match range.and_then(|it| it.strip_prefix("bytes=")?.split_once('-')) {
        None => return object.clone().into_response(),
        Some(("", count)) => (size.saturating_sub(count.parse().unwrap()), size),
        Some((first, last)) => {
            let (start, end) = (first.parse().unwrap(), size.min(last.parse().unwrap_or(size) + 1));
            ranges.push(end.saturating_sub(start));
            (start, end)
        }
    };
    let place = [("content-range", format!("bytes {start}-{}/{size}", end - 1))];
    (StatusCode::PARTIAL_CONTENT, place, object.slice(start..end)).into_response()
}
