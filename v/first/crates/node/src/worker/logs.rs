//! A worker's readers, appends and trims.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::ViewNumber;
use epochwright_cluster::worker::{Event, Settings};
use epochwright_log::{Log, LogError, Record, Stream};
use futures::StreamExt;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;

use super::inbox::{Inbox, Task};

pub(super) struct Logs {
    log: Arc<dyn Log>,
    inbox: Inbox,
    retry_pause: Duration,
    control: Option<Task>,
    /// Each reader, and whether it is paused.
    shards: BTreeMap<u16, (Task, watch::Sender<bool>)>,
    trim: Option<Task>,
}

impl Logs {
    pub(super) fn new(log: Arc<dyn Log>, inbox: Inbox, settings: &Settings) -> Self {
        let retry_pause = settings.retry_pause;
        Self { log, inbox, retry_pause, control: None, shards: BTreeMap::new(), trim: None }
    }

    pub(super) fn open_control(&mut self) {
        let (log, retry_pause) = (Arc::clone(&self.log), self.retry_pause);
        self.control = Some(self.inbox.spawn(|inbox| async move {
            let ending = match follow_control(&*log, retry_pause, &inbox).await {
                LogError::Trimmed { .. } => Event::ControlTrimmed,
                damage => Event::ControlDamaged(damage.to_string()),
            };
            inbox.tell(ending).await;
        }));
    }

    pub(super) fn append(&self, view: ViewNumber, attempt: u32, record: Bytes) {
        let _runtime = self.inbox.runtime().enter();
        let outcome = self.log.append(Stream::Control, record);
        self.inbox.detach(|inbox| async move {
            if let Err(error) = outcome.await {
                tracing::debug!(%error, "a cut may not have been appended");
                inbox.tell(Event::AppendFailed { view, attempt }).await;
            }
        });
    }

    pub(super) fn read_shard(&mut self, view: ViewNumber, shard: u16, from: u64) {
        let (log, (pause, mut paused)) = (Arc::clone(&self.log), watch::channel(false));
        let reader = self.inbox.spawn(|inbox| async move {
            let mut records = log.read(Stream::Shard(shard), from);
            while paused.wait_for(|paused| !paused).await.is_ok() {
                match records.next().await.expect("a reader ends only after an error") {
                    Ok(Record { offset, bytes }) => {
                        inbox.tell(Event::Input { view, shard, offset, bytes }).await;
                    }
                    Err(error) => {
                        let detail = error.to_string();
                        return inbox.tell(Event::InputLost { view, shard, detail }).await;
                    }
                }
            }
        });
        self.shards.insert(shard, (reader, pause));
    }

    pub(super) fn pause_shard(&self, shard: u16, paused: bool) {
        self.shards[&shard].1.send_replace(paused);
    }

    pub(super) fn close_shards(&mut self) {
        self.shards.clear();
    }

    /// Does nothing while the last trim is still going on.
    pub(super) fn trim(&mut self, control: u64, shards: Vec<u64>) {
        if self.trim.as_ref().is_some_and(|trim| !trim.is_finished()) {
            return;
        }
        let log = Arc::clone(&self.log);
        let firsts = (0..).map(Stream::Shard).zip(shards).chain([(Stream::Control, control)]);
        self.trim = Some(self.inbox.spawn(|_| async move {
            let trims = join_all(firsts.map(|(stream, first)| log.trim(stream, first))).await;
            if let Some(error) = trims.into_iter().find_map(Result::err) {
                tracing::warn!(%error, "cannot trim the log for now");
            }
        }));
    }
}

/// Returns what ended it.
async fn follow_control(log: &dyn Log, retry_pause: Duration, inbox: &Inbox) -> LogError {
    let bounds = loop {
        match log.bounds(Stream::Control).await {
            Ok(bounds) => break bounds,
            Err(LogError::Unavailable(_)) => sleep(retry_pause).await,
            Err(error) => return error,
        }
    };
    let mut records = log.read(Stream::Control, bounds.start);
    inbox.tell(Event::ControlOpened { bounds }).await;
    loop {
        match records.next().await.expect("a reader ends only after an error") {
            Ok(Record { offset, bytes }) => inbox.tell(Event::Control { offset, bytes }).await,
            Err(error) => return error,
        }
    }
}
