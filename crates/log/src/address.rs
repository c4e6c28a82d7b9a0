//! A log's address, and connecting to it.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Instant;

use epochwright_link::Links;

use crate::tuning::TUNING;
use crate::{Log, embedded, moving};

const DEFAULT_PREFIX: &str = "epochwright";

/// `embedded://HOST:PORT,...`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogAddress {
    /// The address of a lone server, or those of the replicas with commas between them.
    Embedded(String),
    /// `kafka://HOST:PORT,...[/TOPIC-PREFIX][?security=FILE]`: the log of an earlier release, which can only be
    /// [moved](crate::Move).
    Kafka {
        brokers: Vec<String>,
        prefix: String,
        /// A file with librdkafka's settings for TLS and SASL.
        security: Option<PathBuf>,
    },
}

#[derive(Debug, thiserror::Error)]
#[error(
    "write embedded://HOST:PORT,... (`move-log --from` also takes kafka://HOST:PORT,...[/PREFIX][?security=FILE])"
)]
pub struct AddressError;

impl FromStr for LogAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        match text.split_once("://") {
            Some(("embedded", servers)) => {
                servers.split(',').try_for_each(|server| host_and_port(server).map(drop))?;
                Ok(LogAddress::Embedded(servers.to_owned()))
            }
            Some(("kafka", rest)) => {
                let (rest, security) = match rest.split_once("?security=") {
                    Some((rest, file)) => (rest, Some(file.into())),
                    None => (rest, None),
                };
                let (brokers, prefix) = rest.split_once('/').unwrap_or((rest, DEFAULT_PREFIX));
                let legal = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
                if prefix.is_empty() || !prefix.chars().all(legal) {
                    return Err(AddressError);
                }
                let brokers = brokers.split(',').map(host_and_port).collect::<Result<_, _>>()?;
                Ok(LogAddress::Kafka { brokers, prefix: prefix.to_owned(), security })
            }
            _ => Err(AddressError),
        }
    }
}

pub(crate) fn host_and_port(text: &str) -> Result<String, AddressError> {
    let (host, port) = text.rsplit_once(':').ok_or(AddressError)?;
    let valid = !host.is_empty() && !host.contains(',') && port.parse::<u16>().is_ok();
    valid.then(|| text.to_owned()).ok_or(AddressError)
}

impl fmt::Display for LogAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            LogAddress::Embedded(server) => write!(f, "embedded://{server}"),
            LogAddress::Kafka { brokers, prefix, security } => {
                write!(f, "kafka://{}", brokers.join(","))?;
                if prefix != DEFAULT_PREFIX {
                    write!(f, "/{prefix}")?;
                }
                security.iter().try_for_each(|file| write!(f, "?security={}", file.display()))
            }
        }
    }
}

/// One topic of any Kafka: `kafka://HOST:PORT,HOST:PORT/TOPIC[?security=FILE]`.
#[derive(Clone, Debug)]
pub struct KafkaAddress {
    pub brokers: Vec<String>,
    pub topic: String,
    /// A file with librdkafka's settings for TLS and SASL.
    pub security: Option<PathBuf>,
}

impl FromStr for KafkaAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let has_topic = text.split('?').next().is_some_and(|it| it.matches('/').count() == 3);
        match text.parse() {
            Ok(LogAddress::Kafka { brokers, prefix: topic, security }) if has_topic => {
                Ok(Self { brokers, topic, security })
            }
            _ => Err("write kafka://HOST:PORT,.../TOPIC[?security=FILE]"),
        }
    }
}

impl fmt::Display for KafkaAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "kafka://{}/{}", self.brokers.join(","), self.topic)
    }
}

/// A permanent reason why a log cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConnectError(String);

/// Why one attempt to connect failed.
pub(crate) enum AttemptError {
    Transient(String),
    Permanent(String),
}

/// Connects to a log, and waits for as long as it is unavailable.
///
/// The log's background tasks run on the caller's runtime.
pub async fn connect(address: &LogAddress) -> Result<Arc<dyn Log>, ConnectError> {
    connect_over(&Links::default(), address).await
}

/// Like [`connect`], for a log that may require a node's credentials.
pub async fn connect_over(
    links: &Links,
    address: &LogAddress,
) -> Result<Arc<dyn Log>, ConnectError> {
    if let LogAddress::Kafka { .. } = address {
        return Err(ConnectError(format!(
            "Kafka can no longer be a cluster's log. Stop the cluster, start an empty embedded log, and \
             run `move-log --from {address} --to embedded://HOST:PORT,...`; \
             see docs/operations/moving-the-log.md"
        )));
    }
    let log = connect_unmoved(links, address).await?;
    until_connected(address, || moving::open(log.clone())).await
}

/// The log as it counts its own offsets, whether or not a cluster has moved into it or out of it.
pub(crate) async fn connect_unmoved(
    links: &Links,
    address: &LogAddress,
) -> Result<Arc<dyn Log>, ConnectError> {
    let attempt = || async move {
        match address {
            LogAddress::Embedded(server) => embedded::connect(links, server).await,
            #[cfg(feature = "kafka")]
            LogAddress::Kafka { brokers, prefix, security } => {
                crate::kafka::connect(brokers, prefix, security.as_deref()).await
            }
            #[cfg(not(feature = "kafka"))]
            LogAddress::Kafka { .. } => Err(AttemptError::Permanent(format!(
                "cannot read the log {address}: this program was built without the feature \
                 `kafka`; add it to the features of `epochwright` in Cargo.toml"
            ))),
        }
    };
    until_connected(address, attempt).await
}

async fn until_connected<F: Future<Output = Result<Arc<dyn Log>, AttemptError>>>(
    address: &LogAddress,
    attempt: impl Fn() -> F,
) -> Result<Arc<dyn Log>, ConnectError> {
    let mut reported = Instant::now();
    loop {
        match attempt().await {
            Ok(log) => return Ok(log),
            Err(AttemptError::Permanent(reason)) => return Err(ConnectError(reason)),
            Err(AttemptError::Transient(reason))
                if reported.elapsed() > TUNING.connect_warning_interval =>
            {
                tracing::warn!(%address, reason, "waiting for the log");
                reported = Instant::now();
            }
            Err(AttemptError::Transient(_)) => {}
        }
        tokio::time::sleep(TUNING.connect_pause).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_print_as_they_were_written() {
        for text in [
            "embedded://[::1]:7",
            "embedded://a:1,b:2,c:3",
            "kafka://a:1,b:2",
            "kafka://a:1/sale.eu",
            "kafka://a:1?security=/a/b",
        ] {
            assert_eq!(text.parse::<LogAddress>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn a_topics_address_must_name_it() {
        let parse = |text: &str| text.parse::<KafkaAddress>().map(|it| it.topic).ok();
        assert_eq!(parse("kafka://a:1/sold?security=/a/b").as_deref(), Some("sold"));
        assert_eq!(["kafka://a:1?security=/a", "embedded://a:1"].map(parse), [None, None]);
    }

    #[tokio::test]
    async fn a_log_on_kafka_is_refused_with_the_command_that_moves_it() {
        let refusal = connect(&"kafka://127.0.0.1:1/sales".parse().unwrap()).await.err().unwrap();
        assert!(
            refusal.0.contains("`move-log --from kafka://127.0.0.1:1/sales --to "),
            "{refusal}"
        );
    }

    #[test]
    fn malformed_addresses_are_refused() {
        for text in ["a:1", "embedded://a", "embedded://a:1,b", "kafka://a:1,", "kafka://a:1/"] {
            assert!(text.parse::<LogAddress>().is_err(), "{text}");
        }
    }
}
