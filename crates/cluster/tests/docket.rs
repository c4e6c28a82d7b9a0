//! How the control log turns accusations into rulings.

use std::time::Duration;

use epochwright_cluster::Offence::{Crashed, Hung, Killed};
use epochwright_cluster::{
    Accusation, Attempt, Checkpoint, ControlLog, ControlRecord, Cut, Member, Offence, next_view,
};
use epochwright_engine::Ruling::{SetAside, Trial};
use epochwright_engine::{Caution, Epoch, FunctionId, RequestHash, Ruling, Secret};

const SECRET: Secret = Secret::new(100);
const CALL: RequestHash = RequestHash(7);

/// One reader of the whole log, and one that started at the last announcement.
#[derive(Default)]
struct Readers {
    whole: ControlLog,
    trimmed: ControlLog,
    offset: u64,
}

impl Readers {
    fn append(&mut self, record: &ControlRecord) {
        assert_eq!(
            self.whole.accept(self.offset, record),
            self.trimmed.accept(self.offset, record)
        );
        self.offset += 1;
    }

    /// Starts a view, and returns its ruling.
    fn view(&mut self, names: &[&str]) -> Option<Ruling> {
        let incarnation = 100 + self.offset;
        let member = |name: &&str| Member { name: (*name).into(), incarnation, address: "".into() };
        let view = next_view(self.whole.view(), names.iter().map(member).collect(), 4, SECRET);
        self.append(&ControlRecord::View(view));
        self.ruling(self.whole.last_cut().map_or(0, |cut| cut.epoch) + 1)
    }

    fn ruling(&self, epoch: Epoch) -> Option<Ruling> {
        let rulings = self.whole.rulings().in_force(epoch);
        assert_eq!(rulings, self.trimmed.rulings().in_force(epoch));
        rulings.first().map(|(_, ruling)| *ruling)
    }

    fn accuse(&mut self, worker: &str, offence: Offence, on_trial: bool) {
        let (worker, view) = (worker.into(), self.whole.view_number());
        let accusation =
            Accusation { request: CALL, function: None, offence, on_trial, worker, view };
        self.append(&ControlRecord::Accusation(accusation));
    }

    /// Accuses a call of each function, starts a view, and returns how that begins.
    fn storm(&mut self, functions: &[u16], offence: Offence) -> Caution {
        for function in functions {
            let (request, function) =
                (RequestHash(self.offset.into()), Some(FunctionId(*function)));
            let (worker, view) = ("a".into(), self.whole.view_number());
            let accusation =
                Accusation { request, function, offence, on_trial: false, worker, view };
            self.append(&ControlRecord::Accusation(accusation));
        }
        self.view(&["a"]);
        self.whole.rulings().caution(1, Duration::ZERO)
    }

    fn announcement(&self, epoch: Epoch) -> ControlRecord {
        let view = self.whole.view().unwrap().clone();
        ControlRecord::Cut(Cut {
            view: view.number,
            epoch,
            previous: self.whole.last_hash(),
            inputs: Vec::new(),
            ends: Vec::new(),
            stamp: Default::default(),
            plan: Default::default(),
            digest: 0,
            application: 0,
            most_epochs: 0,
            busy_permille: 0,
            resting: false,
            checkpoint: Some(Checkpoint { epoch: epoch - 1, view }),
            legacy: self.whole.legacy(epoch),
        })
    }

    /// Returns how many of the requests the log grants.
    fn attempt(&mut self, worker: u16, requests: &[u128]) -> usize {
        let (view, number) = (self.whole.view_number(), self.offset as u32);
        let requests = requests.iter().copied().map(RequestHash).collect();
        self.append(&ControlRecord::Attempt(Attempt { view, worker, number, requests }));
        self.whole.attempt(worker).unwrap().requests.len()
    }

    fn trim_at(&mut self, announcement: &ControlRecord) {
        self.trimmed = ControlLog::default();
        assert!(self.whole.accept(self.offset, announcement));
        assert!(!self.trimmed.accept(self.offset, announcement));
        self.offset += 1;
        // This names it as an anchor, and changes nothing else, since it does not count.
        let ControlRecord::Cut(next) = self.announcement(1) else { unreachable!() };
        self.append(&ControlRecord::Cut(Cut { previous: 0, ..next }));
        assert_eq!(self.trimmed.view().unwrap().secret, SECRET);
    }
}

fn accused(names: &[&str], by: &str) -> Readers {
    let mut log = Readers::default();
    assert_eq!(log.view(names), None);
    log.accuse(by, Hung, false);
    assert_eq!(log.ruling(1), None, "a view's rulings never change");
    log
}

#[test]
fn a_call_is_tried_on_another_worker_if_there_is_one() {
    let mut log = accused(&["a", "b"], "b");
    assert_eq!(log.view(&["b"]), Some(Trial(0)));
    let Some(Trial(judge)) = log.view(&["a", "b", "c"]) else { panic!("no trial") };
    assert_ne!(log.whole.view().unwrap().members[usize::from(judge)].name, "b");
}

#[test]
fn only_an_offence_on_trial_sets_it_aside() {
    let mut log = accused(&["a"], "a");
    for _ in 0..5 {
        assert_eq!(log.view(&["a"]), Some(Trial(0)));
        log.accuse("a", Crashed, false);
    }
    assert_eq!(log.view(&["a"]), Some(Trial(0)));
    log.accuse("a", Crashed, true);
    assert_eq!(log.view(&["a"]), Some(SetAside));
}

#[test]
fn it_takes_three_kills_however_often_each_is_reported() {
    let mut log = accused(&["a"], "a");
    for _ in 0..3 {
        assert_eq!(log.view(&["a"]), Some(Trial(0)));
        (0..3).for_each(|_| log.accuse("a", Killed, true));
    }
    assert_eq!(log.view(&["a"]), Some(SetAside));
}

#[test]
fn a_case_outlives_a_trim_and_then_expires() {
    let mut log = accused(&["a"], "a");
    log.trim_at(&log.announcement(2));
    assert_eq!(log.view(&["a"]), Some(Trial(0)));
    assert_eq!(log.ruling(5000), None);
    log.trim_at(&log.announcement(5000));
    assert_eq!(log.view(&["a"]), None);
}

#[test]
fn a_call_that_was_set_aside_stays_so_after_its_case_has_closed() {
    let mut log = accused(&["a", "b"], "a");
    log.view(&["a", "b"]);
    log.accuse("b", Crashed, true);
    assert_eq!(log.view(&["a"]), Some(SetAside));
    assert_eq!(log.ruling(5000), Some(SetAside));
    log.trim_at(&log.announcement(5000));
    assert_eq!(log.view(&["a"]), Some(SetAside));
}

#[test]
fn all_readers_lose_an_accusation_that_overtakes_an_announcement() {
    let mut log = Readers::default();
    log.view(&["a"]);
    let announcement = log.announcement(2);
    log.accuse("a", Hung, false);
    log.trim_at(&announcement);
    assert_eq!(log.view(&["a"]), None);
}

#[test]
fn a_storm_doubts_the_accused_functions_until_the_respite_is_over() {
    let mut log = Readers::default();
    log.view(&["a"]);
    assert_eq!(log.storm(&[4], Hung), Caution::default());
    let second = log.storm(&[4], Hung);
    assert!(second.adjourns && second.doubted.is_empty());
    let third = log.storm(&[4], Hung);
    assert_eq!(third.doubted, [Some(FunctionId(4))]);

    let later = |epoch, seconds| log.whole.rulings().caution(epoch, Duration::from_secs(seconds));
    assert!(later(1, 1).odds < third.odds);
    assert_eq!([later(1, 2), later(2000, 0)], [Caution::default(), Caution::default()]);
    assert_eq!(log.storm(&[5, 6], Hung).doubted, [None]);
}

#[test]
fn workers_that_are_killed_together_make_no_storm() {
    let mut log = Readers::default();
    log.view(&["a"]);
    assert_eq!(log.storm(&[4; 8], Killed).doubted, []);
    assert_eq!(log.storm(&[4], Killed).doubted, []);
    assert_ne!(log.storm(&[4], Killed).doubted, []);
}

/// Ends three views with requests 1 and 2 listed, and says whether they must now take turns.
fn take_turns_after(mut before_each_view: impl FnMut(&mut Readers)) -> bool {
    let mut log = Readers::default();
    log.view(&["a", "b"]);
    for _ in 0..3 {
        log.attempt(0, &[1, 2]);
        before_each_view(&mut log);
        log.view(&["a", "b"]);
    }
    assert_eq!(log.attempt(0, &[1]), 1);
    let must_wait = log.attempt(1, &[2]) == 0;
    log.attempt(0, &[]);
    assert_eq!(log.attempt(1, &[2]), 1);
    must_wait
}

#[test]
fn only_an_open_attempt_in_a_view_that_ends_unexplained_is_struck() {
    assert!(take_turns_after(|_| {}));
    assert!(!take_turns_after(|log| _ = log.attempt(0, &[])));
    assert!(!take_turns_after(|log| log.accuse("a", Crashed, false)));
}

#[test]
fn a_popular_read_gathers_no_strikes_from_failures_that_are_far_apart() {
    let [first, second] = [1, 2].map(|hash| RequestHash(hash).of_read().0);
    let mut log = Readers::default();
    for _ in 0..9 {
        log.view(&["a", "b"]);
        assert_eq!((log.attempt(0, &[first]), log.attempt(1, &[second])), (1, 1));
        log.attempt(0, &[]);
        log.attempt(1, &[]);
        log.attempt(0, &[first, second]);
    }
}

#[test]
fn short_views_doubt_every_function_until_a_call_is_accused() {
    let mut log = Readers::default();
    (0..4).for_each(|_| assert_eq!(log.storm(&[], Hung).doubted, []));
    assert_eq!(log.storm(&[], Hung).doubted, [None]);
    assert_eq!(log.storm(&[4], Hung).doubted, []);
}
