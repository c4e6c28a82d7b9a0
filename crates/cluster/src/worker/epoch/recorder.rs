//! Makes this worker's *report* of each epoch: its [output](crate::control::output), and where the epoch's input
//! is in the shards that it reads. The reports of a machine's members make up its [part](super::part_writer) of the cut.
//!
//! No cut is complete without every member's report. So an output never gives way to calls. If the log is slow,
//! unconfirmed epochs pile up, and the workers stop starting new ones.
//!
//! A cut and its outputs must fit in one record. An output beyond the worker's share of that is first appended to
//! a shard, in pieces, and the report names those. Readers of input skip them.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, WorkerIndex, Writes};

use super::input_reader::InputReader;
use super::status::EpochStatus;
use crate::control::encoding::parts::Label;
use crate::control::output::{self, Place, Seal};
use crate::worker::peer_message::Report;
use crate::worker::{Context, Effect, PieceAppend, Wake};
use crate::{FedOutput, Output, View, ViewNumber, Wait};

/// The size of an output's records in a shard. Calls share the shard, and wait behind each.
const PIECE_BYTES: usize = 512 << 10;
/// The most records that one worker appends at a time.
const PIECES_IN_FLIGHT: usize = 16;
/// A worker's reports for cuts that are not accepted yet have at most this many of its shares. That bounds
/// what hubs and the log's leader hold. It is also how many reports are repeated at a time.
const SHARES_AHEAD: usize = 8;
/// Reports are large, so while no cut is accepted the pause between their repeats doubles up to this many times.
const MAX_DOUBLINGS: u32 = 3;

pub(crate) struct Recorder {
    view: ViewNumber,
    me: WorkerIndex,
    workers: usize,
    /// The size of its last output.
    pub(crate) last_bytes: u64,
    /// The finished epochs that it has not reported, oldest first.
    unreported: VecDeque<Unreported>,
    /// No piece is appended before then, because one has failed.
    resumes_at: Wake,
    /// The reports for epochs whose cuts have not been accepted.
    reported: VecDeque<Report>,
    /// When to send those again, since a message may be lost, and how often that has been in vain.
    repeat: (Duration, u32),
}

struct Unreported {
    epoch: Epoch,
    may_write: bool,
    /// The most that it may attach to that epoch's cut.
    share: usize,
    output: Option<(Compressed, Seal)>,
}

enum Compressed {
    Whole(Bytes),
    Pieces(Vec<Piece>),
}

enum Piece {
    Unsent(Bytes),
    Sent(Bytes),
    At(Place),
}

impl Recorder {
    pub(crate) fn new(view: &View, me: WorkerIndex) -> Self {
        Self {
            view: view.number,
            me,
            workers: view.members.len(),
            last_bytes: 0,
            unreported: VecDeque::new(),
            resumes_at: None,
            reported: VecDeque::new(),
            repeat: (Duration::ZERO, 0),
        }
    }

    /// Takes every finished epoch, with its `writes` unless its cut is to have no outputs.
    pub(crate) fn record(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        writes: Option<&Writes>,
        status: &EpochStatus,
    ) {
        let bytes = writes.map_or(0, Writes::bytes);
        let last = std::mem::replace(&mut self.last_bytes, bytes as u64);
        let room = cx.settings.attached_output_bytes;
        let share = share(room, self.workers, last, status.output_bytes);
        let output = writes.filter(|_| bytes > 0).map(|writes| {
            let (whole, seal) = output::compress(writes.encoded(), self.me);
            let compressed = (whole.clone(), seal);
            let fed = FedOutput { view: self.view, epoch, writes: writes.clone(), compressed };
            cx.effects.push_back(Effect::Feed(fed));
            if whole.len() <= share {
                return (Compressed::Whole(whole), seal);
            }
            let pieces = output::divide(&whole, PIECE_BYTES.min(cx.settings.shard_record_bytes));
            (Compressed::Pieces(pieces.into_iter().map(Piece::Unsent).collect()), seal)
        });
        self.unreported.push_back(Unreported { epoch, may_write: status.may_write, share, output });
    }

    /// Takes the result of an append, which has no offset if it failed. A cut names one copy of each piece,
    /// so any others do no harm.
    pub(crate) fn appended(&mut self, cx: &Context, append: PieceAppend, offset: Option<u64>) {
        let unreported = self.unreported.iter_mut().find(|it| it.epoch == append.epoch);
        let piece = &mut unreported.expect("a report waits for its pieces").pieces()[append.index];
        match (&*piece, offset) {
            (Piece::Sent(_), Some(offset)) => *piece = Piece::At((append.shard, offset)),
            (Piece::Sent(record), None) => {
                *piece = Piece::Unsent(record.clone());
                self.resumes_at.get_or_insert(cx.now.elapsed + cx.settings.retry_pause);
            }
            _ => panic!("an append has two results"),
        }
    }

    /// Starts the appends that are due, and returns the reports to send now.
    pub(crate) fn advance(&mut self, cx: &mut Context, input: &mut InputReader) -> Vec<Report> {
        let (now, accepted, pause) =
            (cx.now.elapsed, cx.history.last_epoch(), cx.settings.retry_pause);
        self.append_pieces(cx);
        if self.reported.front().is_none_or(|oldest| oldest.label.epoch <= accepted) {
            self.reported.retain(|report| report.label.epoch > accepted);
            self.repeat = (now + pause, 0);
        }
        let mut due = Vec::new();
        if self.repeat.0 <= now && !self.reported.is_empty() {
            let doublings = MAX_DOUBLINGS.min(self.repeat.1 + 1);
            self.repeat = (now + pause * (1 << doublings), doublings);
            // Cuts are complete in order, so only the oldest reports can be holding one up.
            due.extend(self.reported.iter().take(SHARES_AHEAD).cloned());
        }
        while let Some(report) = self.next_report(cx, input) {
            self.reported.push_back(report.clone());
            due.push(report);
        }
        due
    }

    pub(crate) fn wake(&self) -> Wake {
        self.resumes_at
            .into_iter()
            .chain((!self.reported.is_empty()).then_some(self.repeat.0))
            .min()
    }

    pub(crate) fn wait(&self) -> Option<Wait> {
        self.unreported.iter().find_map(|Unreported { epoch, output, .. }| {
            let Some((Compressed::Pieces(pieces), _)) = output else { return None };
            let appended = pieces.iter().flat_map(Piece::place).count();
            (appended < pieces.len()).then_some(Wait::Output { epoch: *epoch, appended })
        })
    }

    /// That of the oldest epoch, once all that it names is in the log.
    fn next_report(&mut self, cx: &mut Context, input: &mut InputReader) -> Option<Report> {
        let Unreported { epoch, may_write, share, ref output } = *self.unreported.front()?;
        let (output, attachment) = match output {
            None => (None, Bytes::new()),
            Some((Compressed::Whole(whole), seal)) => {
                let ahead: usize = self.reported.iter().map(|it| it.attachment.len()).sum();
                if ahead + whole.len() > share.saturating_mul(SHARES_AHEAD) {
                    return None;
                }
                (Some(Output::Attached(whole.len(), *seal)), whole.clone())
            }
            Some((Compressed::Pieces(pieces), seal)) => {
                let places = pieces.iter().map(Piece::place).collect::<Option<_>>()?;
                (Some(Output::Pieces(places, *seal)), Bytes::new())
            }
        };
        let mut label =
            Label { view: self.view, epoch, outputs: Vec::from_iter(output), ..Label::default() };
        input.add_to(cx, &mut label).then(|| {
            self.unreported.pop_front();
            let is_work = may_write && !(label.outputs.is_empty() && label.inputs.is_empty());
            Report { worker: self.me, is_work, label, attachment }
        })
    }

    fn append_pieces(&mut self, cx: &mut Context) {
        self.resumes_at.take_if(|at| *at <= cx.now.elapsed);
        let (view, shard, mut in_flight) = (self.view, self.me % cx.identity.shards, 0);
        for unreported in self.unreported.iter_mut().filter(|_| self.resumes_at.is_none()) {
            let (epoch, is_work) = (unreported.epoch, unreported.may_write);
            for (index, piece) in unreported.pieces().iter_mut().enumerate() {
                if let Piece::Unsent(record) = piece
                    && in_flight < PIECES_IN_FLIGHT
                {
                    let append = PieceAppend { shard, is_work, view, epoch, index };
                    cx.effects.push_back(Effect::AppendPiece { append, record: record.clone() });
                    *piece = Piece::Sent(record.clone());
                }
                in_flight += usize::from(matches!(piece, Piece::Sent(_)));
            }
        }
    }
}

/// A member's part of an attachment of `room` bytes. Half is divided equally. The rest follows the last
/// outputs, so that one busy member does not send every epoch the slow way.
fn share(room: usize, workers: usize, last: u64, last_total: u64) -> usize {
    let (half, equal) = (room / 2, room / 2 / workers);
    equal + (half as u64 * last).checked_div(last_total).map_or(equal, |it| it as usize)
}

impl Unreported {
    fn pieces(&mut self) -> &mut [Piece] {
        if let Some((Compressed::Pieces(pieces), _)) = &mut self.output { pieces } else { &mut [] }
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
