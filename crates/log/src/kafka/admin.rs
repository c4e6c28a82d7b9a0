//! The Kafka client for metadata queries. It is replaced after a long period of failures.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rdkafka::admin::AdminClient;

use super::background_drop::BackgroundDrop;
use super::brokers::{self, Brokers};
use super::settings::{self, LoggingContext};
use crate::LogError;
use crate::tuning::TUNING;

pub(super) type Client = BackgroundDrop<AdminClient<LoggingContext>>;

pub(super) struct Admin {
    brokers: Brokers,
    state: Mutex<State>,
}

struct State {
    client: Option<Arc<Client>>,
    failing_since: Option<Instant>,
}

pub(super) fn create(brokers: &Brokers) -> Result<Arc<Client>, String> {
    let client = settings::client(brokers).create_with_context(LoggingContext);
    Ok(Arc::new(BackgroundDrop::new(client.map_err(|error| brokers::explain(&error))?)))
}

impl Admin {
    /// Fails only if the settings are unusable.
    pub(super) fn new(brokers: Brokers) -> Result<Self, String> {
        let state = State { client: Some(create(&brokers)?), failing_since: None };
        Ok(Self { brokers, state: Mutex::new(state) })
    }

    /// The names of all topics, in order. This call blocks.
    pub(super) fn topics(&self) -> Result<Vec<String>, LogError> {
        let metadata = self.client()?.inner().fetch_metadata(None, TUNING.timeout);
        let metadata = metadata.map_err(LogError::unavailable)?;
        let mut names = Vec::from_iter(metadata.topics().iter().map(|it| it.name().to_owned()));
        names.sort_unstable();
        Ok(names)
    }

    pub(super) fn client(&self) -> Result<Arc<Client>, LogError> {
        let state = &mut *self.state.lock();
        if state.failing_since.take_if(|since| since.elapsed() > TUNING.timeout).is_some() {
            state.client = None;
        }
        let client = match &mut state.client {
            Some(client) => client,
            none => none.insert(create(&self.brokers).map_err(LogError::Unavailable)?),
        };
        Ok(Arc::clone(client))
    }

    /// Records whether a request has succeeded.
    pub(super) fn note<T, E>(&self, outcome: Result<T, E>) -> Result<T, E> {
        let since = &mut self.state.lock().failing_since;
        *since = outcome.is_err().then(|| since.unwrap_or_else(Instant::now));
        outcome
    }
}
