//! The log's leader as it completes cuts, and a run that aims at that.
//!
//! Every run uses the log's own [`Assembly`]. In this run, parts are also lost, late and repeated, the leader
//! fails to append cuts, and it is replaced before or after it has. Machines are cut off from the log just long
//! enough to be evicted, and their parts then arrive.

use std::rc::Rc;

use epochwright_assembly::{Assembly, Part, Receipt, Whole};
use epochwright_cluster::ControlRecord;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join};

use crate::log::Stream;
use crate::network::{NetworkFault, Node};
use crate::world::World;
use crate::{Run, nemesis, pieces};

/// What the leader has in memory.
pub(crate) struct Leader(Assembly);

impl Default for Leader {
    fn default() -> Self {
        Self(Assembly::new(usize::MAX))
    }
}

/// Runs one seed. `trace` prints what happens.
pub fn parts(seed: u64, trace: bool) -> Run {
    let configure = |world: &mut World| {
        world.config.part_fault_one_in = [10, 40, 200][world.below(3)];
        // No replay can then make up for a lost output.
        world.config.fickle_one_in = 100;
        world.config.settings.first_recorded_epoch = 0;
    };
    let play = async |world: Rc<World>| {
        join(pieces::play(Rc::clone(&world)), delay_machines(&world)).await;
    };
    crate::simulate(seed, trace, configure, play)
}

async fn delay_machines(world: &Rc<World>) {
    while world.is_fault_period() {
        let victim = Node::Worker(world.below(world.size.get().max(1)));
        nemesis::trouble(world, vec![NetworkFault::LateParts(victim)]).await;
        world.sleep_random(0..2000).await;
    }
}

impl World {
    /// Sends a part at once. The result is `None` if the outcome is unknown.
    pub(crate) fn append_part(
        self: &Rc<Self>,
        from: Node,
        part: Part,
    ) -> LocalBoxFuture<'static, Option<Receipt>> {
        let world = Rc::clone(self);
        let deliver_within = |millis, part| {
            let world = Rc::clone(self);
            self.scheduler.after(self.millis(0..millis), move || _ = world.take_part(from, part));
        };
        // A connection that its sender has given up may still deliver.
        let patience = if self.has_trouble(NetworkFault::LateParts(from)) {
            deliver_within(4000, part);
            5000
        } else if self.upsets_part("parts that were late") {
            deliver_within(300, part);
            300
        } else if self.upsets_part("parts that were lost") {
            100
        } else {
            if self.upsets_part("parts that were repeated") {
                deliver_within(3000, Part { behind: None, ..part.clone() });
            }
            let answer = self.request(from, Node::Log, move || world.take_part(from, part));
            return answer.map(Option::flatten).boxed_local();
        };
        async move { world.sleep_random(0..patience).map(|()| None).await }.boxed_local()
    }

    /// Whatever parts the old leader held are gone, and nobody is told.
    pub(crate) fn change_leader(&self) {
        self.trace(format_args!("the log has a new leader"));
        self.log.borrow_mut().leader = Leader::default();
    }

    fn take_part(&self, from: Node, part: Part) -> Option<Receipt> {
        if self.has_trouble(NetworkFault::NoAppends(from)) {
            return None;
        }
        if self.upsets_part("leaders that were replaced between parts") {
            self.change_leader();
        }
        let view = part.cut.view;
        let mut receipt = Some(self.log.borrow_mut().leader.0.put(part));
        let next_whole = || self.log.borrow_mut().leader.0.next_whole(view);
        // Appends are pipelined, so later cuts are on their way when one fails.
        for whole in Vec::from_iter(std::iter::from_fn(next_whole)) {
            if self.has_trouble(NetworkFault::NoAppends(Node::Log))
                || self.upsets_part("complete cuts that the leader failed to append")
            {
                self.log.borrow_mut().leader.0.append_failed(whole.cut);
                receipt = None;
                continue;
            }
            self.store_cut(from, whole);
            if self.upsets_part("leaders that were replaced before their answer") {
                self.change_leader();
                return None;
            }
        }
        receipt
    }

    fn store_cut(&self, from: Node, Whole { cut: name, record, attachment, behind, .. }: Whole) {
        let Ok(ControlRecord::Cut(cut)) = ControlRecord::decode(&record) else {
            return self.fail(format!("the leader has made a damaged record of {name:?}"));
        };
        if cut.ends.len() != usize::from(self.config.shards) {
            self.fail(format!("{name:?} lacks the end of a shard"));
        }
        if name.view < self.log.borrow().control.view_number() {
            self.count("cuts that were completed after their view");
        }
        self.store(from, Stream::Control, record, attachment);
        let Some(behind) = behind else { return };
        if let Ok(ControlRecord::View(next)) = ControlRecord::decode(&behind)
            && next.version() != cut.application
            && !cut.quiesced
        {
            self.fail(format!(
                "view {} is handed over before the members have quiesced",
                next.number
            ));
        }
        self.store(from, Stream::Control, behind, Vec::new());
    }

    fn upsets_part(&self, fault: &'static str) -> bool {
        let one_in = self.config.part_fault_one_in;
        let strikes = one_in > 0 && self.is_fault_period() && self.one_in(one_in);
        if strikes {
            self.count(fault);
        }
        strikes
    }
}
