//! Sends the calls, and records what came back and when.
//!
//! The load is open-loop: each call is due at a fixed time, however the cluster responds, and its
//! latency is measured from then.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_client::{Call, Client, Error, Outcome, Reply};
use epochwright_local::Interrupt;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::value::RawValue;
use smallvec::SmallVec;
use tokio::task::JoinSet;

use crate::check::{Violation, Violations};
use crate::history::HistoryFile;
use crate::template::{Calls, Line};
use crate::tuning::TUNING;

/// What became of one call. Times are since the start of the load.
pub(crate) struct Record {
    pub(crate) index: u64,
    /// An index into [`Sender::names`].
    pub(crate) name: usize,
    pub(crate) is_read: bool,
    pub(crate) due: Duration,
    pub(crate) sent: Duration,
    pub(crate) answered: Duration,
    pub(crate) answer: Answer,
    /// Whether a duplicate that was sent at the same time got another final reply.
    pub(crate) duplicate_differs: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Answer {
    /// `abort` is the code, if the call aborted. `hash` covers the result or the error.
    Final {
        position: SmallVec<[i64; 2]>,
        hash: u64,
        abort: Option<Box<str>>,
        /// Kept only for a history file.
        result: Option<Box<str>>,
    },
    Rejected(Box<str>),
    Unanswered(Box<str>),
}

impl Answer {
    fn new(reply: Result<Reply, Error>, keeps_result: bool) -> Self {
        let Reply { outcome, result, error, position, .. } = match reply {
            Ok(reply) => reply,
            Err(error) => return Self::Unanswered(error.to_string().into()),
        };
        let problem = error.unwrap_or_default();
        if !matches!(outcome, Outcome::Committed | Outcome::Aborted) {
            return Self::Rejected(problem.to_string().into());
        }
        let is_kept = keeps_result && result.is_some();
        let body: Box<str> = result.map_or_else(|| problem.to_string().into(), Into::into);
        Self::Final {
            position: position.unwrap_or_default().into_iter().collect(),
            hash: xxhash_rust::xxh3::xxh3_64(body.as_bytes()),
            abort: (outcome == Outcome::Aborted).then(|| problem.code.into()),
            result: is_kept.then_some(body),
        }
    }
}

pub(crate) struct Sender {
    client: Client,
    calls: Calls,
    run: String,
    keeps_results: bool,
}

impl Sender {
    pub(crate) fn new(client: Client, calls: Calls, run: &str, keeps_results: bool) -> Self {
        Self { client, calls, run: run.into(), keeps_results }
    }

    pub(crate) fn names(&self) -> Vec<String> {
        self.calls.names.clone()
    }

    pub(crate) fn id(&self, index: u64) -> String {
        format!("{}load-{}-{index}", self.client.id_prefix(), self.run)
    }

    /// Sends one line's calls concurrently, and the next line's when those have all committed.
    pub(crate) async fn set_up(
        &self,
        setup: &Calls,
        mut file: Option<&mut HistoryFile>,
    ) -> anyhow::Result<()> {
        let send = async |line: anyhow::Result<Line>| {
            let line = line?;
            let reply = self.client.send(call(&self.client, &line)?).await;
            let failed = || format!("the setup failed at {}/{}", line.entity, line.key);
            let reply = reply.with_context(failed)?;
            reply.clone().into_result::<Box<RawValue>>().with_context(failed)?;
            anyhow::Ok((line, Answer::new(Ok(reply), true)))
        };
        for stage in setup.stages() {
            let mut sent = stream::iter(stage).map(&send).buffer_unordered(TUNING.untimed_calls);
            while let Some((line, answer)) = sent.try_next().await? {
                file.as_mut().map(|file| file.add(&line, &answer)).transpose()?;
            }
        }
        Ok(())
    }

    pub(crate) fn write(&self, history: &[Record], mut file: HistoryFile) -> anyhow::Result<()> {
        for record in history {
            file.add(&self.calls.draw(record.index)?.0, &record.answer)?;
        }
        Ok(file.finish()?)
    }

    /// Returns when every call has been answered. `is_sending` is dropped when the last one is sent.
    pub(crate) async fn load(
        &self,
        start: Instant,
        rate: u32,
        count: u64,
        interrupt: &Interrupt,
        is_sending: mpsc::Sender<()>,
    ) -> anyhow::Result<Vec<Record>> {
        let (mut running, mut history) = (JoinSet::new(), Vec::new());
        for index in 0..count {
            let due = Duration::from_secs(index) / rate;
            if due > start.elapsed() {
                tokio::time::sleep_until((start + due).into()).await;
            }
            check(interrupt)?;
            let (line, name) = self.calls.draw(index)?;
            let (client, is_read, keeps) = (self.client.clone(), line.read, self.keeps_results);
            let call = call(&self.client, &line)?.with_id(self.id(index));
            let duplicate =
                (!is_read && index % TUNING.duplicate_one_in == 0).then(|| call.clone());
            running.spawn(async move {
                let send =
                    async |call| (Answer::new(client.send(call).await, keeps), start.elapsed());
                let sent = start.elapsed();
                let ((answer, answered), second) =
                    tokio::join!(send(call), async { Some(send(duplicate?).await.0) });
                let duplicate_differs = second.is_some_and(|second| differ(&answer, &second));
                Record { index, name, is_read, due, sent, answered, answer, duplicate_differs }
            });
            while let Some(record) = running.try_join_next() {
                history.push(record?);
            }
        }
        drop(is_sending);
        while let Some(record) = running.join_next().await {
            check(interrupt)?;
            history.push(record?);
        }
        Ok(history)
    }

    /// Sends every call that had a final reply again, and reports those that now get another.
    pub(crate) async fn repeat(
        &self,
        history: &[Record],
        interrupt: &Interrupt,
    ) -> anyhow::Result<Violations> {
        let is_final = |it: &&Record| !it.is_read && matches!(it.answer, Answer::Final { .. });
        let repeats = history.iter().filter(is_final).map(async |record| {
            let call = call(&self.client, &self.calls.draw(record.index)?.0)?
                .with_id(self.id(record.index));
            anyhow::Ok((record, Answer::new(self.client.send(call).await, self.keeps_results)))
        });
        let mut answers = stream::iter(repeats).buffer_unordered(TUNING.untimed_calls);
        let mut violations = Violations::default();
        while let Some((record, again)) = answers.try_next().await? {
            check(interrupt)?;
            let example =
                || format!("{}: {:?}, then {again:?}", self.id(record.index), record.answer);
            if differ(&record.answer, &again) {
                violations.add(Violation::ReplyChanged, example);
            } else if again != record.answer {
                violations.add(Violation::Unanswered, example);
                break;
            }
        }
        Ok(violations)
    }
}

fn differ(first: &Answer, second: &Answer) -> bool {
    first != second && ![first, second].iter().any(|it| matches!(it, Answer::Unanswered(_)))
}

fn call(client: &Client, line: &Line) -> Result<Call, Error> {
    let call = match &line.args {
        Some(arguments) => client.prepare(&line.entity, &line.key, &line.function, arguments),
        None => client.prepare(&line.entity, &line.key, &line.function, &serde_json::Map::new()),
    }?;
    Ok(if line.read { call.into_read() } else { call })
}

fn check(interrupt: &Interrupt) -> anyhow::Result<()> {
    ensure!(!interrupt.comes_within(Duration::ZERO), "interrupted");
    Ok(())
}
