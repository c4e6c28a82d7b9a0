//! Runs a process's clean-ups of the store, one at a time.
//!
//! One of a large store outlasts many handovers. Those that ran side by side would all list the store, and all delete the
//! same garbage.

use epochwright_cluster::Checkpoint;
use epochwright_snapshot::{Error, Insistent};
use tokio::sync::watch;
use tokio::time::timeout;

use super::VerifiedSnapshots;
use crate::tuning::TUNING;
use crate::worker::metrics::Metrics;

pub(super) struct Cleaner(watch::Sender<Request>);

#[derive(Clone, Default)]
struct Request {
    /// The oldest checkpoint to keep, and the pinned ones.
    keep: Option<(Checkpoint, Vec<Checkpoint>)>,
    /// How many views the worker had left when it asked, and how many it has left by now.
    asked_after: u64,
    views_left: u64,
}

impl Cleaner {
    /// The future does the work, and ends with the cleaner.
    pub(super) fn new(
        snapshots: VerifiedSnapshots,
        metrics: Metrics,
    ) -> (Self, impl Future<Output = ()> + Send + use<>) {
        let (sender, requests) = watch::channel(Request::default());
        (Self(sender), run(snapshots, metrics, requests))
    }

    pub(super) fn keep(&self, oldest: Checkpoint, pinned: Vec<Checkpoint>) {
        self.0
            .send_modify(|it| (it.keep, it.asked_after) = (Some((oldest, pinned)), it.views_left));
    }

    /// The last request is still served, but no longer repeated.
    pub(super) fn leave_view(&self) {
        self.0.send_if_modified(|it| {
            it.views_left += 1;
            false
        });
    }
}

async fn run(
    snapshots: VerifiedSnapshots,
    metrics: Metrics,
    mut requests: watch::Receiver<Request>,
) {
    let (mut last, mut served) = (None, None);
    loop {
        let Request { keep, asked_after, views_left } = requests.borrow_and_update().clone();
        let is_first = served != Some(asked_after);
        if let Some(keep) = keep.filter(|_| is_first || asked_after == views_left) {
            let cleaning = async {
                let snapshots = snapshots.get(&keep.0.view).await?.through(Insistent);
                let kept = match last.take().filter(|(earlier, _)| *earlier == keep) {
                    Some((_, kept)) => kept,
                    None => snapshots.kept(&keep.0, &keep.1).await?,
                };
                snapshots.clean_all_but(&last.insert((keep, kept)).1).await
            };
            match cleaning.await {
                Ok(cleaned) => metrics.cleaned(cleaned.bytes + cleaned.kept_bytes),
                // Another worker may have cleaned further since this one was last the first.
                Err(Error::Missing { .. }) if is_first => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot clean the store; will try again later")
                }
            }
            served = Some(asked_after);
            if requests.borrow_and_update().asked_after != asked_after {
                continue;
            }
        } else {
            last = None;
        }
        if let Ok(Err(_)) = timeout(TUNING.store.max_clean_gap, requests.changed()).await {
            return;
        }
    }
}
