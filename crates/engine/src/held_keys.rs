//! Finds the jobs and the actions that still hold the key of a deleted entity, for a purge.
//!
//! Their records are live state, which must stay until they end. So a purge can only wait for them, or name them.
//!
//! An entity that awaits a continuation has that ID until it is deleted, which proves a deletion. Otherwise the
//! state shows only that an entity does not exist. That counts too, since an `undo` can start work on an entity that is deleted.
//!
//! Timers count only if they are [orphans](crate::actions::continuation), since many entities that never existed keep some for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::jobs::{found_keys, seen_key};
use crate::model::action::{self, AWAITED, PENDING, STUCK, State};
use crate::model::job::{self, BROKEN, RECORD};
use crate::model::key::TypeTag;
use crate::model::row::Row;
use crate::model::schema_history::fields;
use crate::model::timer::{TIMERS, Timer};
use crate::run::Catalog;
use crate::{Partition, SchemaHistory, Selection};

/// A job or an action, by its ID.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    Job(String),
    Action(String),
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Job(id) => write!(f, "the job {id}"),
            Self::Action(id) => write!(f, "the action {id}"),
        }
    }
}

struct Hold {
    by: Holder,
    /// Its entity should await it, and has not been seen to.
    is_missed: bool,
    /// It may yet call that entity, which can then start more work.
    continues: bool,
}

/// An entity's type, and its key [as a lane remembers it](seen_key).
type Name = (TypeTag, Vec<u8>);

/// Give it one checkpoint's [holders](Self::holders), and then that checkpoint's [entities](Self::entities).
#[derive(Default)]
pub struct HeldKeys {
    holds: BTreeMap<Name, Vec<Hold>>,
    stuck: BTreeSet<Holder>,
    /// The entities whose timers count, unless this is the first checkpoint.
    watched: Option<BTreeSet<Name>>,
    /// Those that have orphaned timers.
    orphaned: BTreeSet<Name>,
    /// By type, when the last of those timers is due.
    timers: BTreeMap<TypeTag, u64>,
}

/// Follows the holders of one checkpoint through later ones. Any others are of later deletions.
#[derive(Default)]
pub struct HolderWatch(Option<First>);

struct First {
    holders: BTreeSet<Holder>,
    /// The keys that those, or orphaned timers, can hand on to new work.
    handed_on: BTreeSet<Name>,
}

impl HolderWatch {
    /// What to fill from the next checkpoint.
    pub fn next_keys(&self) -> HeldKeys {
        HeldKeys { watched: self.0.as_ref().map(|it| it.handed_on.clone()), ..HeldKeys::default() }
    }

    /// Those that still hold the keys, and whether each is stuck.
    pub fn left(
        &mut self,
        HeldKeys { holds, stuck, orphaned, .. }: HeldKeys,
        schema: &SchemaHistory,
    ) -> BTreeMap<Holder, bool> {
        // An entity without fields never exists. If it keeps starting work, it must not fail every purge.
        let stateless = schema.types.iter().filter(|it| fields(&it.parts).next().is_none());
        let stateless = BTreeSet::from_iter(stateless.map(|it| Catalog::tag(&it.stored)));
        let hands_on = |((tag, _), hold): &(&Name, &Hold)| {
            hold.continues && (hold.is_missed || !stateless.contains(tag))
        };
        let all = || holds.iter().flat_map(|(name, holds)| holds.iter().map(move |it| (name, it)));
        let first = self.0.get_or_insert_with(|| First {
            holders: all().map(|(_, hold)| hold.by.clone()).collect(),
            handed_on: all().filter(hands_on).map(|it| it.0.clone()).chain(orphaned).collect(),
        });
        let left = all()
            .filter(|(name, it)| first.holders.contains(&it.by) || first.handed_on.contains(name));
        left.map(|(_, hold)| (hold.by.clone(), stuck.contains(&hold.by))).collect()
    }
}

impl HeldKeys {
    /// What [`add`](Self::add) needs.
    pub fn holders() -> [Selection; 2] {
        [job::TAG, action::TAG].map(Selection::of_type)
    }

    pub fn add(&mut self, partition: &Partition) {
        for (key, row) in partition.rows() {
            match key.tag() {
                job::TAG => self.add_job(key.name(), &row),
                action::TAG => self.add_actions(&row),
                _ => {}
            }
        }
    }

    /// What [`clear`](Self::clear) needs.
    pub fn entities(&self, schema: &SchemaHistory) -> Vec<Selection> {
        let names = self.holds.keys().chain(self.watched.iter().flatten());
        let mut tags = BTreeSet::from_iter(names.map(|(tag, _)| *tag));
        if self.watched.is_none() && schema.has_actions() {
            let live = schema.types.iter().filter(|it| it.is_live());
            tags.extend(live.map(|it| Catalog::tag(&it.stored)));
        }
        tags.into_iter().map(Selection::of_type).collect()
    }

    /// Forgets the keys of the entities that have not been deleted, and notes the timers of those that have.
    pub fn clear(&mut self, partition: &Partition) {
        for (key, row) in partition.rows() {
            let name = (key.tag(), seen_key(key.name()).into_owned());
            if self.watched.as_ref().is_none_or(|it| it.contains(&name))
                && !row.exists()
                && row.entries(TIMERS).any(|(_, stored)| Timer::decode(stored).is_orphan())
            {
                self.orphaned.insert(name.clone());
                for (timer, stored) in row.entries(TIMERS) {
                    let last = self.timers.entry(key.tag()).or_default();
                    *last = Timer::decode(stored).due(timer).max(*last);
                }
            }
            let Some(holds) = self.holds.get_mut(&name) else { continue };
            let awaited = BTreeSet::from_iter(row.entries(AWAITED).map(|(id, _)| id));
            holds.retain_mut(
                |Hold { by: Holder::Job(id) | Holder::Action(id), is_missed, .. }| {
                    *is_missed &= !awaited.contains(id.as_bytes());
                    *is_missed || !row.exists()
                },
            );
        }
    }

    /// The types whose deleted entities have timers, and when the last is due, in microseconds since 1970.
    /// A dropped type's timers never run, and a purge erases them.
    pub fn timers(&self, schema: &SchemaHistory) -> BTreeMap<String, u64> {
        let live = schema.types.iter().filter(|it| it.is_live());
        live.filter_map(|it| Some((it.name.clone(), *self.timers.get(&Catalog::tag(&it.stored))?)))
            .collect()
    }

    fn hold(&mut self, entity: &str, key: &[u8], hold: Hold) {
        self.holds.entry((Catalog::tag(entity), key.into())).or_default().push(hold);
    }

    /// Takes a job's own entity, or one of its lanes.
    fn add_job(&mut self, name: &str, row: &Row) {
        let by = Holder::Job(name.split('/').next().unwrap_or(name).into());
        for (_, stored) in row.entries(RECORD) {
            let record: job::Record = serde_json::from_slice(stored).expect("an engine stored it");
            let hold = Hold { by: by.clone(), is_missed: true, continues: record.then.is_some() };
            self.hold(&record.entity, &seen_key(&record.key), hold);
            let is_broken = row.small_value(BROKEN).is_some_and(|it| !it.is_empty());
            self.stuck
                .extend((is_broken && record.progress.is_stuck_if_broken()).then(|| by.clone()));
        }
        if let Some((entity, keys)) = found_keys(row) {
            let hold = || Hold { by: by.clone(), is_missed: false, continues: true };
            keys.iter().for_each(|key| self.hold(&entity, key, hold()));
        }
    }

    fn add_actions(&mut self, row: &Row) {
        for (_, stored) in row.entries(PENDING).chain(row.entries(STUCK)) {
            let record = action::Record::decode(stored);
            let by = Holder::Action(record.id);
            let continues = record.then.or(record.failed).is_some();
            let hold = Hold { by: by.clone(), is_missed: continues, continues };
            self.hold(&record.entity, &seen_key(&record.key), hold);
            self.stuck.extend((record.state == State::Stuck).then_some(by));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FieldId, limits};

    /// What is held in a checkpoint where no entity exists.
    fn refunding(id: &str, then: Option<&str>) -> HeldKeys {
        let record = serde_json::json!({
            "id": id, "arguments": "{}", "started": 0, "entity": "order", "key": "ada", "then": then,
            "state": {"waiting": {"due": 0}}, "attempts": 0, "is_in_doubt": false,
        });
        let (mut held, mut queue) = (HeldKeys::default(), Row::default());
        queue.edit_maps(|it| it.put(PENDING, id.as_bytes(), Some(record.to_string().as_bytes())));
        held.add_actions(&queue);
        held.holds.values_mut().flatten().for_each(|hold| hold.is_missed = false);
        held
    }

    #[test]
    fn a_key_is_followed_to_the_work_that_a_continuation_may_have_started() {
        for (then, left) in [(Some("refunded"), 1), (None, 0)] {
            let (mut watch, schema) = (HolderWatch::default(), SchemaHistory::default());
            assert_eq!(watch.left(refunding("first", then), &schema).len(), 1);
            assert_eq!(watch.left(refunding("second", None), &schema).len(), left);
        }
    }

    #[test]
    fn a_lane_holds_a_key_that_is_too_long_for_its_map() {
        let key = "k".repeat(limits::ENTRY_KEY_BYTES + 1);
        let (mut held, mut lane) = (HeldKeys::default(), Row::default());
        lane.edit_maps(|maps| {
            let call = br#"{"entity": "order", "function": "refund", "arguments": "{}"}"#;
            maps.put(FieldId::named("\0job's call"), b"", Some(call));
            maps.put(FieldId::named("\0seen keys"), &seen_key(&key), Some(b""));
        });
        held.add_job("job-1/7", &lane);
        let left = HolderWatch::default().left(held, &SchemaHistory::default());
        assert_eq!(left, [(Holder::Job("job-1".into()), false)].into());
    }
}
