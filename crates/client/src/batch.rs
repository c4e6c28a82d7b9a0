//! Groups calls into batches, and sends each batch until all its calls are answered.

use std::collections::HashMap;
use std::sync::Arc;

use reqwest::{Method, StatusCode};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::sleep;

use crate::gateways::{Attempt, AttemptError, Attempts, Gateways};
use crate::tuning::TUNING;
use crate::{Call, Error, Outcome, Reply};

type Answer = oneshot::Sender<Result<Reply, Error>>;

/// A call whose caller is waiting for the reply.
pub(crate) struct PendingCall {
    call: Call,
    answer: Answer,
    /// Whether an earlier attempt may have reached the cluster, and so may take effect.
    in_doubt: bool,
}

impl PendingCall {
    pub(crate) fn new(call: Call, answer: Answer) -> Self {
        Self { call, answer, in_doubt: false }
    }

    fn accepts(&self, reply: &Reply) -> bool {
        let is_overloaded = || reply.error.as_ref().is_some_and(|it| it.code == "overloaded");
        reply.outcome != Outcome::Retry || (self.call.yields_to_overload && is_overloaded())
    }

    fn finish(self, reply: Reply) {
        let id = self.call.id().to_owned();
        // A rejection applies only to its own attempt, unless it says that the ID belongs to
        // another call.
        let doubtful = self.in_doubt && !self.call.is_read && reply.outcome == Outcome::Rejected;
        let answer = if reply.has_expired() {
            Err(reply.rejection())
        } else if doubtful && reply.problem().code != "id_reused" {
            let cause = format!("a second attempt was rejected with {}", reply.problem());
            Err(Error::Unknown { id, cause })
        } else {
            Ok(Reply { id: Some(id), ..reply })
        };
        // The caller may have given up.
        let _ = self.answer.send(answer);
    }
}

/// Runs until the last clone of the client is dropped.
pub(crate) async fn dispatch(queue: mpsc::Receiver<PendingCall>, gateways: Arc<Gateways>) {
    tokio::select! {
        () = make_batches(queue, &gateways) => {}
        _ = gateways.watch() => {}
    }
}

async fn make_batches(mut queue: mpsc::Receiver<PendingCall>, gateways: &Arc<Gateways>) {
    let slots = Arc::new(Semaphore::new(TUNING.batches_in_flight));
    let mut left_over = None;
    loop {
        let backlogged = left_over.is_some();
        let first = if backlogged { left_over.take() } else { queue.recv().await };
        let Some(first) = first else { return };
        if !backlogged && slots.available_permits() < TUNING.batches_in_flight {
            sleep(TUNING.linger).await;
        }
        let slot = slots.clone().acquire_owned().await.expect("the semaphore is never closed");

        let mut batch = Batch::default();
        let mut calls = std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok()));
        left_over = calls.find_map(|pending| batch.add(pending));
        let gateways = gateways.clone();
        tokio::spawn(async move {
            batch.send_until_answered(&gateways).await;
            drop(slot);
        });
    }
}

#[derive(Default)]
struct Batch {
    /// The calls that have no reply yet, by ID.
    calls: HashMap<String, PendingCall>,
    bytes: usize,
}

impl Batch {
    /// Adds the call, or returns it if it must go in another batch.
    fn add(&mut self, pending: PendingCall) -> Option<PendingCall> {
        self.bytes += pending.call.bytes();
        let full = self.calls.len() == TUNING.batch_calls || self.bytes > TUNING.batch_bytes;
        if (full && !self.calls.is_empty()) || self.calls.contains_key(pending.call.id()) {
            return Some(pending);
        }
        self.calls.insert(pending.call.id().to_owned(), pending)
    }

    async fn send_until_answered(mut self, gateways: &Gateways) {
        let mut attempts = Attempts::new(gateways);
        while !self.calls.is_empty() {
            let attempt = attempts.next().await;
            self.calls.retain(|_, pending| !pending.answer.is_closed());
            if self.calls.is_empty() {
                return;
            }
            let failure = self.send(&attempt).await.err();
            failure.iter().for_each(|failure| attempt.failed(&failure.cause));
            if failure.is_none_or(|failure| failure.may_have_arrived) {
                self.calls.values_mut().for_each(|pending| pending.in_doubt = true);
            }
        }
    }

    /// Answers each call as its reply arrives, and keeps those that must be sent again.
    async fn send(&mut self, attempt: &Attempt<'_>) -> Result<(), AttemptError> {
        let mut body = Vec::new();
        self.calls.values().for_each(|pending| pending.call.write_line(&mut body));
        let mut response = attempt.send(Method::POST, "/v1/batch", body).await?;
        let status = response.status();
        let parse = |line: &[u8]| {
            serde_json::from_slice::<Reply>(line)
                .map_err(|_| format!("got a {status} response that is not from a gateway"))
        };

        if status != StatusCode::OK {
            let for_all = parse(&attempt.await_part(response.bytes()).await?)?;
            if matches!(for_all.outcome, Outcome::Rejected | Outcome::Retry) {
                let answered = self.calls.extract_if(|_, pending| pending.accepts(&for_all));
                answered.for_each(|(_, pending)| pending.finish(for_all.clone()));
            }
            if !self.calls.is_empty() {
                attempt.postponed(&for_all.problem());
            }
            return Ok(());
        }
        let mut line = Vec::new();
        while let Some(chunk) = attempt.await_part(response.chunk()).await? {
            for piece in chunk.split_inclusive(|&byte| byte == b'\n') {
                line.extend_from_slice(piece);
                if line.ends_with(b"\n") {
                    self.receive(parse(&line)?, attempt);
                    line.clear();
                }
            }
        }
        Ok(())
    }

    fn receive(&mut self, reply: Reply, attempt: &Attempt<'_>) {
        let id = reply.id.as_deref().unwrap_or_default();
        if self.calls.get(id).is_some_and(|pending| pending.accepts(&reply)) {
            self.calls.remove(id).expect("it was just found").finish(reply);
        } else if reply.outcome == Outcome::Retry {
            attempt.postponed(&reply.problem());
        }
    }
}
