//! Calls that hang or kill their worker, and innocent calls that look as if they did.
//!
//! These workers have no helpers, so all of it happens in their own process, as it can in any worker.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, thread};

use epochwright_local::Role;
use serde_json::{Value, json};

use crate::rig::{Rig, eventually, line, signal};

const PROMISED: Duration = Duration::from_secs(30);

/// Sends each misbehaving call together with an innocent call to the same entity, all in one batch.
fn contain(rig: &Rig, vices: &[&str]) -> Vec<Value> {
    let pairs = vices.iter().enumerate().map(|(n, vice)| {
        let bad = line(&format!("bad-{n}"), &n.to_string(), "commit", json!({"vice": vice}));
        [bad, line(&format!("good-{n}"), &n.to_string(), "add", json!({}))]
    });
    let (lines, began) = (Vec::from_iter(pairs.flatten()), Instant::now());
    let replies = rig.client.insist(&lines);
    println!("{} x {} took {:.1?}", vices.len(), vices[0], began.elapsed());
    for pair in replies.chunks(2) {
        assert_eq!(pair[0]["error"]["code"], "set_aside", "{pair:?}");
        assert_eq!(pair[1]["result"], 1, "{pair:?}");
    }
    assert_eq!(rig.client.call("after", "0", "add")["result"], 2);
    assert_eq!(rig.client.insist(&lines), replies);
    replies
}

/// The workers whose logs contain these words.
fn workers_that_logged(rig: &Rig, words: &str) -> Vec<String> {
    let workers = rig.cluster.manifest().with_role(Role::Worker).map(|worker| worker.name.clone());
    workers.filter(|name| rig.log(name).contains(words)).collect()
}

/// The view, the worker and whether it was an isolated retry, of each report of such a crash.
fn reports(rig: &Rig, crash_kind: &str) -> Vec<(u64, String, bool)> {
    let (words, mut reports) = (format!("crash_kind={crash_kind} is_isolated_retry="), Vec::new());
    for name in workers_that_logged(rig, &words) {
        for line in rig.log(&name).lines() {
            if let Some((_, fields)) = line.split_once(&words) {
                let (is_retry, view) = fields.split_once(" view=").unwrap();
                reports.push((view.parse().unwrap(), name.clone(), is_retry == "true"));
            }
        }
    }
    reports.sort();
    reports
}

/// The views that evicted this worker while it was alive, as a busy machine can cause at any time.
pub(crate) fn evictions(rig: &Rig, name: &str) -> BTreeSet<u64> {
    let logs = ["coordinator-0", "coordinator-1"].map(|it| rig.log(it)).concat();
    let proposals =
        logs.lines().filter_map(|it| it.split_once("proposing view ")?.1.split_once(':'));
    let evictions = proposals.filter(|(_, reason)| {
        reason.contains(&format!("{name} (")) && !reason.contains(&format!("{name} (Dead)"))
    });
    evictions.map(|(view, _)| view.parse().unwrap()).collect()
}

/// The call has one usual run and one isolated retry, on another worker. A run is repeated only if
/// its worker was evicted before it could report.
fn check_retry_elsewhere(rig: &Rig, crash_kind: &str) {
    // Nothing restarts the workers, so they came back by themselves.
    rig.client.await_workers(3);
    let reports = reports(rig, crash_kind);
    let (retries, runs): (Vec<_>, Vec<_>) = reports.iter().partition(|(.., is_retry)| *is_retry);
    for attempts in [&runs, &retries] {
        assert!(!attempts.is_empty(), "{reports:?}");
        for ((view, name, _), (next_view, ..)) in attempts.iter().zip(&attempts[1..]) {
            let was_evicted = evictions(rig, name).iter().any(|it| view < it && it <= next_view);
            assert!(was_evicted, "{reports:?}");
        }
    }
    let (view, judge, _) = retries[0];
    let others = ["worker-0", "worker-1", "worker-2"].into_iter().filter(|name| name != judge);
    let was_alone =
        others.map(|name| evictions(rig, name)).all(|it| it.first().is_some_and(|it| it <= view));
    assert!(runs.iter().any(|(_, name, _)| name != judge) || was_alone, "{reports:?}");
}

fn is_set_aside_after_a_retry_elsewhere(vice: &str, crash_kind: &str) {
    let rig = Rig::without_helpers(3);
    contain(&rig, &[vice]);
    check_retry_elsewhere(&rig, crash_kind);
}

#[test]
fn a_call_that_spins() {
    is_set_aside_after_a_retry_elsewhere("spin", "Hung");
}

#[test]
fn a_starved_worker_lets_others_commit_before_it_has_judged_a_call_that_spins() {
    let rig = Rig::without_helpers(1);
    let pid = rig.cluster.manifest().with_role(Role::Worker).next().unwrap().pid;
    thread::scope(|scope| {
        let bad = [line("bad", "0", "commit", json!({"vice": "spin"}))];
        let (client, began) = (&rig.client, Instant::now());
        let bad = scope.spawn(move || client.insist(&bad));
        while workers_that_logged(&rig, "reported the call").is_empty()
            && began.elapsed() < 4 * PROMISED
        {
            for (name, millis) in [("SIGSTOP", 240), ("SIGCONT", 5)] {
                signal(pid, name);
                thread::sleep(Duration::from_millis(millis));
            }
        }
        assert_eq!(reports(&rig, "Starved").len(), 1);
        assert_eq!(rig.client.call("good", "1", "add")["result"], 1);
        assert_eq!(reports(&rig, "Hung"), []);
        assert_eq!(bad.join().unwrap()[0]["error"]["code"], "set_aside");
    });
}

/// Waits for a worker that has spun for a second.
fn spinning_worker(rig: &Rig) -> u32 {
    let pids = Vec::from_iter(rig.cluster.manifest().with_role(Role::Worker).map(|it| it.pid));
    // The process's user time, in hundredths of a second.
    let ticks = |pid: &u32| -> Option<u64> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(11)?.parse().ok()
    };
    *eventually("a run", || pids.iter().find(|pid| ticks(pid) > Some(100)))
}

#[test]
fn a_call_that_spins_while_its_worker_is_evicted() {
    let rig = Rig::without_helpers(3);
    thread::scope(|scope| {
        scope.spawn(|| contain(&rig, &["spin"]));
        let pid = spinning_worker(&rig);
        signal(pid, "SIGSTOP");
        thread::sleep(Duration::from_millis(1500));
        signal(pid, "SIGCONT");
    });
    check_retry_elsewhere(&rig, "Hung");
}

#[test]
fn a_long_call_that_is_reported_only_after_its_heir_has_begun_it_is_set_aside() {
    let (rig, began) = (Rig::without_helpers(3), Instant::now());
    let bad = [line("bad", "", "survey", json!({"count": 20_000, "vice": "spin"}))];
    thread::scope(|scope| {
        let replies = scope.spawn(|| rig.client.insist(&bad));
        let pid = spinning_worker(&rig);
        signal(pid, "SIGSTOP");
        eventually("an eviction", || {
            (rig.client.status()?["workers"].as_array()?.len() < 3).then_some(())
        });
        signal(pid, "SIGCONT");
        assert_eq!(replies.join().unwrap()[0]["error"]["code"], "set_aside");
    });
    // It stops three workers, and commits are owed only after each.
    assert!(began.elapsed() < 2 * PROMISED);
}

#[test]
fn a_call_that_eats_memory() {
    is_set_aside_after_a_retry_elsewhere("hoard", "OverMemoryLimit");
}

#[test]
fn a_call_that_aborts() {
    is_set_aside_after_a_retry_elsewhere("abort", "Crashed");
}

#[test]
fn a_call_that_blocks_with_the_lock_of_the_output_on_the_only_worker() {
    contain(&Rig::without_helpers(1), &["block"]);
}

#[test]
fn several_bad_calls_at_once_stay_set_aside_after_a_restart() {
    let mut rig = Rig::without_helpers(3);
    contain(&rig, &["exit", "overflow", "fault"]);
    rig.cluster.kill_everything().unwrap();
    rig.cluster.start_again(&["--workers", "2"]).unwrap();
    let again = [line("bad-0", "0", "commit", json!({"vice": "exit"}))];
    assert_eq!(rig.client.insist(&again)[0]["error"]["code"], "set_aside");
}

#[test]
fn other_calls_commit_between_the_isolated_retries_of_dozens() {
    let replies = contain(&Rig::without_helpers(4), &["abort"; 24]);
    let last = |first| replies[first..].iter().step_by(2).map(|r| r["position"][0].as_u64()).max();
    assert!(last(1) < last(0), "{replies:?}");
}

/// It takes over a minute just to report them all, and clients keep resending them.
#[test]
fn other_calls_commit_while_hundreds_hang() {
    let rig = Rig::without_helpers(3);
    let spin = |n| line(&format!("bad-{n}"), &format!("{n}"), "commit", json!({"vice": "spin"}));
    let (bad, is_over) = (Vec::from_iter((0..300).map(spin)), AtomicBool::new(false));
    let reported = || {
        let logs =
            workers_that_logged(&rig, "reported the call").into_iter().map(|name| rig.log(&name));
        logs.map(|log| log.matches("reported the call").count()).sum::<usize>()
    };
    thread::scope(|scope| {
        let rogue = rig.client.clone();
        let (bad, is_over, began) = (&bad, &is_over, Instant::now());
        scope.spawn(move || {
            while !is_over.load(Relaxed) && began.elapsed() < 3 * PROMISED {
                rogue.attempt(bad);
                thread::sleep(Duration::from_millis(200));
            }
        });
        let (mut count, mut longest) = (0, Duration::ZERO);
        while reported() < 9 {
            assert!(began.elapsed() < 10 * PROMISED, "only {} calls were reported", reported());
            let sent = Instant::now();
            count += 1;
            assert_eq!(rig.client.call(&format!("good-{count}"), "good", "add")["result"], count);
            longest = longest.max(sent.elapsed());
        }
        is_over.store(true, Relaxed);
        println!("{count} calls in {:.1?}, the slowest in {longest:.1?}", began.elapsed());
        assert!(longest < PROMISED, "a call waited for {longest:?}");
    });
}

#[test]
fn innocent_calls_of_a_suspect_function_are_only_delayed() {
    let rig = Rig::without_helpers(3);
    let vices = (0..60).map(|n| if n % 10 == 0 { "abort" } else { "none" });
    let call = |(n, vice)| line(&format!("r{n}"), &format!("{n}"), "commit", json!({"vice": vice}));
    let replies = rig.client.insist(&Vec::from_iter(vices.clone().enumerate().map(call)));
    for (vice, reply) in vices.zip(replies) {
        match vice {
            "none" => assert_eq!(reply["outcome"], "committed", "{reply}"),
            _ => assert_eq!(reply["error"]["code"], "set_aside", "{reply}"),
        }
    }
}

#[test]
fn a_call_that_gets_its_worker_killed() {
    let mut rig = Rig::without_helpers(2);
    rig.cluster.stop().unwrap();
    rig.cluster.start_again(&["--workers", "2"]).unwrap();
    // Nothing tells these kills from those of an operator, so the call gets no final reply.
    let bad = [line("bad", "0", "commit", json!({"vice": "be killed"}))];
    let is_over = AtomicBool::new(false);
    let kills = || {
        let logs = ["worker-0", "worker-1"].map(|name| rig.log(name));
        logs.concat().matches("crash_kind=Killed").count()
    };
    thread::scope(|scope| {
        let (rogue, is_over, began) = (rig.client.clone(), &is_over, Instant::now());
        scope.spawn(move || {
            while !is_over.load(Relaxed) && began.elapsed() < 3 * PROMISED {
                assert_eq!(rogue.attempt(&bad), None);
                thread::sleep(Duration::from_millis(200));
            }
        });
        let mut count = 0;
        while count < 10 || kills() < 5 {
            let sent = Instant::now();
            count += 1;
            assert_eq!(rig.client.call(&format!("good-{count}"), "0", "add")["result"], count);
            assert!(sent.elapsed() < PROMISED && began.elapsed() < 3 * PROMISED);
            thread::sleep(Duration::from_millis(50));
        }
        is_over.store(true, Relaxed);
    });
}

#[test]
fn calls_that_end_their_process_without_a_trace_are_set_aside() {
    for vice in ["interrupt", "kill", "vanish", "signal", "signal the process"] {
        let mut rig = Rig::without_helpers(2);
        rig.cluster.stop().unwrap();
        rig.cluster.start_again(&["--workers", "2"]).unwrap();
        let began = Instant::now();
        contain(&rig, &[vice]);
        assert!(began.elapsed() < PROMISED, "{vice}");
    }
}

#[test]
fn a_call_that_vanishes_is_set_aside_although_screening_has_held_it() {
    let mut rig = Rig::without_helpers(1);
    rig.cluster.stop().unwrap();
    rig.cluster.start_again(&["--workers", "1"]).unwrap();
    let screenings = |rig: &Rig| rig.log("worker-0").matches("input is screened").count();
    for kill in 0.. {
        rig.client.call(&format!("before-{kill}"), "1", "add");
        if screenings(&rig) > 0 {
            break;
        }
        rig.cluster.kill("worker-0").unwrap();
    }
    let mut ids = (0..).map(|n| format!("beside-{n}"));
    let mut epoch = || rig.client.call(&ids.next().unwrap(), "1", "add")["position"][0].as_u64();
    // A view's first 256 epochs always leave crash markers. Other calls use those up in each hold.
    let last_marked = epoch().map(|first| first + 256);
    while epoch() <= last_marked {}
    thread::scope(|scope| {
        let (began, bad) = (Instant::now(), scope.spawn(|| contain(&rig, &["vanish"])));
        while !bad.is_finished() {
            epoch();
        }
        assert!(began.elapsed() < 2 * PROMISED);
    });
}

#[test]
fn a_call_that_waits_for_its_crashing_thread_is_set_aside_without_a_supervisor() {
    let rig = Rig::without_helpers(3);
    contain(&rig, &["overflow on a thread"]);
    rig.client.await_workers(3);
}

#[test]
fn a_call_that_does_not_wait_for_its_crashing_thread_is_set_aside() {
    let mut rig = Rig::without_helpers(2);
    rig.cluster.stop().unwrap();
    rig.cluster.start_again(&["--workers", "2"]).unwrap();
    contain(&rig, &["outlive a thread"]);
}

#[test]
fn crashes_of_threads_that_may_not_be_the_calls_count_as_kills() {
    for vice in ["outlive the pool", "wait for the pool", "wait for the runtime"] {
        let mut rig = Rig::without_helpers(1);
        rig.cluster.stop().unwrap();
        rig.cluster.start_again(&["--workers", "1"]).unwrap();
        let call = [line("innocent", "0", "commit", json!({"vice": vice}))];
        eventually("an isolated retry", || {
            assert_eq!(rig.client.attempt(&call), None, "{vice}");
            rig.log("worker-0").contains("is_isolated_retry=true").then_some(())
        });
        let log = rig.log("worker-0");
        // A crash of the pool may get a call its isolated retry, which does no harm.
        let is_harmless = |line: &str| {
            vice.ends_with("pool") && line.contains("crash_kind=Crashed is_isolated_retry=false")
        };
        for report in log.lines().filter(|line| line.contains("crash_kind=")) {
            assert!(
                report.contains("crash_kind=Killed") || is_harmless(report),
                "{vice}: {report}"
            );
        }
    }
}

fn is_set_aside_after_thousands_of_reads(vice: &str) {
    let (rig, began) = (Rig::without_helpers(2), Instant::now());
    let bad = [line("bad", "", "survey", json!({"count": 20_000, "vice": vice}))];
    assert_eq!(rig.client.insist(&bad)[0]["error"]["code"], "set_aside");
    assert!(began.elapsed() < PROMISED);
}

#[test]
fn a_call_that_crashes_after_thousands_of_reads_is_set_aside() {
    is_set_aside_after_thousands_of_reads("abort");
}

#[test]
fn a_call_that_spins_after_thousands_of_reads_is_set_aside() {
    is_set_aside_after_thousands_of_reads("spin");
}

/// Sends a slow, innocent call, applies `strike` to each of its first runs, and returns its reply.
fn toil(rig: &mut Rig, strikes: usize, mut strike: impl FnMut(&mut Rig, u32)) -> Value {
    let (file, client) = (rig.path("toiling"), rig.client.clone());
    let call = [line("slow", "", "toil", json!({"file": file}))];
    let reply = thread::spawn(move || client.insist(&call).remove(0));
    for _ in 0..strikes {
        let pid = eventually("a run", || fs::read_to_string(&file).ok()?.parse().ok());
        fs::remove_file(&file).unwrap();
        strike(rig, pid);
    }
    reply.join().unwrap()
}

#[test]
fn an_innocent_call_survives_kills_and_a_freeze_during_its_isolated_retry() {
    let mut rig = Rig::without_helpers(1);
    let mut blows = ["SIGKILL", "SIGKILL", "SIGSEGV", "SIGKILL", "SIGKILL", "SIGSTOP"].into_iter();
    let reply = toil(&mut rig, blows.len(), |rig, pid| {
        let blow = blows.next().unwrap();
        thread::sleep(Duration::from_millis(100));
        signal(pid, blow);
        if blow == "SIGSTOP" {
            thread::sleep(Duration::from_secs(3));
            return signal(pid, "SIGCONT");
        }
        eventually("its death", || {
            // Its port is free only when its last thread has gone.
            let status = fs::read_to_string(format!("/proc/{pid}/status"));
            status
                .ok()
                .is_none_or(|s| s.contains("zombie") && s.contains("Threads:\t1\n"))
                .then_some(())
        });
        rig.revive("worker-0");
    });
    assert_eq!(reply["result"], 1, "{reply}");
    let log = rig.log("worker-0");
    assert_eq!(log.matches("crash_kind=Killed is_isolated_retry=true").count(), 3, "{log}");
    assert_eq!(log.matches("crash_kind=").count(), 5, "{log}");
}

#[test]
#[ignore = "slow: starts a cluster"]
fn a_loop_that_only_a_guess_makes_endless_costs_no_recovery() {
    let rig = Rig::without_helpers(3);
    for (turn, key) in (1..3).flat_map(|turn| (0..30).map(move |key| (turn, key))) {
        let (step, leader) = (1 + key % 2 * 4, format!("{key}-leader"));
        let add = |n| line(&format!("{turn}-{key}-{n}"), &leader, "add", json!({}));
        rig.client.insist(&Vec::from_iter((0..step).map(add)));
        let reply = rig.client.call(&format!("{turn}-{key}"), &key.to_string(), "catch_up");
        assert_eq!(reply["result"], turn * step);
        assert_eq!(reports(&rig, "Hung"), []);
    }
}
