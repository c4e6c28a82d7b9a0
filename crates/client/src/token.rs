//! A token that is renewed when a gateway refuses it: an end user's, or one in a file.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use reqwest::header::HeaderValue;
use tokio::sync::Mutex;

/// Gives tokens of one end user. A retry with another user's token would be another call.
#[derive(Clone)]
pub struct TokenSource(Arc<dyn Fn() -> BoxFuture<'static, Result<String, String>> + Send + Sync>);

impl TokenSource {
    /// A client calls `fetch` before its first request, and whenever a gateway has refused the last token. If
    /// that fails, the client tries again until its timeout.
    pub fn new<E: Display, F: Future<Output = Result<String, E>> + Send + 'static>(
        fetch: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(move || fetch().map_err(|error| error.to_string()).boxed()))
    }

    pub(crate) fn of_file(file: PathBuf) -> Self {
        Self::new(move || std::future::ready(read(&file)))
    }
}

/// An empty file is being written, and holds no token yet.
pub(crate) fn read(file: &Path) -> Result<String, String> {
    let failed = |reason: String| format!("cannot read a token from {}: {reason}", file.display());
    let text = std::fs::read_to_string(file).map_err(|error| failed(error.to_string()))?;
    match text.trim_start_matches('\u{feff}').trim() {
        "" => Err(failed("it is empty".into())),
        token => Ok(token.into()),
    }
}

pub(crate) struct RenewedToken {
    source: TokenSource,
    /// Locked while it is renewed, so that requests which were refused together ask only once.
    header: Mutex<Option<HeaderValue>>,
}

impl RenewedToken {
    pub(crate) fn new(source: TokenSource) -> Self {
        Self { source, header: Mutex::default() }
    }

    /// The `Authorization` to send. It is the `refused` one only if the source has no other.
    pub(crate) async fn header(
        &self,
        refused: Option<&HeaderValue>,
    ) -> Result<HeaderValue, String> {
        let mut current = self.header.lock().await;
        if let Some(good) = current.as_ref().filter(|it| Some(*it) != refused) {
            return Ok(good.clone());
        }
        let token =
            (self.source.0)().await.map_err(|cause| format!("cannot get a token: {cause}"))?;
        Ok(current.insert(bearer(&token)?).clone())
    }
}

pub(crate) fn bearer(token: &str) -> Result<HeaderValue, String> {
    let value = HeaderValue::try_from(format!("Bearer {}", token.trim()));
    let mut value = value.map_err(|_| "the token must be one line of text")?;
    value.set_sensitive(true);
    Ok(value)
}

/// A JWT has three parts, and the first is a JSON object in Base64.
pub(crate) fn is_jwt(token: &str) -> bool {
    token.trim().starts_with("ey") && token.split('.').count() == 3
}
