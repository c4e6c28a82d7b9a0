//! The shards that this worker reads, and the input that they give to epochs.
//!
//! An epoch takes records from the log, and [`Preview`]s of records that are still being appended,
//! so the append and the epoch overlap. Once the reader has found all of an epoch's records in its
//! shard, it [reports](super::recorder) their offsets for the cut.
//!
//! - A cut either names a record that is in the log or contains it, so nothing is answered before
//!   its input is durable.
//! - An epoch may take a preview ahead of an older record. A cut therefore lists its records, and
//!   its `ends` stop at the first record that has not run.
//! - An epoch may take only part of a record. The cut names that part, and the rest waits.
//! - A new view continues reading from those ends, and may run a record again. That is safe because
//!   each request ID runs only once.
//! - A shard may stall, or a gateway may die before its append, and the replies of all later epochs
//!   would then wait. So the reader reports a late record in full, and the cut contains it. If it
//!   reaches the shard after all, it is treated as a repeat.
//! - Several [readers](crate::Readers) may divide a shard's records among them, once the view runs new epochs.
//!   A replay takes them all from the shard's own reader.

use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Batch, Call, Epoch, Refusals, WorkerIndex};

use super::shard::Shard;
use crate::control::encoding::parts::Label;
use crate::exchange::Routes;
use crate::overload::{EpochSizer, Usage};
use crate::worker::{Context, Halt, Wake};
use crate::{Cut, Preview, Readers, View, Wait, shard_reader};

/// An epoch's records, by reader.
pub(crate) type Input = Vec<(u16, Vec<Batch>)>;

#[derive(Default)]
pub(crate) struct InputReader {
    shards: Vec<Shard>,
    /// This worker's part of the running epoch, or of the last.
    pub(crate) usage: Usage,
}

/// Those of the shards, with their offsets, that `me` reads in `view`.
pub(crate) fn shards_of(view: &View, me: WorkerIndex, offsets: &[u64]) -> Vec<(u16, u64)> {
    let readers = Readers::of(view, offsets.len() as u16);
    readers.at(me).map(|it| readers.shard(it)).map(|it| (it, offsets[usize::from(it)])).collect()
}

impl InputReader {
    /// Starts the shards' own readers at `from`, which has an offset for every shard, and forgets what was read before.
    pub(crate) fn open(&mut self, cx: &mut Context, view: &View, me: WorkerIndex, from: &[u64]) {
        let is_reopened = !std::mem::take(&mut self.shards).is_empty();
        let is_own = |shard| shard_reader(shard, from.len(), view.members.len()) == me;
        for (number, from) in (0..).zip(from).filter(|(number, _)| is_own(*number)) {
            let mut shard = Shard::open(cx, view.number, number, *from);
            shard.is_reopened = is_reopened;
            self.shards.push(shard);
        }
    }

    /// Call this when a recovery ends.
    pub(crate) fn begin_new_epochs(&mut self, cx: &mut Context, view: &View, me: WorkerIndex) {
        let readers = Readers::of(view, cx.identity.shards);
        let ends = cx.ends_after(cx.history.last_epoch()).expect("the last cut is kept");
        for reader in readers.at(me).filter(|it| readers.is_shared(readers.shard(*it))) {
            let number = readers.shard(reader);
            if reader != number {
                self.shards.push(Shard::open(cx, view.number, number, ends[usize::from(number)]));
            }
            self.shard(number).expect("it is open").divide(readers.clone(), reader);
        }
        let time = cx.now.elapsed.saturating_sub(cx.settings.overload.hopeless_wait);
        for shard in &mut self.shards {
            shard.begin_new_epochs(cx, ends[usize::from(shard.number)]);
            shard.note_stale(time);
        }
    }

    /// Whether it has passed records of other readers, so that only its next report can move a shard's end.
    pub(crate) fn holds_an_end_back(&self) -> bool {
        self.shards.iter().any(Shard::holds_end_back)
    }

    pub(crate) fn accept(
        &mut self,
        cx: &mut Context,
        number: u16,
        offset: u64,
        record: Bytes,
        read_at: Duration,
    ) -> Result<(), Halt> {
        let shard =
            self.shard(number).expect("input comes only from the shards that this view opened");
        let accepted = shard.accept(cx, offset, record, read_at);
        accepted.map_err(|detail| Halt::InputLog { shard: number, detail })
    }

    pub(crate) fn preview(&mut self, cx: &Context, preview: Preview, read_at: Duration) {
        if let Some(shard) = self.shard(preview.shard) {
            shard.preview(cx, preview, read_at);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.shards.iter().all(Shard::is_empty)
    }

    /// Whether any waiting call has its root beyond the reach of a hand-out.
    pub(crate) fn has_far_calls(&mut self, cx: &Context, routes: &Routes) -> bool {
        let is_near = |call: &Call| routes.shares_hub(cx.engine.root_owner(call));
        self.shards.iter_mut().any(|shard| shard.has_far_calls(is_near))
    }

    pub(crate) fn awaits_record(&self) -> bool {
        self.shards.iter().any(Shard::awaits_record)
    }

    pub(crate) fn wait(&self) -> Option<Wait> {
        self.shards.iter().find_map(Shard::wait)
    }

    /// Takes a new epoch's input from each shard, and returns it with the calls that are shed.
    pub(crate) fn take_share(&mut self, cx: &mut Context, size: &EpochSizer) -> (Input, Refusals) {
        let (mut input, mut refusals) = (Input::new(), Refusals::new());
        for shard in self.shards.iter_mut().filter(|shard| !shard.is_empty()) {
            let (batches, shed) = shard.take_share(cx, size, &mut self.usage);
            let refusal = |(index, refusal)| ((shard.reader, index), refusal);
            refusals.append(&mut shed.into_iter().map(refusal).collect());
            input.push((shard.reader, batches));
        }
        (input, refusals)
    }

    /// Has the next shares send back all calls that are waiting now.
    pub(crate) fn refuse_waiting(&mut self) {
        self.shards.iter_mut().for_each(Shard::refuse_waiting);
    }

    /// Counts the waiting calls for an epoch that takes no input.
    pub(crate) fn take_nothing(&mut self) {
        self.shards.iter_mut().for_each(|shard| shard.take_nothing(&mut self.usage));
    }

    /// Assigns the oldest input that has no epoch to `epoch`, and returns its readers. The input may have waited to be
    /// screened.
    pub(crate) fn give(&mut self, epoch: Epoch, share: &Input) -> Vec<u16> {
        let numbers = Vec::from_iter(share.iter().map(|(number, _)| *number));
        let giving = self.shards.iter_mut().filter(|shard| numbers.contains(&shard.reader));
        giving.for_each(|shard| shard.give(epoch));
        numbers
    }

    /// Takes a logged epoch's input, once all of it is here.
    pub(crate) fn take_cut(&mut self, cx: &mut Context, cut: &Cut) -> Option<Input> {
        let listed = |shard: u16| {
            let all = cut.inputs.iter();
            all.filter(move |(reader, _)| reader % cut.ends.len() as u16 == shard)
        };
        let end = |shard: &Shard| cut.ends[usize::from(shard.number)];
        let mut giving =
            Vec::from_iter(self.shards.iter_mut().filter(|it| listed(it.number).next().is_some()));
        let is_here = giving.iter_mut().all(|shard| {
            listed(shard.number).all(|(_, records)| shard.reach(cx, records, end(shard)))
        });
        is_here.then(|| {
            let mut input = Input::new();
            for shard in giving {
                for (reader, records) in listed(shard.number) {
                    input.push((*reader, shard.listed(cx, records)));
                }
                shard.forget_before(cx, end(shard));
            }
            input
        })
    }

    /// Adds the input of the label's epoch, which has finished, and where each shard ends after it. Returns
    /// false, and adds nothing, until each of those records is in the log or late.
    pub(crate) fn add_to(&mut self, cx: &mut Context, label: &mut Label) -> bool {
        let is_logged =
            self.shards.iter().all(|shard| shard.has_logged(label.epoch, cx.now.elapsed));
        if is_logged {
            self.shards.iter_mut().for_each(|shard| shard.add_to(cx, label));
        }
        is_logged
    }

    /// When the next record that an epoch has taken becomes late.
    pub(crate) fn next_late(&self, now: Duration) -> Wake {
        self.shards.iter().filter_map(|shard| shard.next_late(now)).min()
    }

    fn shard(&mut self, number: u16) -> Option<&mut Shard> {
        self.shards.iter_mut().find(|shard| shard.number == number)
    }
}
