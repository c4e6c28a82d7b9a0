//! Whole runs against a fake cluster that is either correct or has one planted bug.

mod stand_in;

use std::ops::ControlFlow;
use std::thread;
use std::time::{Duration, SystemTime};

use larkspur_bench::{
    Options, Part, Phase, Report, Transport, Violation, Workload, check_files, run,
};
use stand_in::{Bug, StandIn};

fn options(stand_in: &StandIn) -> Options {
    let mut options = Options::new(vec![stand_in.url()]);
    options.rate = 2_000;
    options.duration = Duration::from_secs(1);
    options.scale.seats = 2_000;
    options.scale.report_wallets = 20;
    options
}

fn finish(workload: Workload, options: &Options) -> Report {
    run(workload, options, |_| ControlFlow::Continue(())).unwrap()
}

#[test]
fn every_workload_passes_on_an_honest_cluster() {
    use Workload::*;
    let stand_in = StandIn::start(None);
    let mut options = options(&stand_in);
    (options.rate, options.duration) = (10_000, Duration::from_millis(400));
    options.scale.sections = 2;
    for workload in [Sale, AllBuy, Floor, BestAvailable, Transfer, Reports, Profiles] {
        let report = finish(workload, &options);
        assert!(report.passed(), "{report}");
        assert_eq!(report.committed.count + report.aborted.count, 4_000);
        assert_eq!(report.aborted.count > 0, workload == Sale, "{workload:?}: {report}");
        assert!(report.worst_second_commit_share > 0.5, "{report}");
    }
}

#[test]
fn a_run_on_inherited_wallets_is_still_checked() {
    let cases = [None, Some(Bug::LosesCredit)];
    for bug in cases {
        let stand_in = StandIn::start(None);
        let mut first = options(&stand_in);
        (first.scale.fans, first.scale.profile_bytes) = (Some(300), 500);
        (first.scale.all_fans, first.duration) = (true, Duration::from_millis(400));
        let mut later = first.clone();
        (first.run, later.scale.wallets_of) = (Some("first".into()), Some("first".into()));
        assert!(finish(Workload::Sale, &first).passed());
        let profiles = finish(Workload::Profiles, &later);
        assert!(profiles.passed(), "{profiles}");
        stand_in.plant(bug);
        let sale = finish(Workload::Sale, &later);
        assert_eq!(sale.passed(), bug.is_none(), "{sale}");
    }
}

#[test]
fn mixed_reaches_every_function_and_every_abort() {
    let stand_in = StandIn::start(None);
    let mut options = options(&stand_in);
    (options.rate, options.seed) = (20_000, Some(1));
    options.history_memory = 100_000;
    let report = finish(Workload::Mixed, &options);
    assert!(report.passed(), "{report}");
    let (functions, codes) = (20, 10);
    let seen = &stand_in.cluster.lock().seen;
    assert_eq!(seen.len(), functions + codes, "{seen:?}");
}

#[test]
fn closings_pass_on_an_honest_cluster() {
    let stand_in = StandIn::start(None);
    let report = finish(Workload::Closings, &Options { read_rate: 500, ..options(&stand_in) });
    assert!(report.passed() && report.aborted.count > 0, "{report}");
}

#[test]
fn single_calls_pass_over_both_versions_of_http() {
    let stand_in = StandIn::start(None);
    stand_in.cluster.lock().refuse_every = Some(10);
    for transport in [Transport::Http1, Transport::Http2] {
        let report =
            finish(Workload::Mixed, &Options { transport, rate: 500, ..options(&stand_in) });
        assert!(report.passed() && report.refused > 0, "{report}");
    }
}

#[test]
fn every_planted_bug_is_caught() {
    use Violation::*;
    use Workload::{Mixed, Sale};
    let cases = [
        (Bug::SellsTwice, Sale, SoldTwice),
        (Bug::LosesCredit, Sale, MoneyNotConserved),
        (Bug::LosesTicket, Sale, TicketMismatch),
        (Bug::CorruptsProfile, Sale, WrongReply),
        (Bug::ClosesWithMoney, Workload::Closings, WrongReply),
        (Bug::KeepsAbortedWrites, Sale, WrongReply),
        (Bug::WrongAbortCode, Sale, WrongReply),
        (Bug::ExtraField, Sale, WrongReply),
        (Bug::RepeatsPosition, Sale, SharedPosition),
        (Bug::ReadsThePast, Mixed, RealTimeOrder),
        (Bug::RunsDuplicateAgain, Sale, DuplicateDiffers),
        (Bug::RewordsDuplicate, Mixed, DuplicateDiffers),
        (Bug::AcceptsReusedId, Mixed, IdReuse),
        (Bug::CallsDuplicateReused, Sale, IdReuse),
        (Bug::ForgetsOldRequest, Mixed, ForgottenRequest),
        (Bug::RejectsValidCall, Sale, ImproperReply),
        (Bug::DropsLine, Mixed, ImproperReply),
    ];
    let check = |(bug, workload, violation)| {
        let stand_in = StandIn::start(Some(bug));
        let mut options = options(&stand_in);
        (options.seed, options.scale.profile_bytes) = (Some(1), 100);
        options.duration *= 2;
        let report = finish(workload, &options);
        assert!(stand_in.has_struck(), "{bug:?} had no chance");
        let found = &report.check.as_ref().unwrap().violations;
        assert!(!report.passed() && found.contains_key(&violation), "{bug:?}: {report}");
    };
    thread::scope(|scope| {
        for cases in cases.chunks(4) {
            scope.spawn(|| cases.iter().copied().for_each(check));
        }
    });
}

#[test]
fn reads_pass_on_an_honest_cluster_and_a_stale_one_is_caught() {
    let stale =
        [(Bug::StaleRead, Violation::RealTimeOrder), (Bug::MisplacedRead, Violation::WrongRead)];
    for case in stale.map(Some).into_iter().chain([None]) {
        let stand_in = StandIn::start(case.map(|(bug, _)| bug));
        let workload = if case.is_some() { Workload::Sale } else { Workload::Mixed };
        let report =
            finish(workload, &Options { read_rate: 3_000, seed: Some(1), ..options(&stand_in) });
        let verdict = report.check.as_ref().unwrap();
        assert_eq!((verdict.reads, report.reads.as_ref().unwrap().count), (3_000, 3_000));
        let expected = Vec::from_iter(case.map(|(_, violation)| violation));
        assert_eq!(Vec::from_iter(verdict.violations.keys().copied()), expected, "{report}");
    }
}

#[test]
fn an_outage_shows_in_the_latencies_and_loses_nothing() {
    let mut stand_in = StandIn::start(None);
    let mut options = options(&stand_in);
    options.duration = Duration::from_secs(2);
    options.timeline = Some(Duration::from_millis(100));
    let mut killed = None;
    let report = run(Workload::AllBuy, &options, |progress| {
        if progress.committed > 0 && killed.is_none() {
            stand_in.kill();
            killed = Some(SystemTime::now());
            thread::sleep(Duration::from_millis(700));
            stand_in.restart();
        }
        ControlFlow::Continue(())
    })
    .unwrap();
    assert!(report.passed() && report.lost > 0, "{report}");
    assert_eq!(report.committed.count, 4_000);
    assert!(report.committed.p99_ms > 600.0 && report.committed.longest_gap_ms > 500, "{report}");
    assert!(report.resumed_after(killed.unwrap()).unwrap() >= Duration::from_millis(699));
    let timeline = report.timeline.unwrap();
    assert!(timeline.iter().all(|interval| interval.offered == 200));
    assert!(timeline.iter().any(|interval| interval.commits_received == 0));
}

#[test]
fn a_cluster_that_never_returns_fails_the_check() {
    let mut stand_in = StandIn::start(None);
    let options = Options { give_up_after: Duration::from_secs(2), ..options(&stand_in) };
    let report = run(Workload::AllBuy, &options, |progress| {
        if progress.phase == Phase::Load {
            stand_in.kill();
        }
        ControlFlow::Continue(())
    });
    assert!(report.unwrap().check.unwrap().violations.contains_key(&Violation::Unanswered));
}

#[test]
fn calls_that_are_open_at_the_deadline_fail_the_check() {
    let stand_in = StandIn::start(None);
    let mut options = options(&stand_in);
    options.give_up_after = Duration::from_secs(3600);
    options.finish_within = Some(Duration::from_millis(200));
    let report = run(Workload::AllBuy, &options, |progress| {
        if progress.phase == Phase::Load {
            stand_in.cluster.lock().refuse_every = Some(1);
        }
        ControlFlow::Continue(())
    });
    assert!(report.unwrap().check.unwrap().violations.contains_key(&Violation::Unanswered));
}

#[test]
fn a_dead_gateway_is_skipped() {
    let stand_in = StandIn::start(None);
    let mut options = options(&stand_in);
    options.gateways.push("http://127.0.0.1:1".into());
    let report = finish(Workload::Transfer, &options);
    assert!(report.passed() && report.lost > 0, "{report}");
}

#[test]
fn deferred_refusals_are_checked_but_not_timed() {
    let stand_in = StandIn::start(None);
    stand_in.cluster.lock().refuse_every = Some(4);
    let report = finish(Workload::AllBuy, &Options { defer_refused: true, ..options(&stand_in) });
    assert!(report.passed() && report.refused > 400, "{report}");
    assert_eq!(report.committed.count + report.refused, 2_000);
}

#[test]
fn each_call_of_a_batch_that_gets_one_503_counts_as_refused() {
    for code in ["overloaded", "unavailable"] {
        let stand_in = StandIn::start(None);
        stand_in.cluster.lock().refuse_batches = Some((code, 30));
        let report = finish(Workload::AllBuy, &options(&stand_in));
        let cluster = stand_in.cluster.lock();
        assert_eq!(cluster.retried, cluster.refused_whole);
        let refused = cluster.refused_whole.len() as u64;
        assert!(report.passed() && refused > 0, "{report}");
        assert_eq!((report.refused, report.lost, report.committed.count), (refused, 0, 2_000));
    }
}

#[test]
fn a_sales_calls_to_profiles_are_timed_apart() {
    let stand_in = StandIn::start(None);
    let mut options = Options { seed: Some(1), ..options(&stand_in) };
    (options.scale.fans, options.scale.profile_bytes) = (Some(300), 100);
    options.scale.profile_share = 0.5;
    let report = finish(Workload::Sale, &options);
    let profiles = report.profiles.as_ref().unwrap().count;
    assert!(report.passed() && (900..1_100).contains(&profiles), "{report}");
    assert_eq!(report.committed.count + report.aborted.count + profiles, 2_000);
}

#[test]
fn parts_are_checked_together_from_their_files() {
    let stand_in = StandIn::start(None);
    let folder = tempfile::tempdir().unwrap();
    let files: Vec<_> = (0..3).map(|index| folder.path().join(index.to_string())).collect();
    thread::scope(|scope| {
        for (index, file) in files.iter().enumerate() {
            let options = Options {
                run: Some("shared".into()),
                seed: Some(7),
                part: Part { index, count: 3 },
                history: Some(file.clone()),
                threads: Some(index + 1),
                ..options(&stand_in)
            };
            scope.spawn(move || assert!(finish(Workload::Sale, &options).check.is_none()));
        }
    });
    let report = check_files(&files, Duration::from_millis(50), None).unwrap();
    assert!(report.passed() && report.offered == 2_000, "{report}");
    assert!(report.worst_second_commit_share > 0.5, "{report}");
    assert!(check_files(&files[1..], Duration::ZERO, None).is_err());
}

#[test]
fn only_a_failed_check_leaves_its_history_behind() {
    for bug in [None, Some(Bug::LosesCredit)] {
        let stand_in = StandIn::start(bug);
        let name = format!("e{:x}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let options = Options { run: Some(name.clone()), ..options(&stand_in) };
        assert_eq!(finish(Workload::AllBuy, &options).passed(), bug.is_none());
        let files = std::env::temp_dir().read_dir().unwrap().map(|it| it.unwrap().path());
        let kept = Vec::from_iter(files.filter(|path| {
            path.extension().is_some_and(|it| it == "history")
                && String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).contains(&name)
        }));
        assert_eq!(kept.len(), usize::from(bug.is_some()));
        for path in &kept {
            assert!(!check_files(&kept, Duration::ZERO, None).unwrap().passed());
            std::fs::remove_file(path).unwrap();
        }
    }
}
