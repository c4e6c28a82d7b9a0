//! Which of its entities a worker puts [in escrow](super::escrow).
//!
//! That choice affects only speed. Each grant is made from the row as its epoch finds it, so what
//! is remembered here may be out of date, as it is after a rollback or a move.

use crate::IntegerField;
use crate::model::encoding::append;
use crate::model::key::{EntityKey, KeyMap};
use crate::state::State;
use crate::step::escrow::{Bounds, Grant};
use crate::tuning::TUNING;

#[derive(Default)]
pub(crate) struct Grantor {
    /// The hot entities that the last epoch only added to.
    candidates: KeyMap<Candidate>,
    /// See [`Retention::is_eager_to_grant`](crate::Retention::is_eager_to_grant).
    pub(crate) is_eager: bool,
}

#[derive(Clone, Default)]
struct Candidate {
    /// How many epochs in a row were like that.
    epochs: u32,
    /// The most that other workers added in any of them.
    demand: Vec<Bounds>,
}

impl Grantor {
    /// Takes the hot entities that an epoch has only added to, each with other workers' amounts.
    pub(super) fn end_epoch<'a>(
        &mut self,
        added_to: impl Iterator<Item = (&'a EntityKey, Vec<Bounds>)>,
    ) {
        let earlier = std::mem::take(&mut self.candidates);
        for (key, amounts) in added_to {
            let Candidate { epochs, mut demand } = earlier.get(key).cloned().unwrap_or_default();
            for new in amounts {
                match demand.iter_mut().find(|it| it.field.id() == new.field.id()) {
                    Some(most) => {
                        (most.up, most.down) = (most.up.max(new.up), most.down.min(new.down))
                    }
                    None => demand.push(new),
                }
            }
            self.candidates.set(key, Candidate { epochs: epochs.saturating_add(1), demand });
        }
    }

    /// The fewest visits that repay what a grant costs every worker.
    pub(super) fn min_visits(&self, workers: u16) -> u64 {
        let visits = u64::from(TUNING.commit.hot_visits).max(workers.into())
            * TUNING.commit.escrow_visits_per_worker;
        if self.is_eager { 0 } else { visits }
    }

    pub(crate) fn grants(&self, state: &State) -> Vec<Grant> {
        let is_ready =
            |it: &Candidate| self.is_eager || it.epochs >= TUNING.commit.epochs_before_escrow;
        let ready = self.candidates.iter().filter(|(key, it)| is_ready(it) && state.owns(key));
        ready.filter_map(|(key, candidate)| self.grant(key, &candidate.demand, state)).collect()
    }

    /// The shares take half of the room, which leaves the rest to the serial lane and the owner.
    fn grant(&self, key: &EntityKey, demand: &[Bounds], state: &State) -> Option<Grant> {
        let (row, parts) = (state.read(key), 2 * i128::from(state.placement.workers));
        let share = demand.iter().map(|&Bounds { field, up, down }| {
            let (value, range) = (field.read(&row)?, field.range());
            let towards =
                |end, demand| if demand == 0 && !self.is_eager { 0 } else { (end - value) / parts };
            let share = Bounds {
                field,
                up: towards(*range.end(), up),
                down: towards(*range.start(), down),
            };
            // One worker may make all the visits.
            (self.is_eager || up <= share.up && down >= share.down).then_some(share)
        });
        let mut entity = Vec::new();
        append(&mut entity, &key.as_ref());
        let size = row.small.len()
            + 2 * demand.len() * IntegerField::MAX_BYTES
            + TUNING.commit.escrow_growth_bytes;
        Some(Grant {
            entity: entity.into(),
            share: share.collect::<Option<_>>()?,
            size: size as u32,
        })
    }
}
