//! Slow functions, which run in a [helper](crate::Helper) process while epochs go on.
//!
//! A function depends only on its arguments and on what its [`Scope`](crate::Scope) tells it. So one that runs
//! in a helper leaves a [dialogue](dialogue::Dialogue): all that it asked and did, with the replies. Performing
//! that dialogue on another scope is the same as running the function there, if the replies are the same.
//!
//! The step waits only briefly for a helper. If the function is still computing then, the run ends without an
//! outcome, and its transaction is deferred or its read pinned. A later run performs the dialogue on the rows
//! that it finds, and goes on from its end.
//!
//! ```text
//! epoch 8    quote reads its route, and computes. The step waits for 1 ms, and defers it
//! 9 to 40    it is deferred without a run
//! 41         it has asked to credit the promoter. The run reads the route again, finds the same,
//!            credits the promoter as it is now, and the function returns
//! ```
//!
//! So the commit rule sees only ordinary runs and checks, and nothing here can change an outcome. A replay
//! needs no helper. What a function touches after its slow part cannot conflict.
//!
//! If a reply differs, the work is *lost* and the function starts again. It then gets the entity's *turn*, so
//! that other calls which would run there wait. One that still loses *insists*: it runs in the step, in the
//! serial lane, and others then get as much time as it took.

mod dialogue;
mod helping;
mod invoke;
mod messages;
mod standing;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::dialogue::{Dialogue, Dialogues, News};
pub use self::helping::Helping;
pub(super) use self::invoke::{Host, invoke};
use self::standing::{Standing, trips_for};
use crate::run::Footprint;
use crate::tuning::TUNING;
use crate::{Application, Epoch, FunctionId, Helpers, Monitor, RequestHash};

/// Why a run or a check has no outcome, if that is because of a slow function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Detour {
    /// A helper is at work, and no run is needed until it has [news](SlowRuns::wait).
    Computing,
    /// It waits for a helper, for a turn or for copies, and goes on in the next epoch.
    Waits,
    /// Too many wait for a helper, or it has done so for too long.
    Refused,
    /// It keeps losing its work.
    Contended,
    /// On these rows, a function passes the limit on time or on memory.
    OverLimit,
}

/// A request, and for a read its number, since equal reads may see different states.
pub(crate) type Name = (RequestHash, Option<i64>);

/// What is kept of a request from one run to the next.
#[derive(Default)]
struct Record {
    dialogues: Dialogues,
    /// Its first function.
    root: usize,
    /// The functions that have been slow for it. They stay in helpers, whatever their standing.
    slow: Vec<FunctionId>,
    /// It was interrupted in the step, so all its functions run in helpers until the slow one is found.
    was_interrupted: bool,
    /// The same, since others that began with its function were.
    is_like_interrupted: bool,
    /// No helper is of use to it.
    stays: bool,
    /// Those of its present dialogues.
    trips: u32,
    losses: u8,
    /// The hash of the entity whose turn it has.
    turn: Option<u64>,
    /// The epochs for which it has waited for a helper, and for copies.
    queued: u16,
    lacked: u8,
    /// What its runs have touched. Nothing is copied while it computes.
    footprint: Footprint,
    was_computing: bool,
    /// When it first needed a second run, until an operator can see it.
    since: Option<Duration>,
    is_listed: bool,
    last_used: Epoch,
}

impl Record {
    fn is_needed(&self) -> bool {
        self.was_interrupted || self.stays || !self.slow.is_empty() || self.has_work()
    }

    fn has_work(&self) -> bool {
        self.dialogues.iter().next().is_some()
    }

    /// Whether all its functions run in helpers.
    fn is_searching(&self) -> bool {
        (self.was_interrupted || self.is_like_interrupted) && self.slow.is_empty()
    }

    fn finds_slow(&self, function: FunctionId) -> bool {
        self.is_searching() || self.slow.contains(&function)
    }

    /// Keeps the function in helpers, and its dialogues, although it may not be the slow one.
    fn hold_on_to(&mut self, function: FunctionId) {
        if !self.finds_slow(function) {
            self.slow.push(function);
        }
    }
}

/// The run or the check that is going on.
#[derive(Default)]
struct Present {
    detour: Option<Detour>,
    /// No further function starts, and those in helpers get no more replies.
    is_halted: bool,
    /// It has been halted only to be made again at once.
    must_repeat: bool,
    /// The time for which functions in helpers have computed while it waited.
    waited: Duration,
    /// How many functions of the helper's stack are waiting for the call that is being made.
    callers: usize,
}

/// The time of the functions that have run in helpers for the last run or check.
#[derive(Clone, Copy, Default)]
pub(crate) struct HelperTime {
    /// Of those that led to its outcome.
    pub(crate) used: Duration,
    /// Of those that will have to run again, since they were given a guess.
    pub(crate) wasted: Duration,
}

/// What a request that has [computed](Detour::Computing) should do in this epoch.
pub(crate) enum Wait {
    Over,
    Computing,
    /// It has news, and will need copies of these.
    ForCopies(Footprint),
}

pub(crate) struct SlowRuns {
    helpers: Option<Box<dyn Helpers>>,
    /// By function.
    standings: Vec<Standing>,
    /// By function, the last request for which it began in a helper, and in which epoch.
    trials: Vec<Option<(Epoch, Name)>>,
    /// No record and no turn exists, so a function without trips simply runs. This is the only test on the hot path.
    is_calm: bool,
    /// No function of the present run may leave the step.
    stays: bool,
    name: Name,
    root: FunctionId,
    /// Set once the present run needs more than that test. It then has its request's record.
    open: Option<Box<(Present, Record)>>,
    records: BTreeMap<Name, Record>,
    turns: BTreeMap<u64, Name>,
    /// The latest first.
    bad_reads: VecDeque<RequestHash>,
    epoch: Epoch,
    /// The call that last insisted, in which epoch, and the time before which no other may.
    rest: Option<(RequestHash, Epoch, Duration)>,
    pub(crate) time: Option<HelperTime>,
    /// The last run or check had a function in a helper only because that is new. Its time is then that of
    /// the trips, and says nothing about what calls cost.
    pub(crate) was_trial: bool,
    /// What other workers should know: functions that have stalled a step, each with the trips that it has earned.
    pub(crate) found: Vec<(FunctionId, u32)>,
}

impl SlowRuns {
    pub(super) fn new(application: &dyn Application, helpers: Option<Box<dyn Helpers>>) -> Self {
        let is_unproven = helpers.is_some() && !application.is_interpreted();
        let first = if is_unproven { Standing::unproven() } else { Standing::default() };
        Self {
            helpers,
            standings: vec![first; application.functions().len()],
            trials: vec![None; application.functions().len()],
            is_calm: true,
            stays: false,
            name: (RequestHash(0), None),
            root: FunctionId(0),
            open: None,
            records: BTreeMap::new(),
            turns: BTreeMap::new(),
            bad_reads: VecDeque::new(),
            epoch: 0,
            rest: None,
            time: None,
            was_trial: false,
            found: Vec::new(),
        }
    }

    /// Forgets the requests that have stopped coming.
    pub(super) fn begin_epoch(&mut self) {
        self.epoch += 1;
        self.records.retain(|_, it| self.epoch <= it.last_used + TUNING.commit.max_missed_turns);
        self.turns.retain(|_, name| self.records.contains_key(name));
        self.is_calm = self.records.is_empty();
    }

    /// Takes what all workers have [found](Self::found).
    pub(crate) fn hear(&mut self, found: &[(FunctionId, u32)]) {
        for &(function, trips) in found.iter().filter(|_| self.helpers.is_some()) {
            self.standings[usize::from(function.0)].top_up(trips);
        }
    }

    pub(crate) fn is_calm(&self) -> bool {
        self.is_calm
    }

    /// Whether the function has lately been slow.
    pub(super) fn suspects(&self, function: FunctionId) -> bool {
        self.standings.get(usize::from(function.0)).is_some_and(Standing::is_suspect)
    }

    /// Whether the request is slow. It then gets no predictions and no dry runs, which would lose its work.
    #[inline]
    pub(crate) fn knows(&self, name: Name) -> bool {
        !self.is_calm && self.records.get(&name).is_some_and(|it| !it.stays)
    }

    /// The same, for the present run.
    #[inline]
    pub(super) fn knows_present(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.1.is_needed() && !open.1.stays)
    }

    /// For a request that has ended, or goes to another worker.
    pub(crate) fn forget(&mut self, name: Name) {
        let turn = self.records.remove(&name).and_then(|record| record.turn);
        turn.inspect(|entity| _ = self.turns.remove(entity));
    }

    /// Remembers a read that has passed a limit. Its client has often given up by then, and sends it again.
    pub(crate) fn set_aside(&mut self, read: Name) {
        self.forget(read);
        self.bad_reads.truncate(TUNING.slow.max_queued - 1);
        self.bad_reads.push_front(read.0);
    }

    #[inline]
    pub(crate) fn has_set_aside(&self, read: RequestHash) -> bool {
        self.bad_reads.contains(&read)
    }

    /// Precedes each run and each check. `root` is its first function.
    #[inline]
    pub(super) fn begin(
        &mut self,
        name: Name,
        root: FunctionId,
        stays: bool,
        monitor: &dyn Monitor,
    ) {
        (self.name, self.root, self.stays, self.was_trial) = (name, root, stays, false);
        let is_plain = self.standings.get(usize::from(root.0)) == Some(&Standing::default());
        if stays || !(self.is_calm && is_plain) {
            self.begin_slowly(monitor);
        }
    }

    #[cold]
    fn begin_slowly(&mut self, monitor: &dyn Monitor) {
        let Some(root) = self.standings.get_mut(usize::from(self.root.0)).filter(|_| !self.stays)
        else {
            self.stays = true;
            return monitor.stays();
        };
        let record = self.records.get(&self.name);
        if record.map_or(root.unwatched > 0, |it| it.stays) {
            root.unwatched = root.unwatched.saturating_sub(1);
            monitor.stays();
        }
        let is_like_interrupted = root.takes_callees && root.is_slow;
        if record.is_some() || root.takes_callees {
            self.open().1.is_like_interrupted |= is_like_interrupted;
        }
    }

    fn open(&mut self) -> &mut (Present, Record) {
        self.open.get_or_insert_with(|| {
            let record = self.records.remove(&self.name).unwrap_or_default();
            Box::new((Present::default(), Record { root: self.root.0.into(), ..record }))
        })
    }

    /// Whether the run has come to a function that could not go on, so that its outcome means nothing.
    #[inline]
    pub(super) fn is_halted(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.0.is_halted)
    }

    /// For a run that is out of stack. It is judged by further runs, which must find the caches that it has filled.
    /// Returns whether it may have filled those of another process, and so has to be made again first.
    #[cold]
    pub(super) fn keep_in_step(&mut self, monitor: &dyn Monitor) -> bool {
        self.stays = true;
        self.open.as_deref_mut().is_some_and(|(_, record)| {
            monitor.stays();
            record.dialogues.abandon_from(0);
            !std::mem::replace(&mut record.stays, true)
        })
    }

    /// The monitor has stopped the run for being slow.
    #[cold]
    pub(super) fn note_interruption(&mut self) {
        let (present, record) = self.open();
        (present.detour, present.is_halted, present.must_repeat) =
            (Some(Detour::Waits), true, false);
        // Another of its functions is slow too, and only a new search can find that.
        record.slow.clear();
        record.stays |= std::mem::replace(&mut record.was_interrupted, true) && record.losses > 1;
        record.losses += 1;
        self.standings[usize::from(self.root.0)].note_interruption();
    }

    /// Follows each pass through the first function. Returns whether to make another at once.
    #[inline]
    pub(super) fn must_repeat(&mut self, monitor: &dyn Monitor) -> bool {
        self.open.is_some() && self.tidy(monitor)
    }

    #[cold]
    fn tidy(&mut self, monitor: &dyn Monitor) -> bool {
        let (present, record) = &mut **self.open.as_mut().expect("it is open");
        let (takes_all, slow) = (record.is_searching(), &record.slow);
        let time = self.time.get_or_insert_default();
        time.used = record.dialogues.iter().filter(|it| it.was_left).map(|it| it.took).sum();
        let is_wanted = |it: &Dialogue| takes_all || slow.contains(&it.function);
        time.wasted += record.dialogues.tidy(is_wanted);
        if !record.has_work() {
            record.trips = 0;
        }
        if !present.must_repeat {
            return false;
        }
        if record.stays {
            monitor.stays();
        }
        *present = Present { waited: present.waited, ..Present::default() };
        true
    }

    /// Follows each run and each check.
    #[inline]
    pub(super) fn end(&mut self, has_outcome: bool) -> Option<Detour> {
        let open = self.open.take()?;
        self.close(*open, has_outcome)
    }

    #[cold]
    fn close(
        &mut self,
        (Present { mut detour, .. }, mut record): (Present, Record),
        has_outcome: bool,
    ) -> Option<Detour> {
        if has_outcome && record.is_searching() {
            let took: Duration = record.dialogues.iter().map(|it| it.took).sum();
            if took >= TUNING.slow.run {
                self.standings[record.root].earn(trips_for(took));
                self.standings[record.root].takes_callees = true;
            }
        }
        if has_outcome {
            (detour, record.lacked) = (None, 0);
        } else {
            self.time.iter_mut().for_each(|time| time.used = Duration::ZERO);
        }
        let is_worth_waiting = record.has_work() && record.lacked < TUNING.slow.max_lacked;
        if !has_outcome && detour.is_none() && is_worth_waiting {
            (detour, record.lacked) = (Some(Detour::Waits), record.lacked + 1);
        }
        record.was_computing = detour == Some(Detour::Computing);
        let is_over = has_outcome && self.name.1.is_some() || detour == Some(Detour::Refused);
        let is_kept = record.is_needed() && !is_over;
        // Beyond its helper's work, it might wait for one that waits for its turn on another worker.
        let goes_on = is_kept && matches!(detour, Some(Detour::Computing | Detour::Waits));
        record.turn.take_if(|_| !goes_on).inspect(|entity| _ = self.turns.remove(entity));
        if is_kept {
            self.records.insert(self.name, Record { last_used: self.epoch, ..record });
            self.is_calm = false;
        }
        detour
    }

    /// Notes what a run has touched, and returns all that its request's runs have, if that is slow.
    pub(crate) fn add_footprint(
        &mut self,
        name: Name,
        run: &super::Run,
        insists: bool,
    ) -> Option<&Footprint> {
        if insists {
            self.records.entry(name).or_default().last_used = self.epoch;
            self.is_calm = false;
        }
        let footprint = &mut self.records.get_mut(&name)?.footprint;
        footprint.add(run);
        Some(footprint)
    }

    /// What a call that [may not insist](Self::may_insist) yet will need.
    pub(crate) fn footprint_while_resting(&mut self, request: RequestHash) -> Footprint {
        let Some(record) = self.records.get_mut(&(request, None)) else {
            return Footprint::default();
        };
        record.last_used = self.epoch;
        record.footprint.clone()
    }

    /// Call it before each run, to spare those in vain. `list` is called once if the request takes long.
    #[inline]
    pub(crate) fn wait(&mut self, name: Name, monitor: &dyn Monitor, list: impl FnOnce()) -> Wait {
        if self.is_calm {
            return Wait::Over;
        }
        let Some(mut record) = self.records.remove(&name) else { return Wait::Over };
        let mut wait = Wait::Over;
        if record.was_computing {
            let news = record.dialogues.listen(Duration::ZERO);
            record.was_computing = matches!(news, Some(News::Computing(_)));
            news.inspect(|news| self.learn(news, &mut record));
            let now = monitor.elapsed();
            if now - *record.since.get_or_insert(now) > TUNING.budget.max_backlog
                && !std::mem::replace(&mut record.is_listed, true)
            {
                list();
            }
            wait = match record.was_computing {
                true => Wait::Computing,
                false => Wait::ForCopies(record.footprint.clone()),
            };
        }
        self.records.insert(name, Record { last_used: self.epoch, ..record });
        wait
    }

    /// Adjusts the standing of the function that the news is of.
    fn learn(&mut self, news: &News, record: &mut Record) {
        let (at, trips) = match *news {
            News::Spoke(at, took) => {
                let all = record.dialogues[at].took;
                let is_new = all - took < TUNING.slow.run;
                if all < TUNING.slow.run {
                    return;
                }
                (at, Some(trips_for(if is_new { all } else { took })))
            }
            News::Computing(at) => (at, None),
            News::OverLimit(at) => (at, Some(TUNING.slow.max_trips)),
            News::Lost => return record.stays = true,
        };
        let function = record.dialogues[at].function;
        if record.is_searching() {
            // The root may have been blamed for its callee.
            self.standings[record.root].takes_callees = false;
        }
        if !record.slow.contains(&function) {
            record.slow.push(function);
        }
        let standing = &mut self.standings[usize::from(function.0)];
        match trips {
            Some(trips) => standing.earn(trips),
            None => standing.top_up(trips_for(TUNING.slow.run)),
        }
        // It has now been slow twice, in two processes, so that was not the machine's doing.
        if record.was_interrupted && (trips.is_some() || !record.dialogues[at].was_left) {
            self.found.push((function, standing.trips));
        }
    }

    /// Whether a call may run in the step although it is slow. All its runs of one epoch count as one.
    pub(crate) fn may_insist(&self, request: RequestHash, now: Duration) -> bool {
        self.rest.is_none_or(
            |(last, epoch, until)| {
                if epoch == self.epoch { last == request } else { now >= until }
            },
        )
    }

    /// Gives others as much time as such a run has taken.
    pub(crate) fn note_insisted(&mut self, request: RequestHash, now: Duration, took: Duration) {
        let earlier = self.rest.filter(|(_, epoch, _)| *epoch == self.epoch);
        let until = earlier.map_or(now, |(.., until)| until + took) + took;
        self.rest = Some((request, self.epoch, until));
    }
}
