//! Events as the Python client and test kit hand them out.

use std::sync::Arc;

use epochwright::client::{Error, Event, Events};
use pyo3::prelude::*;
use serde::Serialize;
use serde_json::value::to_raw_value;
use tokio::sync::{Mutex, watch};

#[derive(Serialize)]
pub(crate) struct EventWithId {
    id: String,
    #[serde(flatten)]
    event: Event,
}

/// Each value is given as its JSON text, so that one which Python cannot decode spoils no other.
pub(crate) fn with_ids(events: Vec<Event>) -> Vec<EventWithId> {
    let with_id = |mut event: Event| {
        let id = event.id();
        event.value = to_raw_value(event.value.get()).expect("any text can be a JSON string");
        EventWithId { id, event }
    };
    events.into_iter().map(with_id).collect()
}

/// Dropping it ends a wait for its events.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct EventReader {
    events: Arc<Mutex<Events>>,
    alive: watch::Sender<()>,
}

impl EventReader {
    pub(crate) fn new(events: Events) -> Self {
        Self { events: Arc::new(events.into()), alive: watch::Sender::default() }
    }

    /// The next events. There are none at the end, or once the client is closed.
    pub(crate) fn next_batch(
        &self,
        mut is_closed: watch::Receiver<bool>,
    ) -> impl Future<Output = Result<Vec<EventWithId>, Error>> + use<> {
        let (events, mut alive) = (self.events.clone(), self.alive.subscribe());
        async move {
            tokio::select! {
                batch = async { events.lock().await.next_batch().await } => batch.map(with_ids),
                _ = alive.changed() => Ok(Vec::new()),
                _ = is_closed.wait_for(|is_closed| *is_closed) => Ok(Vec::new()),
            }
        }
    }
}
