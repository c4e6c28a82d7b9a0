//! A watch, as the Python client holds it.

use std::sync::Arc;

use epochwright::client::{Error, Reply, Watch};
use pyo3::prelude::*;
use tokio::sync::{Mutex, watch};

/// Dropping it ends the watch, and any wait for its next reply.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct WatchReader {
    /// With whether its last wait took a reply from it.
    watch: Arc<Mutex<(Watch<()>, bool)>>,
    /// It changes when the present wait is to end.
    turn: watch::Sender<()>,
}

#[pymethods]
impl WatchReader {
    fn interrupt(&self) {
        self.turn.send_replace(());
    }
}

impl WatchReader {
    pub(crate) fn new(watch: Watch<()>) -> Self {
        Self { watch: Arc::new((watch, false).into()), turn: watch::Sender::default() }
    }

    /// The next reply, or none if the wait was ended. If Python `gave_up` the last wait, any reply that it
    /// took is given again.
    pub(crate) fn next_reply(
        &self,
        gave_up: bool,
        mut is_closed: watch::Receiver<bool>,
    ) -> impl Future<Output = Result<Option<Reply>, Error>> + use<> {
        self.interrupt();
        let (watch, mut turn) = (self.watch.clone(), self.turn.subscribe());
        let next = async move {
            let (watch, has_taken) = &mut *watch.lock().await;
            if std::mem::take(has_taken) && gave_up {
                watch.repeat();
            }
            let reply = watch.next_reply().await;
            *has_taken = true;
            reply.map(Some)
        };
        async move {
            tokio::select! {
                biased;
                _ = turn.changed() => Ok(None),
                _ = is_closed.wait_for(|is_closed| *is_closed) => Ok(None),
                reply = next => reply,
            }
        }
    }
}
