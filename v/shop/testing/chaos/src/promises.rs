//! Each promise, and whether the run kept it. `docs/guide/guarantees.md` has their full wording.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use larkspur_bench::{Report, Violation};
use serde::Serialize;

use crate::round::{PROMISED, Rejoin, Round};

#[derive(Serialize)]
pub struct Promise {
    pub promise: &'static str,
    pub kept: bool,
    pub evidence: String,
}

/// What all the rounds and histories of a run have shown.
#[derive(Default)]
pub(crate) struct Evidence {
    replayed: u64,
    duplicates: u64,
    delayed: u64,
    violations: BTreeMap<Violation, u64>,
    had_holds: bool,
    timers: u64,
    events: u64,
    pub examples: Vec<String>,
    rounds: usize,
    /// `Duration::MAX` if commits once never resumed.
    worst_wait: Duration,
    /// When the round with that wait began, and its faults.
    worst_round: String,
    log_outages: usize,
    commits_without_log: usize,
    rejoins: usize,
    failed_rejoins: usize,
}

impl Evidence {
    pub(crate) fn add(&mut self, rounds: &[Round], reports: &[Report]) {
        for report in reports {
            let verdict = report.check.as_ref().expect("a run of one part is checked");
            self.replayed += verdict.replayed;
            self.duplicates += verdict.duplicates;
            if let Some(holds) = &verdict.holds {
                self.had_holds = true;
                self.timers += holds.lapsed + holds.failed_timers;
                self.events += holds.lapsed + holds.failed_timers + holds.confirmed;
            }
            self.delayed += report.refused.max(report.lost);
            self.examples.extend_from_slice(&verdict.examples);
            for (&violation, count) in &verdict.violations {
                *self.violations.entry(violation).or_default() += count;
            }
        }
        for round in rounds {
            self.rounds += 1;
            for report in reports {
                let wait = round.worst_wait(report).unwrap_or(Duration::MAX);
                if wait > self.worst_wait {
                    (self.worst_wait, self.worst_round) = (wait, round.to_string());
                }
            }
            if round.stops_the_log {
                self.log_outages += 1;
                let committed = reports.iter().any(|report| round.committed_meanwhile(report));
                self.commits_without_log += usize::from(committed);
            }
            match round.rejoin {
                Rejoin::NotAwaited => {}
                Rejoin::Whole { is_fair: true, .. } => self.rejoins += 1,
                Rejoin::Whole { .. } | Rejoin::Never => self.failed_rejoins += 1,
            }
        }
    }

    /// `deaths` are the nodes that died although nothing killed them.
    pub(crate) fn judge(&self, deaths: &[String]) -> Vec<Promise> {
        let Self { replayed, duplicates, delayed, rounds, log_outages, rejoins, .. } = self;
        let wait = match self.worst_wait {
            Duration::MAX => "forever".to_owned(),
            wait => format!("{wait:.1?}"),
        };
        let promise = |promise, kept, evidence| Promise { promise, kept, evidence };
        let mut promises = vec![
            self.about(DURABLE, format!("the state was read back after {rounds} rounds of faults")),
            self.about(SERIALIZABLE, format!("{replayed} requests replayed in position order")),
            self.about(AT_MOST_ONCE, format!("{duplicates} repeats and lookups compared")),
            self.about(ANSWERED, format!("at least {delayed} calls had to be sent again")),
            promise(
                "Commits resume within 30 s",
                self.worst_wait <= PROMISED,
                format!("the longest wait was {wait}, in {}", self.worst_round),
            ),
            promise(
                "Nothing commits without a majority of the log",
                self.commits_without_log == 0,
                format!("commits in {} of {log_outages} outages", self.commits_without_log),
            ),
            promise(
                "Workers that return get an even share back",
                self.failed_rejoins == 0,
                format!("{rejoins} of {} times", rejoins + self.failed_rejoins),
            ),
            promise(
                "No node stops because of another's fault",
                deaths.is_empty(),
                format!("died by themselves: {deaths:?}"),
            ),
        ];
        if self.had_holds {
            promises.push(self.about(TIMERS, format!("{} timers replayed", self.timers)));
            promises.push(self.about(EVENTS, format!("{} events compared", self.events)));
        }
        promises
    }

    fn about(&self, promise: &'static str, evidence: String) -> Promise {
        let found = self.violations.iter().filter(|(kind, _)| broken_by(**kind).contains(&promise));
        let found: BTreeMap<_, _> = found.collect();
        let evidence = if found.is_empty() { evidence } else { format!("{found:?}") };
        Promise { promise, kept: found.is_empty(), evidence }
    }
}

const DURABLE: &str = "What committed survives";
const SERIALIZABLE: &str = "The history is serializable, and aborts leave no trace";
const AT_MOST_ONCE: &str = "An ID takes effect once, and repeats its first reply";
const ANSWERED: &str = "A call is delayed or told to retry, then properly answered";
const TIMERS: &str = "A timer runs once, and on time, unless it is cancelled";
const EVENTS: &str = "Every committed event appears, in order, and no other";

/// From outside, a lost commit and a wrong order look the same: a later reply does not match.
fn broken_by(violation: Violation) -> &'static [&'static str] {
    use Violation::*;
    match violation {
        WrongReply | WrongRead | SoldTwice | MoneyNotConserved | TicketMismatch => {
            &[DURABLE, SERIALIZABLE]
        }
        SharedPosition | RealTimeOrder => &[SERIALIZABLE],
        ForgottenRequest => &[DURABLE, AT_MOST_ONCE],
        DuplicateDiffers | IdReuse => &[AT_MOST_ONCE],
        ImproperReply | Unanswered => &[ANSWERED],
        LostTimer => &[TIMERS, EVENTS],
        EarlyTimer | LateTimer | StrayTimer => &[TIMERS],
        MissingEvent | WrongEvent => &[EVENTS],
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let verdict = if self.kept { "kept  " } else { "BROKEN" };
        write!(f, "{verdict} {} ({})", self.promise, self.evidence)
    }
}
