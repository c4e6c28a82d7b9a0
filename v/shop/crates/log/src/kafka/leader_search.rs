//! Finds a partition's new leader after a broker is lost.
//!
//! librdkafka asks for the leaders every 500 ms, and always asks the broker that it used last. If
//! that broker is frozen, the client learns nothing until a request times out, one or two seconds
//! later. A new client never asks a frozen broker, because it cannot finish connecting to it. So
//! while any client of this process has lost a connection or has a late record, a separate client
//! polls for the leaders. A client whose stream has a new leader is then replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::ClientContext;
use rdkafka::client::Client;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};

use super::brokers::Brokers;
use super::{TopicPartition, admin, election};
use crate::tuning::TUNING;

/// The leading broker's ID for each partition of a topic.
type Leaders = BTreeMap<i32, i32>;

/// One client's state in the search.
#[derive(Default)]
pub(super) struct LeaderSearch(Mutex<State>);

#[derive(Default)]
struct State {
    /// The leader that the client started with, and when the client learned of it.
    leader: Option<(i32, Instant)>,
    lost_at: Option<Instant>,
}

impl LeaderSearch {
    pub(super) fn start(&self, client: &Client<impl ClientContext>, place: &TopicPartition) {
        if let Some(leaders) = warm_up(client, &place.topic) {
            self.0.lock().leader = leaders.get(&place.partition).map(|it| (*it, Instant::now()));
        }
    }

    /// Fetches metadata once more for a new client, because two fetches are sometimes not enough.
    pub(super) fn refresh_metadata(
        &self,
        client: &Client<impl ClientContext>,
        place: &TopicPartition,
    ) {
        if self.0.lock().leader.is_some_and(|(_, since)| since.elapsed() < TUNING.kafka.late) {
            let _ = client.fetch_metadata(Some(&place.topic), Duration::from_millis(1));
        }
    }

    pub(super) fn note(&self, error: &KafkaError) {
        if error.rdkafka_error_code() == Some(RDKafkaErrorCode::BrokerTransportFailure) {
            self.0.lock().lost_at.get_or_insert_with(Instant::now);
        }
    }

    pub(super) fn has_lost_a_broker(&self) -> bool {
        let lost_at = &mut self.0.lock().lost_at;
        lost_at.take_if(|at| at.elapsed() >= TUNING.kafka.search_duration);
        lost_at.is_some()
    }

    /// Whether another broker is known to be the leader now.
    pub(super) fn has_successor(&self, place: &TopicPartition) -> bool {
        let Some((leader, asked_at)) = place.leaders.of(place.partition) else { return false };
        let (first, since) = *self.0.lock().leader.get_or_insert((leader, asked_at));
        leader != first && asked_at > since
    }
}

/// The leaders of one topic. A thread keeps refreshing them while some client needs them.
#[derive(Clone, Default)]
pub(super) struct LeaderCache(Arc<Mutex<Cached>>);

#[derive(Default)]
struct Cached {
    /// The leaders, and when they were requested.
    leaders: Option<(Leaders, Instant)>,
    /// When a client last needed the leaders, or `None` while no thread is running.
    wanted_at: Option<Instant>,
}

impl LeaderCache {
    pub(super) fn want(&self, place: &TopicPartition) {
        election::doubt(&place.brokers, &place.topic);
        if self.0.lock().wanted_at.replace(Instant::now()).is_none() {
            let place = place.clone();
            thread::spawn(move || place.leaders.refresh(&place.brokers, &place.topic));
        }
    }

    fn of(&self, partition: i32) -> Option<(i32, Instant)> {
        let cached = self.0.lock();
        let (leaders, asked_at) = cached.leaders.as_ref()?;
        Some((*leaders.get(&partition)?, *asked_at))
    }

    fn refresh(&self, brokers: &Brokers, topic: &str) {
        let (mut client, mut failures_left) = (None, 0);
        while let Some(unwanted) = self.unwanted_for() {
            if unwanted < TUNING.kafka.metadata_timeout {
                if failures_left == 0 {
                    (client, failures_left) =
                        (admin::create(brokers).ok(), TUNING.kafka.max_search_failures_at_start);
                }
                let asked_at = Instant::now();
                let leaders = client.as_ref().and_then(|client| ask(client.inner(), topic));
                failures_left = if leaders.is_some() {
                    TUNING.kafka.max_search_failures
                } else {
                    failures_left - 1
                };
                self.0.lock().leaders = leaders.map(|leaders| (leaders, asked_at));
            }
            thread::sleep(TUNING.kafka.search_interval);
        }
    }

    /// How long no client has needed the leaders. `None` ends the thread.
    fn unwanted_for(&self) -> Option<Duration> {
        let wanted_at = &mut self.0.lock().wanted_at;
        wanted_at.take_if(|at| at.elapsed() > TUNING.kafka.search_duration);
        wanted_at.map(|at| at.elapsed())
    }
}

/// Fetches metadata twice. A new client drops its first connections once it learns the brokers'
/// names. Its requests on them, for a leader or a producer ID, then wait for a 500 ms timer or
/// for more metadata.
pub(super) fn warm_up(client: &Client<impl ClientContext>, topic: &str) -> Option<Leaders> {
    let first = ask(client, topic);
    ask(client, topic).or(first)
}

fn ask(client: &Client<impl ClientContext>, topic: &str) -> Option<Leaders> {
    let metadata = client.fetch_metadata(Some(topic), TUNING.kafka.metadata_timeout).ok()?;
    let led = metadata.topics().first()?.partitions().iter().filter(|it| it.leader() >= 0);
    Some(led.map(|partition| (partition.id(), partition.leader())).collect())
}
