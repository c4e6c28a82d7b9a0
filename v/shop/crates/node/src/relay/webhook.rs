//! The `webhook` subcommand, which posts each event until it is accepted, and one entity's next only then.
//!
//! Requests are signed as the Standard Webhooks specification says, so a receiver can check them with
//! any library that implements it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use epochwright_client::Event;
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;
use reqwest::redirect::Policy;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;

use super::window::Window;
use super::{Backoff, Metrics, Reading};
use crate::tuning::TUNING;

const SECRET_VARIABLE: &str = "EPOCHWRIGHT_WEBHOOK_SECRET";
/// The specification's lower limit.
const MIN_SECRET_BYTES: usize = 24;

#[derive(clap::Args)]
#[command(
    after_help = "Example: webhook tickets https://example.com/hook --cursor-file tickets.cursor"
)]
pub(crate) struct Args {
    #[command(flatten)]
    reading: Reading,
    /// Where to post each event
    url: Url,
    /// A file with the secret that signs each request [default: $EPOCHWRIGHT_WEBHOOK_SECRET]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// The most requests at a time; one entity's events are always posted one after another
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=1024))]
    concurrency: u16,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let metrics = Metrics::new("epochwright_webhook");
    let receiver = Arc::new(Receiver::new(&args, metrics.clone())?);
    let origin = args.url.origin().ascii_serialization();
    super::run(&args.reading, &origin, &metrics, async |events, accepted| {
        deliver(events, receiver, accepted, &metrics).await
    })
}

async fn deliver(
    mut events: mpsc::Receiver<Event>,
    receiver: Arc<Receiver>,
    accepted: &watch::Sender<String>,
    metrics: &Metrics,
) {
    let (mut window, mut posts) = (Window::default(), JoinSet::new());
    loop {
        let ready = tokio::select! {
            Some(event) = events.recv(), if window.has_room() => window.add(event),
            Some(posted) = posts.join_next() => window.accept(posted.expect("a post never panics")),
            else => return,
        };
        if let Some(cursor) = window.advance() {
            accepted.send_replace(cursor);
        }
        metrics.waiting_since(window.oldest());
        if let Some((number, event)) = ready {
            let receiver = receiver.clone();
            posts.spawn(async move {
                receiver.deliver(&event).await;
                number
            });
        }
    }
}

struct Receiver {
    http: reqwest::Client,
    url: Url,
    topic: String,
    key: hmac::Key,
    requests: Semaphore,
    metrics: Metrics,
}

impl Receiver {
    fn new(args: &Args, metrics: Metrics) -> anyhow::Result<Self> {
        let secret = match &args.secret_file {
            Some(file) => epochwright_disk::read_text(file)
                .with_context(|| format!("cannot read the secret from {}", file.display()))?,
            None => std::env::var(SECRET_VARIABLE).ok().with_context(|| {
                format!(
                    "give a secret to sign requests with, in --secret-file or ${SECRET_VARIABLE}"
                )
            })?,
        };
        let mut http = reqwest::Client::builder().redirect(Policy::none());
        match args.url.scheme() {
            // The system's certificates take time to load, and a small container has none.
            "http" => http = http.tls_certs_only([]),
            scheme => ensure!(scheme == "https", "the URL must start with https:// or http://"),
        }
        Ok(Self {
            http: http.timeout(TUNING.webhook.request_timeout).build()?,
            url: args.url.clone(),
            topic: args.reading.topic.clone(),
            key: key(&secret)?,
            requests: Semaphore::new(args.concurrency.into()),
            metrics,
        })
    }

    async fn deliver(&self, event: &Event) {
        let (id, body, mut pause) =
            (event.id(), super::body(&self.topic, event), Backoff::default());
        while let Err(error) = self.post(&id, &body).await {
            pause.after(&self.metrics, &error.context(id.clone())).await;
        }
        self.metrics.delivered.inc();
    }

    async fn post(&self, id: &str, body: &str) -> anyhow::Result<()> {
        let _permit = self.requests.acquire().await?;
        let timestamp = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("Idempotency-Key", id)
            .header("Webhook-Id", id)
            .header("Webhook-Timestamp", timestamp)
            .header("Webhook-Signature", sign(&self.key, id, timestamp, body));
        // A URL may hold a secret.
        let sent = request.body(body.to_owned()).send().await;
        let mut response = sent.map_err(reqwest::Error::without_url)?;
        // A connection is used again only if its response was read, and most are one chunk or none.
        let _ = (response.chunk().await, response.chunk().await);
        ensure!(response.status().is_success(), "it answered {}", response.status());
        Ok(())
    }
}

/// A secret is `whsec_` followed by Base64, or else any text.
fn key(secret: &str) -> anyhow::Result<hmac::Key> {
    let bytes = match secret.trim().strip_prefix("whsec_") {
        Some(encoded) => {
            STANDARD.decode(encoded).ok().context("after whsec_, a secret must be Base64")?
        }
        None => secret.trim().into(),
    };
    ensure!(
        bytes.len() >= MIN_SECRET_BYTES,
        "the secret must have at least {MIN_SECRET_BYTES} bytes"
    );
    Ok(hmac::Key::new(hmac::HMAC_SHA256, &bytes))
}

fn sign(key: &hmac::Key, id: &str, timestamp: u64, body: &str) -> String {
    let tag = hmac::sign(key, format!("{id}.{timestamp}.{body}").as_bytes());
    format!("v1,{}", STANDARD.encode(tag))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example that the specification's own libraries are tested with.
    #[test]
    fn the_signature_is_that_of_standard_webhooks() {
        let key = key("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n").unwrap();
        let signature =
            sign(&key, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1_614_265_330, r#"{"test": 2432232314}"#);
        assert_eq!(signature, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
        assert!(super::key("short").is_err() && super::key("whsec_!").is_err());
    }
}
