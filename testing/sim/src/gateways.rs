//! Gateways, as far as they follow the control log and hold replies by the production rule.
//!
//! Clients use two, which lag, lose the log and restart. In some runs they never read it, and have
//! only the workers' confirmations. The checker uses one more, which gets every frame as it leaves
//! a worker and every cut as it is appended. So it judges each reply at the first moment at which any
//! gateway could release it, even if the reply is lost on its way to the real one.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, ControlRecord, EpochAttempt, HeldReplies};
use epochwright_engine::{Epoch, GatewayId};

use crate::clients::GATEWAYS;
use crate::log::Stream;
use crate::network::{NetworkFault, Node};
use crate::scheduler::Scope;
use crate::world::World;

/// A gateway drops the replies that it has held for this long.
const DEADLINE: Duration = Duration::from_secs(5);
/// How many of the newest cuts a gateway must remember at least.
const REMEMBERED_CUTS: usize = 128;

#[derive(Default)]
pub(crate) struct Gateways {
    real: [Gateway; GATEWAYS],
    ideal: Holder,
    never_read_the_log: bool,
}

#[derive(Default)]
struct Gateway {
    log: ControlLog,
    holder: Holder,
    reader: Rc<Scope>,
}

struct Frame {
    from: Node,
    attempt: EpochAttempt,
    replies: Bytes,
    /// When its holder drops it. The checker's gateway never does.
    deadline: Duration,
    /// Whether the checker has seen it, or another gateway's copy of it.
    is_judged: Rc<Cell<bool>>,
    /// It was released, or has passed the deadline.
    is_done: Cell<bool>,
}

/// The production rule, and a separate account of what it was given.
#[derive(Default)]
struct Holder {
    held: HeldReplies<Rc<Frame>>,
    given: Vec<Rc<Frame>>,
    recent_cuts: VecDeque<Epoch>,
}

impl Holder {
    fn hold(&mut self, frame: Frame) {
        let frame = Rc::new(frame);
        self.held.hold(frame.attempt, Rc::clone(&frame));
        self.given.push(frame);
    }

    fn note_cut(&mut self, epoch: Epoch) {
        self.recent_cuts.push_back(epoch);
        if self.recent_cuts.len() > REMEMBERED_CUTS {
            self.recent_cuts.pop_front();
        }
    }

    /// Releases what it may, and checks the fate of every frame against the real log.
    fn release(
        &mut self,
        world: &World,
        log: &ControlLog,
        confirmed: Option<EpochAttempt>,
    ) -> Vec<Rc<Frame>> {
        let mut released = confirmed.map_or_else(Vec::new, |it| self.held.confirm(it));
        released.extend(self.held.release(log));
        for frame in &released {
            frame.is_done.set(true);
            if !world.is_accepted(frame.attempt) {
                world.fail(format!("{:?} was answered without its cut", frame.attempt));
            }
        }
        let now = world.scheduler.now();
        self.held.discard(|it| now > it.deadline && !it.is_done.replace(true));
        let newest_view = world.log.borrow().control.view_number();
        let last_epoch = log.last_cut().map_or(0, |cut| cut.epoch);
        self.given.retain(|frame| {
            let (attempt, is_held) = (frame.attempt, Rc::strong_count(frame) > 1);
            if frame.is_done.get() {
                return false;
            }
            let is_decided = confirmed == Some(attempt)
                || self.recent_cuts.iter().rev().any(|epoch| *epoch == attempt.epoch)
                || (attempt.view < log.view_number() && attempt.epoch > last_epoch);
            if is_held && is_decided {
                world.fail(format!("a gateway still holds the replies of {attempt:?}"));
            } else if !is_held && (attempt.view == newest_view || world.is_accepted(attempt)) {
                world.fail(format!("a gateway has dropped the replies of {attempt:?}"));
            } else if !is_held {
                world.count("held replies whose view ended");
            }
            is_held
        });
        released
    }
}

impl World {
    fn is_accepted(&self, attempt: EpochAttempt) -> bool {
        self.log.borrow().cuts.get(&attempt.epoch).is_some_and(|(view, _)| *view == attempt.view)
    }

    pub(crate) fn start_gateways(self: &Rc<Self>) {
        self.gateways.borrow_mut().never_read_the_log = self.one_in(8);
        (0..GATEWAYS).for_each(|index| self.restart_gateway(index));
        self.gateways.borrow_mut().ideal = Holder::default();
    }

    fn restart_gateway(self: &Rc<Self>, index: usize) {
        let gateways = &mut *self.gateways.borrow_mut();
        std::mem::take(&mut gateways.real[index]).reader.end();
        if !gateways.never_read_the_log {
            let following = Rc::clone(self).follow_as_gateway(index);
            self.scheduler.spawn_in(&gateways.real[index].reader, following);
        }
    }

    /// Restarts gateways, and keeps the control log from them, for `time`.
    pub(crate) async fn trouble_gateways(self: &Rc<Self>, time: Duration) {
        let end = self.scheduler.now() + time;
        let sleep = async |millis| {
            let left = end.saturating_sub(self.scheduler.now());
            self.scheduler.sleep(self.millis(millis).min(left)).await;
        };
        while self.scheduler.now() < end {
            let index = self.below(GATEWAYS);
            let stuck = NetworkFault::StuckControl(Node::Gateway(index));
            if self.one_in(3) {
                self.trace(format_args!("Gateway({index}): restarts"));
                self.count("restarts of gateways");
                self.restart_gateway(index);
            } else {
                self.network.borrow_mut().troubles.push(stuck);
                sleep(0..if self.one_in(2) { 50 } else { 3000 }).await;
                self.network.borrow_mut().troubles.retain(|it| *it != stuck);
            }
            sleep(0..3000).await;
        }
    }

    async fn follow_as_gateway(self: Rc<Self>, index: usize) {
        let node = Node::Gateway(index);
        loop {
            let mut offset = self.bounds(node, Stream::Control).await.start;
            let gateway =
                || std::cell::RefMut::map(self.gateways.borrow_mut(), |it| &mut it.real[index]);
            gateway().log = ControlLog::default();
            gateway().holder.recent_cuts.clear();
            while let Ok(records) = self.read(node, Stream::Control, offset).await {
                for bytes in records {
                    let record = ControlRecord::decode(&bytes).expect("records are whole");
                    let is_accepted = gateway().log.accept(offset, &record);
                    if let ControlRecord::Cut(cut) = record
                        && is_accepted
                    {
                        gateway().holder.note_cut(cut.epoch);
                    }
                    offset += 1;
                }
                // Like a real one, it may read several records before it looks at what it holds.
                self.release_at(index, None);
            }
        }
    }

    /// Takes a frame of replies as it leaves a worker.
    pub(crate) fn reply(
        self: &Rc<Self>,
        from: Node,
        gateway: GatewayId,
        attempt: EpochAttempt,
        replies: Bytes,
    ) {
        let is_judged = Rc::default();
        let frame = move |deadline| Frame {
            from,
            attempt,
            replies: replies.clone(),
            deadline,
            is_judged: Rc::clone(&is_judged),
            is_done: false.into(),
        };
        self.gateways.borrow_mut().ideal.hold(frame(Duration::MAX));
        self.release_to_checker(None);
        let (world, index) = (Rc::clone(self), gateway.0 as usize);
        self.send(from, Node::Gateway(index), move || {
            {
                let Gateway { holder, .. } = &mut world.gateways.borrow_mut().real[index];
                if holder.recent_cuts.back() >= Some(&attempt.epoch) {
                    world.count("replies that came after their cut");
                }
                holder.hold(frame(world.scheduler.now() + DEADLINE));
            }
            world.release_at(index, None);
        });
    }

    /// Takes a confirmation as it leaves a worker.
    pub(crate) fn confirm(self: &Rc<Self>, from: Node, to: &[GatewayId], attempt: EpochAttempt) {
        self.release_to_checker(Some(attempt));
        for index in to.iter().map(|it| it.0 as usize) {
            let world = Rc::clone(self);
            self.send(from, Node::Gateway(index), move || world.release_at(index, Some(attempt)));
        }
    }

    /// Tells the checker's gateway that the control log has accepted a record.
    pub(crate) fn control_changed(&self, cut: Option<Epoch>) {
        cut.into_iter().for_each(|epoch| self.gateways.borrow_mut().ideal.note_cut(epoch));
        self.release_to_checker(None);
    }

    fn release_to_checker(&self, confirmed: Option<EpochAttempt>) {
        let released =
            self.gateways.borrow_mut().ideal.release(self, &self.log.borrow().control, confirmed);
        released.iter().for_each(|frame| self.judge_once(frame));
    }

    /// A gateway that lags can be the first, if it knows a cut that the checker's has forgotten.
    fn judge_once(&self, frame: &Frame) {
        if !frame.is_judged.replace(true) {
            self.judge(frame.from, &frame.replies);
        }
    }

    fn release_at(&self, index: usize, confirmed: Option<EpochAttempt>) {
        let Gateway { log, holder, .. } = &mut self.gateways.borrow_mut().real[index];
        for frame in holder.release(self, log, confirmed) {
            self.count(match confirmed {
                Some(_) => "replies released by a worker's word",
                None if frame.attempt.view < log.view_number() => {
                    "replies released after their view"
                }
                None => "replies released by their cut",
            });
            self.judge_once(&frame);
            self.pass_to_clients(&frame.replies);
        }
    }
}
