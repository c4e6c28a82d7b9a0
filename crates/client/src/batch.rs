//! Groups calls into batches, and sends each call until it is answered.
//!
//! A batch is sent once. Its unanswered calls pause, and then join the queue of retries for the next
//! gateway, where they are batched with others. So calls that keep getting `retry` share a few
//! requests, and hold nothing that a new call needs.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use futures::future::join_all;
use reqwest::{Method, StatusCode};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::gateways::{Attempt, AttemptError, Gateways, backoff, jitter};
use crate::tuning::TUNING;
use crate::{Call, Error, Outcome, Problem, Reply};

type Answer = oneshot::Sender<Result<Reply, Error>>;

/// A call whose caller is waiting for the reply.
pub(crate) struct PendingCall {
    call: Call,
    answer: Answer,
    /// Whether an earlier attempt may have reached the cluster, and so may take effect.
    in_doubt: bool,
    /// Each doubles its next pause.
    attempts: u32,
}

impl PendingCall {
    pub(crate) fn new(call: Call, answer: Answer) -> Self {
        Self { call, answer, in_doubt: false, attempts: 0 }
    }

    fn accepts(&self, reply: &Reply) -> bool {
        reply.outcome != Outcome::Retry || reply.error.as_ref().is_some_and(self.call.yields_to)
    }

    /// A quick retry would only add to an overload, and the call keeps its place without one.
    fn postpone(&mut self, problem: &Problem) {
        if problem.code == "overloaded" {
            self.attempts = self.attempts.max(TUNING.doublings_in_overload);
        }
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
    let (retries, queues): (_, Vec<_>) =
        (0..gateways.count()).map(|_| mpsc::channel(TUNING.queued_calls)).unzip();
    let routes = Arc::new(Routes { gateways, retries });
    let retry = |(gateway, queue)| make_batches(queue, Some(gateway), &routes);
    tokio::select! {
        () = make_batches(queue, None, &routes) => {}
        _ = join_all(queues.into_iter().enumerate().map(retry)) => {}
        _ = routes.gateways.watch() => {}
    }
}

struct Routes {
    gateways: Arc<Gateways>,
    /// By gateway, the queue of calls to send there again.
    retries: Vec<mpsc::Sender<PendingCall>>,
}

/// Serves the queue of new calls, or that of the retries for one gateway.
async fn make_batches(
    mut queue: mpsc::Receiver<PendingCall>,
    retry_at: Option<usize>,
    routes: &Arc<Routes>,
) {
    let most = retry_at.map_or(TUNING.batches_in_flight, |_| TUNING.retry_batches_in_flight);
    let (slots, mut left_over) = (Arc::new(Semaphore::new(most)), VecDeque::new());
    loop {
        if left_over.is_empty() {
            let Some(first) = queue.recv().await else { return };
            left_over.push_back(first);
            if slots.available_permits() < most {
                sleep(TUNING.linger).await;
            }
        }
        let slot = timeout(TUNING.slot_wait, slots.clone().acquire_owned()).await;

        let (batch, routes) = (Batch::take(&mut left_over, &mut queue), routes.clone());
        tokio::spawn(async move {
            let attempt = routes.gateways.attempt(retry_at);
            let unanswered = batch.send_once(&attempt).await;
            drop(slot);
            send_again(unanswered, &routes.retries[attempt.next_gateway()]).await;
        });
    }
}

async fn send_again(mut calls: Vec<PendingCall>, queue: &mpsc::Sender<PendingCall>) {
    calls.sort_by_key(|pending| pending.attempts);
    let (now, jitter) = (Instant::now(), jitter());
    for pending in calls {
        let due = now + backoff(pending.attempts).mul_f64(jitter);
        if Instant::now() < due {
            sleep_until(due).await;
        }
        // The client may have been dropped.
        let _ = queue.send(pending).await;
    }
}

#[derive(Default)]
struct Batch {
    /// The calls that have no reply yet, by ID.
    calls: HashMap<String, PendingCall>,
    bytes: usize,
}

impl Batch {
    /// Takes the oldest calls whose callers still wait. One whose ID is in the batch already is left
    /// over, and does not hold up those behind it.
    fn take(
        left_over: &mut VecDeque<PendingCall>,
        queue: &mut mpsc::Receiver<PendingCall>,
    ) -> Self {
        let (mut batch, mut twins) = (Self::default(), VecDeque::new());
        while twins.len() < TUNING.queued_calls
            && let Some(pending) = left_over.pop_front().or_else(|| queue.try_recv().ok())
        {
            if pending.answer.is_closed() {
                continue;
            } else if batch.calls.contains_key(pending.call.id()) {
                twins.push_back(pending);
                continue;
            }
            batch.bytes += pending.call.bytes();
            let full = batch.calls.len() == TUNING.batch_calls || batch.bytes > TUNING.batch_bytes;
            if full && !batch.calls.is_empty() {
                left_over.push_front(pending);
                break;
            }
            batch.calls.insert(pending.call.id().to_owned(), pending);
        }
        twins.append(left_over);
        *left_over = twins;
        batch
    }

    /// Returns the calls that must be sent again.
    async fn send_once(mut self, attempt: &Attempt<'_>) -> Vec<PendingCall> {
        if self.calls.is_empty() {
            return Vec::new();
        }
        let failure = self.send(attempt).await.err();
        failure.iter().for_each(|failure| attempt.failed(&failure.cause));
        let may_have_arrived = failure.is_none_or(|failure| failure.may_have_arrived);
        let again = |pending: PendingCall| PendingCall {
            in_doubt: pending.in_doubt || may_have_arrived,
            attempts: pending.attempts + 1,
            ..pending
        };
        self.calls.into_values().map(again).collect()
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
                let problem = for_all.problem();
                attempt.postponed(&problem);
                self.calls.values_mut().for_each(|pending| pending.postpone(&problem));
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
            let problem = reply.problem();
            attempt.postponed(&problem);
            self.calls.get_mut(id).into_iter().for_each(|pending| pending.postpone(&problem));
        }
    }
}
