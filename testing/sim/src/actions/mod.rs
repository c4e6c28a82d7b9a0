//! The usual run, with actions: buyers, runners that die and freeze, a flaky provider, and an operator.
//!
//! The oracle checks that their calls are serializable, but it runs the same queues. So this keeps its own
//! account of what the provider did, and holds the continuations against that at the end.

mod shop;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem::replace;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::actions::{
    Attempt, Claim, Ending, LEASE_MARGIN, Lease, Listed, Listing, OPERATOR, Page, Problem, Report,
    Reported, TYPE, queue_key,
};
use epochwright_engine::testing::OwnedCall;
use epochwright_engine::{Answer, Application};
use futures::future::{join, join_all, join3};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use self::shop::{ACTION, POLICY, Shop};
use crate::checker::ClientRequest;
use crate::world::World;
use crate::{Run, scenario};

const PURCHASES: usize = 8;
/// After the audit, all actions must finish within this much of the cluster's time.
const FINISH_TIMEOUT: Duration = Duration::from_secs(90);

/// Runs one seed. `trace` prints what happens.
pub fn actions(seed: u64, trace: bool) -> Run {
    let play = async |world: Rc<World>| {
        let account = Rc::new(Account {
            world: world.clone(),
            facts: Default::default(),
            counters: Default::default(),
        });
        let runners = join_all((0..2).map(|_| account.clone().run()));
        let others = join(account.buy(), account.operate());
        join3(scenario::play_and_then(world, account.check()), runners, others).await;
    };
    crate::simulate(seed, trace, |world| world.config.extension = Some(Shop::around), play)
}

/// Adds functions to the run's application.
pub(crate) type Extension = fn(Arc<dyn Application>) -> Arc<dyn Application>;

/// The application that workers and the oracle run.
pub(crate) fn extend(world: &World, application: Arc<dyn Application>) -> Arc<dyn Application> {
    world.config.extension.iter().fold(application, |inner, around| around(inner))
}

/// Makes one call, with the next ID that `requests` counts.
pub(crate) async fn call<T: DeserializeOwned>(
    world: &Rc<World>,
    requests: &Cell<u64>,
    [entity, key, function]: [&str; 3],
    arguments: impl Serialize,
) -> Result<T, Problem> {
    let [entity, key, function] = [entity, key, function].map(String::from);
    let call = OwnedCall { entity, key, function, arguments: json!(arguments).to_string() };
    // Other clients reuse IDs at random, and may get there first.
    loop {
        requests.update(|it| it + 1);
        let id = format!("action-{}", requests.get());
        let request = ClientRequest { id: id.clone(), call: Some(call.clone()) };
        world.send_until_answered(vec![request]).await;
        match world.checker.borrow().final_answer(&id, &call) {
            Some(Answer::Committed { result, .. }) => {
                return Ok(serde_json::from_slice(result).expect("it has this type"));
            }
            Some(Answer::Aborted { code, message, .. }) => {
                return Err(Problem::new(code, message));
            }
            _ => {}
        }
    }
}

/// What has really happened to one action.
#[derive(Debug, Default)]
struct Facts {
    /// The purchase whose committed call returned its ID.
    buyer: Option<String>,
    attempts: u32,
    is_charged: bool,
    /// A report with its result has committed while it was unfinished.
    has_result: bool,
    /// While an attempt runs, a time that its lease outlasts.
    leased_until: Option<u64>,
    /// It may have had two leases at once.
    has_lapsed: bool,
    was_removed: bool,
    /// The highest number of an attempt that a runner was given.
    last_claimed: u32,
    is_over: bool,
}

#[derive(Default)]
struct Counters {
    requests: Cell<u64>,
    /// Claims, attempts and calls of buyers and operators that are in progress.
    busy: Cell<usize>,
    is_over: Cell<bool>,
    deleted: RefCell<Vec<String>>,
}

struct Account {
    world: Rc<World>,
    facts: RefCell<BTreeMap<String, Facts>>,
    counters: Counters,
}

impl Account {
    fn facts<T>(&self, id: &str, edit: impl FnOnce(&mut Facts) -> T) -> T {
        edit(self.facts.borrow_mut().entry(id.into()).or_default())
    }

    async fn busy<T>(&self, work: impl Future<Output = T>) -> T {
        self.counters.busy.update(|it| it + 1);
        let done = work.await;
        self.counters.busy.update(|it| it - 1);
        done
    }

    async fn call<T: DeserializeOwned>(
        &self,
        path: [&str; 3],
        arguments: impl Serialize,
    ) -> Result<T, Problem> {
        call(&self.world, &self.counters.requests, path, arguments).await
    }

    async fn buy(&self) {
        let world = &self.world;
        let one = async || {
            let key = world.below(PURCHASES).to_string();
            let function = ["toggle", "remove", "pay_and_abort", "pay"][world.below(9).min(3)];
            if function == "remove" {
                self.counters.deleted.borrow_mut().push(key.clone());
            }
            let answer =
                self.call(["purchase", &key, function], json!({"value": world.one_in(2)})).await;
            if let Ok(Value::String(id)) = answer
                && self.facts(&id, |it| it.buyer.replace(key)).is_some()
            {
                world.fail(format!("two actions have the ID {id}"));
            }
        };
        while world.is_fault_period() {
            self.busy(join_all((0..1 + world.below(8)).map(|_| one()))).await;
            world.sleep_random(0..600).await;
        }
    }

    async fn operate(&self) {
        let world = &self.world;
        while world.is_fault_period() {
            let chosen = world.below(self.facts.borrow().len() + 1);
            let Some(id) = self.facts.borrow().keys().nth(chosen).cloned() else {
                world.sleep_random(0..500).await;
                continue;
            };
            let function = ["retry", "give_up"][world.below(2)];
            let change = async {
                let before =
                    self.call::<Listed>([TYPE, OPERATOR, function], json!({"id": id})).await;
                if before.is_ok_and(|it| it.state == "stuck") {
                    world.count("actions: changed while stuck");
                    self.facts(&id, |it| it.was_removed |= function == "give_up");
                }
            };
            self.busy(change).await;
            world.sleep_random(0..500).await;
        }
    }

    /// One runner.
    async fn run(self: Rc<Self>) {
        let (world, queue) = (&self.world, queue_key(ACTION, 0));
        while !self.counters.is_over.get() {
            let claim = Claim {
                version: world.application.version().into(),
                limit: 1 + world.below(8) as u32,
            };
            let until = world.cluster_time() + (POLICY.timeout + LEASE_MARGIN).as_micros() as u64;
            let leases = self.busy(self.call::<Vec<Lease>>([TYPE, &queue, "claim"], claim)).await;
            let leases = leases.unwrap_or_default();
            let pause = if leases.is_empty() { 100..900 } else { 0..50 };
            for lease in leases {
                let this = self.clone();
                world.scheduler.spawn(async move { this.busy(this.carry_out(lease, until)).await });
            }
            world.sleep_random(pause).await;
        }
    }

    async fn carry_out(&self, Lease { id, lease, attempt }: Lease, until: u64) {
        let (world, queue) = (&self.world, queue_key(ACTION, 0));
        let number = attempt.as_ref().map_or(u32::MAX, |it| it.number);
        if attempt.is_some() {
            self.facts(&id, |it| it.last_claimed = it.last_claimed.max(number));
        }
        let is_replaced = || self.facts(&id, |it| it.last_claimed > number);
        // Returns whether the runner has died. It may also freeze until its lease is another's.
        let mishap = async || {
            let roll = if world.is_fault_period() { world.below(40) } else { usize::MAX };
            if roll < 2 {
                self.facts(&id, |it| it.has_lapsed = true);
                world.count("actions: leases that ran out");
            }
            let end = world.scheduler.now() + world.millis(9000..14_000);
            while roll == 1 && world.scheduler.now() < end && !is_replaced() {
                world.sleep_random(0..50).await;
            }
            roll == 0
        };
        if mishap().await {
            return;
        }
        let ending = match attempt.filter(|_| !world.one_in(20)) {
            Some(attempt) => self.attempt(attempt, until).await,
            None => Ending::Skipped,
        };
        let mut report = Report {
            id: id.clone(),
            lease,
            ending,
            aborted: None,
            restored: 0,
            continues_later: false,
        };
        while !mishap().await {
            let is_late = is_replaced();
            match self.call([TYPE, &queue, "report"], &report).await {
                Ok(Reported::Gone) => return world.count("actions: reports after the end"),
                Ok(reported) if is_late && reported != Reported::Late => {
                    return world.fail(format!("a report on {id} counted under an old lease"));
                }
                Ok(Reported::Finished) if self.facts(&id, |it| replace(&mut it.is_over, true)) => {
                    return world.fail(format!("the action {id} has finished twice"));
                }
                Ok(_) => {
                    let is_done = matches!(report.ending, Ending::Done(_));
                    return self.facts(&id, |it| it.has_result |= is_done);
                }
                Err(abort) if report.aborted.is_none() => report.aborted = Some(abort),
                Err(abort) => return world.fail(format!("a second report aborted with {abort:?}")),
            }
        }
    }

    /// The provider's side.
    async fn attempt(&self, Attempt { id, .. }: Attempt, until: u64) -> Ending {
        let (world, now) = (&self.world, self.world.cluster_time());
        self.facts(&id, |it| {
            it.has_lapsed |= now >= until;
            (it.attempts, it.leased_until) = (it.attempts + 1, Some(until));
        });
        let is_running =
            |it: &&Facts| it.attempts == 1 && !it.has_lapsed && it.leased_until > Some(now);
        if self.facts.borrow().values().filter(is_running).count() > POLICY.concurrency as usize {
            world.fail("more attempts run than the concurrency allows".into());
        }
        world.sleep_random(0..500).await;
        let (roll, problem) = (world.below(8), Problem::new("provider", ""));
        self.facts(&id, |it| (it.leased_until, it.is_charged) = (None, it.is_charged || roll > 3));
        match roll {
            0 => Ending::Refused(problem),
            1 | 2 => Ending::TryLater(problem),
            3 | 4 => Ending::Unknown(problem),
            _ => Ending::Done(json!(id).to_string()),
        }
    }

    async fn list(&self, stuck: bool) -> BTreeMap<String, Listed> {
        let (mut all, mut after) = (BTreeMap::new(), None);
        loop {
            let listing =
                Listing { stuck, after, limit: Some(1 + self.world.below(30) as u32), restored: 0 };
            let page: Page =
                self.call([TYPE, OPERATOR, "list"], listing).await.expect("it commits");
            all.extend(page.actions.into_iter().map(|it| (it.id.clone(), it)));
            after = page.next;
            if after.is_none() {
                return all;
            }
        }
    }

    async fn check(&self) {
        let (world, began) = (&self.world, self.world.cluster_time());
        let _watchdog = scenario::start_watchdog(world, 4 * FINISH_TIMEOUT);
        let deadline = world.scheduler.now() + 2 * FINISH_TIMEOUT;
        // After wrong clocks, the cluster's time may wait for the right ones.
        while !self.list(false).await.is_empty() && world.scheduler.now() < deadline {
            if world.cluster_time() - began > FINISH_TIMEOUT.as_micros() as u64
                && world.scheduler.now() + FINISH_TIMEOUT > deadline
            {
                return world.fail("some actions never finish".into());
            }
            world.sleep_random(1000..2000).await;
        }
        self.counters.is_over.set(true);
        while self.counters.busy.get() > 0 {
            world.sleep_random(100..200).await;
        }
        let (mut unfinished, pending) = (self.list(true).await, self.list(false).await);
        unfinished.extend(pending);
        let ids = Vec::from_iter(self.facts.borrow().keys().chain(unfinished.keys()).cloned());
        let notes =
            join_all(ids.iter().map(|id| self.call::<String>(["notes", id, "get"], json!({}))))
                .await;
        for (id, notes) in ids.iter().zip(notes) {
            let (notes, listed) = (notes.expect("it commits"), unfinished.get(id));
            match self.facts(id, |facts| {
                self.judge(facts, &notes, listed).map_err(|it| format!("{it}: {facts:?}"))
            }) {
                Ok(outcome) => world.count(outcome),
                Err(broken) => {
                    world.fail(format!("the action {id}, with the notes {notes:?}, {broken}"))
                }
            }
        }
    }

    fn judge(
        &self,
        facts: &Facts,
        notes: &str,
        listed: Option<&Listed>,
    ) -> Result<&'static str, &str> {
        let buyer = facts.buyer.as_ref().ok_or("was started by no committed call")?;
        if facts.attempts > POLICY.attempts {
            return Err("has had too many attempts");
        }
        let is_refused = listed.and_then(|it| it.failure.as_ref()).is_some_and(|it| it.refused);
        if facts.is_charged && (notes == "refused" || is_refused) {
            return Err("is called refused, although it was charged");
        }
        match (notes, listed) {
            ("", Some(it)) if facts.has_result && it.result.is_none() => Err("has lost its result"),
            ("", Some(_)) => Ok("actions: unfinished"),
            ("", None) if facts.was_removed => Ok("actions: removed"),
            ("", None) if !facts.is_charged && self.counters.deleted.borrow().contains(buyer) => {
                Ok("actions: refused, with nobody to tell")
            }
            ("", None) => Err("has vanished"),
            (_, Some(_)) => Err("has had a continuation, and is still listed"),
            ("paid", _) if facts.is_charged => Ok("actions: paid"),
            ("undone", _) if facts.is_charged => Ok("actions: undone"),
            ("refused" | "unknown", _) if facts.has_result => {
                Err("has failed, although it had a result")
            }
            ("refused", _) => Ok("actions: refused"),
            ("unknown", _) => Ok("actions: unknown"),
            _ => Err("has not had just one continuation, on the entity that started it"),
        }
    }
}
