//! The promises of timers and events, as Larkspur's holds show them.
//!
//! An event on `lapses` or `failed_timers` stands for a timer's transaction, which is replayed at the
//! event's position. The model must have that timer then, so one that was cancelled or has already run
//! is caught. A timer that the model still has at the end was lost.
//!
//! Times are known only from outside: a timer is due between its call's send and its reply, plus its
//! delay, by a clock that may be [`CLOCK_TOLERANCE`] away from ours.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use hdrhistogram::Histogram;
use serde::Serialize;

use super::ledger::Ledger;
use super::model::Model;
use super::verdict::{Verdict, Violation};
use crate::call::{Answer, Call, Topic};
use crate::history::{Micros, Record, Reply, RequestKind};
use crate::load::CLOCK_TOLERANCE;
use crate::measure::{histogram, millis};

const SECOND: Micros = 1_000_000;
/// The promise: a timer runs within this much time in which calls can commit.
pub(crate) const MAX_LATENESS: Micros = 30 * SECOND;

/// What became of a run's holds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HoldFigures {
    pub confirmed: u64,
    pub lapsed: u64,
    pub failed_timers: u64,
    /// From the first send of `place` plus its seconds, until the timer's event was read. So it also
    /// has the time that the call took to get into an epoch, and the event's way to its reader.
    pub lateness_p50_ms: f64,
    pub lateness_p99_ms: f64,
    pub lateness_max_ms: f64,
}

#[derive(Clone, Copy, Default)]
struct Times {
    /// The earliest and the latest that its timer can be due.
    due: (Micros, Micros),
    /// For each topic, how many events had been read before this hold's last one.
    read_after: [u64; 3],
}

pub(super) struct Holds {
    /// By hold.
    times: Vec<Times>,
    /// The event that the request at this position must have emitted.
    expected: Option<(u32, Answer)>,
    /// The latest reply so far, and the time that has passed without long gaps between replies.
    now: Micros,
    uptime: Micros,
    /// Holds by the latest that they can be due, and then by the uptime when that had passed.
    not_due: BinaryHeap<Reverse<(Micros, u32)>>,
    due: VecDeque<(Micros, Micros, u32)>,
    lateness: Histogram<u64>,
    figures: HoldFigures,
}

impl Holds {
    pub(super) fn new() -> Self {
        let (times, expected, not_due, due, figures) = Default::default();
        Self { times, expected, now: 0, uptime: 0, not_due, due, lateness: histogram(3), figures }
    }

    /// Takes a call that has just committed in the model, with its first send and its first reply.
    pub(super) fn note_call(&mut self, call: Call, model: &Model, sent: Micros, received: Micros) {
        match call {
            Call::PlaceHold { hold, seconds, .. } => {
                let due = (
                    sent + Micros::from(seconds) * SECOND,
                    received + Micros::from(seconds) * SECOND,
                );
                self.times(hold).due = due;
                self.not_due.push(Reverse((due.1, hold)));
            }
            Call::ConfirmHold { hold } => self.expected = Some((hold, model.last_notice.clone())),
            _ => {}
        }
    }

    /// Flags the timers that have been due for too long, by the time of a reply.
    pub(super) fn pass_time(&mut self, received: Micros, model: &Model, verdict: &mut Verdict) {
        self.uptime += received.saturating_sub(self.now).min(SECOND);
        self.now = self.now.max(received);
        while let Some(&Reverse((due, hold))) = self.not_due.peek()
            && due + CLOCK_TOLERANCE < self.now
        {
            self.not_due.pop();
            self.due.push_back((self.uptime, due, hold));
        }
        let uptime = self.uptime;
        while let Some((_, due, hold)) = self.due.pop_front_if(|it| it.0 + MAX_LATENESS < uptime) {
            if model.has_timer(hold) && self.times(hold).due.1 == due {
                let details = format_args!("hold {hold} has been due for 30 s of commits");
                verdict.flag(Violation::LateTimer, details);
            }
        }
    }

    /// Checks the events at one position, after any request that has it.
    pub(super) fn check_events(
        &mut self,
        events: &mut Vec<Record>,
        has_request: bool,
        (model, ledger, verdict): (&mut Model, &mut Ledger, &mut Verdict),
    ) {
        let mut expected = self.expected.take();
        events.sort_unstable_by_key(|event| event.id);
        events.dedup_by(|again, first| (again.ask, &again.reply) == (first.ask, &first.reply));
        for (nth, event) in events.drain(..).enumerate() {
            let (RequestKind::Event { topic, hold }, Reply::Final { answer, position, .. }) =
                (event.ask, &event.reply)
            else {
                unreachable!("only events with positions are kept here")
            };
            let what = format_args!("{answer:?} of hold {hold} on {topic:?} at {position:?}");
            let before =
                std::mem::replace(&mut self.times(hold).read_after[topic as usize], event.id);
            if before > event.id {
                verdict.flag(Violation::WrongEvent, format_args!("{what} came out of order"));
            }
            if topic != Topic::Tickets && !has_request && nth == 0 {
                self.run_timer(&event, (topic, hold, answer), (model, ledger, verdict));
            } else if expected
                .take_if(|it| (topic, hold, answer) == (Topic::Tickets, it.0, &it.1))
                .is_some()
            {
                self.figures.confirmed += 1;
            } else {
                verdict.flag(Violation::WrongEvent, format_args!("no transaction emitted {what}"));
            }
        }
        if let Some((hold, notice)) = expected {
            verdict.flag(Violation::MissingEvent, format_args!("{notice:?} of hold {hold}"));
        }
    }

    fn run_timer(
        &mut self,
        event: &Record,
        (topic, hold, answer): (Topic, u32, &Answer),
        (model, ledger, verdict): (&mut Model, &mut Ledger, &mut Verdict),
    ) {
        let what = format_args!("the timer of hold {hold} at {:?}", event.position());
        if !model.has_timer(hold) {
            let details = format_args!("{what} had been cancelled, or had already run");
            return verdict.flag(Violation::StrayTimer, details);
        }
        let due = self.times(hold).due.0;
        if event.sent + CLOCK_TOLERANCE < due {
            let details = format_args!("{what} ran {} µs early", due - event.sent);
            verdict.flag(Violation::EarlyTimer, details);
        }
        self.lateness += event.sent.saturating_sub(due);
        let expected = match model.lapse(hold) {
            Ok(refund) => {
                refund.inspect(|ticket| ledger.refund(event.id, *ticket, verdict));
                self.figures.lapsed += 1;
                (Topic::Lapses, model.last_notice.clone())
            }
            Err(code) => {
                self.figures.failed_timers += 1;
                (Topic::FailedTimers, Answer::Aborted(code))
            }
        };
        if (topic, answer) != (expected.0, &expected.1) {
            let details =
                format_args!("{what} gave {answer:?} on {topic:?} instead of {expected:?}");
            verdict.flag(Violation::WrongEvent, details);
        }
    }

    pub(super) fn finish(self, model: &Model, verdict: &mut Verdict) {
        for hold in (0..self.times.len() as u32).filter(|hold| model.has_timer(*hold)) {
            let details =
                format_args!("the timer of hold {hold} never ran, or its event is missing");
            verdict.flag(Violation::LostTimer, details);
        }
        let [lateness_p50_ms, lateness_p99_ms, lateness_max_ms] =
            [0.5, 0.99, 1.0].map(|quantile| millis(&self.lateness, quantile));
        let figures =
            HoldFigures { lateness_p50_ms, lateness_p99_ms, lateness_max_ms, ..self.figures };
        verdict.holds = (!self.times.is_empty()).then_some(figures);
    }

    fn times(&mut self, hold: u32) -> &mut Times {
        self.times.resize(self.times.len().max(hold as usize + 1), Times::default());
        &mut self.times[hold as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::{Code, Ticket};
    use crate::check::Checker;
    use crate::history::{Attempts, Purpose};

    /// A second, what was sent or read in it, and the answer.
    type Line = (u64, RequestKind, Answer);

    const TICKET: Ticket = Ticket::Seat { seat: 0, sale: 1 };

    fn event(second: u64, topic: Topic) -> Line {
        (second, RequestKind::Event { topic, hold: 0 }, Answer::Notice { fan: 0, ticket: TICKET })
    }

    fn confirm(second: u64) -> Line {
        (second, RequestKind::Call(Call::ConfirmHold { hold: 0 }), Answer::TicketKey(TICKET))
    }

    /// Checks what follows a hold of ten seconds. Each inner list is one position.
    fn violations(positions: Vec<Vec<Line>>) -> Vec<Violation> {
        let set_up = [
            (Call::Deposit { wallet: 0, amount: 9 }, Answer::Balance(9)),
            (Call::List { seat: 0, price: 5, promoter: 0 }, Answer::Null),
            (Call::PlaceHold { hold: 0, fan: 0, seat: 0, seconds: 10 }, Answer::TicketKey(TICKET)),
        ];
        let set_up = set_up.map(|(call, answer)| vec![(0, RequestKind::Call(call), answer)]);
        let (mut checker, mut ids) = (Checker::new(1, 0, false), 0..);
        for (rank, lines) in (0..).zip(set_up.into_iter().chain(positions)) {
            for ((second, ask, answer), id) in lines.into_iter().zip(&mut ids) {
                let reply =
                    Reply::Final { position: [1, rank][..].into(), answer, message_digest: 0 };
                let (sent, purpose, attempts) =
                    (second * SECOND, Purpose::Load, Attempts::default());
                checker
                    .push(0, Record { id, ask, purpose, sent, lag: 0, wait: 0, attempts, reply });
            }
        }
        checker.finish().violations.into_keys().collect()
    }

    #[test]
    fn a_hold_may_lapse_or_be_confirmed_and_an_event_may_repeat() {
        assert_eq!(violations(vec![vec![event(10, Topic::Lapses), event(11, Topic::Lapses)]]), []);
        assert_eq!(violations(vec![vec![confirm(3), event(3, Topic::Tickets)]]), []);
        assert_eq!(violations(vec![vec![event(90, Topic::Lapses)]]), [], "nothing could commit");
    }

    #[test]
    fn each_broken_promise_is_found() {
        use Violation::*;
        let (lapse, confirmed) =
            (|at| vec![event(at, Topic::Lapses)], vec![confirm(3), event(3, Topic::Tickets)]);
        assert_eq!(violations(vec![]), [LostTimer]);
        assert_eq!(violations(vec![lapse(7)]), [EarlyTimer]);
        assert_eq!(violations(vec![lapse(10), lapse(11)]), [StrayTimer]);
        assert_eq!(violations(vec![confirmed, lapse(10)]), [StrayTimer]);
        assert_eq!(violations(vec![vec![confirm(3)]]), [MissingEvent]);
        assert_eq!(violations(vec![vec![event(3, Topic::Tickets)], lapse(10)]), [WrongEvent]);
        let failed = (10, event(0, Topic::FailedTimers).1, Answer::Aborted(Code::NotOwner));
        assert_eq!(violations(vec![vec![failed]]), [WrongEvent]);
        let read = |at| vec![(at, RequestKind::Call(Call::GetHold { hold: 1 }), Answer::Null)];
        assert_eq!(violations((1..50).map(read).chain([lapse(50)]).collect()), [LateTimer]);
    }
}
