//! Finding a lost broker's successor.
//!
//! librdkafka asks for the leaders once when it loses a connection, which is before the cluster has
//! noticed, and then only at its usual interval. It may need two answers, since dropping the lost broker
//! can undo the first. So for a while we ask in its place.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::ClientContext;
use rdkafka::client::Client;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};

pub(super) const INTERVAL: Duration = Duration::from_millis(50);
const LENGTH: Duration = Duration::from_secs(2);
/// The client takes note of the answer, whether or not anyone still waits for it.
const WAIT: Duration = Duration::from_millis(1);

/// While one is on: when to ask next, and when to stop.
#[derive(Default)]
pub(super) struct Search(Mutex<Option<(Instant, Instant)>>);

impl Search {
    pub(super) fn note(&self, error: &KafkaError) {
        if error.rdkafka_error_code() == Some(RDKafkaErrorCode::BrokerTransportFailure) {
            let now = Instant::now();
            self.0.lock().get_or_insert((now, now + LENGTH));
        }
    }

    /// Asks if that is due. Returns whether the search goes on.
    pub(super) fn advance(&self, client: &Client<impl ClientContext>, topic: &str) -> bool {
        let (now, mut search) = (Instant::now(), self.0.lock());
        search.take_if(|(_, end)| *end <= now);
        if let Some((due, _)) = search.as_mut().filter(|(due, _)| *due <= now) {
            *due = now + INTERVAL;
            let _ = client.fetch_metadata(Some(topic), WAIT);
        }
        search.is_some()
    }
}
