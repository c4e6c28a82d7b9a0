//! The HTTP client. It is made anew when the file of the certificates that it trusts has changed.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reqwest::Client;
use reqwest::header::HeaderMap;

use crate::Error;
use crate::gateways::{certificates, root_cause};
use crate::tuning::TUNING;

const READING_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Http {
    headers: HeaderMap,
    ca: Option<PathBuf>,
    /// With the file's contents when it was made, and the time at which the file was last read.
    current: Mutex<(Client, Option<Vec<u8>>, Instant)>,
}

impl Http {
    /// `is_plain` says that no gateway has TLS.
    pub(crate) fn new(
        headers: HeaderMap,
        ca: Option<&Path>,
        is_plain: bool,
    ) -> Result<Self, Error> {
        let contents = ca.and_then(|file| std::fs::read(file).ok());
        let current = Mutex::new((build(&headers, ca, is_plain)?, contents, Instant::now()));
        Ok(Self { headers, ca: ca.map(Path::to_owned), current })
    }

    pub(crate) fn client(&self) -> Client {
        let (client, contents, read_at) = &mut *self.current.lock();
        if let Some(file) = self.ca.as_deref().filter(|_| read_at.elapsed() >= READING_INTERVAL) {
            *read_at = Instant::now();
            let now = std::fs::read(file).ok();
            if now != *contents
                && let Ok(renewed) = build(&self.headers, Some(file), false)
            {
                (*client, *contents) = (renewed, now);
            }
        }
        client.clone()
    }
}

fn build(headers: &HeaderMap, ca: Option<&Path>, is_plain: bool) -> Result<Client, Error> {
    // In HTTP/2, a few unread streams of events would take the whole window from the replies.
    let mut http = Client::builder().default_headers(headers.clone()).no_proxy().http1_only();
    if let Some(file) = ca {
        http = http.tls_certs_only(certificates(file)?);
    } else if is_plain {
        // Loading the system's certificates is slow, and a small container has none.
        http = http.tls_certs_only([]);
    }
    http.pool_idle_timeout(TUNING.idle_connection)
        .build()
        .map_err(|error| Error::Usage(root_cause(&error)))
}
