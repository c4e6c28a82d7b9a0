//! Input that kills workers after its function has returned, so that no call can be reported.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use epochwright_local::Role;
use serde_json::{Value, json};

use crate::rig::{Client, Rig, eventually, line, signal};

const PROMISED: Duration = Duration::from_secs(30);

fn logs(rig: &Rig) -> String {
    rig.cluster.manifest().with_role(Role::Worker).map(|worker| rig.log(&worker.name)).collect()
}

/// Commits one call after another until `is_over`, and returns the longest wait.
fn keep_committing(client: &Client, key: &str, is_over: &AtomicBool) -> Duration {
    let waits = (1..).take_while(|_| !is_over.load(Relaxed)).map(|count| {
        let sent = Instant::now();
        assert_eq!(client.call(&format!("{key}-{count}"), key, "add")["result"], count);
        sent.elapsed()
    });
    waits.max().unwrap()
}

/// Ends the other threads, also if the test fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn is_quarantined(workers: usize) {
    let mut rig = Rig::without_helpers(workers);
    let options = ["--workers", &workers.to_string()];
    rig.cluster.stop().unwrap();
    rig.cluster.start_again(&options).unwrap();
    let stored = rig.client.call("stored", "stored", "add");

    let poison = [line("bad", "bad", "commit", json!({"vice": "poison"}))];
    let add = |n| line(&format!("good-{n}"), &format!("{n}"), "add", json!({}));
    let innocent = Vec::from_iter((0..200).map(add));
    let batch = [&innocent[..100], &poison, &innocent[100..]].concat();
    let (client, is_over, began) = (rig.client.clone(), AtomicBool::new(false), Instant::now());
    let longest = thread::scope(|scope| {
        let ending = Ending(&is_over);
        let other = scope.spawn(|| keep_committing(&client, "other", &is_over));
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                assert_eq!(client.attempt(&batch), None);
                thread::sleep(Duration::from_millis(100));
            }
        });
        eventually("a quarantine", || logs(&rig).contains("quarantined a request").then_some(()));
        println!("quarantined after {:.1?}", began.elapsed());
        drop(ending);
        other.join().unwrap()
    });
    println!("another client waited for at most {longest:.1?}");
    assert!(longest < PROMISED);
    let log = logs(&rig);
    let mut quarantines = log.lines().filter(|line| line.contains("quarantined a request"));
    assert!(quarantines.all(|line| line.contains(r#"id="bad" call="rogue/kbad/commit""#)), "{log}");
    assert!(!log.contains("reported the call"), "{log}");

    rig.cluster.kill_everything().unwrap();
    rig.cluster.start_again(&options).unwrap();
    let count = |rig: &Rig| logs(rig).matches("quarantined a request").count();
    let before = count(&rig);
    eventually("it to be held back again", || {
        assert_eq!(rig.client.attempt(&poison), None);
        (count(&rig) > before).then_some(())
    });
    assert!(rig.client.insist(&innocent).iter().all(|reply: &Value| reply["result"] == 1));
    assert_eq!(rig.client.call("stored", "stored", "add"), stored);
    assert_eq!(rig.client.call("after", "bad", "add")["result"], 1);
}

#[test]
fn input_that_kills_one_worker_after_another_is_quarantined() {
    is_quarantined(3);
}

#[test]
fn input_that_kills_the_only_worker_is_quarantined() {
    is_quarantined(1);
}

/// No supervisor restarts these workers.
fn commits_resume_beside_hangs(workers: usize) {
    let rig = Rig::without_helpers(workers);
    rig.client.await_workers(workers);
    let poison = [line("bad", "bad", "commit", json!({"vice": "sleep later"}))];
    let (client, is_over) = (rig.client.clone(), AtomicBool::new(false));
    let longest = thread::scope(|scope| {
        let ending = Ending(&is_over);
        let other = scope.spawn(|| keep_committing(&client, "other", &is_over));
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                assert_eq!(client.attempt(&poison), None);
                thread::sleep(Duration::from_millis(100));
            }
        });
        eventually("a quarantine", || logs(&rig).contains("quarantined a request").then_some(()));
        drop(ending);
        other.join().unwrap()
    });
    println!("another client waited for at most {longest:.1?}");
    assert!(longest < PROMISED);
    assert!(!logs(&rig).contains("reported the call"));
    assert_eq!(rig.client.call("after", "bad", "add")["result"], 1);
    rig.client.await_workers(workers);
}

#[test]
fn input_that_hangs_one_worker_after_another_is_quarantined() {
    commits_resume_beside_hangs(3);
}

#[test]
fn input_that_hangs_the_only_worker_is_quarantined() {
    commits_resume_beside_hangs(1);
}

#[test]
fn a_worker_that_spins_outside_any_function_restarts() {
    let rig = Rig::without_helpers(1);
    assert_eq!(
        rig.client.attempt(&[line("bad", "bad", "commit", json!({"vice": "spin later"}))]),
        None
    );
    eventually("a restart", || (logs(&rig).matches("worker: listening").count() > 1).then_some(()));
    assert!(logs(&rig).contains("hangs outside any function"));
}

#[test]
fn workers_that_freeze_in_quick_succession_start_no_screening() {
    let rig = Rig::without_helpers(7);
    let frozen = [6, 5, 4, 3].map(|left| {
        let pid = rig.process(&format!("worker-{left}")).pid;
        signal(pid, "SIGSTOP");
        rig.client.await_workers(left);
        assert_eq!(rig.client.call(&format!("with-{left}"), "a", "add")["result"], 7 - left);
        pid
    });
    frozen.into_iter().for_each(|pid| signal(pid, "SIGCONT"));
    assert!(!logs(&rig).contains("input is screened"), "{}", logs(&rig));
}

#[test]
fn four_quick_kills_with_commits_between_them_start_no_screening() {
    let rig = Rig::without_helpers(5);
    for left in [4, 3, 2, 1] {
        signal(rig.process(&format!("worker-{left}")).pid, "SIGKILL");
        rig.client.await_workers(left);
        assert_eq!(rig.client.call(&format!("with-{left}"), "a", "add")["result"], 5 - left);
    }
    assert!(!logs(&rig).contains("input is screened"), "{}", logs(&rig));
}

#[test]
fn other_calls_commit_beside_a_stream_of_poison_with_new_ids() {
    let mut rig = Rig::without_helpers(1);
    rig.cluster.stop().unwrap();
    rig.cluster.start_again(&["--workers", "1"]).unwrap();
    let starts = || logs(&rig).matches("worker: listening").count();
    let (client, is_over, before) = (rig.client.clone(), AtomicBool::new(false), starts());
    thread::scope(|scope| {
        let _ending = Ending(&is_over);
        scope.spawn(|| {
            for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
                let (client, id) = (client.clone(), format!("bad-{number}"));
                let poison = [line(&id, &id, "commit", json!({"vice": "poison"}))];
                thread::spawn(move || client.attempt(&poison));
                thread::sleep(Duration::from_millis(20));
            }
        });
        let (mut count, mut last) = (0, before);
        while last < before + 7 {
            let sent = Instant::now();
            count += 1;
            assert_eq!(rig.client.call(&format!("good-{count}"), "good", "add")["result"], count);
            let crashes = starts() - last;
            assert!(crashes <= 4 && sent.elapsed() < PROMISED, "{crashes} in {:?}", sent.elapsed());
            last += crashes;
        }
        println!("{count} commits in seven crashes");
    });
}
