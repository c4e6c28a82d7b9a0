//! A purge cannot erase the key of a deleted entity from unfinished work, so it must not succeed.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::club::{self, command, join, line, run};
use crate::rig::{Rig, Started, eventually};

fn call(rig: &Rig, key: &str, function: &str) {
    let reply = rig.client.insist(&[line(&format!("{function} {key}"), key, function, json!({}))]);
    assert_eq!(reply[0]["outcome"], "committed");
}

fn refusal(rig: &Rig) -> String {
    let purge = command(rig, &["purge"]);
    assert!(!purge.status.success() && purge.stdout.is_empty(), "{purge:?}");
    String::from_utf8(purge.stderr).unwrap()
}

/// Ada starts a job that calls Bo.
fn stuck_job(rig: &Rig) -> String {
    rig.client.insist(&[join("ada", "a", "bo"), join("bo", "b", "ada")]);
    call(rig, "ada", "invite");
    await_stuck_job(rig)
}

fn await_stuck_job(rig: &Rig) -> String {
    eventually("a stuck job", || {
        let job: Value = run(rig, &["jobs", "list"]).parse().ok()?;
        (job["state"] == "stuck").then(|| job["id"].as_str().unwrap().into())
    })
}

#[test]
fn a_purge_names_the_job_of_an_entity_that_was_deleted_and_has_returned() {
    let rig = club::start(&[]);
    let job = stuck_job(&rig);
    call(&rig, "ada", "leave");
    call(&rig, "ada", "visit");
    assert!(refusal(&rig).contains(&job));
    // The command's own ID expires, and the purge would wait for that.
    let mut give_up = line("give up", "all", "give_up", json!({"id": job}));
    give_up["entity"] = "$jobs".into();
    assert_eq!(rig.client.insist(&[give_up])[0]["outcome"], "committed");
    run(&rig, &["purge"]);
}

#[test]
fn a_purge_names_a_job_and_an_action_only_once_their_entity_is_deleted() {
    let rig = club::start(&[]);
    let job = stuck_job(&rig);
    call(&rig, "ada", "welcome");
    run(&rig, &["purge"]);
    call(&rig, "ada", "leave");
    let (action, refusal): (Value, _) =
        (run(&rig, &["actions", "list"]).parse().unwrap(), refusal(&rig));
    assert!(
        refusal.contains(&job) && refusal.contains(action["id"].as_str().unwrap()),
        "{refusal}"
    );
}

#[test]
fn a_purge_sees_the_work_that_an_undo_starts_while_it_waits() {
    let verdict = verdict_after_undo_of("enrol");
    assert!(verdict.contains("still in the job"), "{verdict}");
}

#[test]
fn a_purge_sees_the_timer_that_an_undo_sets_while_it_waits() {
    let verdict = verdict_after_undo_of("book");
    assert!(verdict.contains("still in timers of `member`"), "{verdict}");
}

#[test]
fn a_purge_sees_the_timer_that_an_undo_has_set_before_it() {
    let rig = club::start(&[]);
    call(&rig, "ada", "book");
    call(&rig, "ada", "leave");
    let club = || Command::new(env!("CARGO_BIN_EXE_club"));
    let _runner =
        Started::by(club().args(["runner", "--gateways", &rig.cluster.manifest().gateways[0]]));
    eventually("the timer", || {
        run(&rig, &["export", "--entity", "member", "--timers"]).contains("ada").then_some(())
    });
    let mut purge =
        Started::by(club().args(["purge", "--dir"]).arg(rig.path("")).stderr(Stdio::piped()));
    let mut lines = BufReader::new(purge.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("timers"), "the timer was missed");
}

fn verdict_after_undo_of(function: &str) -> String {
    let rig = club::start(&[]);
    call(&rig, "ada", function);
    call(&rig, "ada", "leave");
    let club = || Command::new(env!("CARGO_BIN_EXE_club"));
    let mut purge =
        Started::by(club().args(["purge", "--dir"]).arg(rig.path("")).stderr(Stdio::piped()));
    let mut lines = BufReader::new(purge.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("hold deleted keys")));
    let _runner =
        Started::by(club().args(["runner", "--gateways", &rig.cluster.manifest().gateways[0]]));
    // The rest of the purge would wait two minutes for the runner's replies to expire.
    lines.find(|line| !line.starts_with("Waiting for")).unwrap()
}

#[test]
fn a_purge_names_the_job_that_an_undo_has_started_before_it() {
    let rig = club::start(&[]);
    call(&rig, "ada", "enrol");
    call(&rig, "ada", "leave");
    let club = || Command::new(env!("CARGO_BIN_EXE_club"));
    let _runner =
        Started::by(club().args(["runner", "--gateways", &rig.cluster.manifest().gateways[0]]));
    let job = await_stuck_job(&rig);
    let mut purge =
        Started::by(club().args(["purge", "--dir"]).arg(rig.path("")).stderr(Stdio::piped()));
    let mut lines = BufReader::new(purge.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let verdict = lines.find(|line| !line.starts_with("Waiting for")).unwrap();
    assert!(verdict.contains(&job), "{verdict}");
}
