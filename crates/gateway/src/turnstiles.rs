//! Keeps a crowd at one entity from delaying everybody else.
//!
//! An entity's calls run one after another, inside epochs that all calls share. So an entity may
//! have only a *window* of calls in the cluster. The rest wait here, at its turnstile, where they
//! delay nobody; and once that line is full, newcomers are refused on their connections' threads.
//!
//! The window starts wide, and follows the delay that all calls see. It grows while that delay is
//! acceptable, and never falls below its first width, so a busy entity gets all that it can do and
//! is not refused for a slow log. But an entity that is *flooded*, with most of its calls refused,
//! has nothing to lose: its window shrinks until the delay is near what it was without any line.
//!
//! Clients that retry after an outage look like a flood, and a small window would keep them at it.
//! So it becomes very small only while there are *bystanders*: calls to entities without a line.
//!
//! A balancer may send a flood's whole excess to one gateway, while a wide window at any other
//! would still delay everybody. So gateways pool what they count, by `grapevine`, and judge alike.

use std::collections::{BTreeMap, VecDeque};
use std::mem::{replace, take};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use epochwright_cluster::Rumour;
use epochwright_engine::Secret;
use xxhash_rust::xxh3::xxh3_64;

use crate::limits;

/// The hash of an entity.
pub(crate) type Turnstile = u32;

/// Turnstiles that share a slot count each other's calls, but each has its own line.
const SLOTS: usize = 1 << 16;
/// An adjustment corrects a window by this power of the error, since the delay answers late.
const DAMPING: f64 = 0.25;
const MOST_GROWTH: f64 = 1.02;
/// The delay that a crowd may cause: so many times the calm delay, and a little more.
const TOLERANCE: (f64, Duration) = (1.35, Duration::from_millis(3));
/// A flood has more calls than this refused for each that is let through.
const FLOOD_REFUSALS: usize = 3;
/// The adjustments over which credit fades. It must outlast the gaps between bursts of retries.
const CREDIT_MEMORY: usize = 200;
/// A line that has not moved for this long waits for the cluster, and its refusals prove nothing.
/// Unless that keeps happening: then it waits for its own calls.
const STANDSTILL: Duration = Duration::from_millis(200);
/// The adjustments over which the usual delay is averaged.
const USUAL_MEMORY: u32 = 64;
/// The calm delay follows the usual one up so slowly that a burst just before a flood hardly counts.
const CALM_GROWTH: f64 = 1.0005;
const FIRST_DELAY: Duration = Duration::from_millis(20);

/// What the connections' threads see of the lines.
#[derive(Default)]
pub(crate) struct Signs {
    lines: ArcSwap<BTreeMap<Turnstile, Arc<Sign>>>,
    /// The cluster's, so that all gateways agree. Until it is known, this one gets no replies.
    secret: OnceLock<Secret>,
}

#[derive(Default)]
struct Sign {
    is_full: AtomicBool,
    /// Since its line last looked.
    refusals: AtomicUsize,
}

impl Signs {
    /// It is keyed, so that a client cannot choose keys that share another entity's line or slot.
    pub(crate) fn turnstile(&self, entity: &str, key: &str) -> Turnstile {
        let secret = self.secret.get().unwrap_or(&Secret::PUBLIC);
        (secret.hash(key.as_bytes()) ^ xxh3_64(entity.as_bytes())) as Turnstile
    }

    pub(crate) fn learn(&self, secret: Secret) {
        self.secret.get_or_init(|| secret);
    }

    /// Whether a call must be refused. If so, it is counted.
    pub(crate) fn refuse(&self, at: Turnstile) -> bool {
        let signs = self.lines.load();
        let full = signs.get(&at).filter(|sign| sign.is_full.load(Relaxed));
        full.inspect(|sign| _ = sign.refusals.fetch_add(1, Relaxed)).is_some()
    }

    fn replace(&self, lines: &BTreeMap<Turnstile, Line>) {
        self.lines
            .store(Arc::new(lines.iter().map(|(at, line)| (*at, line.sign.clone())).collect()));
    }
}

struct Line {
    /// Submissions, each with the number of its calls.
    waiting: VecDeque<(u64, usize)>,
    calls: usize,
    sign: Arc<Sign>,
    window: f64,
    /// The refusals that it takes to make a flood. Each call that is let through earns some.
    credit: usize,
    /// The earnings at this gateway that the others have not been told.
    untold: isize,
    flooded: Option<Instant>,
    last_moved: Instant,
    last_standstill: Option<Instant>,
    last_used: Instant,
}

impl Line {
    fn new(window: f64, now: Instant) -> Self {
        Self {
            waiting: VecDeque::new(),
            calls: 0,
            sign: Arc::default(),
            window,
            credit: limits::FIRST_WINDOW_CALLS,
            untold: 0,
            flooded: None,
            last_moved: now,
            last_standstill: None,
            last_used: now,
        }
    }

    fn set_calls(&mut self, calls: usize) {
        self.calls = calls;
        self.sign.is_full.store(calls >= limits::LINE_CALLS, Relaxed);
    }

    fn count_passage(&mut self, calls: usize, now: Instant) {
        if now - replace(&mut self.last_moved, now) >= STANDSTILL {
            self.last_standstill = Some(now);
        }
        self.earn((FLOOD_REFUSALS * calls).cast_signed(), now);
    }

    fn count_refusals(&mut self, now: Instant) {
        self.credit -= self.credit / CREDIT_MEMORY;
        let refusals = self.sign.refusals.swap(0, Relaxed);
        let stood_lately =
            self.last_standstill.is_some_and(|at| now - at < limits::CONGESTION_ENDS);
        if now - self.last_moved < STANDSTILL || stood_lately {
            self.earn(-refusals.cast_signed(), now);
        }
    }

    fn earn(&mut self, credit: isize, now: Instant) {
        self.untold += credit;
        self.book(credit, now);
    }

    /// Takes the earnings of any gateway.
    fn book(&mut self, credit: isize, now: Instant) {
        self.credit = self.credit.saturating_add_signed(credit);
        if credit < 0 && self.credit == 0 {
            self.flooded = Some(now);
        }
    }
}

pub(crate) struct Turnstiles {
    /// The unanswered calls that were let through, by slot.
    inside: Box<[u32]>,
    lines: BTreeMap<Turnstile, Line>,
    /// When another gateway last told of a line.
    lines_elsewhere: BTreeMap<Turnstile, Instant>,
    pub(crate) signs: Arc<Signs>,
    usual_delay: Duration,
    calm_delay: Duration,
    /// When a call last came, to any gateway, for an entity that had no line at any.
    last_bystander: Option<Instant>,
    has_untold_bystanders: bool,
    last_told: Instant,
}

impl Turnstiles {
    pub(crate) fn new(signs: Arc<Signs>, now: Instant) -> Self {
        Self {
            inside: vec![0; SLOTS].into(),
            lines: BTreeMap::new(),
            lines_elsewhere: BTreeMap::new(),
            signs,
            usual_delay: FIRST_DELAY,
            calm_delay: FIRST_DELAY,
            last_bystander: None,
            has_untold_bystanders: false,
            last_told: now,
        }
    }

    pub(crate) fn enter(&mut self, turnstile: Turnstile) {
        self.inside[slot(turnstile)] += 1;
    }

    pub(crate) fn leave(&mut self, turnstile: Turnstile) {
        self.inside[slot(turnstile)] -= 1;
    }

    /// Whether new calls must [`wait`](Self::wait) here.
    pub(crate) fn is_crowded(&self, turnstile: Turnstile) -> bool {
        self.inside[slot(turnstile)] as usize >= limits::FIRST_WINDOW_CALLS
            || self.lines.contains_key(&turnstile)
    }

    /// Takes the calls that did not have to wait here.
    pub(crate) fn note_bystanders(
        &mut self,
        mut calls: impl Iterator<Item = Turnstile>,
        now: Instant,
    ) {
        if calls.any(|at| !self.lines_elsewhere.contains_key(&at)) {
            (self.last_bystander, self.has_untold_bystanders) = (Some(now), true);
        }
    }

    /// Puts a submission in line. A full one still takes calls that were let in before it filled.
    pub(crate) fn wait(&mut self, at: Turnstile, number: u64, calls: usize, now: Instant) {
        let is_new = !self.lines.contains_key(&at);
        let window = self.inside[slot(at)].into();
        let line = self.lines.entry(at).or_insert_with(|| Line::new(window, now));
        line.waiting.push_back((number, calls));
        line.set_calls(line.calls + calls);
        if is_new {
            self.signs.replace(&self.lines);
        }
    }

    /// The next submission whose turn it is. Its calls must [`enter`](Self::enter), if it has any.
    pub(crate) fn next(&mut self, now: Instant) -> Option<u64> {
        self.lines.iter_mut().find_map(|(turnstile, line)| {
            let has_room = f64::from(self.inside[slot(*turnstile)]) < line.window;
            let (number, calls) = line.waiting.pop_front_if(|_| has_room)?;
            line.set_calls(line.calls - calls);
            line.count_passage(calls, now);
            Some(number)
        })
    }

    /// `delay` is the age of the oldest call that was let through and has not been executed.
    pub(crate) fn adjust(&mut self, delay: Duration, now: Instant) {
        if self.lines.is_empty() && !delay.is_zero() {
            // Capped, so that one outage does not pass for the usual.
            let delay = delay.min(self.usual_delay * 3);
            self.usual_delay = (self.usual_delay * (USUAL_MEMORY - 1) + delay) / USUAL_MEMORY;
            self.calm_delay = self.usual_delay.min(self.calm_delay.mul_f64(CALM_GROWTH));
        }
        let near_calm = self.calm_delay.mul_f64(TOLERANCE.0) + TOLERANCE.1;
        let is_recent = |at: Instant| now - at < limits::CONGESTION_ENDS;
        let has_bystanders = self.last_bystander.is_some_and(is_recent);
        for line in self.lines.values_mut() {
            line.count_refusals(now);
            line.flooded = line.flooded.filter(|at| is_recent(*at));
            let (least, tolerated) = match line.flooded.is_some() {
                true if has_bystanders => (limits::LEAST_WINDOW_CALLS, near_calm),
                true => (limits::NARROW_WINDOW_CALLS, near_calm),
                false => (limits::FIRST_WINDOW_CALLS, near_calm.max(limits::ACCEPTABLE_DELAY)),
            };
            if !line.waiting.is_empty() {
                line.last_used = now;
                line.window *= tolerated.div_duration_f64(delay).powf(DAMPING).min(MOST_GROWTH);
            }
            line.window = line.window.clamp(least as f64, limits::BACKLOG_CALLS as f64);
        }
        self.lines_elsewhere.retain(|_, told| is_recent(*told));
        if self.lines.extract_if(.., |_, line| !is_recent(line.last_used)).count() > 0 {
            self.signs.replace(&self.lines);
        }
    }

    pub(crate) fn floods(&self) -> usize {
        self.lines.values().filter(|line| line.flooded.is_some()).count()
    }

    /// A rumour for the other gateways, if one is due.
    pub(crate) fn tell(&mut self, now: Instant) -> Option<Rumour> {
        let pause = if self.lines.is_empty() { limits::CALM_RUMOURS } else { limits::BUSY_RUMOURS };
        if now - self.last_told < pause {
            return None;
        }
        self.last_told = now;
        let earnings = self.lines.iter_mut().map(|(at, line)| (*at, take(&mut line.untold)));
        let earnings = earnings.take(limits::RUMOUR_LINES).collect();
        Some(Rumour { has_bystanders: take(&mut self.has_untold_bystanders), earnings })
    }

    pub(crate) fn hear(&mut self, rumour: &Rumour, now: Instant) {
        if rumour.has_bystanders {
            self.last_bystander = Some(now);
        }
        for (at, credit) in &rumour.earnings {
            self.lines_elsewhere.insert(*at, now);
            if let Some(line) = self.lines.get_mut(at) {
                line.book(*credit, now);
            }
        }
    }
}

fn slot(turnstile: Turnstile) -> usize {
    turnstile as usize % SLOTS
}
