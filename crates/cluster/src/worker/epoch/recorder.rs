//! Makes this worker's [outputs](crate::control::output) durable, and tells worker 0 where they are.
//!
//! A recorded epoch has no cut until every member has reported its output. So an output never gives way
//! to calls. If the log is slow, unconfirmed epochs pile up, and the workers stop starting new ones.
//!
//! - A small output goes into the cut, which adds no append to a call's latency.
//! - Nor does a larger one that is attached to the cut. It travels to worker 0 with its report.
//! - If it is too large for that, or the log takes no attachments, it is appended to a shard first. Readers
//!   of input skip its pieces.
//! - If that shard stalls, outputs go into their cuts as far as those have room, and the rest go to the
//!   next shard. The cut names one copy of each piece, so the others do no harm.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, WorkerIndex, Writes};

use super::status::EpochStatus;
use crate::control::output::{self, Place, Seal};
use crate::worker::peer_message::Recorded;
use crate::worker::{Context, Effect, PieceAppend, Wake};
use crate::{FedOutput, Output, View, ViewNumber, Wait};

/// Outputs whose shard has stalled may take this fraction of the largest cut. The rest is for its plan
/// and its late input.
const LATE_INLINE_DIVISOR: usize = 8;
/// The size of an output's records in a shard. Calls share the shard, and wait behind each.
const PIECE_BYTES: usize = 512 << 10;
/// The most records that one worker appends at a time.
const PIECES_IN_FLIGHT: usize = 16;
/// The longest that a worker waits for a shard that takes no record, however slow the log has been.
const MAX_PATIENCE: Duration = Duration::from_secs(2);
/// For how many epochs a worker repeats its reports. They may contain outputs, so repeating all would
/// flood worker 0 whenever the log is slow.
const REPEATED_REPORTS: u64 = 8;
/// Reports with attachments are large. They are repeated for half as many epochs, and only each time that
/// no cut has been accepted for this many of the pauses between repeats.
const ATTACHMENT_PAUSES: u32 = 4;
/// A worker's attachments to cuts that are not accepted yet take at most this many of its shares. So
/// worker 0's appends stay within what the log's client queues.
const ATTACHED_SHARES: usize = 8;

pub(crate) struct Recorder {
    view: ViewNumber,
    me: WorkerIndex,
    workers: usize,
    /// The size of its last output.
    pub(crate) last_bytes: u64,
    /// Where pieces go, and since when.
    shard: u16,
    moved_at: Duration,
    /// Oldest first.
    appending: VecDeque<Appending>,
    /// How long the shard may take no piece.
    patience: Duration,
    /// When to give up on the shard, while pieces are in flight.
    stalls_at: Option<Duration>,
    /// The reports for epochs whose cuts have not been accepted, and whether each has been sent.
    reports: Vec<(Recorded, bool)>,
    /// When to send them again, since a message may be lost.
    report_at: Duration,
    /// The last accepted epoch, and for how many of those repeats it has been the last.
    stuck_at: (Epoch, u32),
}

struct Appending {
    epoch: Epoch,
    is_work: bool,
    /// The encoded output, if a cut has room for it.
    fallback: Option<Bytes>,
    pieces: Vec<Piece>,
    seal: Seal,
}

enum Piece {
    Unsent(Bytes),
    Sent(Bytes),
    At(Place),
}

impl Recorder {
    pub(crate) fn new(cx: &Context, view: &View, me: WorkerIndex) -> Self {
        Self {
            view: view.number,
            me,
            workers: view.members.len(),
            last_bytes: 0,
            shard: me % cx.identity.shards,
            moved_at: cx.now.elapsed,
            appending: VecDeque::new(),
            patience: least_patience(cx),
            stalls_at: None,
            reports: Vec::new(),
            report_at: Duration::ZERO,
            stuck_at: (0, 0),
        }
    }

    pub(crate) fn record(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        writes: &Writes,
        status: &EpochStatus,
    ) {
        let (last_total, is_work) = (status.output_bytes, status.may_write);
        let last = std::mem::replace(&mut self.last_bytes, writes.bytes() as u64);
        if writes.bytes() == 0 {
            return self.add_report(cx, epoch, None);
        }
        let encoded = writes.encoded().clone();
        let room = cx.settings.record_bytes / LATE_INLINE_DIVISOR / self.workers;
        // Every worker holds the cuts until the next checkpoint, which may be far overdue.
        let cuts_have_room = cx.history.backlog().cut_bytes < cx.settings.unsaved_cut_bytes / 4;
        if cuts_have_room
            && encoded.len() <= room.min(cx.settings.inline_output_bytes / self.workers)
        {
            return self.add_report(cx, epoch, Some(Output::Inline(encoded)));
        }
        let fed = FedOutput { view: self.view, epoch, writes: writes.clone() };
        cx.effects.push_back(Effect::Feed(fed));
        let (whole, seal) = output::compress(&encoded, self.me);
        let share = share(cx.settings.attached_output_bytes, self.workers, last, last_total);
        if self.can_attach(whole.len(), share) {
            let output = Some(Output::Attached(whole.len(), seal));
            return self
                .push(cx, Recorded { epoch, worker: self.me, output, attachment: Some(whole) });
        }
        let piece_bytes = PIECE_BYTES.min(cx.settings.shard_record_bytes);
        let pieces = output::divide(&whole, piece_bytes).into_iter().map(Piece::Unsent).collect();
        let fallback = (encoded.len() <= room).then_some(encoded);
        self.appending.push_back(Appending { epoch, is_work, fallback, pieces, seal });
    }

    fn can_attach(&self, bytes: usize, share: usize) -> bool {
        let attached = self.reports.iter().filter_map(|(report, _)| report.attachment.as_ref());
        let unaccepted = bytes + attached.map(Bytes::len).sum::<usize>();
        bytes <= share && unaccepted <= share * ATTACHED_SHARES
    }

    /// Takes the result of an append, which has no offset if it failed.
    pub(crate) fn appended(&mut self, cx: &Context, append: PieceAppend, offset: Option<u64>) {
        let (now, is_current) = (cx.now.elapsed, append.began >= self.moved_at);
        let Some(offset) = offset else {
            if is_current {
                self.stalls_at = self.stalls_at.min(Some(now + cx.settings.retry_pause));
            }
            return;
        };
        if is_current {
            self.set_patience(cx, 2 * (now - append.began));
            self.stalls_at = None;
        }
        let Some(at) = self.appending.iter().position(|it| it.epoch == append.epoch) else {
            return;
        };
        let Appending { pieces, seal, .. } = &mut self.appending[at];
        pieces[append.index] = Piece::At((append.shard, offset));
        if let Some(places) = pieces.iter().map(Piece::place).collect() {
            let output = Output::Pieces(places, *seal);
            self.appending.remove(at);
            self.add_report(cx, append.epoch, Some(output));
        }
    }

    /// Starts the appends that are due, and returns the reports to send to worker 0 now.
    pub(crate) fn advance(&mut self, cx: &mut Context) -> Vec<Recorded> {
        let (now, accepted) = (cx.now.elapsed, cx.history.last_cut().map_or(0, |cut| cut.epoch));
        if self.stalls_at.take_if(|at| *at <= now).is_some() {
            self.leave_shard(cx);
        }
        self.append(cx);
        self.reports.retain(|(report, _)| report.epoch > accepted);
        let repeats = self.report_at <= now;
        if repeats {
            self.report_at = now + cx.settings.retry_pause;
        }
        let pauses =
            if self.stuck_at.0 == accepted { self.stuck_at.1 + u32::from(repeats) } else { 0 };
        self.stuck_at = (accepted, pauses % ATTACHMENT_PAUSES);
        // Cuts are complete in order, so only the oldest reports can be holding one up.
        let is_repeated = |report: &Recorded| {
            let epochs = match report.attachment {
                None => REPEATED_REPORTS,
                Some(_) if pauses < ATTACHMENT_PAUSES => 0,
                Some(_) => REPEATED_REPORTS / 2,
            };
            repeats && report.epoch <= accepted + epochs
        };
        let due = self.reports.iter_mut().filter_map(|(report, is_sent)| {
            (!std::mem::replace(is_sent, true) || is_repeated(report)).then(|| report.clone())
        });
        due.collect()
    }

    pub(crate) fn wake(&self) -> Wake {
        self.stalls_at.into_iter().chain((!self.reports.is_empty()).then_some(self.report_at)).min()
    }

    pub(crate) fn wait(&self) -> Option<Wait> {
        let Appending { epoch, pieces, .. } = self.appending.front()?;
        Some(Wait::Output { epoch: *epoch, appended: pieces.iter().flat_map(Piece::place).count() })
    }

    fn append(&mut self, cx: &mut Context) {
        let (view, shard, began, mut in_flight) = (self.view, self.shard, cx.now.elapsed, 0);
        for &mut Appending { epoch, is_work, ref mut pieces, .. } in &mut self.appending {
            for (index, piece) in pieces.iter_mut().enumerate() {
                if let Piece::Unsent(record) = piece
                    && in_flight < PIECES_IN_FLIGHT
                {
                    let append = PieceAppend { shard, is_work, view, epoch, index, began };
                    cx.effects.push_back(Effect::AppendPiece { append, record: record.clone() });
                    *piece = Piece::Sent(record.clone());
                }
                in_flight += usize::from(matches!(piece, Piece::Sent(_)));
            }
        }
        self.stalls_at = (in_flight > 0).then(|| self.stalls_at.unwrap_or(began + self.patience));
    }

    fn leave_shard(&mut self, cx: &Context) {
        (self.shard, self.moved_at) = ((self.shard + 1) % cx.identity.shards, cx.now.elapsed);
        self.set_patience(cx, 2 * self.patience);
        for mut late in std::mem::take(&mut self.appending) {
            if let Some(encoded) = late.fallback {
                self.add_report(cx, late.epoch, Some(Output::Inline(encoded)));
                continue;
            }
            for piece in &mut late.pieces {
                if let Piece::Sent(record) = piece {
                    *piece = Piece::Unsent(record.clone());
                }
            }
            self.appending.push_back(late);
        }
    }

    fn set_patience(&mut self, cx: &Context, wanted: Duration) {
        self.patience = wanted.min(MAX_PATIENCE).max(least_patience(cx));
    }

    fn add_report(&mut self, cx: &Context, epoch: Epoch, output: Option<Output>) {
        self.push(cx, Recorded { epoch, worker: self.me, output, attachment: None });
    }

    fn push(&mut self, cx: &Context, report: Recorded) {
        if self.reports.is_empty() {
            self.stuck_at.1 = 0;
            self.report_at = cx.now.elapsed + cx.settings.retry_pause;
        }
        self.reports.push((report, false));
    }
}

/// A member's part of an attachment of `room` bytes. Half is divided equally. The rest follows the last
/// outputs, so that one busy member does not send every epoch the slow way.
fn share(room: usize, workers: usize, last: u64, last_total: u64) -> usize {
    let (half, equal) = (room / 2, room / 2 / workers);
    equal + (half as u64 * last).checked_div(last_total).map_or(equal, |it| it as usize)
}

/// A log that takes attachments has all streams on the same disks. No other shard or cut is quicker
/// there, and a second copy would add to the load just when the log is slow.
fn least_patience(cx: &Context) -> Duration {
    match cx.settings.attached_output_bytes {
        0 => cx.settings.preview_timeout,
        _ => MAX_PATIENCE,
    }
}

impl Piece {
    fn place(&self) -> Option<Place> {
        if let Self::At(place) = self { Some(*place) } else { None }
    }
}

#[test]
fn shares_follow_the_load_and_fit_together() {
    let shares = |lasts: [u64; 4]| lasts.map(|last| share(800, 4, last, lasts.iter().sum()));
    assert_eq!(shares([0; 4]), [200; 4]);
    assert_eq!(shares([7; 4]), [200; 4]);
    assert_eq!(shares([30, 10, 0, 0]), [400, 200, 100, 100]);
}
