//! Gives peers copies of the partitions that this worker holds.
//!
//! A standby is *lent* to another thread, and applies no writes while that reads it. So the engine's thread does
//! none of the work. If a view makes this worker the owner meanwhile, the loan is recalled.
//!
//! An owner cannot stand still. It makes the image itself while it waits for a step, and only of a small partition
//! that is all in memory.
//!
//! Any request may be declined. The peer then asks another holder, and in the end the store.

use std::collections::VecDeque;
use std::time::Duration;

use epochwright_engine::{Epoch, Partition, PartitionId};

use super::Replicas;
use super::replica::Role;
use super::sweep::SWEEP_GAP;
use crate::messages::copy::Lent;
use crate::tuning::TUNING;
use crate::worker::{Context, Effect};
use crate::{Image, Loan};

#[derive(Default)]
pub(super) struct Lending {
    waiting: VecDeque<Wanted>,
    /// Until then, it makes no image of a partition in its engine.
    owner_rests_until: Duration,
}

struct Wanted {
    number: u64,
    partition: PartitionId,
    least: Epoch,
    until: Duration,
}

enum Answer {
    Lend(Loan),
    Later,
    No,
}

impl Replicas {
    pub(crate) fn copy_wanted(
        &mut self,
        cx: &Context,
        number: u64,
        partition: PartitionId,
        least: Epoch,
    ) {
        let until = cx.now.elapsed + TUNING.copies.source_patience;
        self.lending.waiting.push_back(Wanted { number, partition, least, until });
        self.sweep.wake_by(cx.now.elapsed);
    }

    /// Takes back the standbys that no other thread reads any more.
    pub(crate) fn loan_ended(&mut self, cx: &Context) {
        self.all.values_mut().for_each(|replica| replica.take_back());
        self.sweep.wake_by(cx.now.elapsed + SWEEP_GAP);
    }

    pub(super) fn lend(&mut self, cx: &mut Context) {
        let now = cx.now.elapsed;
        for wanted in std::mem::take(&mut self.lending.waiting) {
            let loan = match self.answer(cx, &wanted) {
                Answer::Later if now < wanted.until => {
                    self.lending.waiting.push_back(wanted);
                    self.sweep.wake_by(now + SWEEP_GAP / 4);
                    continue;
                }
                Answer::Later | Answer::No => None,
                Answer::Lend(loan) => Some(loan),
            };
            cx.effects.push_back(Effect::Lend { number: wanted.number, loan });
        }
    }

    pub(super) fn decline_all(&mut self, cx: &mut Context) {
        let waiting = self.lending.waiting.drain(..);
        cx.effects.extend(waiting.map(|Wanted { number, .. }| Effect::Lend { number, loan: None }));
    }

    fn answer(&mut self, cx: &Context, &Wanted { partition, least, .. }: &Wanted) -> Answer {
        // Only the snapshots of this view have what its recovery has saved ahead.
        let is_ahead = self.has_saved_ahead() && !cx.history.log().has_saved_home();
        if !self.may_copy(cx) || is_ahead || !self.allowance.standbys {
            return Answer::No;
        }
        // Both sides hold a whole image in memory.
        let fits = |it: &Partition| it.image_bytes() <= cx.settings.load_bytes / 2;
        if let Some(replica) = self.all.get_mut(&partition) {
            if !replica.standby().is_some_and(|it| fits(it.partition())) {
                return Answer::No;
            }
            let is_due = replica.role != Role::Owner && replica.at >= least;
            return is_due.then(|| replica.lend()).flatten().map_or(Answer::Later, Answer::Lend);
        }
        let is_small = |it: &&Partition| {
            fits(it) && it.image_bytes() <= TUNING.copies.max_owned_bytes && it.spilled_bytes() == 0
        };
        let Some(owned) = cx.engine.partitions().find(|it| it.id() == partition).filter(is_small)
        else {
            return Answer::No;
        };
        let (epoch, now) = (cx.engine.savepoint_by(cx.history.last_epoch()), cx.now.elapsed);
        if epoch < least || now < self.lending.owner_rests_until {
            return Answer::Later;
        }
        let Some(image) = Image::of(owned, epoch, || true) else { return Answer::No };
        let rest = Duration::from_secs_f64(image.bytes.len() as f64 / TUNING.copies.owned_rate);
        self.lending.owner_rests_until = now + rest;
        Answer::Lend(Loan(Lent::Image(image)))
    }
}
