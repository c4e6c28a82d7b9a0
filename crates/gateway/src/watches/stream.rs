//! The body of a response with watches. They last for as long as it does.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use epochwright_cluster::shared_reads::WatcherId;
use futures::Stream;
use futures::future::BoxFuture;
use hyper::StatusCode;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::Hub;
use super::mailbox::Mailbox;
use crate::outcome::{Outcome, Refusal, Unlabelled};
use crate::submission::Calls;
use crate::tuning::TUNING;

/// A comment, which clients skip.
const HEARTBEAT: Bytes = Bytes::from_static(b":\n\n");

/// What one request has asked to watch.
#[derive(Default)]
pub(crate) struct Watches {
    pub(crate) calls: Calls,
    /// Each with its label, if it has one.
    pub(crate) refused: Vec<(Option<String>, Refusal)>,
}

/// A client's right to its watches.
pub(crate) struct Lease {
    /// Ends with its token, and holds whatever the watches count against.
    pub(crate) end: BoxFuture<'static, ()>,
    pub(crate) is_public: bool,
    /// It is asked before each write.
    pub(crate) is_valid: Box<dyn Fn() -> bool + Send>,
}

pub(crate) struct WatchStream {
    hub: Arc<Hub>,
    ids: Range<WatcherId>,
    mailbox: Arc<Mailbox>,
    /// `None` once it has ended.
    lease: Option<Lease>,
    heartbeats: Interval,
}

impl WatchStream {
    pub(crate) fn open(hub: &Arc<Hub>, Watches { calls, refused }: Watches, lease: Lease) -> Self {
        let labels = calls.ids().map(Some).chain(refused.iter().map(|(label, _)| label.as_deref()));
        let mailbox = Arc::new(Mailbox::new(labels, lease.is_public));
        for (slot, (_, refusal)) in (calls.len()..).zip(&refused) {
            mailbox.refuse(slot, Unlabelled::of_refusal(refusal).into());
        }
        let period = TUNING.watches.heartbeat;
        let mut heartbeats = interval_at(Instant::now() + period, period);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let ids = hub.start(mailbox.clone(), calls);
        Self { hub: hub.clone(), ids, mailbox, lease: Some(lease), heartbeats }
    }

    /// Waits for the first reply of its first watch. Returns that with its status, if it is a rejection.
    pub(crate) async fn first_rejection(&mut self, label: &str) -> Option<(StatusCode, Vec<u8>)> {
        let (first, mut line) =
            (poll_fn(|context| self.mailbox.poll_first(context)).await?, Vec::new());
        (Outcome::of(first.text.status) == Outcome::Rejected)
            .then(|| (first.text.write(label, &mut line), line))
    }
}

impl Stream for WatchStream {
    type Item = Bytes;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        let Self { mailbox, lease, heartbeats, .. } = self.get_mut();
        lease.take_if(|it| it.end.as_mut().poll(context).is_ready() || !(it.is_valid)());
        if lease.is_none() && mailbox.is_between_events() {
            return Poll::Ready(None);
        }
        if let Poll::Ready(part) = mailbox.poll_part(context) {
            return Poll::Ready(part);
        }
        while heartbeats.poll_tick(context).is_ready() {
            if mailbox.is_quiet() {
                return Poll::Ready(Some(HEARTBEAT));
            }
        }
        Poll::Pending
    }
}

impl Drop for WatchStream {
    fn drop(&mut self) {
        self.hub.stop(self.ids.clone());
    }
}
