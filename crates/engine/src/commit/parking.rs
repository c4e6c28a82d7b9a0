//! New calls that wait outside the epochs, for a large value from the store or a row from a slow disk.
//!
//! Such a call is *parked*. The plan says that it was shed, so it is in no state and costs later epochs nothing. The
//! owner of its ID keeps its waiters, and the owner of the entity keeps what it lacks. When that has come, an
//! epoch's last step *wakes* it: its gateway is told that it is [ready](Answer::Ready), and sends it again. A call
//! whose ID may be an [old one](crate::epoch::reply_lookup) comes back in the same way.
//!
//! ```text
//! epoch 8    Ada's purchase visits her wallet, whose profile is in the store. The owner announces that, and fetches it
//! epoch 11   the profile has come. The wallet's owner tells the ID's owner, which tells the gateway
//! epoch 13   the purchase is a new call again, and finishes
//! ```
//!
//! All of this may be lost, and is with each view, since a gateway then sends its unanswered calls again. Invariants:
//!
//! - An epoch that parks a call begins a wait for it on some worker, and each wait ends within [`MAX_WAIT`].
//! - A worker stops parking a call that it has woken [`MAX_WAKES`] times, since that may need something else each time.
//!   The call is then deferred for a value, and its step waits for a row.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;

use crate::model::transaction::{Lane, Order};
use crate::model::waiter::{Answers, Waiter};
use crate::state::State;
use crate::tuning::TUNING;
use crate::{Absent, Answer, RequestHash};

/// A call gets `retry` after this long. The limits on their number keep a healthy queue to half of it.
const MAX_WAIT: Duration = Duration::from_secs(2);
const MAX_WAKES: u8 = 2;
/// A call's wakes are forgotten one or two such periods after its last.
const PERIOD: Duration = MAX_WAIT;
/// How long one step may wait for the disk in all. An SSD fetches hundreds of rows in that time, and parking takes longer.
pub(crate) const STEP_PATIENCE: Duration = Duration::from_millis(2);
/// A disk answers roughly in order, so it is asked for no later rows once so many have not come.
const MAX_MISSES: u32 = 16;
/// A value that takes this long may have been overwritten, which takes longer to find out.
const SLOW_VALUE: Duration = Duration::from_millis(100);

/// What one call lacks on this worker.
#[derive(Default)]
struct Lacks {
    rows: SmallVec<[u64; 2]>,
    values: Vec<Absent>,
}

#[derive(Default)]
pub(crate) struct Parking {
    /// The worker's clock when this epoch began, unless it parks nothing.
    now: Option<Duration>,
    /// Otherwise it parks calls only for rows.
    pub(crate) is_for_values: bool,
    /// This worker has rows on its disk.
    has_cold_rows: bool,
    /// What is left of this step's, and what each step of the epoch gets.
    pub(super) patience: Duration,
    step_patience: Duration,
    /// Oldest first.
    waits: BTreeMap<(Duration, RequestHash), Lacks>,
    /// The waits that this epoch ends, each with whether all has come.
    ended: Vec<(RequestHash, bool)>,
    /// How often each call was woken in this period, and in the last.
    wakes: [BTreeMap<RequestHash, u8>; 2],
    period_began: Duration,
    /// The next epoch may end a wait.
    has_news: bool,
    /// The calls whose IDs this worker owns.
    parked: BTreeMap<RequestHash, SmallVec<[Waiter; 1]>>,
}

impl Parking {
    pub(crate) fn begin_epoch(&mut self, now: Option<Duration>, is_late: bool, state: &State) {
        (self.now, self.step_patience) = (now, STEP_PATIENCE);
        self.has_cold_rows = now.is_some() && state.has_spilled();
        let Some(now) = now else { return };
        if now >= self.period_began + PERIOD {
            self.wakes = [BTreeMap::new(), std::mem::take(&mut self.wakes[0])];
            self.period_began = now;
        }
        self.waits.retain(|&(since, request), lacks| {
            if now >= since + SLOW_VALUE {
                lacks.values.retain(|it| state.still_lacks(it));
            }
            let is_hopeless = now >= since + MAX_WAIT || is_late && !lacks.values.is_empty();
            self.ended.extend(is_hopeless.then_some((request, false)));
            !is_hopeless
        });
        self.end_waits(state);
        // The disk is slow, so waiting for it would be in vain.
        if self.waits.values().any(|it| !it.rows.is_empty()) {
            self.step_patience = Duration::ZERO;
        }
    }

    pub(crate) fn begin_step(&mut self) {
        self.patience = self.step_patience;
    }

    pub(crate) fn forget_calls(&mut self) {
        (self.waits, self.ended, self.parked, self.has_news) = Default::default();
    }

    /// Whether rows should be [fetched](Self::fetch) before they are read.
    #[inline]
    pub(super) fn has_cold_rows(&self) -> bool {
        self.has_cold_rows
    }

    /// Whether the entity with this hash can be read within the step's patience.
    pub(super) fn fetch(&mut self, hash: u64, state: &State) -> bool {
        state.fetch(hash, &mut self.patience)
    }

    pub(super) fn may_park(&self, order: Order, request: RequestHash) -> bool {
        self.now.is_some()
            && order.lane() == Lane::New
            && !order.is_timer()
            && wakes_of(&self.wakes, request) < MAX_WAKES
    }

    pub(super) fn await_row(&mut self, request: RequestHash, hash: u64) {
        let limit = TUNING.replies.max_lookups;
        self.lacks(request, limit).into_iter().for_each(|it| it.rows.push(hash));
    }

    /// It queues no more than the store has lately brought in half a period. More would only time out.
    pub(super) fn await_values(&mut self, request: RequestHash, values: Vec<Absent>) {
        let lately = self.wakes[0].len().max(self.wakes[1].len()) / 2;
        let limit = lately.max(TUNING.commit.max_waiting_for_store as usize);
        self.lacks(request, limit)
            .into_iter()
            .zip([values])
            .for_each(|it| it.0.values.extend(it.1));
    }

    fn lacks(&mut self, request: RequestHash, limit: usize) -> Option<&mut Lacks> {
        let name = (self.now.expect("this epoch parks calls"), request);
        if self.waits.len() >= limit && !self.waits.contains_key(&name) {
            self.ended.push((request, false));
            return None;
        }
        Some(self.waits.entry(name).or_default())
    }

    /// Returns all the waits that this epoch has ended, for an offer.
    pub(crate) fn end_waits(&mut self, state: &State) -> &[(RequestHash, bool)] {
        let mut misses = 0;
        self.has_news = false;
        self.waits.retain(|&(_, request), Lacks { rows, values }| {
            rows.retain(|hash| {
                let lacks = misses >= MAX_MISSES || !state.fetch(*hash, &mut Duration::default());
                misses += u32::from(lacks);
                lacks
            });
            values.retain(|value| !value.has_come());
            self.has_news |= !rows.is_empty();
            if rows.is_empty() && values.is_empty() {
                self.ended.push((request, true));
                let wakes = wakes_of(&self.wakes, request).saturating_add(1);
                self.wakes[0].insert(request, wakes);
            }
            !(rows.is_empty() && values.is_empty())
        });
        &self.ended
    }

    pub(crate) fn wanted_values(&self) -> impl Iterator<Item = &Absent> {
        self.waits.values().flat_map(|it| &it.values)
    }

    pub(crate) fn note_value(&mut self) {
        self.has_news |= self.has_waits();
    }

    pub(crate) fn has_news(&self) -> bool {
        self.has_news
    }

    pub(crate) fn has_waits(&self) -> bool {
        !self.waits.is_empty()
    }

    pub(crate) fn park(&mut self, request: RequestHash, waiter: Waiter) {
        let waiters = self.parked.entry(request).or_default();
        if waiters.len() < TUNING.replies.max_waiters && !waiters.contains(&waiter) {
            waiters.push(waiter);
        }
    }

    /// Takes the waits that the epoch has ended on any worker, after it has parked its calls.
    pub(crate) fn close(&mut self, ended: &[(RequestHash, bool)], answers: &mut Answers) {
        self.ended.clear();
        for (request, has_come) in ended {
            let answer = if *has_come { Answer::Ready } else { Answer::Shed };
            self.parked
                .remove(request)
                .into_iter()
                .flatten()
                .for_each(|it| answers.send(it, &answer));
        }
    }
}

fn wakes_of(periods: &[BTreeMap<RequestHash, u8>], request: RequestHash) -> u8 {
    periods.iter().find_map(|it| it.get(&request)).map_or(0, |wakes| *wakes)
}
