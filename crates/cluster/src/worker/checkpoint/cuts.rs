//! The accepted cuts that a worker holds, and how much a recovery from one of them would have to do.
//!
//! Reads and idle time make epochs even when input has stopped, for as long as no checkpoint completes.
//! Their cuts are *blank*: a partition is the same after one as before it. So of a run of blank cuts only
//! the first and the last are kept for long, and such epochs take no memory however many there are.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use epochwright_engine::Epoch;

use crate::{Cut, Output};

/// A cut that was read from the control log and accepted. Only the [history](super::history) can make one.
pub(crate) struct AcceptedCut {
    cut: Cut,
    offset: u64,
    /// The sums over all cuts that were read before this one.
    before: Backlog,
}

impl AcceptedCut {
    pub(crate) fn cut(&self) -> &Cut {
        &self.cut
    }

    /// That of its record.
    pub(crate) fn offset(&self) -> u64 {
        self.offset
    }
}

/// The size of some consecutive epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Backlog {
    pub(crate) epochs: u64,
    /// About the memory that their cuts take on each worker.
    pub(crate) cut_bytes: u64,
    /// What all workers wrote in them, before compression.
    pub(crate) output_bytes: u64,
}

#[derive(Default)]
pub(super) struct Cuts {
    /// Consecutive, but for blank cuts.
    held: VecDeque<AcceptedCut>,
    /// The sums over all cuts that were ever read.
    total: Backlog,
}

impl Cuts {
    /// Takes the next cut, with the size and the offset of its record.
    pub(super) fn push(&mut self, cut: &Cut, bytes: usize, offset: u64) {
        if let Some(AcceptedCut { cut: last, .. }) = self.held.back() {
            assert!(last.epoch + 1 == cut.epoch, "a gap in the cuts");
            // An accepted cut cannot be taken back, so in production this would stop every worker for good.
            if cfg!(debug_assertions) {
                cut.assert_follows(last.epoch, last.stamp.time, &last.ends);
            }
        }
        self.held.push_back(AcceptedCut { cut: cut.clone(), offset, before: self.total });
        self.total.epochs += 1;
        self.total.output_bytes += cut.outputs.iter().flatten().map(written_bytes).sum::<u64>();
        // Otherwise it will take the place of the cut before it.
        if self.needless(1).is_none() {
            self.total.cut_bytes +=
                (size_of::<AcceptedCut>() + size_of_val(&*cut.ends) + bytes) as u64;
        }
    }

    /// Drops the cut before the `newest` so many, if it is within a run of blank cuts. Call it after each push.
    pub(super) fn thin_out(&mut self, newest: usize) {
        self.needless(newest).and_then(|at| self.held.remove(at));
    }

    /// The place of the cut before the `newest` so many, if it is within a run of blank cuts of one view.
    fn needless(&self, newest: usize) -> Option<usize> {
        let at = self.held.len().checked_sub(newest + 2)? + 1;
        let Cut { view, ends, .. } = &self.held.get(at + 1)?.cut;
        let mut run = self.held.range(at - 1..=at + 1).map(AcceptedCut::cut);
        run.all(|cut| is_blank(cut) && cut.view == *view && cut.ends == *ends).then_some(at)
    }

    /// If that epoch's own cut is gone, the one before it stays, and shows that only blank ones are missing.
    pub(super) fn forget_before(&mut self, epoch: Epoch) {
        while self.held.get(1).is_some_and(|next| next.cut.epoch <= epoch) {
            self.held.pop_front();
        }
        self.held.shrink_to(4 * self.held.len().max(256));
    }

    /// The cuts of these epochs that are held.
    pub(super) fn range(
        &self,
        epochs: RangeInclusive<Epoch>,
    ) -> impl Iterator<Item = &AcceptedCut> {
        let first = self.held.partition_point(|it| it.cut.epoch < *epochs.start());
        self.held.range(first..).take_while(move |it| it.cut.epoch <= *epochs.end())
    }

    pub(super) fn oldest(&self) -> Option<&Cut> {
        self.held.front().map(AcceptedCut::cut)
    }

    /// The size of the epochs from this one on.
    pub(super) fn backlog_from(&self, epoch: Epoch) -> Backlog {
        let before = self.range(epoch..=Epoch::MAX).next().map_or(self.total, |it| it.before);
        Backlog {
            epochs: self.total.epochs - before.epochs,
            cut_bytes: self.total.cut_bytes - before.cut_bytes,
            output_bytes: self.total.output_bytes - before.output_bytes,
        }
    }
}

fn is_blank(cut: &Cut) -> bool {
    cut.is_idle() && !cut.takes_checkpoint && cut.checkpoint.is_none()
}

fn written_bytes(output: &Output) -> u64 {
    match output {
        Output::Inline(bytes) => bytes.len() as u64,
        Output::Pieces(_, seal) | Output::Attached(_, seal) => seal.bytes as u64,
    }
}

#[test]
fn blank_epochs_take_no_memory_and_every_other_cut_stays() {
    let held_after = |epochs| {
        let mut cuts = Cuts::default();
        for epoch in 1..=epochs {
            let outputs = Vec::from_iter((epoch == 10).then(|| Output::Inline("write".into())));
            let (outputs, takes_checkpoint) = (Some(outputs), epoch == 20);
            let view = 1 + u64::from(epoch > 30);
            let mut cut = Cut { view, epoch, outputs, takes_checkpoint, ..Cut::default() };
            cut.stamp.time = epoch;
            cuts.push(&cut, 100, epoch);
            cuts.thin_out(2);
        }
        (Vec::from_iter(cuts.range(0..=epochs).map(|it| it.cut.epoch)), cuts.backlog_from(1))
    };
    let (held, backlog) = held_after(10_000);
    assert_eq!(held, [1, 9, 10, 11, 19, 20, 21, 30, 31, 9999, 10_000]);
    let cut_bytes = held_after(100).1.cut_bytes;
    assert_eq!(backlog, Backlog { epochs: 10_000, cut_bytes, output_bytes: 5 });
}

#[test]
fn a_replica_within_a_run_of_blank_cuts_keeps_the_start_of_that_run() {
    let mut cuts = Cuts::default();
    for epoch in 1..=100 {
        let mut cut = Cut { epoch, outputs: Some(Vec::new()), ..Cut::default() };
        cut.stamp.time = epoch;
        cuts.push(&cut, 100, epoch);
        cuts.thin_out(2);
    }
    for (replica_at, oldest) in [(50, 1), (99, 99)] {
        cuts.forget_before(replica_at);
        assert_eq!(cuts.oldest().unwrap().epoch, oldest);
    }
}
