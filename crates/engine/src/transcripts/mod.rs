//! The commit rule step by step, as transcripts. `UPDATE_GOLDENFILES=1` rewrites their output.
//!
//! There are three workers, and an entity is on the one that ends its name: `ada1` is on worker 1.
//! Worker 2 runs the serial lane, or its first sublane.
//!
//! | command | meaning |
//! |---|---|
//! | `set NAME=NUMBER..` | give entities their numbers, in an epoch that is not shown |
//! | `call ID ENTITY FUNCTION [ARGUMENT..]` | add a call to the next epoch's input |
//! | `epoch` | run an epoch, and print what the workers send, except calls and dispositions |
//! | `epoch checks` | the same, and count the visits that owners run |
//! | `replay` | run every epoch again, with entities placed by their first letter, and print their steps |

mod market;

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt::Write;
use std::sync::Arc;

use goldenscript::Command;
use itertools::Itertools;
use market::Market;

use crate::epoch::{closing, dedup, dispatch};
use crate::model::encoding::read_all;
use crate::model::key::KeyRef;
use crate::model::transaction::{Lane, Order};
use crate::run::Catalog;
use crate::state::State;
use crate::step::escrow::{Grant, key_of};
use crate::*;

const PARTITIONS: u16 = 4096;
const WORKERS: u16 = 3;

struct Script {
    cluster: Lockstep,
    writer: BatchWriter,
    /// By ticket.
    ids: Vec<String>,
    /// Of the running epoch's transactions.
    names: BTreeMap<Order, String>,
    log: Vec<(Input, u64)>,
    counts_checks: bool,
}

/// Puts every entity that `text` might name on the worker that `place` makes of that name.
fn cluster(text: &str, place: fn(&[u8]) -> u8) -> Lockstep {
    let application: Arc<dyn Application> = Arc::new(Market::new());
    let (mut placement, mut finder) = (Placement::even(PARTITIONS.into(), WORKERS), State::new());
    finder.join(0, Placement::even(PARTITIONS.into(), PARTITIONS));
    for word in text.split(|c: char| !c.is_alphanumeric()) {
        if let [b'a'..=b'z', .., b'0'..=b'2'] = word.as_bytes() {
            let key = Catalog::new(&*application).entity(FunctionId(0), word.as_bytes());
            placement.owners[usize::from(finder.owner(key.hash()))] = place(word.as_bytes()).into();
        }
    }
    Lockstep::new(&application, &placement, || Box::new(Unmonitored))
}

impl Script {
    fn call(&mut self, id: &str, key: &str, function: &str, arguments: &str) {
        let call = Call { entity: "entity", key, function, arguments: arguments.as_bytes() };
        self.writer.push(&Request { ticket: self.ids.len() as u64, id, action: Action::Run(call) });
        self.ids.push(id.into());
    }

    fn epoch(&mut self) -> String {
        let batch = std::mem::replace(&mut self.writer, BatchWriter::new(GatewayId(0))).finish();
        let shards = vec![vec![Batch::verify(batch.into()).unwrap()]];
        let (mut input, mut sent) = (Input { shards, ..Input::default() }, Vec::new());
        let reports = self.cluster.run_watched(&input, |_, outbox| {
            sent.extend(
                outbox.map(|outbox| (outbox.message_batches.clone(), outbox.summary.clone())),
            );
        });
        let (mut text, steps) = (String::new(), sent.len() / usize::from(WORKERS));
        for (step, outboxes) in (1..).zip(sent.chunks(WORKERS.into())) {
            let mut lines = Vec::new();
            for (from, (message_batches, summary)) in outboxes.iter().enumerate() {
                let activity = match step {
                    1 => self.dispatched(message_batches),
                    _ if step == steps => self.offered(message_batches),
                    _ => self.activity(message_batches, summary),
                };
                lines.extend(
                    activity
                        .into_iter()
                        .chain(escrow_lines(summary, step == steps))
                        .map(|activity| format!("w{from} {activity}")),
                );
            }
            lines.extend(lines.is_empty().then(|| "-".into()));
            writeln!(text, "step {step}: {}", lines.join("\n        ")).unwrap();
        }
        let replies =
            reports.iter().flat_map(|it| &it.replies).flat_map(|it| Reply::read_all(&it.1));
        let replies = replies.map(Result::unwrap).map(|Reply { ticket, answer }| match answer {
            Answer::Committed { position, result } => {
                (position, ticket, str::from_utf8(result).unwrap())
            }
            Answer::Aborted { position, code, .. } => (position, ticket, code),
            Answer::IdReused => (Position::after(0), ticket, "the ID was used before"),
            other => panic!("{other:?}"),
        });
        for (_, ticket, reply) in replies.sorted() {
            writeln!(text, "reply {}: {reply}", self.ids[ticket as usize]).unwrap();
        }
        if self.counts_checks {
            let checks = reports.iter().map(|report| report.stats.checks);
            writeln!(text, "visits run by each owner: {}", checks.format(", ")).unwrap();
        }
        input.replay = Some(reports[0].plan.clone());
        self.log.push((input, reports[0].digest));
        text
    }

    fn dispatched(&mut self, message_batches: &[PeerBatch]) -> Vec<String> {
        let mut lines = Vec::new();
        for (to, message) in addressed(message_batches) {
            match message {
                dispatch::Message::Transaction(packed) => {
                    let is_it =
                        |id: &&String| RequestHash::of(&Secret::PUBLIC, id) == packed.request;
                    self.names.insert(packed.order, self.ids.iter().find(is_it).unwrap().clone());
                }
                dispatch::Message::Copy(copy) => {
                    lines.push(format!("copies {} to w{to}", name(copy.key)))
                }
                dispatch::Message::Forecast(forecast) => {
                    lines.push(format!("forecasts {} for w{to}", name(forecast.key)))
                }
                dispatch::Message::Arrival(_) | dispatch::Message::InSerialLane(_) => {}
            }
        }
        lines
    }

    fn activity(&self, message_batches: &[PeerBatch], summary: &StepSummary) -> Vec<String> {
        use commit::Message;
        let cancelled =
            summary.cancelled.iter().map(|it| format!("cancels a repeat of {}", self.names[it]));
        let messages = addressed(message_batches).filter_map(|(to, message)| match message {
            Message::Visit(it) => {
                Some(format!("{} visits {}", self.names[&it.header.order], name(it.key)))
            }
            Message::Group(it) => {
                let names = it.headers().map(|header| &self.names[&header.order]);
                Some(format!("sends {} a group: {}", name(it.key()), names.format(", ")))
            }
            Message::Fetch(_, run::CopyRequest { key, .. }) | Message::Peek(_, key, _) => {
                Some(format!("asks for {}", name(key)))
            }
            Message::Copy(copy) => Some(format!("copies {} to w{to}", name(copy.key))),
            Message::Return(key, _) => Some(format!("returns {}", name(key))),
            Message::Await(key, _) => Some(format!("waits for the values of {}", name(key))),
            Message::Probe(it) => Some(format!("probes {}", name(it.key))),
            Message::Aborted(..)
            | Message::WouldAbort(_)
            | Message::Unfinished(_)
            | Message::Offer(_)
            | Message::Requests(_) => None,
        });
        let failures = summary.failures.iter();
        let failures =
            failures.map(|it| format!("announces {}: {:?}", self.names[&it.order], it.cause));
        let late_failures = summary
            .late_failures
            .iter()
            .map(|it| format!("reports late failures of {}", Market::name(*it)));
        cancelled.chain(messages).chain(failures).chain(late_failures).collect()
    }

    fn offered(&self, message_batches: &[PeerBatch]) -> Vec<String> {
        let mut offers = message_batches.to_vec();
        commit::keep_offers(&mut offers);
        let deferred = addressed(&offers).filter_map(|(_, message)| match message {
            closing::Message::Disposition(order, dedup::Disposition::Deferred(lane, _)) => {
                Some((order, lane))
            }
            _ => None,
        });
        let line = |(order, lane)| {
            let place = if lane == Lane::Serial { " to the serial lane" } else { "" };
            format!("defers {}{place}", self.names[&order])
        };
        deferred.sorted().map(line).collect()
    }
}

fn escrow_lines(summary: &StepSummary, is_last_step: bool) -> impl Iterator<Item = String> {
    let grants = summary.grants.iter().map(|Grant { entity, share, .. }| {
        format!("lets each worker add {} to {}", share[0].up, name(key_of(entity)))
    });
    let totals =
        summary.totals.0.iter().filter(move |_| is_last_step).flat_map(|(entity, total)| {
            total
                .amounts
                .iter()
                .map(|it| format!("has added {} to {}", it.up, name(key_of(entity))))
        });
    grants.chain(totals)
}

fn addressed<'a, M: serde::Deserialize<'a>>(
    message_batches: &'a [PeerBatch],
) -> impl Iterator<Item = (usize, M)> {
    message_batches.iter().flat_map(|(to, batch)| read_all(batch).map(|it| (usize::from(*to), it)))
}

fn name(key: KeyRef) -> String {
    key.to_key().name().into()
}

/// A script, with its text.
struct Runner(Script, String);

impl goldenscript::Runner for Runner {
    fn run(&mut self, command: &Command) -> Result<String, Box<dyn Error>> {
        let Self(script, text) = self;
        let words = Vec::from_iter(command.args.iter().map(|argument| argument.value.as_str()));
        Ok(match (command.name.as_str(), &words[..]) {
            ("set", _) => {
                for argument in &command.args {
                    let key = argument.key.as_deref().ok_or("write NAME=NUMBER")?;
                    script.call(&format!("set {key}"), key, "credit", &argument.value);
                }
                script.epoch();
                String::new()
            }
            ("call", [id, key, function, arguments @ ..]) => {
                script.call(id, key, function, &arguments.join(" "));
                String::new()
            }
            ("epoch", [] | ["checks"]) => {
                script.counts_checks = !words.is_empty();
                script.epoch()
            }
            ("eager", []) => {
                let retention = crate::Retention { is_eager_to_grant: true, ..Default::default() };
                script.cluster.engines.iter_mut().for_each(|engine| engine.retain(retention));
                String::new()
            }
            ("replay", []) => {
                let mut others = cluster(text, |name| name[0] % 3);
                let steps = script.log.iter().map(|(input, digest)| {
                    let report = &others.run(input)[0];
                    assert_eq!(report.digest, *digest);
                    report.stats.steps
                });
                format!("steps: {}", steps.format(", "))
            }
            _ => return Err(format!("unknown command {}", command.name).into()),
        })
    }
}

macro_rules! transcripts {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            let path = concat!("tests/transcripts/", stringify!($name));
            let text = std::fs::read_to_string(path).unwrap();
            let (cluster, writer) = (cluster(&text, |name| name[name.len() - 1] - b'0'), BatchWriter::new(GatewayId(0)));
            let (ids, names, log, counts_checks) = Default::default();
            goldenscript::run(&mut Runner(Script { cluster, writer, ids, names, log, counts_checks }, text), path).unwrap();
        }
    )*};
}

transcripts! {
    sale
    repair
    repeat
    reused_id
    chain
    conflict
    sublanes
    late_failure
    cascade
    last_pass
    moving_keys
    additions
    escrow
    shared_read
}
