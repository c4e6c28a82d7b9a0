//! Counts the calls that are refused for overload, and how long clients wait, for operators.
//!
//! The latency of the calls that run says nothing of either: it stays low *because* others are refused.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use epochwright_cluster::overload::{Client, Priority};
use epochwright_engine::{Function, FunctionId};
use parking_lot::Mutex;
use serde::Serialize;

/// What is recent covers one to two of these.
const WINDOW: Duration = Duration::from_secs(2);
/// A wait of this length is reported even if nothing is refused.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// Whose calls were refused. There is no function if a request was refused before it was read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Refused {
    pub(crate) function: Option<FunctionId>,
    pub(crate) client: Client,
    pub(crate) priority: Priority,
}

pub(crate) struct Refusals(Mutex<Counts>);

struct Counts {
    /// The total, and what it was when the last window and the current one began.
    attempts: BTreeMap<Refused, [u64; 3]>,
    began: [Instant; 2],
    /// The longest that a refused call had waited, in each of those windows.
    waits: [Duration; 2],
    /// The age of the oldest call that was accepted and has no answer.
    oldest: Duration,
    in_line: usize,
}

/// The field `overload` of `/v1/status`. It leaves out background calls, which are meant to wait.
#[derive(Serialize)]
pub(crate) struct Overload {
    pub(crate) longest_wait_seconds: f64,
    pub(crate) waiting_calls: usize,
    refused: Vec<RefusedRate>,
    message: String,
}

#[derive(Serialize)]
struct RefusedRate {
    function: String,
    token: String,
    priority: &'static str,
    per_second: f64,
}

/// What turns the numbers in a [`Refused`] into names.
pub(crate) struct Names<'a> {
    pub(crate) functions: &'a [Function],
    pub(crate) token: &'a dyn Fn(Client) -> String,
}

impl Names<'_> {
    fn function(&self, whose: Refused) -> String {
        whose.function.map_or_else(String::new, |id| self.functions[usize::from(id.0)].to_string())
    }
}

impl Refusals {
    pub(crate) fn new(now: Instant) -> Self {
        let (attempts, waits, oldest, in_line) = Default::default();
        Self(Mutex::new(Counts { attempts, began: [now; 2], waits, oldest, in_line }))
    }

    /// `waited` is the longest time since one of those calls first came.
    pub(crate) fn count(&self, whose: Refused, attempts: usize, waited: Duration) {
        let mut counts = self.0.lock();
        counts.attempts.entry(whose).or_default()[0] += attempts as u64;
        if whose.priority != Priority::Background {
            counts.waits[1] = counts.waits[1].max(waited);
        }
    }

    pub(crate) fn advance(&self, oldest: Duration, in_line: usize, now: Instant) {
        let mut counts = self.0.lock();
        (counts.oldest, counts.in_line) = (oldest, in_line);
        if now - counts.began[1] >= WINDOW {
            counts.attempts.values_mut().for_each(|it| *it = [it[0], it[2], it[0]]);
            counts.began = [counts.began[1], now];
            counts.waits = [counts.waits[1], Duration::ZERO];
        }
    }

    /// The labels of each series of the metric, with its count.
    pub(crate) fn totals(&self, names: &Names) -> Vec<([(&'static str, String); 3], u64)> {
        let attempts = self.0.lock().attempts.clone();
        let series = attempts.into_iter().map(|(whose, [total, ..])| {
            let (function, token) = (names.function(whose), (names.token)(whose.client));
            let priority = whose.priority.name().into();
            ([("function", function), ("token", token), ("priority", priority)], total)
        });
        series.collect()
    }

    /// `None` while nothing is refused and nobody waits for long.
    pub(crate) fn overload(&self, names: &Names, now: Instant) -> Option<Overload> {
        let counts = self.0.lock();
        let seconds = (now - counts.began[0]).max(WINDOW).as_secs_f64();
        let recent = counts.attempts.iter().map(|(whose, it)| (*whose, it[0] - it[1]));
        let mut recent =
            Vec::from_iter(recent.filter(|it| it.1 > 0 && it.0.priority != Priority::Background));
        let (wait, waiting_calls) =
            (counts.oldest.max(counts.waits[0]).max(counts.waits[1]), counts.in_line);
        drop(counts);
        if recent.is_empty() && wait < LONG_WAIT {
            return None;
        }
        recent.sort_by_key(|(_, attempts)| std::cmp::Reverse(*attempts));
        let refused = Vec::from_iter(recent.into_iter().map(|(whose, attempts)| RefusedRate {
            function: names.function(whose),
            token: (names.token)(whose.client),
            priority: whose.priority.name(),
            per_second: attempts as f64 / seconds,
        }));
        let longest_wait_seconds = wait.as_secs_f64();
        let mut message = format!("Calls wait for up to {longest_wait_seconds:.1} s.");
        if !refused.is_empty() {
            let rate = refused.iter().map(|it| it.per_second).sum::<f64>().ceil();
            message =
                format!("Overloaded: this gateway refuses {rate} attempts a second. {message}");
        }
        if waiting_calls > 0 {
            message += &format!(" About {waiting_calls} are in line.");
        }
        Some(Overload { longest_wait_seconds, waiting_calls, refused, message })
    }
}
