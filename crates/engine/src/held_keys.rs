//! Finds the jobs and the actions that still hold the key of a deleted entity, for a purge.
//!
//! Their records are live state, which must stay until they end. So a purge can only wait for them, or name them.
//!
//! An entity that awaits a continuation has that ID until it is deleted, which proves a deletion. Otherwise the
//! state shows only that an entity does not exist. That counts too, except for the entity that has started a job.
//!
//! An `undo` runs on a deleted entity, and can start more work. So a proven deletion is remembered for later checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::model::action::{self, AWAITED, PENDING, STUCK, State};
use crate::model::job::{self, BROKEN, RECORD};
use crate::model::key::TypeTag;
use crate::model::row::Row;
use crate::run::Catalog;
use crate::{Partition, Selection};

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
}

struct First {
    holders: BTreeSet<Holder>,
    deleted: BTreeSet<(TypeTag, String)>,
}

/// Give it one checkpoint's [holders](Self::holders), and then that checkpoint's [entities](Self::entities).
#[derive(Default)]
pub struct HeldKeys {
    holds: BTreeMap<TypeTag, BTreeMap<String, Vec<Hold>>>,
    stuck: BTreeSet<Holder>,
    /// What the first checkpoint has shown. Any other holders are of later deletions.
    first: Option<First>,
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
    pub fn entities(&self) -> Vec<Selection> {
        self.holds.keys().copied().map(Selection::of_type).collect()
    }

    /// Forgets the keys of the entities that have not been deleted.
    pub fn clear(&mut self, partition: &Partition) {
        for (key, row) in partition.rows() {
            let holds = self.holds.get_mut(&key.tag()).and_then(|it| it.get_mut(key.name()));
            let Some(holds) = holds else { continue };
            let name = (key.tag(), key.name().to_owned());
            let is_deleted = self.first.as_ref().is_some_and(|it| it.deleted.contains(&name));
            let awaited = BTreeSet::from_iter(row.entries(AWAITED).map(|(id, _)| id));
            holds.retain_mut(|Hold { by, is_missed }| {
                let (Holder::Job(id) | Holder::Action(id)) = &*by;
                let is_awaited = awaited.contains(id.as_bytes());
                *is_missed &= !is_awaited;
                *is_missed
                    || !(row.exists() || is_awaited && matches!(by, Holder::Job(_)) && !is_deleted)
            });
        }
    }

    /// Those that hold the keys that are left, and whether each is stuck. It can then take a later checkpoint.
    pub fn take_left(&mut self) -> BTreeMap<Holder, bool> {
        let (holds, stuck) = (std::mem::take(&mut self.holds), std::mem::take(&mut self.stuck));
        let all = || {
            let keys = holds.iter().flat_map(|(tag, keys)| keys.iter().map(move |it| (*tag, it)));
            keys.flat_map(|(tag, (key, holds))| {
                holds.iter().map(move |it| ((tag, key.clone()), it))
            })
        };
        let first = self.first.get_or_insert_with(|| First {
            holders: all().map(|(_, hold)| hold.by.clone()).collect(),
            deleted: all().filter(|(_, hold)| hold.is_missed).map(|(key, _)| key).collect(),
        });
        let left =
            all().filter(|(key, it)| first.holders.contains(&it.by) || first.deleted.contains(key));
        left.map(|(_, hold)| (hold.by.clone(), stuck.contains(&hold.by))).collect()
    }

    fn hold(&mut self, entity: &str, key: &str, by: &Holder, is_awaited: bool) {
        let holds = self.holds.entry(Catalog::tag(entity)).or_default().entry(key.into());
        holds.or_default().push(Hold { by: by.clone(), is_missed: is_awaited });
    }

    /// Takes a job's own entity, or one of its lanes.
    fn add_job(&mut self, name: &str, row: &Row) {
        let by = Holder::Job(name.split('/').next().unwrap_or(name).into());
        for (_, stored) in row.entries(RECORD) {
            let record: job::Record = serde_json::from_slice(stored).expect("an engine stored it");
            self.hold(&record.entity, &record.key, &by, true);
            let is_broken = row.small_value(BROKEN).is_some_and(|it| !it.is_empty());
            self.stuck
                .extend((is_broken && record.progress.is_stuck_if_broken()).then(|| by.clone()));
        }
        if let Some((entity, keys)) = crate::jobs::found_keys(row) {
            keys.into_iter().for_each(|key| self.hold(&entity, key, &by, false));
        }
    }

    fn add_actions(&mut self, row: &Row) {
        for (_, stored) in row.entries(PENDING).chain(row.entries(STUCK)) {
            let record = action::Record::decode(stored);
            let by = Holder::Action(record.id);
            self.hold(&record.entity, &record.key, &by, record.then.or(record.failed).is_some());
            self.stuck.extend((record.state == State::Stuck).then_some(by));
        }
    }
}
