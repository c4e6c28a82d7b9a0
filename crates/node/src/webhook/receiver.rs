//! Posts one event until it is accepted.
//!
//! Requests are signed as the Standard Webhooks specification says, so a receiver can check them with
//! any library that implements it.

use std::time::SystemTime;

use anyhow::{Context, ensure};
use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use epochwright_client::Event;
use reqwest::Url;
use reqwest::header::CONTENT_TYPE;
use reqwest::redirect::Policy;
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::Args;
use super::metrics::Metrics;
use crate::tuning::TUNING;

const SECRET_VARIABLE: &str = "EPOCHWRIGHT_WEBHOOK_SECRET";
/// The specification's lower limit.
const MIN_SECRET_BYTES: usize = 24;

pub(super) struct Receiver {
    http: reqwest::Client,
    url: Url,
    topic: String,
    key: hmac::Key,
    requests: Semaphore,
    metrics: Metrics,
}

/// It has no cursor, so it is the same for every repeat of an event.
#[derive(Serialize)]
struct Body<'a> {
    id: &'a str,
    topic: &'a str,
    position: &'a [i64],
    index: u32,
    entity: &'a str,
    key: &'a str,
    value: &'a RawValue,
}

impl Receiver {
    pub(super) fn new(args: &Args, metrics: Metrics) -> anyhow::Result<Self> {
        let secret = match &args.secret_file {
            Some(file) => std::fs::read_to_string(file)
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
            topic: args.topic.clone(),
            key: key(&secret)?,
            requests: Semaphore::new(args.concurrency.into()),
            metrics,
        })
    }

    pub(super) async fn deliver(&self, event: &Event) {
        let (id, Event { position, index, entity, key, value, .. }) = (&event.id(), event);
        let body = Body { id, topic: &self.topic, position, index: *index, entity, key, value };
        let body = serde_json::to_string(&body).expect("an event is JSON");
        let mut pause = TUNING.webhook.first_backoff;
        while let Err(error) = self.post(id, &body).await {
            self.metrics.failures.inc();
            if self.metrics.may_warn() {
                tracing::warn!(
                    id,
                    backlog = self.metrics.backlog.get(),
                    "the receiver has not accepted an event: {error:#}"
                );
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = TUNING.webhook.max_backoff.min(pause * 2);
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
