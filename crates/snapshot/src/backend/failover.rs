//! Spreads requests over several gateways to one store, and avoids dead or frozen gateways.
//!
//! A frozen gateway looks just like a slow store, so a late request is hedged instead of cancelled:
//! the next gateway gets it too, and the first answer wins. That is safe because every operation is
//! idempotent. A gateway that failed or was overtaken is tried last for a while.
//!
//! Data is given up if its object is missing. So that answer counts only once the other gateways have
//! agreed, have failed, or are late. If none has agreed, a listing must, or else it is only
//! [`Error::Doubted`]. A request for the last byte only asks whether an object is there, and takes any denial.
//! A reader that would stop a worker is [`Sceptical`](crate::Sceptical), and takes no listing's word.
//!
//! The hedge delay adapts to the store's recent latency. Otherwise a busy store would get every
//! request once for each gateway, and would stay busy. A gateway that has not answered since it was
//! avoided gets no such allowance, because one in a lost zone stays silent for long.
//!
//! Part of a store can be slow through every gateway. Each copy then joins the very queue that is long, and stays there
//! when it is cancelled. So lateness earns at most one copy, and there are more only while the gateways leave pings unanswered.
//! A request that is given up and sent again would never end in such a store. So a client with *patience* sends it
//! again, but also goes on waiting for the first answer.
//!
//! A burst of large requests overloads the store before any answer shows that. So lateness is no reason to
//! copy a large request. Its gateway must also be silent to a tiny request that another one answers. Or
//! a *sample* of it must pass through another gateway at a rate at which all of it would long have arrived.
//!
//! Time limits count from a transfer's last [step](Advance), so one that advances is never given up. The end of
//! an upload lies in buffers, where no step shows. So an upload has patience too, while the store answers pings.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::advance::Advance;
use super::read_window::ReadWindow;
use crate::insistent::insist;
use crate::name::{ObjectName, Origin};
use crate::store::SAMPLE;
use crate::tuning::BACKEND;
use crate::{Error, Listed, ObjectStore, Part, claim};

/// The most that a page of 1,000 names takes, for its hedge delay.
const PAGE_BYTES: u64 = 1 << 20;

/// No object has this name, so asking for it costs the store next to nothing.
const PING: &str = "ping";

/// Transfers a sample through a gateway, and says whether that worked.
type Sample<'a> = &'a (dyn Fn(&'a Gateway) -> BoxFuture<'a, bool> + Sync);

#[derive(Clone, Copy)]
struct Transfer<'a> {
    bytes: u64,
    /// For how long it may advance without a step that shows.
    unseen: Duration,
    sample: Sample<'a>,
    /// No call and no checkpoint waits for it.
    is_upkeep: bool,
}

impl<'a> Transfer<'a> {
    fn plain(bytes: u64) -> Self {
        let sample: Sample = &|_| std::future::ready(false).boxed();
        Self { bytes, unseen: Duration::ZERO, sample, is_upkeep: false }
    }

    fn upkeep(bytes: u64) -> Self {
        Self { is_upkeep: true, ..Self::plain(bytes) }
    }

    fn upload(bytes: u64) -> Self {
        let unseen = bytes.min(BACKEND.buffered_bytes) as f64 / BACKEND.buffered_rate;
        Self {
            bytes,
            unseen: Duration::from_secs_f64(unseen),
            sample: &|it| it.takes_sample().boxed(),
            is_upkeep: false,
        }
    }

    fn hedge_delay(&self) -> Duration {
        BACKEND.hedge_delay + Duration::from_secs_f64(self.bytes as f64 / BACKEND.slowest_rate)
    }

    fn timeout(&self) -> Duration {
        self.hedge_delay() * BACKEND.timeout_factor
    }

    fn samples(&self) -> u32 {
        self.bytes.div_ceil(BACKEND.sample_bytes) as u32
    }

    /// Whether a new connection may be far quicker than one that has taken this long so far.
    async fn is_worth_copying(&self, gateway: &'a Gateway, taken: Duration) -> bool {
        self.samples() <= 1
            || timeout(taken / (4 * self.samples()), (self.sample)(gateway)).await == Ok(true)
    }
}

pub(super) struct Failover {
    gateways: Vec<Gateway>,
    turn: AtomicUsize,
    reads: ReadWindow,
    /// The factor applied to the hedge delay. It is at least 1, and allows twice the recent
    /// latency.
    slowness: Mutex<f64>,
    /// No unanswered request is given up sooner.
    patience: Duration,
    /// The store's claim has been read. It is never deleted, so a listing without it is wrong.
    is_claimed: AtomicBool,
}

/// Where a page begins.
#[derive(Clone, Copy)]
pub(super) enum Start<'a> {
    First,
    Token(&'a str),
    After(&'a str),
}

/// Lists a store one request at a time.
#[async_trait]
pub(super) trait ListPages: Send + Sync {
    /// Returns a page, and the token of the next one. Any gateway accepts that token.
    async fn page(&self, start: Start<'_>) -> Result<(Vec<Listed>, Option<String>), Error>;
}

/// The two ways to use one gateway.
pub(super) type Endpoint = (Arc<dyn ObjectStore>, Arc<dyn ListPages>);

struct Gateway {
    store: Arc<dyn ObjectStore>,
    pages: Arc<dyn ListPages>,
    /// It is set until the gateway's first answer after that time.
    avoid_until: Mutex<Option<Instant>>,
}

impl Gateway {
    fn is_healthy(&self) -> bool {
        *self.avoid_until.lock() <= Some(Instant::now())
    }

    fn is_trusted(&self) -> bool {
        self.avoid_until.lock().is_none()
    }

    /// Returns whether the store has answered through it.
    async fn ping(&self) -> bool {
        self.store.answers(PING).await
    }

    async fn takes_sample(&self) -> bool {
        self.store.put(SAMPLE, vec![0; BACKEND.sample_bytes as usize].into()).await.is_ok()
    }

    /// Ends once it has failed to answer a ping in time.
    async fn misses_a_ping(&self) {
        let limit = || if self.is_trusted() { BACKEND.silence } else { BACKEND.hedge_delay };
        while timeout(limit(), self.ping()).await == Ok(true) {
            sleep(BACKEND.silence).await;
        }
    }

    /// Ends once it has left a ping unanswered, while one of the `others` has answered a later one.
    async fn falls_silent(&self, others: &[&Gateway]) {
        loop {
            let overtaken = async {
                for other in others.iter().cycle() {
                    sleep(BACKEND.hedge_delay).await;
                    if timeout(BACKEND.silence, other.ping()).await == Ok(true) {
                        break;
                    }
                }
                sleep(BACKEND.silence).await;
            };
            // A lost machine can leave a transfer hanging while new connections to it fail at once.
            let answered = async {
                while !self.ping().await {
                    sleep(BACKEND.hedge_delay).await;
                }
            };
            if let Either::Right(_) = select(pin!(answered), pin!(overtaken)).await {
                return;
            }
            sleep(BACKEND.silence).await;
        }
    }

    fn avoid(&self) {
        *self.avoid_until.lock() = Some(Instant::now() + BACKEND.avoid_for);
    }

    fn answered(&self) {
        self.avoid_until.lock().take_if(|until| *until <= Instant::now());
    }
}

impl Failover {
    pub(super) fn new(endpoints: Vec<Endpoint>) -> Self {
        let gateway = |(store, pages)| Gateway { store, pages, avoid_until: Mutex::default() };
        Self {
            gateways: endpoints.into_iter().map(gateway).collect(),
            turn: AtomicUsize::new(0),
            reads: ReadWindow::new(),
            slowness: Mutex::new(1.0),
            patience: Duration::ZERO,
            is_claimed: AtomicBool::new(false),
        }
    }

    pub(super) fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// The order in which to try the gateways. Healthy ones take turns to be first, and the one
    /// that failed most recently is last.
    fn gateway_order(&self) -> Vec<&Gateway> {
        let now = Instant::now();
        let mut gateway_order: Vec<_> = self.gateways.iter().collect();
        gateway_order.rotate_left(self.turn.fetch_add(1, Ordering::Relaxed) % self.gateways.len());
        gateway_order.sort_by_cached_key(|gateway| Some(now).max(*gateway.avoid_until.lock()));
        gateway_order
    }

    /// Records an answer that took `lateness` times its base hedge delay.
    fn answered(&self, lateness: f64) {
        let mut slowness = self.slowness.lock();
        *slowness = (*slowness * BACKEND.slowness_decay)
            .max(2.0 * lateness)
            .clamp(1.0, BACKEND.timeout_factor.into());
    }

    /// A denial can only lower the hedge delay, so that a slow one does not also wait longer for the rest.
    fn denied(&self, lateness: f64) {
        let usual = *self.slowness.lock() / 2.0;
        self.answered(lateness.min(usual));
    }

    async fn hedged_request<'a, T>(
        &'a self,
        bytes: u64,
        request: impl Fn(&'a Gateway) -> BoxFuture<'a, Result<T, Error>>,
    ) -> Result<T, Error> {
        self.hedged_transfer(Transfer::plain(bytes), request).await
    }

    /// Begins a round of requests whenever the earlier ones have stood still, until the first has failed.
    async fn hedged_transfer<'a, T>(
        &'a self,
        transfer: Transfer<'a>,
        request: impl Fn(&'a Gateway) -> BoxFuture<'a, Result<T, Error>>,
    ) -> Result<T, Error> {
        let (began, mut rounds, mut advances) =
            (Instant::now(), FuturesUnordered::new(), Vec::new());
        let (mut next_look, mut unseen) = (began, transfer.unseen);
        loop {
            let advance = Advance::default();
            advances.push(advance.clone());
            let round = Transfer { unseen: std::mem::take(&mut unseen), ..transfer };
            let number = advances.len() - 1;
            let can_wait = number > 0 || (transfer.is_upkeep && !self.patience.is_zero());
            let asking = self.ask_in_turn(round, usize::from(!can_wait), advance, &request);
            rounds.push(asking.map(move |it| (number, it)));
            next_look = next_look.max(Instant::now()) + transfer.timeout();
            loop {
                let is_alone = rounds.len() == 1;
                let needs_another = async {
                    sleep_until(next_look).await;
                    let last_step = advances.iter().filter_map(Advance::last).max();
                    match last_step.unwrap_or(began).elapsed() {
                        still if still < transfer.timeout() => {
                            is_alone
                                && transfer
                                    .is_worth_copying(self.gateway_order()[0], began.elapsed())
                                    .await
                        }
                        still => still < self.patience || is_alone && still < transfer.unseen,
                    }
                };
                let (number, mut answer) = tokio::select! {
                    biased;
                    ended = rounds.select_next_some() => ended,
                    needs_another = needs_another => {
                        if needs_another {
                            break;
                        }
                        next_look = Instant::now() + transfer.timeout();
                        continue;
                    }
                };
                advances[number] = Advance::default();
                let recent = BACKEND.hedge_delay * BACKEND.timeout_factor;
                let advancing = |all: &[Advance]| {
                    all.iter().filter_map(Advance::last).any(|it| it.elapsed() < recent)
                };
                let is_failure = |it: &Option<Result<T, Error>>| {
                    it.as_ref().is_none_or(|it| it.as_ref().is_err_and(Error::is_outage))
                };
                if number > 0 && (answer.is_none() || is_failure(&answer) && advancing(&advances)) {
                    continue;
                }
                while is_failure(&answer) && advancing(&advances) {
                    let (number, later) = rounds.select_next_some().await;
                    (advances[number], answer) = (Advance::default(), later);
                }
                let silence = || format!("no answer in {:.0?}", began.elapsed());
                return answer.unwrap_or_else(|| Err(Error::unavailable(silence())));
            }
        }
    }

    /// Ends once no gateway answers a ping in time.
    async fn stops_answering(&self) {
        let limit = BACKEND.hedge_delay * BACKEND.timeout_factor;
        let pings = || FuturesUnordered::from_iter(self.gateways.iter().map(Gateway::ping));
        while timeout(limit, pings().any(std::future::ready)).await == Ok(true) {
            sleep(limit).await;
        }
    }

    async fn list_pages(&self, mut can_skip: bool) -> Result<Vec<Listed>, Error> {
        // Each page is hedged by itself. A whole listing can take minutes, so it would always look
        // late, and every gateway would be asked for all of it.
        let (mut listed, mut token, mut after) = (Vec::new(), None::<String>, None::<String>);
        loop {
            let start = after.as_deref().map(Start::After).or(token.as_deref().map(Start::Token));
            let ask = || {
                self.hedged_transfer(Transfer::upkeep(PAGE_BYTES), |it| {
                    it.pages.page(start.unwrap_or(Start::First))
                })
            };
            let (page, next) = if start.is_some() { insist(ask).await? } else { ask().await? };
            // Some services list in no order, or begin again when they are given a name.
            can_skip &= after.iter().chain(page.iter().map(|it| &it.name)).is_sorted();
            let is_empty = page.is_empty();
            listed.extend(page);
            if next.is_none() {
                return Ok(listed);
            }
            (token, after) = (next, (can_skip && !is_empty).then(|| skip_after(&listed)).flatten());
        }
    }

    async fn is_unlisted(&self, name: &str) -> bool {
        let Ok(listed) = self.list().await else { return false };
        let has = |name: &str| listed.iter().any(|it| it.name == name);
        !has(name) && (has(claim::OBJECT) || !self.is_claimed.load(Ordering::Relaxed))
    }

    /// Asks each gateway at most once, and makes so many `copies` of a small request just because it is late. Returns
    /// nothing if it runs out of time.
    async fn ask_in_turn<'a, T>(
        &'a self,
        transfer: Transfer<'a>,
        copies: usize,
        advance: Advance,
        request: &impl Fn(&'a Gateway) -> BoxFuture<'a, Result<T, Error>>,
    ) -> Option<Result<T, Error>> {
        let (Transfer { bytes, sample, .. }, hedge_delay) = (transfer, transfer.hedge_delay());
        let gateway_order = self.gateway_order();
        let mut attempts = FuturesUnordered::new();
        let (mut asked, mut last_sent) = (0, Instant::now());
        let (mut missing, mut denials) = (None, Vec::new());
        loop {
            // Two denials are not worth a wait for a gateway that has just failed.
            let next = gateway_order.get(asked).filter(|it| denials.len() < 2 || it.is_healthy());
            if let Some(gateway) = next {
                let sent = Instant::now();
                attempts
                    .push(advance.watch(request(gateway)).map(move |answer| (asked, sent, answer)));
                (asked, last_sent) = (asked + 1, sent);
            }
            let all_asked = next.is_none() || asked == gateway_order.len();
            let began = Instant::now();
            let last_step = || advance.last().map_or(began, |it| it.max(began));
            let patience = |is_trusted| {
                if is_trusted { hedge_delay.mul_f64(*self.slowness.lock()) } else { hedge_delay }
            };
            let deadline = || match (&missing, all_asked) {
                (_, false) => began + patience(gateway_order[asked - 1].is_trusted()),
                (None, true) => last_step() + self.patience.max(transfer.timeout()),
                (Some(_), true) => {
                    let awaited = || {
                        (0..asked).filter(|at| !denials.contains(at)).map(|at| gateway_order[at])
                    };
                    if denials.len() < 2 && awaited().any(Gateway::is_healthy) {
                        last_sent + patience(true).max(hedge_delay * BACKEND.doubt_factor)
                    } else {
                        last_sent
                            + patience(denials.len() < 2 || awaited().any(Gateway::is_trusted))
                    }
                }
            };
            // What other requests find out meanwhile moves the deadline.
            let outcome = loop {
                let next_look = deadline().min(Instant::now() + BACKEND.hedge_delay);
                match timeout_at(next_look, attempts.next()).await {
                    Err(_) if Instant::now() < deadline() => {}
                    Err(late) if bytes > BACKEND.small_bytes && !all_asked && missing.is_none() => {
                        let silent = gateway_order[asked - 1].falls_silent(&gateway_order[asked..]);
                        let outrun = async {
                            let mut sent = Instant::now();
                            while !sample(gateway_order[asked]).await {
                                sleep(transfer.timeout()).await;
                                sent = Instant::now();
                            }
                            sleep(hedge_delay.max(sent.elapsed() * transfer.samples() * 2)).await;
                        };
                        let limit = hedge_delay * BACKEND.busy_factor * asked as u32;
                        tokio::select! {
                            biased;
                            answer = attempts.next() => break Ok(answer),
                            () = silent => break Err(late),
                            () = outrun => break Err(late),
                            () = reach(|| last_step() + limit) => break Err(late),
                        }
                    }
                    Err(late) if attempts.len() > copies && !all_asked && missing.is_none() => {
                        let runs_out = async {
                            reach(|| last_step() + self.patience.max(transfer.timeout())).await;
                            let unseen = reach(|| last_step() + transfer.unseen);
                            select(pin!(unseen), pin!(self.stops_answering())).await;
                        };
                        tokio::select! {
                            biased;
                            answer = attempts.next() => break Ok(answer),
                            () = gateway_order[asked - 1].misses_a_ping() => break Err(late),
                            () = runs_out => {
                                gateway_order[..asked].iter().for_each(|it| it.avoid());
                                return None;
                            }
                        }
                    }
                    Err(late) if all_asked && last_step().elapsed() < transfer.unseen => {
                        tokio::select! {
                            biased;
                            answer = attempts.next() => break Ok(answer),
                            () = self.stops_answering() => {}
                            () = reach(|| last_step() + transfer.unseen) => {}
                        }
                        if Instant::now() >= deadline() {
                            break Err(late);
                        }
                    }
                    outcome => break outcome,
                }
            };
            match outcome {
                Ok(Some((place, _, Err(error)))) if error.is_transient() => {
                    tracing::debug!(%error, "a gateway of the store failed");
                    gateway_order[place].avoid();
                    if all_asked && attempts.is_empty() {
                        return Some(Err(missing.unwrap_or(error)));
                    }
                }
                Ok(Some((place, sent, Err(Error::Missing { object })))) => {
                    self.denied(sent.elapsed().div_duration_f64(hedge_delay));
                    gateway_order[place].answered();
                    let is_alone = denials.is_empty() && gateway_order.len() > 1;
                    missing = Some(if is_alone {
                        Error::Doubted { object }
                    } else {
                        Error::Missing { object }
                    });
                    denials.push(place);
                }
                Ok(Some((place, sent, answer))) => {
                    self.answered(sent.elapsed().div_duration_f64(hedge_delay));
                    gateway_order[place].answered();
                    gateway_order[..place].iter().for_each(|overtaken| overtaken.avoid());
                    return Some(answer);
                }
                _ if all_asked => {
                    let missing = missing?;
                    let late = (0..asked).filter(|place| !denials.contains(place));
                    late.for_each(|place| gateway_order[place].avoid());
                    return Some(Err(missing));
                }
                _ => {}
            }
        }
    }
}

/// Where a [skim](ObjectStore::skim) may go on after these sorted names: behind a view of which they have all of one worker's
/// checkpoints. Every worker has a part of each announced checkpoint. Mirrors are skimmed in the same way, in case that part is lost.
fn skip_after(listed: &[Listed]) -> Option<String> {
    let text = &listed.last()?.name;
    let (last, (view, _)) = (ObjectName::of_listed(text)?, text.split_once("-w")?);
    let names = listed.iter().rev().take_while(|it| it.name.starts_with(view));
    let is_checkpoint = |it: &ObjectName| matches!(it.origin, Origin::Checkpoint { .. });
    let mut checkpoints =
        names.filter_map(|it| ObjectName::of_listed(&it.name)).filter(is_checkpoint);
    // A worker's checkpoints sort before its merged objects.
    checkpoints
        .any(|it| it.view == last.view && (it.worker != last.worker || !is_checkpoint(&last)))
        .then(|| format!("{view}-x"))
}

/// Waits for a time that may move on meanwhile.
async fn reach(deadline: impl Fn() -> Instant) {
    while Instant::now() < deadline() {
        sleep_until(deadline()).await;
    }
}

#[async_trait]
impl ObjectStore for Failover {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.hedged_transfer(Transfer::upload(bytes.len() as u64), |it| {
            it.store.put(name, bytes.clone())
        })
        .await
    }

    async fn get_confirmed(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let range = part.within(u64::MAX);
        let sample: Sample =
            &|it| it.store.get(name, Part::Last(BACKEND.sample_bytes)).map(|it| it.is_ok()).boxed();
        let download = Transfer { sample, ..Transfer::plain(range.end - range.start) };
        let read = self.hedged_transfer(download, |it| it.store.get(name, part.clone()));
        let read = self.reads.admit(download.bytes, read).await;
        self.is_claimed.fetch_or(name == claim::OBJECT && read.is_ok(), Ordering::Relaxed);
        read
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        match self.get_confirmed(name, part.clone()).await {
            Err(error @ Error::Doubted { .. })
                if part == Part::Last(1) || self.is_unlisted(name).await =>
            {
                Err(error.believed())
            }
            read => read,
        }
    }

    async fn answers(&self, name: &str) -> bool {
        let asking = self.hedged_request(0, |it| {
            it.store.answers(name).map(|it| it.then_some(()).ok_or(Error::unavailable(""))).boxed()
        });
        asking.await.is_ok()
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.list_pages(false).await
    }

    async fn skim(&self) -> Result<Vec<Listed>, Error> {
        self.list_pages(true).await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.hedged_transfer(Transfer::upkeep(0), |it| it.store.delete(name)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    /// A gateway to a shared store. It answers after its delay, or fails if it has none.
    struct Fake(Arc<MemoryStore>, Option<Duration>);

    const SOUND: Option<Duration> = Some(Duration::ZERO);
    const FROZEN: Option<Duration> = Some(Duration::from_secs(1 << 20));
    const DEAD: Option<Duration> = None;

    impl Fake {
        async fn reach(&self) -> Result<&MemoryStore, Error> {
            tokio::time::sleep(self.1.ok_or(Error::unavailable("refused"))?).await;
            Ok(&self.0)
        }
    }

    #[async_trait]
    impl ObjectStore for Fake {
        async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
            self.reach().await?.put(name, bytes).await
        }

        async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
            self.reach().await?.get(name, part).await
        }

        async fn list(&self) -> Result<Vec<Listed>, Error> {
            self.reach().await?.list().await
        }

        async fn delete(&self, name: &str) -> Result<(), Error> {
            self.reach().await?.delete(name).await
        }
    }

    fn failover(delays: &[Option<Duration>]) -> Failover {
        let store = Arc::<MemoryStore>::default();
        let fakes = delays.iter().map(|delay| Arc::new(Fake(store.clone(), *delay)));
        Failover::new(fakes.map(|fake| (fake.clone() as _, fake as _)).collect())
    }

    /// Each page has one object.
    #[async_trait]
    impl ListPages for Fake {
        async fn page(&self, start: Start<'_>) -> Result<(Vec<Listed>, Option<String>), Error> {
            let mut rest = self.reach().await?.list().await?;
            if let Start::Token(name) | Start::After(name) = start {
                rest.retain(|object| &object.name[..] > name);
            }
            let first = rest.into_iter().min();
            let token = first.as_ref().map(|object| object.name.clone());
            Ok((first.into_iter().collect(), token))
        }
    }

    /// Knows only tokens.
    struct Plain(Fake);

    #[async_trait]
    impl ListPages for Plain {
        async fn page(&self, start: Start<'_>) -> Result<(Vec<Listed>, Option<String>), Error> {
            self.0.page(if matches!(start, Start::After(_)) { Start::First } else { start }).await
        }
    }

    /// Views 1 and 447 each have 200 objects and as many mirrors, and each page takes 100 ms. Returns the newest epoch, and
    /// the number of pages.
    async fn inspect(more: &[&str], can_skip: bool) -> (u64, u128) {
        let (store, secret) = (Arc::<MemoryStore>::default(), epochwright_engine::Secret::PUBLIC);
        let snapshots = |store: Arc<dyn ObjectStore>| {
            crate::Snapshots::new(store, Arc::new(crate::InlineSpawner), Default::default())
        };
        snapshots(store.clone()).claim(secret).await.unwrap();
        let name =
            |view, it: u32| format!("v{view:06}-w{:03}-e{:012}.checkpoint", it / 2, view + it % 2);
        let usual = (0..200).flat_map(|it| [name(1, it), name(447, it)]);
        let usual = usual.flat_map(|name| [crate::name::mirror_of(&name), name]);
        for name in usual.chain(more.iter().map(|it| it.to_string())) {
            store.put(&name, Bytes::new()).await.unwrap();
        }
        let pages = Fake(store.clone(), Some(Duration::from_millis(100)));
        let pages: Arc<dyn ListPages> =
            if can_skip { Arc::new(pages) } else { Arc::new(Plain(pages)) };
        let failover = Arc::new(Failover::new(vec![(store, pages)]));
        // A worker has these wrappers, and each must pass the skim on.
        let snapshots = snapshots(failover).saving_first().through(crate::Sceptical);
        let began = Instant::now();
        (snapshots.newest_epoch(secret).await.unwrap(), began.elapsed().as_millis() / 100)
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_process_skips_most_objects_and_finds_the_newest_checkpoint_of_every_view() {
        for newest in [
            "v000447-w000-e000000000900.checkpoint",
            "v000448-w095-e000000000900.checkpoint",
            // Their objects are lost.
            "mirror-v000447-w000-e000000000900.checkpoint",
            "mirror-v000448-w003-e000000000900.checkpoint",
            "v1000000-w000-e000000000900.checkpoint",
            // Another history, such as that of a restored cluster.
            "v000001-w000-e000000000900.checkpoint",
            "v000030-w001-e000000000900.checkpoint",
        ] {
            let names = ["v000030-w000-j00000000-0000.merged", newest];
            let (epoch, pages) = inspect(&names, true).await;
            assert!(epoch == 900 && pages <= 22, "{newest}: epoch {epoch} after {pages} pages");
            let (epoch, pages) = inspect(&names, false).await;
            assert!(epoch == 900 && pages > 800, "{newest}: epoch {epoch} after {pages} pages");
        }
    }

    /// Fails every other request for a page.
    struct Flaky(Fake, AtomicUsize);

    #[async_trait]
    impl ListPages for Flaky {
        async fn page(&self, start: Start<'_>) -> Result<(Vec<Listed>, Option<String>), Error> {
            match self.1.fetch_add(1, Ordering::Relaxed) % 2 {
                0 => self.0.page(start).await,
                _ => Err(Error::unavailable("busy")),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_goes_on_from_a_page_that_failed() {
        let objects = Arc::<MemoryStore>::default();
        let pages = Arc::new(Flaky(Fake(objects.clone(), SOUND), AtomicUsize::new(0)));
        let store = Failover::new(vec![(objects as _, pages as _)]);
        for n in 0..10 {
            store.put(&n.to_string(), Bytes::new()).await.unwrap();
        }
        assert_eq!(store.list().await.unwrap().len(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_may_take_minutes_and_outlasts_a_frozen_gateway() {
        let store = failover(&[Some(Duration::from_millis(200)), FROZEN]);
        for n in 0..600 {
            store.put(&n.to_string(), Bytes::new()).await.unwrap();
        }
        let start = Instant::now();
        assert_eq!(store.list().await.unwrap().len(), 600);
        assert!((120..130).contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_gateway_delays_one_request_and_a_dead_one_none() {
        let store = failover(&[FROZEN, DEAD, SOUND]);
        let start = Instant::now();
        for _ in 0..10 {
            store.put("a", Bytes::new()).await.unwrap();
        }
        assert_eq!(start.elapsed(), BACKEND.hedge_delay);
    }

    /// Each of 96 clients sends 70 MB to a store whose open uploads share `rate` bytes a second.
    /// Returns the number of uploads, and the seconds until all clients are done.
    async fn burst(rate: usize, latency: Duration) -> (usize, u64) {
        const BYTES: usize = 70_000_000;
        let (open, uploads, start) = (Arc::new(()), AtomicUsize::new(0), Instant::now());
        let upload = || async {
            uploads.fetch_add(1, Ordering::Relaxed);
            let (share, mut sent) = (Arc::clone(&open), 0);
            while sent < BYTES {
                sleep(Duration::from_millis(100)).await;
                sent += rate / 10 / (Arc::strong_count(&share) - 1);
            }
            Ok(())
        };
        let client = async |_| {
            let store = failover(&[Some(latency); 12]);
            while store.hedged_request(BYTES as u64, |_| upload().boxed()).await.is_err() {
                assert!(start.elapsed().as_secs() < 3600, "not done after {uploads:?} uploads");
            }
        };
        futures::future::join_all((0..96).map(&client)).await;
        (uploads.load(Ordering::Relaxed), start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_of_limited_bandwidth_gets_each_large_object_once() {
        let mut outcomes = Vec::new();
        for (rate, latency) in [(1000, 0), (500, 0), (250, 3), (120, 0)] {
            outcomes.push(burst(rate * 1_000_000, Duration::from_secs(latency)).await);
        }
        assert_eq!(outcomes, [(96, 6), (96, 13), (96, 26), (96, 56)]);
    }

    /// Each attempt makes steps for its first number of seconds, and ends after the second number more.
    /// The last pair is repeated. Returns whether the transfer worked, its attempts, and its seconds.
    async fn transfer<'a>(
        store: &'a Failover,
        transfer: Transfer<'a>,
        seconds: &[(u64, u64)],
    ) -> (bool, usize, u64) {
        let (start, attempts) = (Instant::now(), AtomicUsize::new(0));
        let outcome = store.hedged_transfer(transfer, |_| {
            let (shown, unseen) =
                seconds[attempts.fetch_add(1, Ordering::Relaxed).min(seconds.len() - 1)];
            Box::pin(async move {
                for _ in 0..shown {
                    sleep(Duration::from_secs(1)).await;
                    Advance::current().step();
                }
                sleep(Duration::from_secs(unseen)).map(Ok).await
            })
        });
        (outcome.await.is_ok(), attempts.into_inner(), start.elapsed().as_secs())
    }

    const NEVER: u64 = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn a_transfer_that_keeps_advancing_is_not_begun_again() {
        for (gateways, patience) in [(1, 0), (1, 60), (3, 0), (3, 60)] {
            let store =
                failover(&[SOUND; 3][..gateways]).with_patience(Duration::from_secs(patience));
            for megabytes in [5, 70] {
                let sample: Sample =
                    &|_| sleep(Duration::from_secs(2000 / megabytes)).map(|()| true).boxed();
                let slow = Transfer { sample, ..Transfer::plain(megabytes * 1_000_000) };
                assert_eq!(transfer(&store, slow, &[(2000, 0)]).await, (true, 1, 2000));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_gets_time_to_leave_the_buffers_while_the_store_answers() {
        let (sound, frozen) = (failover(&[SOUND]), failover(&[FROZEN]));
        let upload = Transfer::upload(4_000_000);
        assert!(matches!(transfer(&sound, upload, &[(0, 200)]).await, (true, _, 200)));
        assert!(matches!(transfer(&sound, upload, &[(0, NEVER)]).await, (false, _, 400)));
        assert!(matches!(transfer(&frozen, upload, &[(0, NEVER)]).await, (false, _, 30)));
    }

    /// Answers all requests but uploads.
    struct ReadOnly(MemoryStore);

    #[async_trait]
    impl ObjectStore for ReadOnly {
        async fn put(&self, _: &str, _: Bytes) -> Result<(), Error> {
            std::future::pending().await
        }

        async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
            self.0.get(name, part).await
        }

        async fn list(&self) -> Result<Vec<Listed>, Error> {
            self.0.list().await
        }

        async fn delete(&self, name: &str) -> Result<(), Error> {
            self.0.delete(name).await
        }
    }

    /// A known issue: see journal/bugs/K43.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "800s")]
    async fn a_store_that_takes_no_upload_at_all_is_soon_reported() {
        let pages = Arc::new(Fake(Arc::default(), SOUND));
        let store = Failover::new(vec![(Arc::new(ReadOnly(MemoryStore::default())), pages)]);
        let start = Instant::now();
        assert!(store.put("a", vec![0; 8_000_000].into()).await.unwrap_err().is_transient());
        assert!(start.elapsed().as_secs() < 60, "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_hangs_or_crawls_is_still_replaced() {
        let (store, upload) = (failover(&[SOUND]), Transfer::upload(4_000_000));
        assert_eq!(transfer(&store, upload, &[(0, NEVER), (1, 0)]).await, (true, 2, 21));
        assert_eq!(transfer(&store, upload, &[(NEVER, 0), (1, 0)]).await, (true, 2, 21));
        assert_eq!(transfer(&store, upload, &[(0, NEVER), (900, 0)]).await, (true, 2, 920));
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_object_gets_past_frozen_gateways() {
        let (store, start) = (failover(&[FROZEN, FROZEN, DEAD, SOUND]), Instant::now());
        store.put("a", vec![0; 8_000_000].into()).await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(6), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_object_gets_past_a_gateway_that_answers_only_small_requests() {
        let (store, start) = (failover(&[SOUND; 2]), Instant::now());
        let request = store.hedged_request(8_000_000, |gateway| {
            let hangs = std::ptr::eq(gateway, &store.gateways[0]);
            sleep(if hangs { FROZEN } else { SOUND }.unwrap()).map(Ok).boxed()
        });
        request.await.unwrap();
        assert_eq!(start.elapsed().as_secs(), 12);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_object_gets_past_a_gateway_that_is_lost_during_its_transfer() {
        let (store, start) = (failover(&[DEAD, SOUND]), Instant::now());
        // The open connection hangs, and new ones fail.
        let request = store.hedged_request(70_000_000, |gateway| {
            let hangs = std::ptr::eq(gateway, &store.gateways[0]);
            sleep(if hangs { FROZEN } else { SOUND }.unwrap()).map(Ok).boxed()
        });
        request.await.unwrap();
        assert_eq!(start.elapsed().as_secs(), 5);
    }

    /// A gateway whose open uploads share a rate with all others. It may hang on large ones.
    struct Pipe {
        open: Arc<AtomicUsize>,
        rate: usize,
        hangs: bool,
        large: Arc<AtomicUsize>,
    }

    struct Share<'a>(&'a AtomicUsize);

    impl Drop for Share<'_> {
        fn drop(&mut self) {
            self.0.fetch_sub(1, Ordering::Relaxed);
        }
    }

    #[async_trait]
    impl ObjectStore for Pipe {
        async fn put(&self, _: &str, bytes: Bytes) -> Result<(), Error> {
            if bytes.len() as u64 > BACKEND.small_bytes {
                self.large.fetch_add(1, Ordering::Relaxed);
                sleep(if self.hangs { FROZEN } else { SOUND }.unwrap()).await;
            }
            self.open.fetch_add(1, Ordering::Relaxed);
            let (_share, mut sent) = (Share(&self.open), 0);
            while sent < bytes.len() {
                sleep(Duration::from_millis(20)).await;
                sent += self.rate / 50 / self.open.load(Ordering::Relaxed);
            }
            Ok(())
        }

        async fn get(&self, name: &str, _: Part) -> Result<Bytes, Error> {
            Err(Error::Missing { object: name.into() })
        }

        async fn list(&self) -> Result<Vec<Listed>, Error> {
            Ok(Vec::new())
        }

        async fn delete(&self, _: &str) -> Result<(), Error> {
            Ok(())
        }
    }

    /// Each client stores 70 MB. Returns the number of large uploads, and the seconds that they take.
    async fn store_large_objects(
        clients: usize,
        megabytes_a_second: usize,
        first_hangs: bool,
    ) -> (usize, u64) {
        let (open, large, start) =
            (Arc::<AtomicUsize>::default(), Arc::<AtomicUsize>::default(), Instant::now());
        let (bytes, rate) = (Bytes::from(vec![0; 70_000_000]), megabytes_a_second * 1_000_000);
        let endpoint = |hangs| -> Endpoint {
            let pipe = Pipe { open: open.clone(), rate, hangs, large: large.clone() };
            (Arc::new(pipe), Arc::new(Fake(Arc::default(), SOUND)))
        };
        let client = async |_| {
            let store = Failover::new([first_hangs, false, false].map(endpoint).into());
            store.put("a", bytes.clone()).await.unwrap();
        };
        futures::future::join_all((0..clients).map(&client)).await;
        (large.load(Ordering::Relaxed), start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_sample_tells_a_gateway_that_hangs_from_a_busy_store() {
        assert_eq!(store_large_objects(1, 1000, true).await, (2, 9));
        for rate in [1000, 500, 250, 120] {
            assert_eq!(store_large_objects(96, rate, false).await.0, 96);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_cluster_claims_a_store_that_has_one_gateway_left() {
        let (store, spawner) = (failover(&[FROZEN, SOUND, DEAD]), Arc::new(crate::InlineSpawner));
        let snapshots = crate::Snapshots::new(Arc::new(store), spawner, Default::default());
        snapshots.claim(epochwright_engine::Secret::PUBLIC).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_is_still_taken() {
        let slow = BACKEND.hedge_delay * 10;
        let store = failover(&[Some(slow), DEAD, FROZEN]);
        let start = Instant::now();
        let missing = Error::Missing { object: "a".to_owned() };
        assert_eq!(store.get("a", Part::Last(1)).await, Err(missing));
        assert_eq!(start.elapsed(), slow);
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_is_missing_only_if_no_gateway_that_answers_has_it() {
        let whole = Arc::<MemoryStore>::default();
        whole.put("a", "1".into()).await.unwrap();
        let fakes = [
            Fake(Arc::default(), SOUND),
            Fake(whole.clone(), DEAD),
            Fake(whole.clone(), FROZEN),
            Fake(whole, Some(BACKEND.hedge_delay * 3)),
        ];
        let store =
            Failover::new(fakes.map(Arc::new).map(|it| (it.clone() as _, it as _)).to_vec());
        for _ in 0..10 {
            assert_eq!(store.get("a", Part::Last(1)).await.unwrap(), "1");
            let (start, missing) = (Instant::now(), Error::Missing { object: "b".to_owned() });
            assert_eq!(store.get("b", Part::Last(1)).await, Err(missing));
            assert!(start.elapsed() < 20 * BACKEND.hedge_delay, "{:?}", start.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_denial_counts_only_if_a_sound_listing_agrees() {
        let [read, listed] = [(); 2].map(|()| Arc::<MemoryStore>::default());
        let frozen = Arc::new(Fake(Arc::default(), FROZEN));
        let faulty: Endpoint = (read.clone(), Arc::new(Fake(listed.clone(), SOUND)));
        let store = Failover::new(vec![faulty, (frozen.clone(), frozen)]);
        let is_doubted =
            async |name| store.get(name, Part::Last(9)).await.unwrap_err().is_transient();
        for (objects, name) in [(&listed, "a"), (&listed, claim::OBJECT), (&read, claim::OBJECT)] {
            objects.put(name, "1".into()).await.unwrap();
        }
        store.get(claim::OBJECT, Part::Last(9)).await.unwrap();
        assert!(is_doubted("a").await && !is_doubted("b").await);
        listed.delete(claim::OBJECT).await.unwrap();
        assert!(is_doubted("b").await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wrong_denial_is_doubted_while_the_other_gateways_are_frozen() {
        let whole = Arc::<MemoryStore>::default();
        whole.put("a", "1".into()).await.unwrap();
        let fakes = [Fake(Arc::default(), SOUND), Fake(whole.clone(), FROZEN), Fake(whole, FROZEN)];
        let store =
            Failover::new(fakes.map(Arc::new).map(|it| (it.clone() as _, it as _)).to_vec());
        let error = crate::Sceptical(Arc::new(store)).get("a", Part::Last(9)).await.unwrap_err();
        assert!(error.is_transient(), "one gateway's denial was believed");
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_all_over_is_soon_asked_only_once() {
        let store = failover(&[Some(BACKEND.hedge_delay * 10); 3]);
        let asked = AtomicUsize::new(0);
        for _ in 0..10 {
            let request = store.hedged_request(0, |store| {
                asked.fetch_add(1, Ordering::Relaxed);
                store.store.delete("a")
            });
            request.await.unwrap();
        }
        assert_eq!(asked.into_inner(), 3 + 9);
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_that_is_slow_through_every_gateway_gets_few_copies() {
        for (is_upkeep, seconds, most) in
            [(false, 5, 2), (false, 25, 4), (false, 55, 7), (true, 5, 1)]
        {
            let store = failover(&[SOUND; 12]).with_patience(Duration::from_secs(60));
            let kind = Transfer { is_upkeep, ..Transfer::upload(0) };
            let (worked, copies, took) = transfer(&store, kind, &[(0, seconds)]).await;
            assert!(worked && took == seconds && copies <= most, "{copies} copies in {took} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_request_gets_past_several_frozen_gateways_in_a_row() {
        let store = failover(&[FROZEN, FROZEN, FROZEN, FROZEN, SOUND, SOUND]);
        let start = Instant::now();
        store.put("a", Bytes::new()).await.unwrap();
        assert_eq!(start.elapsed(), 4 * BACKEND.hedge_delay + 3 * BACKEND.silence);
    }

    #[tokio::test(start_paused = true)]
    async fn a_probe_takes_the_first_gateways_denial_as_an_answer() {
        let delay = BACKEND.hedge_delay / 2;
        let (store, start) = (failover(&[Some(delay); 12]), Instant::now());
        assert!(store.answers("a").await);
        assert_eq!(start.elapsed(), delay);
        assert!(failover(&[DEAD, FROZEN, SOUND]).answers("a").await);
        assert!(!failover(&[DEAD, FROZEN]).answers("a").await);
    }

    /// The rest of the store stalls too, until it has noticed the loss.
    #[tokio::test(start_paused = true)]
    async fn the_gateways_of_a_lost_zone_delay_no_request_for_long() {
        for name in ["missing", "present"] {
            let store = failover(&[SOUND, SOUND, FROZEN, SOUND, SOUND, FROZEN]);
            store.put("present", "1".into()).await.unwrap();
            store.answered(Duration::from_secs(4).div_duration_f64(BACKEND.hedge_delay));
            let probe = async |number: u32| {
                tokio::time::sleep(number * Duration::from_millis(500)).await;
                let start = Instant::now();
                assert_eq!(store.get(name, Part::Last(1)).await.is_ok(), name == "present");
                start.elapsed()
            };
            let took = futures::future::join_all((0..120).map(&probe)).await;
            let late = took[20..].iter().filter(|it| it.as_secs() > 0).count();
            assert_eq!(late, 0, "{name}: {took:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_patient_client_takes_a_late_answer_and_still_replaces_a_lost_request() {
        let slow = Duration::from_secs(40);
        let store = failover(&[Some(slow)]).with_patience(Duration::from_secs(60));
        let start = Instant::now();
        store.put("a", Bytes::new()).await.unwrap();
        // The listing has two pages.
        assert_eq!((store.list().await.unwrap().len(), start.elapsed()), (1, 3 * slow));

        let (start, asked) = (Instant::now(), AtomicUsize::new(0));
        let request = store.hedged_request(0, |_| {
            let is_lost = asked.fetch_add(1, Ordering::Relaxed) < 3;
            sleep(if is_lost { FROZEN } else { SOUND }.unwrap()).map(Ok).boxed()
        });
        request.await.unwrap();
        assert_eq!(start.elapsed().as_secs(), 30);
    }

    #[tokio::test(start_paused = true)]
    async fn with_no_gateway_left_the_store_is_unavailable() {
        for delays in [&[DEAD][..], &[FROZEN], &[DEAD, FROZEN], &[FROZEN, DEAD, DEAD]] {
            assert!(failover(delays).get("a", Part::Last(1)).await.unwrap_err().is_transient());
        }
    }
}
