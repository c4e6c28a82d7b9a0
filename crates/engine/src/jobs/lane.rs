//! A lane: the entity that holds the timers for a share of a job's keys.
//!
//! A timer runs on the worker that has its entity, so lanes spread a job over the workers. A key always goes
//! to the same lane, which remembers it until the job is over. So an entity is called once, even if the
//! source lists it twice, or it moves ahead of the job's place in the source.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::JobFunction::{Fill, Sweep};
use super::functions::{field, text_field};
use crate::actions::layer::{Layer, json, read};
use crate::actions::store::{entry, first};
use crate::model::failed_timer::{Error, Report, TOPIC, Target};
use crate::model::job::{ABORTED, BROKEN, COMMITTED, ERROR, JobCall, decode_count};
use crate::model::row::Row;
use crate::model::timer::TIMERS;
use crate::{FieldId, Invocation, Scope, Stop, limits};

/// Jobs that are stored depend on this number.
const LANES: u64 = 128;
/// With the longest keys, a batch still fits in an entry, and one fill's batches in a range.
const BATCH_KEYS: usize = 100;
const FILL_BATCHES: u32 = 8;
const SWEEP_KEYS: u32 = 500;

/// A map with one entry: the [`JobCall`], under the empty key.
const CALL: FieldId = FieldId::named("\0job's call");
/// Batches of keys that have no timer yet.
const INBOX: FieldId = FieldId::named("\0new keys");
const SEEN: FieldId = FieldId::named("\0seen keys");
const REPEATED: FieldId = FieldId::named("\0repeated keys");

pub(super) fn lane_of(key: &str) -> u8 {
    (xxh3_64(key.as_bytes()) % LANES) as u8
}

pub(super) fn lane_key(job: &str, lane: u8) -> String {
    format!("{job}/{lane}")
}

/// An entity's key may be too long for a map. Its hash then stands for it, after a byte that no text has.
pub(crate) fn seen_key(key: &str) -> Cow<'_, [u8]> {
    if key.len() <= limits::ENTRY_KEY_BYTES {
        return key.as_bytes().into();
    }
    [&[0xff][..], blake3::hash(key.as_bytes()).as_bytes()].concat().into()
}

/// The type that a lane calls, and the [`seen_key`] of each key that it holds.
pub(crate) fn found_keys(lane: &Row) -> Option<(String, Vec<Cow<'_, [u8]>>)> {
    let call: JobCall = read(lane.entries(CALL).next()?.1).ok()?;
    let decode = |(_, batch)| postcard::from_bytes::<Vec<&str>>(batch).expect("`take` wrote it");
    let seen = lane.entries(SEEN).map(|(key, _)| key.into());
    let keys = lane.entries(INBOX).flat_map(decode).map(seen_key).chain(seen);
    Some((call.entity, keys.filter(|key| !key.is_empty()).collect()))
}

#[derive(Serialize, Deserialize)]
pub(super) struct Handed {
    /// Only the first time.
    pub(super) call: Option<JobCall>,
    /// How many keys the job has handed out before these.
    pub(super) first: u64,
    pub(super) keys: Vec<String>,
}

/// The committed calls, the aborted ones, the repeated keys, the last abort, and whether a fill has aborted.
#[derive(Serialize, Deserialize)]
pub(super) struct LaneReport(
    pub(super) u64,
    pub(super) u64,
    pub(super) u64,
    pub(super) Option<String>,
    pub(super) bool,
);

pub(super) struct Lane<'a> {
    pub(super) layer: &'a Layer,
    pub(super) scope: &'a mut dyn Scope,
    pub(super) key: &'a str,
}

impl Lane<'_> {
    /// Leaves the work for each key to a transaction of its own, so that a step stays short.
    pub(super) fn take(self, Handed { call, first, keys }: Handed) -> Result<(), Stop> {
        if let Some(call) = call {
            self.scope.put_entry(CALL, b"", Some(&json(&call)))?;
        }
        for (number, batch) in (first..).zip(keys.chunks(BATCH_KEYS)) {
            let batch = postcard::to_stdvec(batch).expect("a vector takes any write");
            self.scope.put_entry(INBOX, &number.to_be_bytes(), Some(&batch))?;
        }
        self.scope.write(BROKEN, b"");
        Fill.schedule((&*self.layer.inner, self.scope), self.key, 0)
    }

    pub(super) fn fill(mut self) -> Result<(), Stop> {
        let call: JobCall = read(&entry(self.scope, CALL, "")?.unwrap_or_default())?;
        let function = self.layer.function(&call.entity, &call.function)?;
        let batches = first(self.scope, INBOX, b"", FILL_BATCHES)?;
        for (number, batch) in batches.iter() {
            self.scope.put_entry(INBOX, number, None)?;
            for key in postcard::from_bytes::<Vec<&str>>(batch).expect("`take` wrote it") {
                let seen = seen_key(key);
                if entry(self.scope, SEEN, &seen)?.is_some() {
                    self.add_one(REPEATED)?;
                    continue;
                }
                self.scope.put_entry(SEEN, &seen, Some(b""))?;
                if key.is_empty() {
                    self.refuse_empty_key(&call)?;
                    continue;
                }
                let arguments = call.arguments.as_bytes();
                let call = Invocation { function, key, arguments, result_used: false };
                self.scope.schedule(None, 0, call)?;
            }
        }
        if batches.len() < FILL_BATCHES as usize {
            return Ok(());
        }
        Fill.schedule((&*self.layer.inner, self.scope), self.key, 0)
    }

    /// No timer can have that key, so this does what the timer's abort would.
    fn refuse_empty_key(&mut self, call: &JobCall) -> Result<(), Stop> {
        let (code, message) = ("bad_key", "no entity has the empty key");
        let report = Report {
            function: &call.function,
            target: Some(Target { entity: Some(self.layer.type_name(&call.entity)), key: "" }),
            args: serde_json::from_str(&call.arguments).ok().filter(|_| call.arguments != "{}"),
            error: Error { code, message },
        };
        self.scope.emit(TOPIC, &json(&report));
        self.scope.write(ERROR, format!("{code}: {message}").as_bytes());
        self.add_one(ABORTED)
    }

    fn count(&mut self, counter: FieldId) -> Result<u64, Stop> {
        field(self.scope, counter).map(decode_count)
    }

    fn add_one(&mut self, counter: FieldId) -> Result<(), Stop> {
        self.count(counter).map(|count| self.scope.write(counter, &(count + 1).to_le_bytes()))
    }

    pub(super) fn counts(mut self) -> Result<LaneReport, Stop> {
        Ok(LaneReport(
            self.count(COMMITTED)?,
            self.count(ABORTED)?,
            self.count(REPEATED)?,
            text_field(self.scope, ERROR)?,
            text_field(self.scope, BROKEN)?.is_some(),
        ))
    }

    /// Cancels the calls that have not run, and the next fill.
    pub(super) fn halt(self) -> Result<(), Stop> {
        self.scope.clear_entries(TIMERS)
    }

    /// Deletes the lane, a part at a time.
    pub(super) fn sweep(self) -> Result<(), Stop> {
        let seen = first(self.scope, SEEN, b"", SWEEP_KEYS)?;
        if seen.len() < SWEEP_KEYS as usize {
            self.scope.delete();
            return Ok(());
        }
        seen.iter().try_for_each(|(key, _)| self.scope.put_entry(SEEN, key, None))?;
        Sweep.schedule((&*self.layer.inner, self.scope), self.key, 0)
    }
}
