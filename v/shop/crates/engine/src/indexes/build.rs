//! Building an index while calls go on. Dropping one is the same work, in which no entity has an entry.
//!
//! 1. Each shard *sweeps* itself empty, since a version without the index may have left wrong entries.
//! 2. Then each of a few *lanes* *walks* through its share of the partitions, and has their entities insert
//!    their entries. No function can list a partition, so the engine [supplies](Walk::supply) each page of keys.
//!
//! Calls keep the index from the version's first epoch. So an entity that a walk misses, because it is new,
//! has inserted its own entry after the sweep. Every step is a timer, and so runs exactly once.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::CATALOG;
use super::catalog::{READY, Record, ready_field};
use super::definition::{Index, IndexId, SHARDS};
use super::functions::{Builtin, Indexes};
use super::shard;
use crate::model::key::TypeTag;
use crate::model::timer::Timer;
use crate::{FieldId, PartitionId, Scope, Stop};

const LANES: u32 = 32;
/// A step does little, so that it holds up no epoch. It begins smaller still, until the engine knows its cost.
const FIRST_STEP: u32 = 2;
const SWEPT_AT_ONCE: u32 = 512;
const WALKED_AT_ONCE: u32 = 128;
/// A page also ends once its entities have this many bytes of large values, which the step may have to read.
const WALKED_BYTES: usize = 4 << 20;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Build {
    pub(super) index: IndexId,
    /// The stored name of the type.
    pub(super) entity: String,
    pub(super) number: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sweep {
    build: Build,
    limit: u32,
}

/// One step of a lane. It runs on an entity that lies in the partition.
#[derive(Serialize, Deserialize)]
pub(crate) struct Walk {
    build: Build,
    pub(crate) partition: PartitionId,
    /// The last key that it has done there.
    pub(crate) after: String,
    pub(crate) limit: u32,
    /// These two are supplied. Without a next step, the lane has finished.
    keys: Vec<String>,
    next: Option<Next>,
}

#[derive(Serialize, Deserialize)]
enum Next {
    Here,
    /// A partition, and the key of an entity there.
    At(PartitionId, String),
}

/// Whether this timer of the built-in type needs a page of keys.
pub(crate) fn is_walk(timer: &Timer) -> bool {
    timer.function == Builtin::Walk.name()
}

impl Build {
    pub(super) const PARTS: u32 = SHARDS as u32 + LANES;

    /// Runs on the catalog, as an operator's request.
    pub(super) fn again(
        indexes: &Indexes,
        scope: &mut dyn Scope,
        index: &Index,
    ) -> Result<(), Stop> {
        let mut record = Record::get(scope, index.id)?.ok_or_else(Stop::needs_index)?;
        record.restart();
        record.put(scope)?;
        scope.erase(ready_field(index.id));
        indexes.soon(scope, &index.id.to_string(), (Builtin::Begin, CATALOG), &record.build)
    }

    /// Runs on the catalog.
    pub(super) fn begin(self, indexes: &Indexes, scope: &mut dyn Scope) -> Result<(), Stop> {
        let (index, sweep) = (self.index, Sweep { build: self, limit: FIRST_STEP });
        (0..SHARDS).try_for_each(|at| {
            indexes.tell(scope, Builtin::PlanSweep, &index.shard_key(at), &sweep)
        })
    }

    /// Runs on the catalog, once for each shard and then once for each lane.
    pub(super) fn finish_part(self, indexes: &Indexes, scope: &mut dyn Scope) -> Result<(), Stop> {
        let Some(mut record) = Record::get(scope, self.index)?.filter(|it| it.build == self) else {
            return Ok(());
        };
        record.parts_left -= 1;
        if record.parts_left == LANES {
            for lane in 0..LANES {
                let walk = Walk::of(self.clone(), lane, FIRST_STEP);
                indexes.tell(scope, Builtin::PlanWalk, &walker_key(lane), &walk)?;
            }
        }
        if record.parts_left == 0 && record.is_declared {
            scope.write(ready_field(self.index), READY);
        }
        record.put(scope)
    }
}

impl Sweep {
    /// The timer replaces that of an earlier build, which must not go on removing entries.
    pub(super) fn plan(
        &self,
        indexes: &Indexes,
        scope: &mut dyn Scope,
        key: &str,
    ) -> Result<(), Stop> {
        indexes.soon(scope, "sweep", (Builtin::Sweep, key), self)
    }

    pub(super) fn run(
        self,
        indexes: &Indexes,
        scope: &mut dyn Scope,
        key: &str,
    ) -> Result<(), Stop> {
        if shard::remove_some(scope, self.limit)? {
            return indexes.tell(scope, Builtin::FinishPart, CATALOG, &self.build);
        }
        // It goes on growing slowly, so that it overtakes calls that fill the shard.
        let limit = (self.limit * 4).min(SWEPT_AT_ONCE).max(self.limit + 1);
        Self { limit: limit.min(crate::limits::RANGE_ENTRIES / 4), ..self }
            .plan(indexes, scope, key)
    }
}

fn walker_key(number: u32) -> String {
    format!("walk/{number}")
}

impl Walk {
    fn of(build: Build, partition: PartitionId, limit: u32) -> Self {
        Self { build, partition, after: String::new(), limit, keys: Vec::new(), next: None }
    }

    pub(crate) fn decode(timer: &Timer) -> Self {
        serde_json::from_slice(timer.arguments).expect("an engine set this timer")
    }

    pub(crate) fn tag(&self) -> TypeTag {
        FieldId::named(&self.build.entity).0.to_le_bytes()
    }

    /// The arguments with which the step runs. `found` has the partition's next `limit` keys, each with the
    /// bytes of its large values. It is `None` if the step's entity lies in another, as a lane's first may.
    pub(crate) fn supply(
        mut self,
        found: Option<BTreeMap<String, usize>>,
        partitions: u32,
        partition_of: impl Fn(&str) -> PartitionId,
    ) -> Vec<u8> {
        let onward = self.partition + if found.is_some() { LANES } else { 0 };
        let mut bytes = 0;
        for (key, value_bytes) in found.unwrap_or_default() {
            self.keys.push(key);
            bytes += value_bytes;
            if bytes > WALKED_BYTES {
                break;
            }
        }
        if bytes > WALKED_BYTES || self.keys.len() == self.limit as usize {
            self.next = Some(Next::Here);
        } else if onward < partitions {
            let key = (0..).map(walker_key).find(|key| partition_of(key) == onward);
            self.next = key.map(|key| Next::At(onward, key));
        }
        serde_json::to_vec(&self).expect("a vector takes any write")
    }

    pub(super) fn plan(
        &self,
        indexes: &Indexes,
        scope: &mut dyn Scope,
        key: &str,
    ) -> Result<(), Stop> {
        let name = format!("{}/{}/{}", self.build.index, self.build.number, self.partition);
        indexes.soon(scope, &name, (Builtin::Walk, key), self)
    }

    pub(super) fn run(
        mut self,
        indexes: &Indexes,
        scope: &mut dyn Scope,
        key: &str,
    ) -> Result<(), Stop> {
        self.keys.iter().try_for_each(|key| indexes.refresh(scope, &self.build, key))?;
        match self.next {
            Some(Next::Here) => {
                let walk = Self::of(self.build, self.partition, WALKED_AT_ONCE.min(self.limit * 4));
                let after = self.keys.pop().expect("a full page");
                Self { after, ..walk }.plan(indexes, scope, key)
            }
            Some(Next::At(partition, key)) => indexes.tell(
                scope,
                Builtin::PlanWalk,
                &key,
                &Self::of(self.build, partition, self.limit),
            ),
            None => indexes.tell(scope, Builtin::FinishPart, CATALOG, &self.build),
        }
    }
}
