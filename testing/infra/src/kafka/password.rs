//! The password of a Kafka that needs authentication.
//!
//! All nodes and clients have one file, with librdkafka's settings for SASL's mechanism PLAIN. Brokers,
//! controllers and the [log server](super::log_server) all ask for its password. Kafka stores none, so a
//! stopped cluster can be given one, or another one, or be rid of it.

use std::net::TcpStream;
use std::path::Path;

use anyhow::Context;
use epochwright_local::launcher::KAFKA_USER;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use rdkafka::ClientConfig;

use super::broker::{call, succeeded};

#[derive(Clone)]
pub(crate) struct Password(String);

impl Password {
    pub(crate) fn read(file: Option<&Path>) -> anyhow::Result<Option<Self>> {
        let Some(file) = file else { return Ok(None) };
        let text = epochwright_disk::read_text(file)
            .with_context(|| format!("cannot read {}", file.display()))?;
        let password = text.lines().find_map(|line| line.strip_prefix("sasl.password="));
        let password = password
            .filter(|it| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_alphanumeric()))
            .with_context(|| {
                format!("{} must set sasl.password to letters and digits", file.display())
            })?;
        Ok(Some(Self(password.into())))
    }

    pub(super) fn reveal(&self) -> &str {
        &self.0
    }

    /// The settings with which a node asks for it, and gives it to the other nodes.
    pub(super) fn properties(&self) -> String {
        let login = format!(
            "org.apache.kafka.common.security.plain.PlainLoginModule required \
             username=\"{KAFKA_USER}\" password=\"{0}\" user_{KAFKA_USER}=\"{0}\";",
            self.0
        );
        format!(
            "listener.security.protocol.map=CLIENT:SASL_PLAINTEXT,CONTROLLER:SASL_PLAINTEXT\n\
             sasl.enabled.mechanisms=PLAIN\nsasl.mechanism.inter.broker.protocol=PLAIN\n\
             sasl.mechanism.controller.protocol=PLAIN\n\
             listener.name.client.plain.sasl.jaas.config={login}\n\
             listener.name.controller.plain.sasl.jaas.config={login}\n"
        )
    }

    pub(crate) fn configure(&self, client: &mut ClientConfig) {
        client.set("security.protocol", "sasl_plaintext").set("sasl.mechanism", "PLAIN");
        client.set("sasl.username", KAFKA_USER).set("sasl.password", &self.0);
    }

    pub(super) fn log_in(&self, broker: &TcpStream) -> anyhow::Result<()> {
        let hello = SaslHandshakeRequest::default().with_mechanism("PLAIN".into());
        succeeded(call(broker, 1, hello)?.error_code)?;
        let login = format!("\0{KAFKA_USER}\0{}", self.0).into();
        succeeded(
            call(broker, 1, SaslAuthenticateRequest::default().with_auth_bytes(login))?.error_code,
        )
    }
}
