//! How the control log turns crash reports into quarantine decisions.

use std::time::Duration;

use epochwright_cluster::CrashKind::{Crashed, Hung, Killed};
use epochwright_cluster::{
    Cancellation, Checkpoint, ControlLog, ControlRecord, CrashKind, CrashReport, Cut, Member,
    ScreenedBatch, next_view,
};
use epochwright_engine::QuarantineDecision::{IsolatedRetry, SetAside};
use epochwright_engine::{CoolDown, Epoch, FunctionId, QuarantineDecision, RequestHash, Secret};

const SECRET: Secret = Secret::new(100);
const CALL: RequestHash = RequestHash(7);

/// One reader of the whole log, and one that started at the last announcement.
#[derive(Default)]
struct Readers {
    whole: ControlLog,
    trimmed: ControlLog,
    offset: u64,
    /// Those of the next crash report.
    reach: u32,
    was_looking_ahead: bool,
}

impl Readers {
    fn append(&mut self, record: &ControlRecord) {
        assert_eq!(
            self.whole.accept(self.offset, record),
            self.trimmed.accept(self.offset, record)
        );
        self.offset += 1;
    }

    /// Starts a view, and returns its decision.
    fn view(&mut self, names: &[&str]) -> Option<QuarantineDecision> {
        let incarnation = 100 + self.offset;
        let member = |name: &&str| Member {
            name: (*name).into(),
            incarnation,
            address: "".into(),
            ..Member::default()
        };
        let view = next_view(self.whole.view(), names.iter().map(member).collect(), 4, SECRET);
        self.append(&ControlRecord::View(view));
        self.decision(self.whole.last_cut().map_or(0, |cut| cut.epoch) + 1)
    }

    fn decision(&self, epoch: Epoch) -> Option<QuarantineDecision> {
        let decisions = self.whole.decisions().in_force(epoch);
        assert_eq!(decisions, self.trimmed.decisions().in_force(epoch));
        decisions.first().map(|(_, decision)| *decision)
    }

    fn report_crash(&mut self, worker: &str, crash_kind: CrashKind, is_isolated_retry: bool) {
        let (worker, view) = (worker.into(), self.whole.view_number());
        let crash_report = CrashReport {
            request: CALL,
            function: None,
            crash_kind,
            is_isolated_retry,
            worker,
            view,
            reach: self.reach,
            was_predicted: false,
            was_looking_ahead: self.was_looking_ahead,
        };
        self.append(&ControlRecord::CrashReport(crash_report));
    }

    /// Reports a crash in a call of each function, starts a view, and returns its cool-down.
    fn crash_in_each(&mut self, functions: &[u16], crash_kind: CrashKind) -> CoolDown {
        for function in functions {
            let (request, function) =
                (RequestHash(self.offset.into()), Some(FunctionId(*function)));
            let (worker, view) = ("a".into(), self.whole.view_number());
            let crash_report = CrashReport {
                request,
                function,
                crash_kind,
                is_isolated_retry: false,
                worker,
                view,
                reach: 0,
                was_predicted: false,
                was_looking_ahead: false,
            };
            self.append(&ControlRecord::CrashReport(crash_report));
        }
        self.view(&["a"]);
        let epoch = self.whole.last_cut().map_or(0, |cut| cut.epoch) + 1;
        self.whole.decisions().cool_down(epoch, Duration::ZERO)
    }

    fn announcement(&self, epoch: Epoch) -> ControlRecord {
        let view = self.whole.view().unwrap().clone();
        ControlRecord::Cut(Cut {
            view: view.number,
            epoch,
            previous: self.whole.last_hash(),
            checkpoint: Some(Checkpoint { epoch: epoch - 1, view }),
            metadata: self.whole.metadata(epoch),
            time: self.whole.time(),
            ..Cut::default()
        })
    }

    /// Returns how many of the requests the log grants.
    fn screened(&mut self, worker: u16, requests: &[u128]) -> usize {
        let (view, number) = (self.whole.view_number(), self.offset as u32);
        let requests = requests.iter().copied().map(RequestHash).collect();
        self.append(&ControlRecord::ScreenedBatch(ScreenedBatch {
            view,
            worker,
            number,
            requests,
        }));
        self.whole.screened(worker).unwrap().requests.len()
    }

    fn trim_at(&mut self, announcement: &ControlRecord) {
        self.trimmed = ControlLog::default();
        assert!(self.whole.accept(self.offset, announcement));
        assert!(!self.trimmed.accept(self.offset, announcement));
        self.offset += 1;
        // This record names the cut as a checkpoint cut. It changes nothing else, since it is not
        // accepted.
        let ControlRecord::Cut(next) = self.announcement(1) else { unreachable!() };
        self.append(&ControlRecord::Cut(Cut { previous: 0, ..next }));
        assert_eq!(self.trimmed.view().unwrap().secret, SECRET);
    }
}

fn with_suspect(names: &[&str], by: &str) -> Readers {
    let mut log = Readers::default();
    assert_eq!(log.view(names), None);
    log.report_crash(by, Hung, false);
    assert_eq!(log.decision(1), None, "a view's quarantine decisions never change");
    log
}

#[test]
fn an_isolated_retry_runs_on_another_worker_if_there_is_one() {
    let mut log = with_suspect(&["a", "b"], "b");
    assert_eq!(log.view(&["b"]), Some(IsolatedRetry(0)));
    let Some(IsolatedRetry(worker)) = log.view(&["a", "b", "c"]) else {
        panic!("no isolated retry")
    };
    assert_ne!(log.whole.view().unwrap().members[usize::from(worker)].name, "b");
}

#[test]
fn only_a_crash_in_an_isolated_retry_sets_a_call_aside() {
    let mut log = with_suspect(&["a"], "a");
    for _ in 0..5 {
        assert_eq!(log.view(&["a"]), Some(IsolatedRetry(0)));
        log.report_crash("a", Crashed, false);
    }
    assert_eq!(log.view(&["a"]), Some(IsolatedRetry(0)));
    log.report_crash("a", Crashed, true);
    assert_eq!(log.view(&["a"]), Some(SetAside));
}

#[test]
fn kills_never_set_a_call_aside_but_hold_it_for_longer_however_often_each_is_reported() {
    let mut log = with_suspect(&["a"], "a");
    let mut holds = Vec::new();
    for _ in 0..300 {
        assert_eq!(log.view(&["a"]), Some(IsolatedRetry(0)));
        let cool_down = |seconds| log.whole.decisions().cool_down(1, Duration::from_secs(seconds));
        holds.push((0..).find(|seconds| !cool_down(*seconds).held.contains(&CALL)).unwrap());
        (0..3).for_each(|_| log.report_crash("a", Killed, true));
    }
    assert_eq!(holds[..11], [0, 0, 0, 3, 5, 10, 20, 40, 80, 160, 160]);
    log.view(&["a"]);
    assert_eq!(log.decision(160_000), Some(IsolatedRetry(0)), "it outlasts its hold");
    log.report_crash("a", Crashed, true);
    assert_eq!(log.view(&["a"]), Some(SetAside));
    assert_eq!(log.whole.decisions().cool_down(1, Duration::ZERO), CoolDown::default());
}

#[test]
fn one_kill_leads_to_no_isolated_retry() {
    let mut log = Readers::default();
    log.view(&["a"]);
    for decision in [None, Some(IsolatedRetry(0))] {
        log.report_crash("a", Killed, false);
        assert_eq!(log.view(&["a"]), decision);
    }
}

#[test]
fn a_suspect_outlives_a_trim_and_then_expires() {
    let mut log = with_suspect(&["a"], "a");
    log.trim_at(&log.announcement(2));
    assert_eq!(log.view(&["a"]), Some(IsolatedRetry(0)));
    assert_eq!(log.decision(5000), None);
    log.trim_at(&log.announcement(5000));
    assert_eq!(log.view(&["a"]), None);
}

#[test]
fn a_function_that_hung_on_a_prediction_gets_no_more_unless_it_also_hangs_alone() {
    let mut log = Readers::default();
    log.view(&["a"]);
    let report = |log: &mut Readers, id: u16, was_predicted, is_isolated_retry| {
        log.append(&ControlRecord::CrashReport(CrashReport {
            request: RequestHash(id.into()),
            function: Some(FunctionId(id)),
            crash_kind: Hung,
            is_isolated_retry,
            worker: "a".into(),
            view: log.whole.view_number(),
            reach: 0,
            was_predicted,
            was_looking_ahead: false,
        }));
        log.view(&["a"]);
    };
    let unpredicted = |log: &Readers, epoch, seconds| {
        let cool_down = log.trimmed.decisions().cool_down(epoch, Duration::from_secs(seconds));
        Vec::from_iter(cool_down.unpredicted.iter().map(|function| function.0))
    };
    [(1, true), (2, true), (3, false)]
        .into_iter()
        .for_each(|it| report(&mut log, it.0, it.1, false));
    assert_eq!(unpredicted(&log, 1, 0), [1, 2]);
    report(&mut log, 2, false, true);
    log.trim_at(&ControlRecord::decode(&log.announcement(50_000).encode()).unwrap());
    log.view(&["a"]);
    assert_eq!(unpredicted(&log, 50_001, 100), [1], "it outlasts the suspect");
}

#[test]
fn a_long_suspect_lasts_for_its_reach_and_guesses_less_after_each_harm() {
    let mut log = Readers { reach: 20_000, ..Readers::default() };
    log.view(&["a"]);
    for safe_reach in [20_000, 2500] {
        log.report_crash("a", Crashed, false);
        log.trim_at(&ControlRecord::decode(&log.announcement(2).encode()).unwrap());
        log.view(&["a"]);
        assert_eq!(log.decision(24_000), Some(IsolatedRetry(0)));
        let cool_down = log.trimmed.decisions().cool_down(3, Duration::ZERO);
        assert_eq!(cool_down.safe_reach[&CALL], safe_reach);
        log.was_looking_ahead = true;
    }
}

#[test]
fn a_long_suspect_guesses_as_far_after_a_second_usual_run() {
    let mut log = Readers::default();
    log.view(&["a"]);
    for (reach, safe_reach) in [(20_000, 20_000), (20_000, 20_000), (19_000, 19_000), (0, 19_000)] {
        log.reach = reach;
        log.report_crash("a", Hung, false);
        log.view(&["a"]);
        let cool_down = log.whole.decisions().cool_down(1, Duration::ZERO);
        assert_eq!(cool_down.safe_reach[&CALL], safe_reach);
    }
}

#[test]
fn a_call_that_was_set_aside_stays_so_after_it_has_expired_as_a_suspect() {
    let mut log = with_suspect(&["a", "b"], "a");
    log.view(&["a", "b"]);
    log.report_crash("b", Crashed, true);
    assert_eq!(log.view(&["a"]), Some(SetAside));
    assert_eq!(log.decision(5000), Some(SetAside));
    log.trim_at(&log.announcement(5000));
    assert_eq!(log.view(&["a"]), Some(SetAside));
}

#[test]
fn all_readers_lose_a_crash_report_that_overtakes_an_announcement() {
    let mut log = Readers::default();
    log.view(&["a"]);
    let announcement = log.announcement(2);
    log.report_crash("a", Hung, false);
    log.trim_at(&announcement);
    assert_eq!(log.view(&["a"]), None);
}

#[test]
fn a_cancellation_that_overtakes_an_announcement_holds_in_later_views() {
    let mut log = Readers::default();
    log.view(&["a"]);
    let announcement = log.announcement(2);
    log.append(&ControlRecord::Cancellation(Cancellation { request: CALL }));
    log.append(&announcement);
    assert_eq!(log.view(&["a"]), Some(SetAside));
    log.trim_at(&log.announcement(3));
    assert_eq!(log.view(&["a"]), Some(SetAside));
}

#[test]
fn the_breaker_sheds_the_suspects_functions_until_the_cool_down_is_over() {
    let mut log = Readers::default();
    log.view(&["a"]);
    assert_eq!(log.crash_in_each(&[4], Hung), CoolDown::default());
    let second = log.crash_in_each(&[4], Hung);
    assert!(second.postpones_retries && second.shed_functions.is_empty());
    let third = log.crash_in_each(&[4], Hung);
    assert_eq!(third.shed_functions, [Some(FunctionId(4))]);

    let later =
        |epoch, seconds| log.whole.decisions().cool_down(epoch, Duration::from_secs(seconds));
    assert!(later(1, 1).shed_exponent < third.shed_exponent);
    assert_eq!([later(1, 2), later(2000, 0)], [CoolDown::default(), CoolDown::default()]);
    let accused = [4, 5, 6].map(|id| Some(FunctionId(id)));
    assert_eq!(log.crash_in_each(&[5, 6], Hung).shed_functions, accused);
    log.append(&ControlRecord::CrashReport(CrashReport {
        request: RequestHash(1000),
        function: None,
        crash_kind: Hung,
        is_isolated_retry: false,
        worker: "a".into(),
        view: log.whole.view_number(),
        reach: 0,
        was_predicted: false,
        was_looking_ahead: false,
    }));
    assert_eq!(log.crash_in_each(&[], Hung).shed_functions, accused, "one that names none");
}

#[test]
fn workers_that_are_killed_together_do_not_open_the_breaker() {
    let mut log = Readers::default();
    log.view(&["a"]);
    assert_eq!(log.crash_in_each(&[4; 8], Killed).shed_functions, []);
    assert_eq!(log.crash_in_each(&[4], Killed).shed_functions, []);
    assert_ne!(log.crash_in_each(&[4], Killed).shed_functions, []);
}

/// Ends three views with requests 1 and 2 listed, and returns whether they must now take turns.
fn take_turns_after(mut before_each_view: impl FnMut(&mut Readers)) -> bool {
    let mut log = Readers::default();
    log.view(&["a", "b"]);
    for _ in 0..3 {
        log.screened(0, &[1, 2]);
        before_each_view(&mut log);
        log.view(&["a", "b"]);
    }
    assert_eq!(log.screened(0, &[1]), 1);
    let must_wait = log.screened(1, &[2]) == 0;
    log.screened(0, &[]);
    assert_eq!(log.screened(1, &[2]), 1);
    must_wait
}

#[test]
fn only_an_open_screened_batch_in_a_view_that_ends_unexplained_is_struck() {
    assert!(take_turns_after(|_| {}));
    assert!(!take_turns_after(|log| _ = log.screened(0, &[])));
    assert!(!take_turns_after(|log| log.report_crash("a", Crashed, false)));
}

#[test]
fn a_popular_read_gathers_no_strikes_from_failures_that_are_far_apart() {
    let [first, second] = [1, 2].map(|hash| RequestHash(hash).of_read().0);
    let mut log = Readers::default();
    for _ in 0..9 {
        log.view(&["a", "b"]);
        assert_eq!((log.screened(0, &[first]), log.screened(1, &[second])), (1, 1));
        log.screened(0, &[]);
        log.screened(1, &[]);
        log.screened(0, &[first, second]);
    }
}

#[test]
fn short_views_shed_every_function_until_a_crash_is_reported() {
    let mut log = Readers::default();
    (0..4).for_each(|_| assert_eq!(log.crash_in_each(&[], Hung).shed_functions, []));
    assert_eq!(log.crash_in_each(&[], Hung).shed_functions, [None]);
    assert_eq!(log.crash_in_each(&[4], Hung).shed_functions, []);
}

/// How many failures in a row make the cluster shed calls, if each takes this many of a machine's two workers.
fn failures_to_shed(lost_each_time: usize) -> usize {
    let mut log = Readers::default();
    let member = |n: usize| Member {
        name: n.to_string(),
        machine: Some((n / 2).to_string()),
        ..Member::default()
    };
    let sheds = |failures: &usize| {
        let left = (0..40).filter(|n| n / 2 >= *failures || n % 2 >= lost_each_time);
        let view = next_view(log.whole.view(), left.map(member).collect(), 64, SECRET);
        log.append(&ControlRecord::View(view));
        !log.whole.decisions().cool_down(1, Duration::ZERO).shed_functions.is_empty()
    };
    (0..20).find(sheds).unwrap()
}

#[test]
fn lost_machines_are_not_blamed_on_input_until_there_are_many() {
    assert_eq!([failures_to_shed(1), failures_to_shed(2)], [4, 8]);
}

#[test]
fn short_views_that_drain_shed_nothing() {
    let mut log = Readers::default();
    for epoch in 1..8 {
        assert_eq!(log.crash_in_each(&[], Hung).shed_functions, []);
        let ControlRecord::Cut(cut) = log.announcement(epoch) else { unreachable!() };
        log.append(&ControlRecord::Cut(Cut { quiesced: true, ..cut }));
    }
}

#[test]
fn a_checkpoint_keeps_the_number_of_machines() {
    let mut log = Readers::default();
    let member = |n| Member { address: format!("{n}:1"), ..Member::default() };
    log.append(&ControlRecord::View(next_view(None, (0..3).map(member).collect(), 4, SECRET)));
    log.view(&["a"]);
    log.trim_at(&ControlRecord::decode(&log.announcement(2).encode()).unwrap());
    assert_eq!(log.trimmed.time().machines, 3);
}
