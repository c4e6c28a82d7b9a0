//! The embedded log with three replicas: conformance, and failures of processes and disks.

use std::fs;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwright_log::{ReplicaState, Stream};
use futures::StreamExt;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use nix::sys::signal::kill;
use tokio::time::sleep;

use crate::bad_machine::eventually;
use crate::conformance::{self, numbered, read};
use crate::free_address;
use crate::replicas::{Replicas, copy, files_with, pid};
use crate::topics::{message, publish};
use crate::traffic::Traffic;

/// Appends through any election, and returns the record's offset.
pub(crate) async fn append(replicas: &Replicas, stream: Stream, record: impl Into<Bytes>) -> u64 {
    let (log, record, mut offset) = (replicas.client().await, record.into(), None);
    eventually("an append", async || {
        offset = log.append(stream, record.clone()).await.ok();
        offset.is_some()
    })
    .await;
    offset.unwrap()
}

#[tokio::test]
async fn conforms() {
    let replicas = Replicas::start().await;
    conformance::check(&replicas.address()).await;
}

/// That build reads up to format 3, and takes an entry that it cannot read for damage.
#[tokio::test]
async fn commit_b852ea0f_is_shut_out_from_the_first_append_to_several_shards_on() {
    let mut replicas = Replicas::start().await;
    let files = [0, 1, 2].map(|number| replicas.folder(number).join("format"));
    let formats = || files.each_ref().map(|file| fs::read(file).unwrap()[16]);
    let log = replicas.client().await;
    let to_shards = async |shards: &[u16]| {
        let records = || shards.iter().map(|&shard| (shard, numbered(0))).collect();
        eventually("an append", async || log.append_to_shards(records()).await.is_ok()).await;
    };
    to_shards(&[0]).await;
    assert_eq!(formats(), [3; 3]);
    to_shards(&[0, 1]).await;
    assert!(formats().iter().filter(|&&it| it == 4).count() >= 2);
    eventually("the third", async || formats() == [4; 3]).await;
    for number in 0..3 {
        replicas.switch_off(number).await;
    }
    (0..3).for_each(|number| replicas.run(number));
    assert_eq!(read(&*log, Stream::Shard(1), 0, 1).await[0].bytes, numbered(0));
    assert_eq!(formats(), [4; 3]);
}

#[tokio::test]
async fn nothing_acknowledged_or_read_is_lost_to_kills_and_freezes() {
    let mut replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    for (place, role) in ["leader", "follower"].into_iter().enumerate().cycle().take(6) {
        let (victim, start) = (replicas.await_health().await[place], Instant::now());
        replicas.kill(victim).await;
        traffic.await_progress().await;
        traffic.report_pauses(&format!("a killed {role}"), start);
        replicas.run(victim);

        let (victim, start) = (replicas.await_health().await[place], Instant::now());
        replicas.signal(victim, SIGSTOP);
        sleep(Duration::from_millis(300)).await;
        traffic.await_progress().await;
        replicas.signal(victim, SIGCONT);
        traffic.await_progress().await;
        traffic.report_pauses(&format!("a frozen {role}"), start);
    }
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn nothing_is_lost_to_a_power_cut_of_all_machines_and_the_loss_of_a_disk() {
    let mut replicas = Replicas::stopped();
    for number in 0..3 {
        replicas.set(number, "write-cache", true);
        replicas.run(number);
    }
    let mut traffic = Traffic::start(&replicas.address()).await;
    for round in 0..6 {
        let order = replicas.await_health().await;
        replicas.set(order[round % 3], "slow-sync", true);
        traffic.await_progress().await;
        (0..3).for_each(|number| replicas.signal(number, SIGSTOP));
        for number in 0..3 {
            replicas.switch_off(number).await;
        }
        replicas.set(order[round % 3], "slow-sync", false);
        fs::remove_dir_all(replicas.folder(order[(round + 1 + round / 3) % 3])).unwrap();
        (0..3).for_each(|number| replicas.run(number));
    }
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn a_replica_that_has_forgotten_makes_no_majority_with_one_that_lags() {
    for loss in ["empty", "old", "damaged"] {
        let mut replicas = Replicas::start().await;
        let [keeper, forgetful, lagging] = replicas.await_health().await;
        let (folder, old) = (replicas.folder(forgetful), tempfile::tempdir().unwrap());
        replicas.kill(forgetful).await;
        copy(&folder, old.path());
        replicas.kill(lagging).await;
        replicas.run(forgetful);
        let offset = append(&replicas, Stream::Control, "a sold seat").await;
        replicas.kill(keeper).await;
        replicas.kill(forgetful).await;
        match loss {
            "empty" => fs::remove_dir_all(&folder).unwrap(),
            "old" => copy(old.path(), &folder),
            _ => fs::write(&files_with(&folder, b"a sold seat")[0], "rubbish").unwrap(),
        }
        replicas.run(forgetful);
        replicas.run(lagging);
        replicas.assert_no_leader().await;

        replicas.run(keeper);
        replicas.await_health().await;
        replicas.kill(keeper).await;
        let log = replicas.client().await;
        assert_eq!(read(&*log, Stream::Control, offset, 1).await[0].bytes, "a sold seat", "{loss}");
    }
}

#[tokio::test]
async fn two_that_have_only_crashed_go_on_without_the_third() {
    let mut replicas = Replicas::start().await;
    let traffic = Traffic::start(&replicas.address()).await;
    let [leader, one, other] = replicas.await_health().await;
    for number in [one, other, leader] {
        replicas.kill(number).await;
    }
    replicas.run(one);
    replicas.run(other);
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn after_the_loss_of_two_disks_only_an_operator_lets_the_log_go_on() {
    let mut replicas = Replicas::start().await;
    let offset = append(&replicas, Stream::Control, numbered(7)).await;
    let [survivor, one, other] = replicas.await_health().await;
    replicas.kill(survivor).await;
    replicas.lose_disk(one).await;
    replicas.lose_disk(other).await;
    (0..3).for_each(|number| replicas.run(number));
    replicas.assert_no_leader().await;

    for number in 0..3 {
        replicas.kill(number).await;
    }
    [one, other].into_iter().for_each(|it| copy(&replicas.folder(survivor), &replicas.folder(it)));
    (0..3).for_each(|number| replicas.run(number));
    let log = replicas.client().await;
    assert_eq!(read(&*log, Stream::Control, offset, 1).await[0].bytes, numbered(7));
}

#[tokio::test]
async fn three_damaged_replicas_found_no_new_log_and_keep_their_files() {
    let mut replicas = Replicas::start().await;
    append(&replicas, Stream::Control, "a sold seat").await;
    for number in 0..3 {
        let folder = replicas.folder(number);
        eventually("the record", async || !files_with(&folder, b"a sold seat").is_empty()).await;
    }
    for number in 0..3 {
        replicas.kill(number).await;
        fs::write(replicas.folder(number).join("summary"), "rubbish").unwrap();
    }
    (0..3).for_each(|number| replicas.run(number));
    replicas.assert_no_leader().await;
    assert!((0..3).all(|it| !files_with(&replicas.folder(it), b"a sold seat").is_empty()));
}

#[tokio::test]
async fn a_folder_of_another_log_takes_no_part() {
    let (mut ours, mut theirs) = (Replicas::start().await, Replicas::start().await);
    append(&theirs, Stream::Control, "theirs").await;
    theirs.client().await.roll(Stream::Control).await.unwrap();
    theirs.kill(0).await;
    let traffic = Traffic::start(&ours.address()).await;
    ours.kill(0).await;
    copy(&theirs.folder(0), &ours.folder(0));
    ours.run(0);
    sleep(Duration::from_secs(1)).await;
    traffic.check(&ours.address()).await;
    let log = ours.client().await;
    eventually("its report", async || log.replicas()[0].state == ReplicaState::Waiting).await;
}

#[tokio::test]
async fn replicas_are_replaced_at_new_addresses_under_load() {
    let mut replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let topics = replicas.client().await.topics();
    let events = Vec::from_iter((0..30).map(|number| message(number, 100_000)));
    let end = publish(&*topics, "a", &events).await[0];
    // The replacements now need a snapshot.
    topics.await_erasure("a").await.unwrap();
    for number in 0..3 {
        replicas.lose_disk(number).await;
        replicas.addresses[number] = free_address();
        replicas.run(number);
        replicas.await_health().await;
        traffic.await_progress().await;
        // The clients know only the first addresses, and hear of each new one in a report.
        sleep(Duration::from_millis(500)).await;
    }
    traffic.check(&replicas.address()).await;
    let kept =
        topics.read("a", &[end - 30]).flat_map(|batch| futures::stream::iter(batch.unwrap()));
    let kept: Vec<_> = kept.map(|(_, record)| record.bytes).take(30).collect().await;
    assert!(kept.iter().eq(events.iter().map(|event| &event.value)));
}

#[tokio::test]
async fn a_replaced_replica_that_returns_does_not_count() {
    let mut replicas = Replicas::start().await;
    let [replaced, one, other] = replicas.await_health().await;
    let old_client = replicas.client().await;
    replicas.signal(replaced, SIGSTOP);
    let returning = replicas.servers[replaced].take().unwrap();
    let old_address = std::mem::replace(&mut replicas.addresses[replaced], free_address());
    replicas.run(replaced);
    replicas.await_health().await;
    for number in [replaced, one, other] {
        replicas.kill(number).await;
    }
    // This peer is restarted with its old command line.
    replicas.addresses[replaced] = old_address;
    replicas.run(one);
    kill(pid(&returning), SIGCONT).unwrap();
    sleep(Duration::from_secs(1)).await;
    old_client.append(Stream::Control, numbered(0)).await.unwrap_err();
}

#[tokio::test]
async fn full_failing_and_slow_disks_cost_only_time() {
    let mut replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    for fault in ["full", "sync-error", "slow-sync"] {
        for (place, role) in ["leader", "follower"].into_iter().enumerate() {
            let (victim, start) = (replicas.await_health().await[place], Instant::now());
            replicas.set(victim, fault, true);
            sleep(Duration::from_millis(500)).await;
            traffic.await_progress().await;
            traffic.report_pauses(&format!("{fault} on a {role}"), start);
            replicas.set(victim, fault, false);
        }
        (0..3).for_each(|number| replicas.set(number, fault, true));
        sleep(Duration::from_millis(500)).await;
        (0..3).for_each(|number| replicas.set(number, fault, false));
        traffic.await_progress().await;
    }
    for number in 0..3 {
        replicas.switch_off(number).await;
    }
    (0..3).for_each(|number| replicas.run(number));
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn a_leader_is_elected_and_stays_although_each_sync_outlasts_an_election() {
    let mut replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let ([leader, ..], start) = (replicas.await_health().await, Instant::now());
    (0..3).for_each(|number| replicas.set(number, "slow-sync", true));
    replicas.kill(leader).await;
    for _ in 0..3 {
        traffic.await_progress().await;
    }
    traffic.report_pauses("a killed leader among slow disks", start);
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn trimmed_bytes_leave_every_replica_even_one_that_was_away() {
    let mut replicas = Replicas::start().await;
    let (log, secret) = (replicas.client().await, Bytes::from("a fan's address"));
    let offset = append(&replicas, Stream::Shard(0), secret.clone()).await;
    let event = epochwright_log::Message { value: secret.clone(), ..message(0, 1) };
    let end = publish(&*log.topics(), "a", &[event, message(1, 1)]).await[0];
    let [leader, present, away] = replicas.await_health().await;
    let is_erased = |replicas: &Replicas, it| files_with(&replicas.folder(it), &secret).is_empty();
    eventually("the secret", async || !is_erased(&replicas, away)).await;
    replicas.kill(away).await;

    log.roll(Stream::Shard(0)).await.unwrap();
    let kept = append(&replicas, Stream::Shard(0), numbered(1)).await;
    log.trim(Stream::Shard(0), offset + 1).await.unwrap();
    log.topics().trim("a", &[end - 1]).await.unwrap();
    log.topics().await_erasure("a").await.unwrap();
    assert!(is_erased(&replicas, leader) && is_erased(&replicas, present));

    replicas.run(away);
    eventually("the erasure", async || is_erased(&replicas, away)).await;
    assert_eq!(read(&*log, Stream::Shard(0), kept, 1).await[0].bytes, numbered(1));
}

#[tokio::test]
async fn a_replica_whose_topic_is_damaged_copies_it_from_the_others() {
    let mut replicas = Replicas::start().await;
    let topics = replicas.client().await.topics();
    let event = epochwright_log::Message { value: "a sold seat".into(), ..message(0, 1) };
    publish(&*topics, "a", &[event]).await;
    topics.await_erasure("a").await.unwrap();
    for is_deleted in [false, true] {
        let [victim, ..] = replicas.await_health().await;
        let topic = replicas.folder(victim).join("topics/a");
        replicas.kill(victim).await;
        match is_deleted {
            true => fs::remove_dir_all(&topic).unwrap(),
            false => fs::write(&files_with(&topic, b"a sold seat")[0], "rubbish").unwrap(),
        }
        replicas.run(victim);
        eventually("the event", async || !files_with(&topic, b"a sold seat").is_empty()).await;
    }
}

#[tokio::test]
async fn trimmed_records_leave_the_journal_without_being_copied() {
    let replicas = Replicas::start().await;
    let (log, large) = (replicas.client().await, conformance::noise(4 << 20));
    let kept = append(&replicas, Stream::Control, numbered(7)).await;
    for _ in 0..52 {
        let offset = append(&replicas, Stream::Shard(0), large.clone()).await;
        log.trim(Stream::Shard(0), offset).await.unwrap();
    }
    for folder in (0..3).map(|number| replicas.folder(number)) {
        let oldest = |stream: &str| folder.join(format!("{stream}/{:020}.segment", 0));
        eventually("the journal to shrink", async || !oldest("journal").exists()).await;
        assert!(oldest("shard-0").metadata().unwrap().len() < 100);
    }
    assert_eq!(read(&*log, Stream::Control, kept, 1).await[0].bytes, numbered(7));
}
