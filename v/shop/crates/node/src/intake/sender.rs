//! Sends many calls at once, but those of one lane one after another.
//!
//! A call is repeated until it has a final reply, and only then does the next of its lane leave. That
//! holds for each sender by itself, so two senders of the same calls cannot reorder them either.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet, VecDeque};

use anyhow::bail;
use epochwright_client::{Call, Client, Error, Outcome, Problem, Reply};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::tuning::TUNING;

const REUSED: &str = "id_reused";

pub(super) struct Record<T> {
    /// Where it came from.
    pub(super) origin: T,
    pub(super) bytes: usize,
    /// Its ID may have belonged to an earlier record of its lane, or the reverse. So it is refused too if
    /// one of those is answered with `id_reused`.
    pub(super) is_doubtful: bool,
    /// Its lane and its call, or why it has none.
    pub(super) call: Result<(u64, Call), Problem>,
}

/// The epoch in which a record committed, or why it did not.
pub(super) type Verdict = Result<i64, Problem>;

pub(super) type Chunk<T> = anyhow::Result<Vec<Record<T>>>;

pub(super) struct Sender<T> {
    client: Client,
    input: Option<mpsc::Receiver<Chunk<T>>>,
    /// It ended the input, and is returned after the records before it.
    failure: Option<anyhow::Error>,
    /// The records from the oldest that has not been returned, each with its size.
    window: VecDeque<(T, usize, Option<Verdict>)>,
    /// The number of the window's first record.
    first: usize,
    bytes: usize,
    /// For each lane with a call in flight, the calls behind that one.
    lanes: HashMap<u64, VecDeque<(usize, bool, Call)>>,
    /// The lanes in which a call was answered with `id_reused`.
    reused: HashSet<u64>,
    /// A doubtful call that is refused here has no reply.
    in_flight: JoinSet<(usize, u64, Result<Option<Reply>, Error>)>,
}

impl<T: Send + 'static> Sender<T> {
    /// Runs `read` on a thread of its own. It should return once its channel is closed.
    pub(super) fn start(
        client: Client,
        read: impl FnOnce(&mpsc::Sender<Chunk<T>>) -> anyhow::Result<()> + Send + 'static,
    ) -> Self {
        let (chunks, input) = mpsc::channel(4);
        std::thread::spawn(move || {
            // A panic must not look like the end of the input.
            let read = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| read(&chunks)));
            if let Err(error) = read.unwrap_or_else(|_| bail!("reading the input panicked")) {
                chunks.blocking_send(Err(error)).ok();
            }
        });
        Self {
            client,
            input: Some(input),
            failure: None,
            window: VecDeque::new(),
            first: 0,
            bytes: 0,
            lanes: HashMap::new(),
            reused: HashSet::new(),
            in_flight: JoinSet::new(),
        }
    }

    /// The next record in the order of the input, once it is settled. Cancelling it loses nothing.
    pub(super) async fn next(&mut self) -> anyhow::Result<Option<(T, Verdict)>> {
        loop {
            if let Some((origin, bytes, Some(verdict))) =
                self.window.pop_front_if(|(.., verdict)| verdict.is_some())
            {
                (self.first, self.bytes) = (self.first + 1, self.bytes - bytes);
                return Ok(Some((origin, verdict)));
            }
            let has_room = self.window.len() < TUNING.intake.window_records
                && self.bytes < TUNING.intake.window_bytes;
            let is_reading = has_room && self.input.is_some();
            tokio::select! {
                chunk = async { self.input.as_mut()?.recv().await }, if is_reading => match chunk {
                    Some(Ok(records)) => records.into_iter().for_each(|it| self.admit(it)),
                    end => (self.input, self.failure) = (None, end.and_then(Result::err)),
                },
                Some(answered) = self.in_flight.join_next() => {
                    let (number, lane, reply) = answered?;
                    self.settle(number, lane, reply?)?;
                }
                else => return self.failure.take().map_or(Ok(None), Err),
            }
        }
    }

    fn admit(&mut self, Record { origin, bytes, is_doubtful, call }: Record<T>) {
        let number = self.first + self.window.len();
        let refusal = call.map(|(lane, call)| match self.lanes.entry(lane) {
            Entry::Occupied(behind) => behind.into_mut().push_back((number, is_doubtful, call)),
            Entry::Vacant(free) => {
                free.insert(VecDeque::new());
                self.send(number, lane, is_doubtful, call);
            }
        });
        self.window.push_back((origin, bytes, refusal.err().map(Err)));
        self.bytes += bytes;
    }

    fn send(&mut self, number: usize, lane: u64, is_doubtful: bool, call: Call) {
        if is_doubtful && self.reused.contains(&lane) {
            self.in_flight.spawn(async move { (number, lane, Ok(None)) });
            return;
        }
        let client = self.client.clone();
        self.in_flight.spawn(async move {
            loop {
                match client.send(call.clone()).await {
                    Err(Error::Unknown { .. }) => {
                        tokio::time::sleep(TUNING.remote.retry_pause).await
                    }
                    reply => return (number, lane, reply.map(Some)),
                }
            }
        });
    }

    fn settle(&mut self, number: usize, lane: u64, reply: Option<Reply>) -> anyhow::Result<()> {
        let message = "an earlier run may have sent this row, which looks like an earlier one";
        let doubt = || Ok(Err(Problem { code: REUSED.into(), message: message.into() }));
        let verdict = reply.map_or_else(doubt, verdict)?;
        if verdict.as_ref().is_err_and(|it| it.code == REUSED) {
            self.reused.insert(lane);
        }
        self.window[number - self.first].2 = Some(verdict);
        match self.lanes.get_mut(&lane).and_then(VecDeque::pop_front) {
            Some((number, is_doubtful, call)) => self.send(number, lane, is_doubtful, call),
            None => drop(self.lanes.remove(&lane)),
        }
        Ok(())
    }
}

fn verdict(reply: Reply) -> anyhow::Result<Verdict> {
    let problem = reply.error.unwrap_or_default();
    let is_ours = matches!(&*problem.code, "unauthorized" | "forbidden");
    Ok(match reply.outcome {
        Outcome::Committed => Ok(reply.position.iter().flatten().next().map_or(0, |it| *it)),
        // That is no fault of the record's, so it must not be passed over.
        Outcome::Rejected if is_ours => bail!("the cluster refuses this token: {problem}"),
        _ => Err(problem),
    })
}
