//! Sends many calls at once, but those of one lane one after another.
//!
//! A call is repeated until it has a final reply, and only then does the next of its lane leave. That
//! holds for each sender by itself, so two senders of the same calls cannot reorder them either.
//! Of two calls with one ID the first must win, so the input pauses at the second if that is of another lane.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use anyhow::bail;
use epochwright_client::{Call, Client, Error, Outcome, Problem, Reply};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::tuning::TUNING;

pub(super) const REUSED: &str = "id_reused";

pub(super) struct Record<T> {
    /// Where it came from.
    pub(super) origin: T,
    pub(super) bytes: usize,
    /// Its lane and its call, or why it has none.
    pub(super) call: Result<(u64, Call), Problem>,
}

/// The epoch in which a record committed, or why it did not.
pub(super) type Verdict = Result<i64, Refusal>;

#[derive(Debug)]
pub(super) struct Refusal {
    pub(super) problem: Problem,
    /// The request's ID, if the application aborted it.
    pub(super) aborted_request: Option<String>,
}

pub(super) type Chunk<T> = anyhow::Result<Vec<Record<T>>>;

pub(super) struct Sender<T> {
    client: Client,
    input: Option<mpsc::Receiver<Chunk<T>>>,
    /// It ended the input, and is returned after the records before it.
    failure: Option<anyhow::Error>,
    /// Records that have been read, and are not in the window yet.
    unadmitted: VecDeque<Record<T>>,
    /// For the hash of each ID that has calls without a reply, their lane and the last one's number.
    open_ids: HashMap<u64, (u64, usize)>,
    /// The records from the oldest that has not been returned, each with its size.
    window: VecDeque<(T, usize, Option<Verdict>)>,
    /// The number of the window's first record.
    first: usize,
    bytes: usize,
    /// For each lane with a call in flight, the calls behind that one.
    lanes: HashMap<u64, VecDeque<(usize, Call)>>,
    /// Whether the command names the function. Otherwise each record does.
    has_one_function: bool,
    /// See [`Self::stop_for_sound_records`].
    is_sound: Box<dyn Fn(&T) -> bool>,
    /// Each with its number, its lane and the hash of its ID.
    in_flight: JoinSet<(usize, u64, u64, Result<Reply, Error>)>,
}

impl<T: Send + 'static> Sender<T> {
    /// Runs `read` on a thread of its own. It should return once its channel is closed.
    pub(super) fn start(
        client: Client,
        has_one_function: bool,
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
            unadmitted: VecDeque::new(),
            open_ids: HashMap::new(),
            window: VecDeque::new(),
            first: 0,
            bytes: 0,
            lanes: HashMap::new(),
            has_one_function,
            is_sound: Box::new(|_| false),
            in_flight: JoinSet::new(),
        }
    }

    /// Fails where the cluster rejects the function or the arguments of a record that `is_sound`. The
    /// cluster then runs another version, and may well take that record after an upgrade.
    #[cfg(feature = "kafka")]
    pub(super) fn stop_for_sound_records(&mut self, is_sound: impl Fn(&T) -> bool + 'static) {
        self.is_sound = Box::new(is_sound);
    }

    /// The next record in the order of the input, once it is settled. Cancelling it loses nothing.
    pub(super) async fn next(&mut self) -> anyhow::Result<Option<(T, Verdict)>> {
        loop {
            while self.unadmitted.front().is_some_and(|it| !self.would_race(it)) {
                let record = self.unadmitted.pop_front().expect("it has a front");
                self.admit(record);
            }
            if let Some((origin, bytes, Some(verdict))) =
                self.window.pop_front_if(|(.., verdict)| verdict.is_some())
            {
                (self.first, self.bytes) = (self.first + 1, self.bytes - bytes);
                return Ok(Some((origin, verdict)));
            }
            let has_room = self.window.len() < TUNING.intake.window_records
                && self.bytes < TUNING.intake.window_bytes;
            let is_reading = has_room && self.unadmitted.is_empty() && self.input.is_some();
            tokio::select! {
                chunk = async { self.input.as_mut()?.recv().await }, if is_reading => match chunk {
                    Some(Ok(records)) => self.unadmitted = records.into(),
                    end => (self.input, self.failure) = (None, end.and_then(Result::err)),
                },
                Some(answered) = self.in_flight.join_next() => {
                    let (number, lane, id, reply) = answered?;
                    if self.open_ids.get(&id) == Some(&(lane, number)) {
                        self.open_ids.remove(&id);
                    }
                    self.settle(number, lane, reply?)?;
                }
                else => return self.failure.take().map_or(Ok(None), Err),
            }
        }
    }

    fn would_race(&self, record: &Record<T>) -> bool {
        let Ok((lane, call)) = &record.call else { return false };
        self.open_ids.get(&id_hash(call)).is_some_and(|(other, _)| other != lane)
    }

    fn admit(&mut self, Record { origin, bytes, call }: Record<T>) {
        let number = self.first + self.window.len();
        if let Ok((lane, call)) = &call {
            self.open_ids.insert(id_hash(call), (*lane, number));
        }
        let refusal = call.map(|(lane, call)| match self.lanes.entry(lane) {
            Entry::Occupied(behind) => behind.into_mut().push_back((number, call)),
            Entry::Vacant(free) => {
                free.insert(VecDeque::new());
                self.send(number, lane, call);
            }
        });
        self.window.push_back((
            origin,
            bytes,
            refusal.err().map(|problem| Err(Refusal { problem, aborted_request: None })),
        ));
        self.bytes += bytes;
    }

    fn send(&mut self, number: usize, lane: u64, call: Call) {
        let client = self.client.clone();
        self.in_flight.spawn(async move {
            (number, lane, id_hash(&call), patiently(|| client.send(call.clone())).await)
        });
    }

    fn settle(&mut self, number: usize, lane: u64, reply: Reply) -> anyhow::Result<()> {
        let at = number - self.first;
        self.window[at].2 = Some(self.verdict(&self.window[at].0, reply)?);
        match self.lanes.get_mut(&lane).and_then(VecDeque::pop_front) {
            Some((number, call)) => self.send(number, lane, call),
            None => drop(self.lanes.remove(&lane)),
        }
        Ok(())
    }

    fn verdict(&self, origin: &T, reply: Reply) -> anyhow::Result<Verdict> {
        let problem = reply.error.unwrap_or_default();
        let is_ours = problem.code == "unauthorized"
            || (problem.code == "forbidden" && self.has_one_function);
        Ok(match reply.outcome {
            Outcome::Committed => Ok(reply.position.iter().flatten().next().map_or(0, |it| *it)),
            // That is no fault of the record's, so it must not be passed over.
            Outcome::Rejected if is_ours => bail!("the cluster refuses this token: {problem}"),
            Outcome::Rejected if problem.code == "unknown_function" && self.has_one_function => {
                bail!("the cluster runs a version without this --function: {problem}")
            }
            Outcome::Rejected if depends_on_version(&problem) && (self.is_sound)(origin) => {
                bail!("the cluster runs another version, which cannot take a record: {problem}")
            }
            Outcome::Rejected if problem.code == "not_found" => {
                bail!("check --gateways: {problem}")
            }
            Outcome::Aborted => Err(Refusal { problem, aborted_request: reply.id }),
            _ => Err(Refusal { problem, aborted_request: None }),
        })
    }
}

fn depends_on_version(Problem { code, message }: &Problem) -> bool {
    code == "unknown_function" || (code == "bad_request" && message.starts_with("wrong arguments"))
}

fn id_hash(call: &Call) -> u64 {
    xxhash_rust::xxh3::xxh3_64(call.id().as_bytes())
}

/// Asks until the cluster has answered, however long it is down.
pub(super) async fn patiently<T, F>(ask: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match ask().await {
            Err(Error::Unknown { .. }) => {}
            Err(error @ Error::Unreachable(_)) => eprintln!("Still trying: {error}."),
            answer => return answer,
        }
        tokio::time::sleep(TUNING.remote.retry_pause).await;
    }
}

pub(super) fn is_reused(reply: &Reply) -> bool {
    reply.outcome == Outcome::Rejected && reply.error.as_ref().is_some_and(|it| it.code == REUSED)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn an_unreachable_cluster_is_asked_again() {
        let is_up = Cell::new(false);
        let ask =
            || async { is_up.replace(true).then_some(7).ok_or(Error::Unreachable("down".into())) };
        assert_eq!(patiently(ask).await, Ok(7));
    }

    #[tokio::test]
    async fn only_what_another_version_could_take_stops_for_a_sound_record() {
        let client = Client::new(["http://127.0.0.1:1"]).unwrap();
        let mut sender = Sender::<bool>::start(client, false, |_| Ok(()));
        sender.is_sound = Box::new(|is_sound| *is_sound);
        for (outcome, code, message, stops) in [
            ("rejected", "unknown_function", "", true),
            ("rejected", "bad_request", "wrong arguments for wallet.deposit", true),
            ("rejected", "bad_request", "a key must not be empty", false),
            ("aborted", "unknown_function", "", false),
        ] {
            let error = serde_json::json!({"code": code, "message": message});
            let reply = format!(r#"{{"id":"a","outcome":"{outcome}","error":{error}}}"#);
            let verdict =
                |is_sound| sender.verdict(&is_sound, serde_json::from_str(&reply).unwrap());
            assert_eq!([true, false].map(|it| verdict(it).is_err()), [stops, false], "{reply}");
        }
    }

    #[tokio::test]
    async fn a_forbidden_function_is_the_fault_of_whoever_named_it() {
        let verdict = |code: &str, has_one_function| {
            let client = Client::new(["http://127.0.0.1:1"]).unwrap();
            let error = serde_json::json!({"code": code, "message": ""});
            let reply = format!(r#"{{"id":"a","outcome":"rejected","error":{error}}}"#);
            Sender::<()>::start(client, has_one_function, |_| Ok(()))
                .verdict(&(), serde_json::from_str(&reply).unwrap())
        };
        assert_eq!(verdict("forbidden", false).unwrap().unwrap_err().problem.code, "forbidden");
        assert!(verdict("forbidden", true).is_err());
        assert!(verdict("unknown_function", false).is_ok());
        assert!(verdict("unknown_function", true).is_err());
        assert!(verdict("not_found", false).is_err());
    }
}
