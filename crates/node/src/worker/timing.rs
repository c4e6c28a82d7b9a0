//! Times each epoch for the gateways, and records which peer each step waited for.
//!
//! This work is done once for each record, step or frame, never for each call.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use epochwright_cluster::worker::{Observation, PeerFrame};
use epochwright_cluster::{
    EpochTimes, Hop, Member, StepId, TakenRecord, Timing, TimingFrame, WorkerFrame,
};
use epochwright_engine::{Epoch, GatewayId, WorkerIndex};

use super::gateways::Frame;
use crate::tuning::TUNING;

/// The zero point of the monotonic clock that all of a worker's threads share.
pub(crate) static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(super) fn frame(timing: Timing<Duration>) -> Frame {
    WorkerFrame::Timing(TimingFrame { sent: ORIGIN.elapsed(), timing }).into()
}

#[derive(Default)]
pub(super) struct EpochTimer {
    /// The times of the running epoch, and of those that are not confirmed.
    times: Option<EpochTimes<Duration>>,
    ended: VecDeque<EpochTimes<Duration>>,
}

impl EpochTimer {
    pub(super) fn record(&mut self, observation: &Observation) {
        match (observation, &mut self.times) {
            (&Observation::Began { epoch, at, .. }, _) => {
                self.times = Some(EpochTimes { epoch, began: at, steps: Vec::new(), applied: at });
            }
            (&Observation::Step { at, .. }, Some(times)) => times.steps.push(at),
            (Observation::Epoch { .. }, times) => {
                let applied = ORIGIN.elapsed();
                self.ended.extend(times.take().map(|it| EpochTimes { applied, ..it }));
            }
            (Observation::Confirmed { .. }, _) => drop(self.ended.pop_front()),
            (Observation::View(_), _) => self.ended.clear(),
            _ => {}
        }
    }

    fn times_of(&self, epoch: Epoch) -> Option<EpochTimes<Duration>> {
        let just_now = self.times.clone().map(|it| EpochTimes { applied: ORIGIN.elapsed(), ..it });
        self.ended.iter().chain(&just_now).rfind(|times| times.epoch == epoch).cloned()
    }

    /// The timing frame to send before the replies of `epoch`.
    pub(super) fn ended(&self, epoch: Epoch) -> Option<Frame> {
        Some(frame(Timing::Replies(self.times_of(epoch)?)))
    }

    /// The frames that tell gateways which of their records `epoch` took, here or at this hub's spokes.
    pub(super) fn took(&self, epoch: Epoch, taken: &[TakenRecord]) -> Vec<(GatewayId, Frame)> {
        let Some(EpochTimes { began: at, .. }) = self.times_of(epoch) else { return Vec::new() };
        let mut records = BTreeMap::<_, Vec<_>>::new();
        for &TakenRecord { gateway, first_ticket, waited } in taken {
            records.entry(gateway).or_default().push((first_ticket, at.saturating_sub(waited)));
        }
        let frames = records.into_iter();
        frames.map(|(to, records)| (to, frame(Timing::Taken { epoch, at, records }))).collect()
    }
}

/// Finds each step's straggler: the peer whose frame arrived last, and after this worker had sent
/// its own. Only the hop that crosses the network counts. So where workers share machines, only
/// hubs are seen, and a hub represents its machine.
#[derive(Default)]
pub(super) struct StepStragglers {
    members: Vec<Member>,
    open: BTreeMap<StepId, LastFrame>,
}

struct LastFrame {
    /// The sender, or `None` for this worker's own frame.
    from: Option<WorkerIndex>,
    at: Duration,
    /// The time since the previous frame, if there is one.
    margin: Option<Duration>,
}

pub(super) struct Straggler<'a> {
    pub(super) step: u32,
    pub(super) peer: &'a str,
    /// How much sooner the step would have ended here without that peer.
    pub(super) margin: Duration,
}

impl StepStragglers {
    pub(super) fn received(&mut self, frame: &PeerFrame, now: Duration) {
        if frame.hop == Hop::Row {
            self.note(frame.step, Some(frame.from), now);
        }
    }

    pub(super) fn sent(&mut self, frame: &PeerFrame) {
        if frame.hop == Hop::Row {
            self.note(frame.step, None, ORIGIN.elapsed());
        }
    }

    fn note(&mut self, step: StepId, from: Option<WorkerIndex>, at: Duration) {
        let last = match self.open.get(&step) {
            None => LastFrame { from, at, margin: None },
            // Frames in shared memory are read together, and not in the order in which they came.
            Some(last) if at < last.at => LastFrame {
                margin: Some(last.margin.unwrap_or(Duration::MAX).min(last.at - at)),
                ..*last
            },
            Some(last) => LastFrame { from, at, margin: Some(at - last.at) },
        };
        self.open.insert(step, last);
        if self.open.len() > TUNING.stats.open_steps {
            self.open.pop_first();
        }
    }

    /// Returns the straggler when a step ends. There is none if the step's last frames were read
    /// together.
    pub(super) fn record(&mut self, observation: &Observation) -> Option<Straggler<'_>> {
        match observation {
            Observation::View(view) => {
                self.members.clone_from(&view.members);
                None
            }
            Observation::Step { step, .. } => {
                let last = self.open.remove(step)?;
                let margin = last.margin.filter(|margin| !margin.is_zero())?;
                let peer = &self.members.get(usize::from(last.from?))?.name;
                Some(Straggler { step: step.step, peer, margin })
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn straggler(frames: &[(Option<WorkerIndex>, u64)]) -> Option<(String, u128)> {
        let member = |n| Member {
            name: format!("w{n}"),
            incarnation: n,
            address: String::new(),
            ..Member::default()
        };
        let members = (0..3).map(member).collect();
        let (mut stragglers, step) =
            (StepStragglers { members, ..Default::default() }, StepId::default());
        for &(from, millis) in frames {
            stragglers.note(step, from, Duration::from_millis(millis));
        }
        let straggler = stragglers.record(&Observation::Step { step, at: Duration::ZERO })?;
        Some((straggler.peer.into(), straggler.margin.as_millis()))
    }

    #[test]
    fn a_peer_is_blamed_only_for_the_wait_that_it_alone_caused() {
        assert_eq!(straggler(&[(None, 1), (Some(2), 3), (Some(1), 10)]), Some(("w1".into(), 7)));
        assert_eq!(straggler(&[(Some(2), 3), (None, 8), (Some(1), 10)]), Some(("w1".into(), 2)));
        assert_eq!(straggler(&[(Some(2), 3), (Some(1), 4), (None, 10)]), None);
        assert_eq!(straggler(&[(None, 1), (Some(2), 3), (Some(1), 3)]), None);
        assert_eq!(straggler(&[(None, 4), (Some(1), 10), (Some(2), 7)]), Some(("w1".into(), 3)));
        assert_eq!(straggler(&[(None, 9), (Some(1), 3), (Some(2), 7)]), None);
    }
}
