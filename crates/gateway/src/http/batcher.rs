//! Single calls, collected by the thread that serves their connections.
//!
//! Waking another thread is costly. So the calls that one thread reads in one turn of its event loop
//! go to the dispatcher as one submission, and their replies come back in chunks, which are dealt out
//! on that same thread. Nothing waits for company: a lone call is a submission of its own, and
//! submissions grow as the thread gets busier.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use hyper::StatusCode;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::backpressure::Backpressure;
use crate::outcome::Refusal;
use crate::submission::{Calls, Chunk, Chunks, ReplyWriter, Submission};

/// Room for a turn's worth of ordinary calls.
const USUAL_CALLS: usize = 16;
const USUAL_BYTES: usize = USUAL_CALLS * 64;

pub(super) type Reply = (StatusCode, Bytes);

pub(crate) struct Batcher {
    /// Only one thread takes this lock.
    open: Mutex<OpenCalls>,
    has_unsent: Notify,
    replies: UnboundedSender<Chunk>,
    backpressure: Arc<Backpressure>,
}

/// Both are bounded by admission.
#[derive(Default)]
struct OpenCalls {
    /// All but the last are full.
    unsent: Vec<Submission>,
    /// By the tag of the call. Every call gets exactly one reply, which frees its tag.
    callers: Slab<oneshot::Sender<Reply>>,
}

impl Batcher {
    /// Also returns the collector's work, which belongs on the thread of its connections.
    pub(crate) fn open(
        backpressure: Arc<Backpressure>,
        submit: mpsc::Sender<Submission>,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let (replies, chunks) = unbounded();
        let (open, has_unsent) = Default::default();
        let batcher = Arc::new(Self { open, has_unsent, replies, backpressure });
        (batcher.clone(), async move {
            tokio::select! {
                () = batcher.submit_all(submit) => {}
                () = batcher.deliver_replies(chunks) => {}
            }
        })
    }

    /// Submits the one call that `push` adds, unless that refuses it.
    pub(super) fn submit_call<Push: FnOnce(&mut Calls) -> Result<(), Refusal>>(
        &self,
        push: Push,
    ) -> Result<oneshot::Receiver<Reply>, Refusal> {
        self.backpressure.check()?;
        let OpenCalls { unsent, callers } = &mut *self.open.lock();
        if unsent.last().is_none_or(|last| last.calls.is_full()) {
            let calls = Calls::with_capacity(USUAL_CALLS, USUAL_BYTES);
            let client = ReplyWriter::new(self.replies.clone(), &self.backpressure);
            let mut none = self.backpressure.backlog_calls.charge(0);
            unsent.push(Submission::new(calls, client, &mut none, &self.backpressure));
            self.has_unsent.notify_one();
        }
        let submission = unsent.last_mut().expect("there is one with room");
        push(&mut submission.calls)?;
        let (caller, reply) = oneshot::channel();
        submission.admit_last(callers.insert(caller) as u32);
        Ok(reply)
    }

    async fn submit_all(&self, submit: mpsc::Sender<Submission>) {
        loop {
            self.has_unsent.notified().await;
            // The connections that are ready go first.
            tokio::task::yield_now().await;
            let unsent = std::mem::take(&mut self.open.lock().unsent);
            for submission in unsent {
                if submit.send(submission).await.is_err() {
                    return;
                }
            }
        }
    }

    async fn deliver_replies(&self, mut chunks: Chunks) {
        while let Some(chunk) = chunks.next().await {
            let callers = &mut self.open.lock().callers;
            for (tag, status, line) in chunk.into_lines() {
                // If the client has gone, so has its reply.
                let _ = callers.remove(tag as usize).send((status, line));
            }
        }
    }
}
