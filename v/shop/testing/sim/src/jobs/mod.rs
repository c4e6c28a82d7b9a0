//! The usual run, with jobs. Some are cancelled, some lose their entity, and some get stuck.
//!
//! The oracle checks that their transactions are serializable, but it runs the same code for jobs. So at the
//! end, each job's diary of committed calls is held against what was promised.

mod tour;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use epochwright_engine::jobs::{JobResult, Listing, OPERATOR, Page, TYPE};
use futures::FutureExt;
use futures::future::{join, join_all};
use serde_json::{Value, json};

use self::tour::{Tours, is_disputed};
use crate::world::World;
use crate::{Run, scenario};

/// After the audit, all jobs must finish within this much of the cluster's time.
const FINISH_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs one seed. `trace` prints what happens.
pub fn jobs(seed: u64, trace: bool) -> Run {
    let play = async |world: Rc<World>| {
        let promoter = Promoter { world: world.clone(), requests: Cell::new(0) };
        let tours = join_all((0..2).map(|number| promoter.call_tours_off(number))).shared();
        let check = async { promoter.check(tours.clone().await.concat()).await };
        join(scenario::play_and_then(world, check), tours.clone()).await;
    };
    crate::simulate(seed, trace, |world| world.config.extension = Some(Tours::around), play)
}

#[derive(Clone, Debug, Default)]
struct Tour {
    key: String,
    orders: u64,
    aborts: bool,
    is_cancelled_by_operator: bool,
}

struct Promoter {
    world: Rc<World>,
    requests: Cell<u64>,
}

impl Promoter {
    async fn call(&self, path: [&str; 3], arguments: Value) -> Option<Value> {
        crate::actions::call(&self.world, &self.requests, path, arguments).await.ok()
    }

    async fn diary(&self, key: &str) -> Vec<Value> {
        let notes = self.call(["diary", key, "get"], json!({})).await.expect("it commits");
        serde_json::from_value(notes).expect("it is a list")
    }

    async fn call_tours_off(&self, promoter: usize) -> Vec<Tour> {
        let (world, mut tours) = (&self.world, Vec::new());
        while world.is_fault_period() {
            let key = &format!("{promoter}-{}", tours.len());
            let orders = world.below(if world.one_in(8) { 150 } else { 30 }) as u64;
            let (aborts, is_locked) = (world.one_in(8), world.one_in(4));
            let mut tour = Tour { key: key.clone(), orders, aborts, ..Tour::default() };
            let terms = json!({"orders": orders, "aborts": aborts, "is_locked": is_locked});
            let interfere = async {
                world.sleep_random(0..80).await;
                match world.below(6) {
                    0 | 1 => drop(self.call(["tour", key, "stop"], json!({})).await),
                    2 => drop(self.call(["tour", key, "remove"], json!({})).await),
                    3 => {
                        let Some(id) = self.diary(key).await.into_iter().next() else { return };
                        let before = self.call([TYPE, OPERATOR, "cancel"], json!({"id": id})).await;
                        tour.is_cancelled_by_operator = before.is_some();
                    }
                    _ => {}
                }
            };
            join(self.call(["tour", key, "call_off"], terms), interfere).await;
            tours.push(tour);
            world.sleep_random(0..1500).await;
        }
        tours
    }

    /// Returns whether all have finished. After wrong clocks, the cluster's time may wait for the right ones.
    async fn finish(&self) -> bool {
        let (world, began) = (&self.world, self.world.cluster_time());
        let deadline = world.scheduler.now() + FINISH_TIMEOUT;
        while world.scheduler.now() < deadline {
            let page = self.call([TYPE, OPERATOR, "list"], json!(Listing::default())).await;
            let Page { jobs, .. } =
                serde_json::from_value(page.expect("it commits")).expect("a page");
            if jobs.is_empty() {
                return true;
            }
            for job in jobs.iter().filter(|job| job.stuck.is_some()) {
                world.count("jobs: stuck and retried");
                self.call([TYPE, OPERATOR, "retry"], json!({"id": job.id})).await;
            }
            world.sleep_random(500..1500).await;
        }
        if world.cluster_time() - began > FINISH_TIMEOUT.as_micros() as u64 / 2 {
            world.fail("some jobs never finish".into());
        }
        false
    }

    async fn check(&self, tours: Vec<Tour>) {
        let _watchdog = scenario::start_watchdog(&self.world, 4 * FINISH_TIMEOUT);
        join_all(tours.iter().map(|it| self.call(["tour", &it.key, "unlock"], json!({})))).await;
        let have_finished = self.finish().await;
        let diaries = join_all(tours.iter().map(|it| self.diary(&it.key))).await;
        for (tour, diary) in tours.iter().zip(diaries) {
            match judge(tour, &diary, have_finished) {
                Ok(outcome) => self.world.count(outcome),
                Err(broken) => {
                    self.world.fail(format!("a job {broken}: {tour:?}, {}", json!(diary)))
                }
            }
        }
    }
}

/// A diary has the job's ID, the number of each refunded order, `stop`, `remove`, and the job's result.
fn judge(tour: &Tour, diary: &[Value], has_finished: bool) -> Result<&'static str, &'static str> {
    let is_id = |note: &Value| note.as_str().is_some_and(|it| it.starts_with("job-"));
    let Some(start) = diary.iter().position(is_id).filter(|_| !tour.aborts) else {
        let is_clean = tour.aborts && diary.iter().all(|it| it == "stop" || it == "remove");
        return is_clean.then_some("jobs: never started").ok_or("does not match its transaction");
    };
    let diary = &diary[start..];
    let after = |word| diary.iter().position(|it| it == word).map(|at| &diary[at..]);
    let refunded = BTreeSet::from_iter(diary.iter().filter_map(Value::as_u64));
    let due = BTreeSet::from_iter((0..tour.orders).filter(|it| !is_disputed(*it)));
    if refunded.len() < diary.iter().filter(|it| it.is_u64()).count() || !refunded.is_subset(&due) {
        return Err("has called an entity twice, or kept a call that aborted");
    }
    if after("stop").is_some_and(|later| later.iter().any(Value::is_u64)) {
        return Err("has made a call after it was cancelled");
    }
    if after("remove").is_some_and(|later| later.iter().any(Value::is_object)) {
        return Err("has run its continuation on a deleted entity");
    }
    let Some(end) = diary.iter().position(Value::is_object) else {
        let is_excused = after("remove").is_some() || !has_finished;
        return is_excused.then_some("jobs: without a continuation").ok_or("has vanished");
    };
    if end + 1 < diary.len() && !diary[end + 1..].iter().all(Value::is_string) {
        return Err("has gone on after its continuation");
    }
    let result: JobResult = serde_json::from_value(diary[end].clone()).expect("a result");
    if result.committed != refunded.len() as u64 {
        return Err("has miscounted its committed calls");
    }
    if result.cancelled {
        let was_asked = tour.is_cancelled_by_operator || after("stop").is_some();
        let is_partial = (1..due.len()).contains(&refunded.len());
        let outcome = if is_partial { "jobs: cancelled halfway" } else { "jobs: cancelled" };
        return was_asked.then_some(outcome).ok_or("was cancelled by nobody");
    }
    let is_whole = refunded == due && result.committed + result.aborted == tour.orders;
    is_whole.then_some("jobs: completed").ok_or("has missed an entity, or miscounted its aborts")
}
