//! The brokers' addresses, and the credentials for them.
//!
//! TLS and SASL are configured in a file of librdkafka's `name=value` lines, so that no password
//! appears on a command line. The file may set nothing else, because the clients' guarantees depend on
//! the other settings.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseProducer, DeliveryResult, Producer, ProducerContext};
use rdkafka::{ClientConfig, ClientContext};

use crate::tuning::TUNING;

#[derive(Clone)]
pub(super) struct Brokers {
    config: Arc<ClientConfig>,
}

impl Brokers {
    pub(super) fn new(addresses: &[String], security: Option<&Path>) -> Result<Self, String> {
        // This keeps OpenSSL from freeing its state at the exit, when librdkafka's threads may still use it.
        openssl_sys::init();
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", addresses.join(","));
        if let Some(file) = security {
            let text = epochwright_disk::read_text(file).map_err(|error| error.to_string());
            text.and_then(|text| secure(&mut config, &text))
                .map_err(|reason| format!("cannot use {}: {reason}", file.display()))?;
        }
        Ok(Self { config: Arc::new(config) })
    }

    pub(super) fn config(&self) -> ClientConfig {
        (*self.config).clone()
    }

    /// The TLS or authentication error from connecting to the brokers, if any. An admin client
    /// cannot tell such an error from brokers that are down.
    pub(super) async fn auth_error(&self) -> Option<String> {
        self.config.get("security.protocol")?;
        let probe: BaseProducer<AuthProbe> =
            self.config.create_with_context(AuthProbe::default()).ok()?;
        let listen = move || {
            probe.poll(TUNING.kafka.request_timeout);
            probe.context().0.lock().take()
        };
        tokio::task::spawn_blocking(listen).await.ok()?
    }
}

fn secure(config: &mut ClientConfig, text: &str) -> Result<(), String> {
    let lines = (1..).zip(text.lines().map(str::trim));
    for (number, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')) {
        let is_allowed =
            |name: &str| ["security.", "ssl.", "sasl."].iter().any(|p| name.starts_with(p));
        let Some((name, value)) = line.split_once('=').filter(|(name, _)| is_allowed(name)) else {
            return Err(format!("line {number} must set security.protocol, ssl.* or sasl.*"));
        };
        config.set(name.trim_end(), value.trim_start());
    }
    // Without this setting, librdkafka would ignore the others and connect in plain text.
    config.get("security.protocol").map(drop).ok_or("it must set security.protocol".into())
}

/// Describes an error without its own text, which may quote a password.
pub(super) fn explain(error: &KafkaError) -> String {
    match error {
        KafkaError::ClientConfig(_, _, name, _) => {
            format!("librdkafka does not know the setting {name}, or refuses its value")
        }
        other => other.to_string(),
    }
}

#[derive(Default)]
struct AuthProbe(Mutex<Option<String>>);

impl ClientContext for AuthProbe {
    fn log(&self, _: rdkafka::config::RDKafkaLogLevel, _: &str, _: &str) {}

    fn error(&self, error: KafkaError, reason: &str) {
        use RDKafkaErrorCode::{Authentication, SSL};
        if matches!(error.rdkafka_error_code(), Some(Authentication | SSL)) {
            *self.0.lock() = Some(reason.to_owned());
        }
    }
}

impl ProducerContext for AuthProbe {
    type DeliveryOpaque = ();

    fn delivery(&self, _: &DeliveryResult<'_>, (): ()) {}
}

#[cfg(test)]
mod tests {
    use crate::KafkaForwarder;

    #[test]
    fn a_bad_file_is_refused_without_being_quoted() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let address = format!("kafka://127.0.0.1:1/a?security={}", file.path().display());
        for (text, advice) in [
            ("security.protocol=ssl\nacks=hush", "line 2"),
            ("# a comment\n\nhush", "line 3"),
            ("sasl.password=hush", "must set security.protocol"),
            ("security.protocol=sasl_ssl\nsasl.pasword=hush", "sasl.pasword"),
        ] {
            std::fs::write(&file, text).unwrap();
            let error = KafkaForwarder::new(&address.parse().unwrap()).err().unwrap().to_string();
            assert!(error.contains(advice) && !error.contains("hush"), "{error}");
        }
    }
}
