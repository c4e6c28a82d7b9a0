use super::*;
use crate::worker::Now;

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;
const DAY: i64 = 24 * HOUR;
const YEAR: i64 = 365 * DAY;

fn reading(worker: WorkerIndex, wall: i64, carried: Option<u64>) -> Reading {
    Reading { worker, wall: wall as u64, steady_millis: u16::MAX, carried }
}

/// One worker on each machine, and two coordinators. Every error is relative to the true time.
#[derive(Default)]
struct Cluster {
    true_time: i64,
    elapsed: Duration,
    previous: Previous,
    workers: [CarriedTime; 5],
    coordinators: [CarriedTime; 2],
}

impl Cluster {
    fn of(machines: usize) -> Self {
        let mut cluster = Self { true_time: 57 * YEAR, ..Self::default() };
        assert_eq!(cluster.epoch(&vec![0; machines]), Ok(0));
        cluster
    }

    fn now(&self, error: i64) -> Now {
        Now { elapsed: self.elapsed, unix_micros: (self.true_time + error) as u64 }
    }

    fn pass(&mut self, time: i64) {
        self.true_time += time;
        self.elapsed += Duration::from_micros(time as u64);
    }

    fn lose_workers(&mut self, time: i64) {
        self.workers = Default::default();
        self.pass(time);
    }

    fn stop(&mut self, time: i64) {
        self.coordinators = Default::default();
        self.lose_workers(time);
    }

    fn confirm(&mut self, may_run_ahead: bool) {
        let clocks = self.previous.record.standstill.unwrap().clocks().unwrap();
        self.previous.confirmation = Some(TimeConfirmation { clocks, may_run_ahead });
    }

    /// Runs an epoch a second later, on the first machines, whose clocks have these errors.
    fn epoch(&mut self, errors: &[i64]) -> Result<i64, &'static str> {
        self.pass(SECOND);
        let answers = self.coordinators.map(|coordinator| {
            let mut answer = CarriedTime::default();
            coordinator.read(self.now(0)).inspect(|it| answer.learn(*it, self.now(errors[0])));
            answer
        });
        let member = |n| Member { address: format!("{n}:1"), ..Member::default() };
        let members = Vec::from_iter((0..errors.len()).map(member));
        let clocks = Vec::from_iter(errors.iter().map(|error| self.now(*error)));
        let readings =
            Vec::from_iter((0..).zip(&clocks).zip(&self.workers).map(|((worker, now), own)| {
                reading(worker, now.unix_micros as i64, own.with(&answers, *now))
            }));
        let Verdict { time, proven, record, .. } = decide(self.previous, &members, &readings);
        self.previous.record = record;
        let Some((time, proven)) = time.zip(proven) else {
            return Err(record.standstill.unwrap().code());
        };
        self.previous.time = self.previous.time.max(time);
        let now = self.now(0);
        self.workers.iter_mut().zip(clocks).for_each(|(it, now)| it.learn(proven, now));
        self.coordinators.iter_mut().for_each(|it| it.learn(proven, now));
        Ok(time as i64 - self.true_time)
    }

    fn run(&mut self, seconds: usize, errors: &[i64]) -> Result<i64, &'static str> {
        (1..seconds).for_each(|_| _ = self.epoch(errors));
        self.epoch(errors)
    }
}

#[test]
fn one_wrong_clock_never_moves_the_time_even_if_it_is_left_alone() {
    for error in [-YEAR, -5 * SECOND, 5 * SECOND, HOUR, YEAR] {
        let mut cluster = Cluster::of(3);
        for errors in [&[error, 0, 0][..], &[error, 0], &[error]] {
            assert_eq!(cluster.run(700, errors), Ok(0), "{errors:?}");
        }
        cluster.lose_workers(HOUR);
        assert_eq!(cluster.epoch(&[error]), Ok(0), "the coordinators have carried it");
        cluster.stop(HOUR);
        assert!(cluster.run(700, &[error]).is_err() && cluster.epoch(&[error, 0]).is_err());
        assert_eq!(cluster.epoch(&[error, 0, 0]), Ok(0));
    }
}

#[test]
fn a_minority_cannot_drag_the_time_along() {
    let mut cluster = Cluster::of(3);
    for error in (0..100).map(|n| n * SECOND / 2) {
        assert!(cluster.epoch(&[error]).unwrap() <= SECOND);
    }
}

#[test]
fn a_machine_has_one_vote_however_many_workers_it_runs() {
    let members = ["a:1", "a:2", "a:3", "b:1", "c:1"]
        .map(|address| Member { address: address.into(), ..Member::default() });
    let reading = |(worker, wall)| reading(worker, wall, None);
    let readings = Vec::from_iter((0..).zip([YEAR, YEAR, YEAR, DAY, DAY]).map(reading));
    assert_eq!(decide(Previous::default(), &members, &readings).time, Some(DAY as u64));
}

#[test]
fn members_that_own_nothing_count_as_machines_so_a_lone_owner_cannot_move_the_time() {
    let members = ["a:1", "b:1", "c:1"]
        .map(|address| Member { address: address.into(), ..Member::default() });
    let reading = reading(0, YEAR, Some(DAY as u64));
    assert_eq!(decide(Previous::default(), &members, &[reading]).time, Some(DAY as u64));
}

#[test]
fn after_a_full_stop_a_minority_needs_the_others_or_an_operator() {
    let mut cluster = Cluster::of(4);
    cluster.stop(HOUR);
    assert_eq!(cluster.run(700, &[0, 0]), Err("too_few_machines"));
    assert_eq!(cluster.epoch(&[0, 0, 0]), Ok(0));
    cluster.stop(HOUR);
    assert_eq!(cluster.epoch(&[0, HOUR]), Err("clocks_disagree"));
    assert_eq!(cluster.epoch(&[0]), Err("too_few_machines"));
    cluster.confirm(false);
    assert_eq!(cluster.epoch(&[HOUR]), Err("too_few_machines"), "that was not confirmed");
    assert_eq!(cluster.epoch(&[0]), Ok(0));
    assert_eq!(cluster.epoch(&[10 * SECOND]), Ok(0), "nor was this");
    cluster.stop(HOUR);
    assert_eq!(cluster.run(2, &[0]), Err("too_few_machines"), "a confirmation counts once");
}

#[test]
fn one_machine_follows_its_clock_for_seven_days_whether_stopped_or_suspended() {
    let suspend = |cluster: &mut Cluster, time| cluster.true_time += time;
    for sleep in [Cluster::stop, suspend] {
        let mut cluster = Cluster::of(1);
        sleep(&mut cluster, 7 * DAY - HOUR);
        assert_eq!(cluster.epoch(&[0]), Ok(0));
        assert_eq!(cluster.epoch(&[YEAR]), Err("clocks_far_ahead"));
        assert_eq!(cluster.epoch(&[-HOUR]), Err("clocks_behind"));
        assert_eq!(cluster.epoch(&[0]), Ok(0));
        sleep(&mut cluster, 7 * DAY);
        assert_eq!(cluster.epoch(&[0]), Err("clocks_far_ahead"));
        cluster.confirm(false);
        assert_eq!(cluster.epoch(&[0]), Ok(0));
    }
}

#[test]
fn a_minority_that_was_suspended_does_not_go_on_with_its_old_time() {
    let mut cluster = Cluster::of(3);
    cluster.true_time += HOUR;
    assert_eq!(cluster.epoch(&[0]), Err("too_few_machines"));
}

#[test]
fn a_monotonic_clock_that_jumps_does_not_move_the_time() {
    let mut cluster = Cluster::of(3);
    cluster.elapsed += Duration::from_secs(3600);
    assert_eq!(cluster.epoch(&[0]), Err("too_few_machines"));

    // Both clocks of one coordinator jump, which it cannot notice.
    let jump = |cluster: &mut Cluster| {
        let now = cluster.now(0);
        cluster.coordinators[0].learn(now.unix_micros + HOUR as u64, now);
    };
    jump(&mut cluster);
    assert_eq!(cluster.epoch(&[0, 0]), Ok(0));
    cluster.lose_workers(HOUR);
    assert_eq!(cluster.epoch(&[0]), Ok(0), "the workers had corrected it");
    jump(&mut cluster);
    cluster.lose_workers(HOUR);
    assert_eq!(cluster.epoch(&[0]), Err("too_few_machines"));
}

#[test]
fn a_smaller_cluster_is_recorded_after_ten_minutes_with_right_clocks() {
    let mut cluster = Cluster::of(5);
    assert_eq!((cluster.run(590, &[0, 0]), cluster.run(590, &[0])), (Ok(0), Ok(0)));
    assert_eq!(cluster.previous.record.machines, 5);
    assert_eq!(cluster.run(20, &[0]), Ok(0));
    cluster.stop(DAY);
    assert_eq!(cluster.epoch(&[0]), Ok(0));
}

#[test]
fn a_time_that_is_ahead_runs_on_only_if_an_operator_says_so_and_stops_use_up_its_lead() {
    let mut cluster = Cluster::of(1);
    cluster.previous.time += YEAR as u64;
    cluster.stop(0);
    assert_eq!(cluster.epoch(&[0]), Err("clocks_behind"));
    cluster.confirm(false);
    assert_eq!(cluster.epoch(&[0]), Err("clocks_behind"));
    cluster.confirm(true);
    assert_eq!(cluster.epoch(&[0]), Ok(YEAR - 3 * SECOND));
    assert_eq!(cluster.run(100, &[0]), Ok(YEAR - 3 * SECOND));
    cluster.stop(DAY);
    assert_eq!(cluster.run(100, &[0]), Ok(YEAR - DAY - 4 * SECOND));
    cluster.stop(YEAR);
    assert_eq!(cluster.epoch(&[0]), Ok(0));
    assert_eq!(cluster.epoch(&[-HOUR]), Err("clocks_behind"));
}

#[test]
fn a_coordinators_wall_clock_counts_for_nothing() {
    for error in [-HOUR, YEAR] {
        let mut cluster = Cluster::of(3);
        let (mut coordinator, mut answers) = (CarriedTime::default(), LastSends::default());
        let mut answer = |after, has_news: bool| {
            cluster.pass(after);
            let news =
                has_news.then_some(TimeNews { time: cluster.true_time as u64, is_shown: true });
            let time = coordinator.answer(news, &mut answers, cluster.now(error));
            time.map(|time| time as i64 - cluster.true_time)
        };
        assert_eq!([answer(0, false), answer(0, false)], [None, None]);
        assert_eq!(answer(0, true), Some(0));
        assert_eq!(answer(DAY, false), Some(0));
    }
}

#[test]
fn a_coordinator_takes_a_time_that_was_only_carried_just_if_it_has_none() {
    let (mut coordinator, mut answers) = (CarriedTime::default(), LastSends::default());
    let now = Now::default();
    (0..2).for_each(|_| answers.note(now));
    let mut hear =
        |time, is_shown| coordinator.answer(Some(TimeNews { time, is_shown }), &mut answers, now);
    assert_eq!([hear(5, false), hear(6, false), hear(7, true)], [5, 5, 7].map(Some));
}

#[test]
fn a_time_that_was_long_on_its_way_is_not_carried() {
    let mut cluster = Cluster::of(3);
    let (then, time) = (cluster.now(0), Some(cluster.true_time as u64));
    let (mut process, mut answers) = (CarriedTime::default(), LastSends::default());
    (0..2).for_each(|_| answers.note(then));
    cluster.pass(5 * SECOND);
    let now = cluster.now(0);
    for _heartbeat in 0..2 {
        assert_eq!(
            process.answer(time.map(|time| TimeNews { time, is_shown: true }), &mut answers, now),
            None
        );
    }
    process.take_answer(time, then, now);
    assert_eq!(process.read(now), None);
    assert_eq!(cluster.workers[0].news(now), None);
}

#[test]
fn a_new_worker_keeps_the_time_that_a_coordinator_has_since_lost() {
    let mut cluster = Cluster::of(3);
    let (now, mut heard) = (cluster.now(0), CarriedTime::default());
    heard.take_answer(Some(now.unix_micros), now, now);
    heard.take_answer(None, now, now);
    cluster.pass(HOUR);
    let now = cluster.now(0);
    assert_eq!(CarriedTime::default().with(&[heard], now), Some(now.unix_micros));
}

#[test]
fn a_confirmation_ends_with_its_standstill() {
    use crate::{ControlLog, ControlRecord, Cut, next_view};
    let mut log = ControlLog::default();
    let view = next_view(None, vec![Member::default()], 4, epochwright_engine::Secret::PUBLIC);
    let confirmation = TimeConfirmation { clocks: 1, may_run_ahead: false };
    assert!(log.accept(0, &ControlRecord::View(view)));
    assert!(log.accept(1, &ControlRecord::TimeConfirmation(confirmation)));
    let mut previous = 0;
    // The first epoch that it moves may be too slow for workers to carry its time on.
    for (epoch, stands_still) in (1..).zip([true, false, true, false, false]) {
        assert_eq!(log.time_confirmation(), Some(confirmation));
        let standstill = stands_still.then_some(Standstill::ClocksDisagree);
        let time = TimeRecord { standstill, ..TimeRecord::default() };
        let cut = Cut { view: 1, epoch, previous, time, ..Cut::default() };
        previous = cut.hash();
        assert!(log.accept(epoch + 1, &ControlRecord::Cut(cut)));
    }
    assert_eq!(log.time_confirmation(), None);
}

#[test]
fn a_confirmation_ends_once_the_clocks_have_been_set_back() {
    use crate::{ControlLog, ControlRecord, Cut, next_view};
    let mut log = ControlLog::default();
    let view = next_view(None, vec![Member::default()], 4, epochwright_engine::Secret::PUBLIC);
    let confirmation = TimeConfirmation { clocks: DAY as u64, may_run_ahead: false };
    assert!(log.accept(0, &ControlRecord::View(view)));
    assert!(log.accept(1, &ControlRecord::TimeConfirmation(confirmation)));
    let standstill = Some(Standstill::TooFewMachines { clocks: (DAY - 2 * SECOND) as u64 });
    let time = TimeRecord { standstill, ..TimeRecord::default() };
    assert!(log.accept(2, &ControlRecord::Cut(Cut { view: 1, epoch: 1, time, ..Cut::default() })));
    assert_eq!(log.time_confirmation(), None);
}
