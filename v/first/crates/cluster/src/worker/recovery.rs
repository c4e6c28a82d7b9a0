//! From a new view to the end of the log: roll back, load, replay.

use std::time::Duration;

use epochwright_engine::{Epoch, EpochReport, Opening};

use super::agenda::Agenda;
use super::confirm::Unconfirmed;
use super::holdings::Holdings;
use super::running::Running;
use super::seat::{Seat, Turn};
use super::{Context, Effect, Halt, Observation, Phase, RecoveryTimes, Wake};

pub(super) struct Loading {
    pub(super) seat: Seat,
    began: Duration,
    /// Known only when time is next given.
    rolled_back: Option<Duration>,
    partitions: usize,
}

pub(super) struct Replaying {
    pub(super) seat: Seat,
    last: Epoch,
    /// The transactions that the last epoch left to the next.
    carried: u64,
    began: Duration,
    times: RecoveryTimes,
}

impl Loading {
    pub(super) fn begin(cx: &mut Context, holdings: &mut Holdings) -> Result<Self, Halt> {
        let view = cx.history.view().expect("a view called").clone();
        let ends = check_replayable(cx)?;
        // The shards are opened now, so that they are read while the partitions load.
        let seat = Seat::take(cx, view.clone(), cx.history.base(), &ends);
        holdings.take_seat(cx, &seat);
        let from = cx.history.checkpoint().cloned();
        cx.effects.push_back(Effect::OpenSnapshots { view, me: seat.me, from });
        Ok(Self { seat, began: cx.now.elapsed, rolled_back: None, partitions: holdings.lacking() })
    }

    pub(super) fn advance(mut self: Box<Self>, cx: &Context, holdings: &Holdings) -> (Phase, Wake) {
        let now = cx.now.elapsed;
        let rolled_back = *self.rolled_back.get_or_insert(now);
        if holdings.lacking() > 0 {
            return (Phase::Loading(self), None);
        }
        let last = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        let times = RecoveryTimes {
            view: self.seat.view.number,
            rollback: rolled_back - self.began,
            load: now - rolled_back,
            loaded_partitions: self.partitions,
            replay: Duration::ZERO,
            replayed_epochs: last - self.seat.epoch(),
        };
        let replaying = Replaying { seat: self.seat, last, carried: 0, began: now, times };
        (Phase::Replaying(Box::new(replaying)), Some(now))
    }
}

/// Checks, before any is replayed, that the cuts after the checkpoint are for this worker to
/// replay. Returns where the shards ended at the checkpoint.
fn check_replayable(cx: &Context) -> Result<Vec<u64>, Halt> {
    let (base, shards) = (cx.history.base(), cx.identity.shards);
    let start = match cx.history.counted(base) {
        Some(counted) => counted.cut().ends.clone(),
        None if base == 0 => vec![0; shards.into()],
        None => return Err(Halt::ControlLog(format!("the cut of checkpoint {base} was trimmed"))),
    };
    let mut ends = &start;
    for cut in (base + 1..).map_while(|epoch| cx.history.counted(epoch)).map(|c| c.cut()) {
        if cut.ends.len() != usize::from(shards) {
            return Err(Halt::Shards { logged: cut.ends.len(), found: shards });
        }
        // Empty epochs follow every checkpoint, if only to announce it, and any version can run those.
        if cut.application != cx.application && cut.ends != *ends {
            return Err(other_version(cx, cut.epoch));
        }
        ends = &cut.ends;
    }
    Ok(start)
}

fn other_version(cx: &Context, epoch: Epoch) -> Halt {
    Halt::ReplayOfOtherVersion { epoch, version: cx.identity.application_version.clone() }
}

impl Replaying {
    pub(super) fn advance(mut self: Box<Self>, cx: &mut Context) -> Result<(Phase, Wake), Halt> {
        let now = cx.now.elapsed;
        if self.seat.epoch() == self.last {
            self.times.replay = now - self.began;
            cx.effects.push_back(Effect::Observe(Observation::Recovered(self.times)));
            let running = Running::new(cx, self.seat, self.carried);
            return Ok((Phase::Running(Box::new(running)), Some(now)));
        }
        let progressed = if self.seat.is_between_epochs() {
            self.begin_epoch(cx)
        } else {
            match self.seat.turn(cx)? {
                Turn::Waiting => false,
                Turn::Stepped => true,
                Turn::Finished(report, _) => self.finish_epoch(cx, *report).map(|()| true)?,
            }
        };
        Ok((Phase::Replaying(self), progressed.then_some(now)))
    }

    /// Returns false if the epoch's input has not been read yet.
    fn begin_epoch(&mut self, cx: &mut Context) -> bool {
        let epoch = self.seat.epoch() + 1;
        let cut = cx.history.counted(epoch).expect("cuts are kept from the checkpoint on").cut();
        let (ends, stamp, plan) = (cut.ends.clone(), cut.stamp, cut.plan.clone());
        let Some(shards) = self.seat.intake.take_until(cx, &ends) else { return false };
        let stamp = (self.seat.me == 0).then_some(stamp);
        let opening = Opening { epoch, stamp, shards, replay: Some(plan), rulings: Vec::new() };
        self.seat.begin(cx, opening, Agenda::default());
        true
    }

    fn finish_epoch(&mut self, cx: &mut Context, report: EpochReport) -> Result<(), Halt> {
        let epoch = self.seat.epoch();
        let counted = cx.history.counted(epoch).expect("cuts are kept from the checkpoint on");
        // An epoch with no input still runs what the checkpoint carried.
        if counted.cut().application != cx.application && report.tally.runs > 0 {
            return Err(other_version(cx, epoch));
        }
        self.carried = report.carried;
        // A worker that died may not have sent these. Gateways ignore those they have had.
        let outcome = Unconfirmed::new(epoch, report.digest, report.replies, None);
        cx.effects.extend(outcome.confirm(counted)?);
        Ok(())
    }
}
