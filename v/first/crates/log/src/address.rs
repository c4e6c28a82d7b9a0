//! Where a log is, and how to reach it.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::{Log, embedded, kafka};

const DEFAULT_PREFIX: &str = "epochwright";

/// `embedded://HOST:PORT`, or `kafka://HOST:PORT,HOST:PORT[/TOPIC-PREFIX]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogAddress {
    Embedded(String),
    Kafka { brokers: Vec<String>, prefix: String },
}

#[derive(Debug, thiserror::Error)]
#[error("write embedded://HOST:PORT, or kafka://HOST:PORT,HOST:PORT,HOST:PORT[/TOPIC-PREFIX]")]
pub struct AddressError;

impl FromStr for LogAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        match text.split_once("://") {
            Some(("embedded", server)) => Ok(LogAddress::Embedded(host_and_port(server)?)),
            Some(("kafka", rest)) => {
                let (brokers, prefix) = rest.split_once('/').unwrap_or((rest, DEFAULT_PREFIX));
                let legal = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
                if prefix.is_empty() || !prefix.chars().all(legal) {
                    return Err(AddressError);
                }
                let brokers = brokers.split(',').map(host_and_port).collect::<Result<_, _>>()?;
                Ok(LogAddress::Kafka { brokers, prefix: prefix.to_owned() })
            }
            _ => Err(AddressError),
        }
    }
}

fn host_and_port(text: &str) -> Result<String, AddressError> {
    let (host, port) = text.rsplit_once(':').ok_or(AddressError)?;
    let valid = !host.is_empty() && !host.contains(',') && port.parse::<u16>().is_ok();
    valid.then(|| text.to_owned()).ok_or(AddressError)
}

impl fmt::Display for LogAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            LogAddress::Embedded(server) => write!(f, "embedded://{server}"),
            LogAddress::Kafka { brokers, prefix } if prefix == DEFAULT_PREFIX => {
                write!(f, "kafka://{}", brokers.join(","))
            }
            LogAddress::Kafka { brokers, prefix } => {
                write!(f, "kafka://{}/{prefix}", brokers.join(","))
            }
        }
    }
}

/// Why a log cannot be used, however long one waits.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConnectError(String);

/// Why one attempt to connect failed.
pub(crate) enum Setback {
    NotYet(String),
    Never(String),
}

/// Connects to a log, waiting for as long as it is away.
///
/// The log's background tasks run on the caller's runtime.
pub async fn connect(address: &LogAddress) -> Result<Arc<dyn Log>, ConnectError> {
    let mut reported = Instant::now();
    loop {
        let attempt = match address {
            LogAddress::Embedded(server) => embedded::connect(server).await,
            LogAddress::Kafka { brokers, prefix } => kafka::connect(brokers, prefix).await,
        };
        match attempt {
            Ok(log) => return Ok(log),
            Err(Setback::Never(reason)) => return Err(ConnectError(reason)),
            Err(Setback::NotYet(reason)) if reported.elapsed() > Duration::from_secs(5) => {
                tracing::warn!(%address, reason, "waiting for the log");
                reported = Instant::now();
            }
            Err(Setback::NotYet(_)) => {}
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_print_as_they_were_written() {
        for text in ["embedded://[::1]:7", "kafka://a:1,b:2", "kafka://a:1/sale.eu"] {
            assert_eq!(text.parse::<LogAddress>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn malformed_addresses_are_refused() {
        for text in ["a:1", "embedded://a", "embedded://a:1,b:2", "kafka://a:1,", "kafka://a:1/"] {
            assert!(text.parse::<LogAddress>().is_err(), "{text}");
        }
    }
}
