//! Jobs, through the test kit.

use std::time::Duration;

use epochwright::testing::Kit;
use epochwright::{JobResult, Result, SortedMap, abort, application, entity, functions};

#[entity]
pub struct Show {
    orders: SortedMap<String, String>,
    by_time: SortedMap<(u64, String), ()>,
    results: Vec<(u64, u64, bool)>,
    refunds: u64,
    is_locked: bool,
}

#[functions]
impl Show {
    pub fn sell(&mut self, from: u32, to: u32, bytes: usize) {
        (from..to).for_each(|n| self.orders.insert(format!("{n:05}"), "x".repeat(bytes)));
    }

    pub fn note(&mut self, time: u64, order: &str) {
        self.by_time.insert((time, order), ());
    }

    pub fn call_off(&mut self, reason: String) -> Result<()> {
        let job = self.for_each::<Order>(self.orders.all()).named("refunds");
        job.then(Self::called_off).refund(reason.clone());
        if reason == "abort" { abort("no", "") } else { Ok(()) }
    }

    pub fn call_off_slowly(&mut self, per_second: u32) {
        let job = self.for_each::<Order>(self.orders.all()).per_second(per_second);
        job.then(Self::called_off).refund("rain".into());
    }

    pub fn call_off_since(&mut self, time: u64) {
        let orders = self.by_time.all().after((time, ""));
        self.for_each::<Order>(orders).then(Self::called_off).refund("rain".into());
    }

    pub fn stop(&mut self, name: &str) -> u64 {
        self.cancel_job(name);
        self.refunds
    }

    #[internal]
    pub fn called_off(&mut self, result: JobResult) -> Result<()> {
        self.results.push((result.committed, result.aborted, result.cancelled));
        if self.is_locked { abort("locked", "") } else { Ok(()) }
    }

    #[internal]
    pub fn refunded(&mut self, order: &str) {
        self.orders.remove(order);
        self.refunds += 1;
    }

    pub fn lock(&mut self, is_locked: bool) {
        self.is_locked = is_locked;
    }

    pub fn remove(&mut self) {
        self.delete();
    }

    pub fn get(&self) -> (u64, Vec<(u64, u64, bool)>) {
        (self.refunds, self.results.clone())
    }
}

#[entity]
pub struct Order {
    reasons: Vec<String>,
}

#[functions]
impl Order {
    #[internal]
    pub fn refund(&mut self, reason: String) -> Result<()> {
        self.reasons.push(reason);
        self.entity::<Show>("s").refunded(self.key())?;
        if self.key().ends_with("99") { abort("disputed", "ask the bank") } else { Ok(()) }
    }

    pub fn reasons(&self) -> Vec<String> {
        self.reasons.clone()
    }
}

fn called_off(workers: u16, orders: u32) -> Kit {
    let kit = Kit::with_workers(application!(Show, Order), workers);
    kit.entity::<Show>("s").sell(0, orders, 0).unwrap();
    kit.entity::<Show>("s").call_off("rain".into()).unwrap();
    kit
}

fn run_until_a_refund(kit: &Kit) {
    while kit.entity::<Show>("s").get().unwrap().0 == 0 {
        kit.advance(Duration::from_millis(1));
    }
}

#[test]
fn each_entity_is_called_once_and_an_abort_harms_no_other() {
    for (workers, orders) in [(3, 0), (3, 15), (1, 1500), (5, 1500)] {
        let kit = called_off(workers, orders);
        kit.run_jobs();
        let (aborted, committed) = (u64::from(orders / 100), u64::from(orders - orders / 100));
        let expected = (committed, vec![(committed, aborted, false)]);
        assert_eq!(kit.entity::<Show>("s").get(), Ok(expected));
        let reasons = (0..orders).map(|n| (n, kit.queue::<Order>(&format!("{n:05}")).reasons()));
        for (n, reasons) in Vec::from_iter(reasons) {
            assert_eq!(reasons.outcome().unwrap(), vec!["rain"; usize::from(n % 100 != 99)]);
        }
        let failures = kit.events("failed_timers");
        assert_eq!(failures.len() as u64, aborted);
        assert!(failures.iter().all(|it| it.value.get().contains("disputed")));
        assert_eq!(kit.jobs(), []);
    }
}

#[test]
fn a_key_that_is_listed_twice_is_called_once_and_an_empty_one_aborts() {
    let kit = Kit::new(application!(Show, Order));
    let show = kit.entity::<Show>("s");
    for (time, order) in [(1, "early"), (5, "a"), (6, ""), (7, "b"), (u64::MAX, "a")] {
        show.note(time, order).unwrap();
    }
    show.call_off_since(2).unwrap();
    kit.run_jobs();
    assert_eq!(show.get(), Ok((2, vec![(2, 1, false)])));
    let [event] = &kit.events("failed_timers")[..] else { panic!("the abort has no event") };
    let report: serde_json::Value = event.value().unwrap();
    assert_eq!(report["target"], serde_json::json!({"entity": "order", "key": ""}));
    assert_eq!([&report["error"]["code"], &report["args"]["reason"]], ["bad_key", "rain"]);
}

#[test]
fn a_bad_or_aborted_start_leaves_no_job() {
    let kit = Kit::new(application!(Show, Order));
    let show = kit.entity::<Show>("s");
    assert_eq!(show.call_off("abort".into()).unwrap_err().code, "no");
    assert_eq!(show.call_off("x".repeat(5000)).unwrap_err().code, "job_too_large");
    assert_eq!(show.stop("").unwrap_err().code, "bad_job_name");
    assert_eq!(kit.cancel_job("job-1").unwrap_err().code, "unknown_job");
    assert_eq!(kit.jobs(), []);
}

#[test]
fn no_call_runs_after_a_cancellation() {
    for is_operator in [false, true] {
        let kit = called_off(3, 90);
        let show = kit.entity::<Show>("s");
        run_until_a_refund(&kit);
        let (refunds, job) = (show.stop("another").unwrap(), kit.jobs().remove(0));
        assert_eq!([job.state, job.function, job.key], ["running", "order.refund", "s"]);
        match is_operator {
            true => kit.cancel_job(&job.id).unwrap(),
            false => assert_eq!(show.stop("refunds"), Ok(refunds)),
        }
        kit.run_jobs();
        assert!(refunds < 90);
        assert_eq!(show.get(), Ok((refunds, vec![(refunds, 0, true)])));
    }
}

#[test]
fn a_job_whose_continuation_aborts_is_stuck_until_an_operator_acts() {
    for is_retried in [false, true] {
        let kit = called_off(3, 100);
        let (show, id) = (kit.entity::<Show>("s"), kit.jobs().remove(0).id);
        assert_eq!(kit.give_up_job(&id).unwrap_err().code, "not_stuck");
        show.lock(true).unwrap();
        kit.run_jobs();
        show.lock(false).unwrap();
        kit.advance(Duration::from_secs(60));
        let job = kit.jobs().remove(0);
        assert_eq!((&*job.state, job.stuck.as_deref()), ("stuck", Some("locked")));
        assert_eq!((job.found, job.committed, job.aborted), (100, 99, 1));
        assert_eq!(job.error.as_deref(), Some("disputed: ask the bank"));
        if is_retried { kit.retry_job(&id) } else { kit.give_up_job(&id) }.unwrap();
        kit.run_jobs();
        assert_eq!(show.get(), Ok((99, vec![(99, 1, false); usize::from(is_retried)])));
        assert_eq!(kit.jobs(), []);
    }
}

#[test]
fn a_job_leaves_alone_an_entity_that_has_taken_its_starters_key() {
    let kit = called_off(3, 50);
    let show = kit.entity::<Show>("s");
    show.remove().unwrap();
    show.sell(0, 50, 0).unwrap();
    kit.run_jobs();
    assert_eq!((show.get(), kit.jobs()), (Ok((0, vec![])), vec![]));
}

#[test]
fn a_step_that_meets_huge_entries_is_made_again_with_fewer() {
    let kit = called_off(2, 20);
    kit.entity::<Show>("s").sell(20, 38, 1_000_000).unwrap();
    kit.run_jobs();
    assert_eq!(kit.entity::<Show>("s").get(), Ok((38, vec![(38, 0, false)])));
}

#[test]
fn a_cancellation_after_the_last_call_reaches_the_continuation() {
    let kit = called_off(3, 5);
    let (show, id) = (kit.entity::<Show>("s"), kit.jobs().remove(0).id);
    show.lock(true).unwrap();
    kit.run_jobs();
    show.lock(false).unwrap();
    show.stop("refunds").unwrap();
    kit.retry_job(&id).unwrap();
    kit.run_jobs();
    assert_eq!(show.get(), Ok((5, vec![(5, 0, true)])));
}

#[test]
fn a_job_keeps_to_its_rate_and_makes_no_progress_while_it_is_paused() {
    let kit = Kit::new(application!(Show, Order));
    let show = kit.entity::<Show>("s");
    show.sell(0, 400, 0).unwrap();
    assert_eq!(show.call_off_slowly(0).unwrap_err().code, "bad_job_rate");
    show.call_off_slowly(100).unwrap();
    let refunds_after = |millis| {
        kit.advance(Duration::from_millis(millis));
        show.get().unwrap().0
    };
    let first = refunds_after(1000);
    assert!((90..=101).contains(&first), "{first}");

    let id = &kit.jobs()[0].id;
    kit.pause_job(id).unwrap();
    kit.run_jobs();
    let paused = refunds_after(100);
    assert_eq!((refunds_after(5000), &*kit.jobs()[0].state), (paused, "paused"));

    kit.resume_job(id).unwrap();
    assert!((90..=121).contains(&(refunds_after(1000) - paused)), "it has saved up little");
    kit.pause_job(id).unwrap();
    kit.cancel_job(id).unwrap();
    kit.run_jobs();
    let (refunds, results) = show.get().unwrap();
    assert!(refunds < 400 && results.len() == 1 && results[0].2, "{results:?}");
}
