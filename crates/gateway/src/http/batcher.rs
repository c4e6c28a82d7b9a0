//! Batches the single calls of one connection thread.
//!
//! Waking another thread is expensive. So all the calls that a thread reads in one turn of its
//! event loop go to the dispatcher as one submission for each token. Their replies come back in chunks, which the
//! same thread delivers. No call waits for others: a lone call is a submission of its own, and
//! submissions grow as the thread gets busier.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use hyper::StatusCode;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::backpressure::{Account, Backpressure, Token};
use crate::outcome::Refusal;
use crate::reply_writer::{Chunk, Chunks, ReplyWriter};
use crate::submission::{Calls, Submission};
use crate::tuning::TUNING;

const USUAL_BYTES: usize = TUNING.http.usual_calls * 64;

pub(super) type Reply = (StatusCode, Bytes);

pub(crate) struct Batcher {
    /// Only one thread takes this lock.
    open: Mutex<OpenCalls>,
    has_unsent: Notify,
    replies: UnboundedSender<Chunk>,
    backpressure: Arc<Backpressure>,
    are_reads: bool,
}

/// [`Backpressure`] bounds both collections.
#[derive(Default)]
struct OpenCalls {
    /// The submissions that wait to be sent. All but each token's last are full.
    unsent: Vec<(Token, Account, Submission)>,
    /// The waiting callers, by their call's tag. Every call gets exactly one reply, which frees its
    /// tag.
    callers: Slab<oneshot::Sender<Reply>>,
}

impl Batcher {
    /// Returns the batcher and its task, which must run on the thread that serves its connections.
    pub(crate) fn open(
        backpressure: Arc<Backpressure>,
        submit: mpsc::Sender<Submission>,
        are_reads: bool,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let (replies, chunks) = unbounded();
        let (open, has_unsent) = Default::default();
        let batcher = Arc::new(Self { open, has_unsent, replies, backpressure, are_reads });
        (batcher.clone(), async move {
            tokio::select! {
                () = batcher.submit_all(submit) => {}
                () = batcher.deliver_replies(chunks) => {}
            }
        })
    }

    /// Submits the one call that `push` adds, unless `push` refuses it.
    pub(super) fn submit_call<Push: FnOnce(&mut Calls) -> Result<(), Refusal>>(
        &self,
        token: Token,
        push: Push,
    ) -> Result<oneshot::Receiver<Reply>, Refusal> {
        let OpenCalls { unsent, callers } = &mut *self.open.lock();
        let last = unsent.iter().rposition(|(owner, ..)| *owner == token);
        let index = last.filter(|&last| !unsent[last].2.calls.is_full()).unwrap_or_else(|| {
            let calls = Calls::with_capacity(TUNING.http.usual_calls, USUAL_BYTES);
            let account = self.backpressure.account(token);
            let client = ReplyWriter::new(self.replies.clone(), &account.unread);
            let submission = Submission::new(calls, client, &mut account.calls.charge(0), &account);
            unsent.push((token, account, submission));
            self.has_unsent.notify_one();
            unsent.len() - 1
        });
        let (_, account, submission) = &mut unsent[index];
        self.backpressure.check(account)?;
        if self.are_reads && !account.takes_reads() {
            return Err(Refusal::OVERLOADED);
        }
        push(&mut submission.calls)?;
        let (caller, reply) = oneshot::channel();
        submission.admit_last(callers.insert(caller) as u32);
        if self.are_reads {
            let reads = submission.reads.get_or_insert_with(|| account.reads.charge(0));
            reads.set(submission.calls.len());
        }
        Ok(reply)
    }

    async fn submit_all(&self, submit: mpsc::Sender<Submission>) {
        loop {
            self.has_unsent.notified().await;
            // Let the connections that are ready add their calls first.
            tokio::task::yield_now().await;
            let unsent = std::mem::take(&mut self.open.lock().unsent);
            for (.., submission) in unsent.into_iter().filter(|(.., it)| it.calls.len() > 0) {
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
                // If the client has disconnected, the reply is dropped.
                let _ = callers.remove(tag as usize).send((status, line));
            }
        }
    }
}
