//! Three replicas with large records, many topics, and a follower that takes nothing.

use std::fs;
use std::time::Duration;

use epochwright_log::{MAX_RECORD_BYTES, Message, Stream, Topics};
use futures::StreamExt;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::time::timeout;

use crate::bad_machine::eventually;
use crate::conformance::{noise, read};
use crate::free_address;
use crate::replicas::{Replicas, pid};
use crate::replicated::append;
use crate::slow_link::SlowLink;
use crate::topics::{message, publish};
use crate::traffic::Traffic;

#[tokio::test]
async fn a_frozen_follower_costs_the_others_neither_memory_nor_disk() {
    let mut replicas = Replicas::start().await;
    let (log, largest) = (replicas.client().await, noise(MAX_RECORD_BYTES));
    let ([leader, other, frozen], mut offset) = (replicas.await_health().await, 0);
    replicas.signal(frozen, SIGSTOP);
    for _ in 0..64 {
        offset = append(&replicas, Stream::Shard(0), largest.clone()).await;
        eventually("a trim", async || log.trim(Stream::Shard(0), offset).await.is_ok()).await;
    }
    for number in [leader, other] {
        let oldest = replicas.folder(number).join(format!("journal/{:020}.segment", 0));
        eventually("the journal to shrink", async || !oldest.exists()).await;
        let pid = pid(replicas.servers[number].as_ref().unwrap());
        let sizes = fs::read_to_string(format!("/proc/{pid}/statm")).unwrap();
        let resident = sizes.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096;
        assert!(resident < 48 * MAX_RECORD_BYTES, "a replica has {resident} bytes in memory");
    }
    replicas.signal(frozen, SIGCONT);
    replicas.kill(leader).await;
    append(&replicas, Stream::Control, "a later record").await;
    assert!(read(&*log, Stream::Shard(0), offset, 1).await[0].bytes == largest);
}

/// The leader's messages to followers and readers add to their size.
#[tokio::test]
async fn events_that_just_fit_in_a_message_are_replicated_and_read() {
    let replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let event = || Message { value: vec![7; MAX_RECORD_BYTES - 8].into(), ..message(0, 1) };
    let topics = replicas.client().await.topics();
    publish(&*topics, "a", &[event(), event()]).await;
    traffic.await_recovery().await;
    await_first_event(&*topics, "a", event()).await;
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn replacements_get_all_of_many_topics() {
    let mut replicas = Replicas::start().await;
    let topics = replicas.client().await.topics();
    for number in 0..200 {
        publish(&*topics, &format!("t{number}"), &[message(number, 1)]).await;
    }
    eventually("a snapshot", async || topics.await_erasure("t0").await.is_ok()).await;
    for number in 0..3 {
        replicas.lose_disk(number).await;
        replicas.run(number);
        replicas.await_health().await;
    }
    for number in 0..200 {
        await_first_event(&*topics, &format!("t{number}"), message(number, 1)).await;
    }
}

async fn await_first_event(topics: &dyn Topics, topic: &str, expected: Message) {
    eventually("the event", async || {
        let batch = topics.read(topic, &[0]).next().await.unwrap().unwrap_or_default();
        batch.first().inspect(|(_, event)| assert!(event.bytes == expected.value)).is_some()
    })
    .await;
}

#[tokio::test]
async fn a_follower_behind_a_slow_link_does_not_hold_the_leaders_journal() {
    let (mut replicas, link) = (Replicas::start().await, SlowLink::new(1e6, Duration::ZERO));
    let [_, _, slow] = replicas.await_health().await;
    replicas.kill(slow).await;
    let (listen, addresses) = (free_address(), &replicas.addresses);
    link.forward(&addresses[slow], &listen).await;
    replicas.servers[slow] =
        Some(Replicas::spawn(&listen, addresses, slow, &replicas.folder(slow)));
    replicas.await_health().await;
    let (log, record) = (replicas.client().await, noise(500_000));
    for _ in 0..3 {
        for _ in 0..60 {
            eventually("an append", async || {
                log.append(Stream::Shard(0), record.clone()).await.is_ok()
            })
            .await;
        }
        // It retires a segment, but waits for the slow follower.
        timeout(Duration::from_secs(1), log.roll(Stream::Shard(0))).await.ok();
    }
    for number in (0..3).filter(|&number| number != slow) {
        let oldest = replicas.folder(number).join(format!("journal/{:020}.segment", 0));
        eventually("the journal to shrink", async || !oldest.exists()).await;
    }
}

#[tokio::test]
async fn a_restarted_replica_does_not_load_its_whole_journal() {
    let mut replicas = Replicas::start().await;
    let largest = noise(MAX_RECORD_BYTES);
    for _ in 0..56 {
        append(&replicas, Stream::Shard(0), largest.clone()).await;
    }
    let [leader, follower, _] = replicas.await_health().await;
    // A healthy follower may still lack many large entries. The note's first 16 bytes are its frame.
    let note = |it| Some(fs::read(replicas.folder(it).join("committed")).ok()?.get(16..)?.to_vec());
    let log = replicas.client().await;
    eventually("it to catch up", async || {
        let statuses = log.replicas();
        statuses[follower].entries == statuses[leader].entries && note(follower) == note(leader)
    })
    .await;
    replicas.kill(follower).await;
    replicas.run(follower);
    eventually("a trim", async || log.trim(Stream::Shard(0), 56).await.is_ok()).await;
    eventually("its effect", async || log.confirm_deletion().await.is_ok()).await;
    assert_modest_peak(&replicas, follower);
}

#[tokio::test]
async fn a_follower_that_lags_or_has_lost_its_note_stays_within_its_memory() {
    let mut replicas = Replicas::start().await;
    let ([_, follower, _], largest) = (replicas.await_health().await, noise(MAX_RECORD_BYTES));
    replicas.kill(follower).await;
    for _ in 0..56 {
        append(&replicas, Stream::Shard(0), largest.clone()).await;
    }
    replicas.set(follower, "slow-sync", true);
    replicas.run(follower);
    let log = replicas.client().await;
    let has_all = async || {
        let statuses = log.replicas();
        let own = &statuses[follower];
        own.entries > 56 && own.unsynced_bytes == 0
    };
    eventually("it to catch up", has_all).await;
    assert_modest_peak(&replicas, follower);

    replicas.set(follower, "slow-sync", false);
    replicas.kill(follower).await;
    fs::remove_file(replicas.folder(follower).join("committed")).unwrap();
    replicas.run(follower);
    eventually("a trim", async || log.trim(Stream::Shard(0), 56).await.is_ok()).await;
    eventually("its effect", async || log.confirm_deletion().await.is_ok()).await;
    assert_modest_peak(&replicas, follower);
}

/// A restart could not use a note of an entry that its journal lacks.
#[tokio::test]
async fn a_follower_notes_no_commit_that_it_has_not_synced() {
    let replicas = Replicas::start().await;
    let ([leader, follower, _], log) = (replicas.await_health().await, replicas.client().await);
    let note = |it| Some(fs::read(replicas.folder(it).join("committed")).ok()?.get(16..)?.to_vec());
    replicas.set(follower, "hung-sync", true);
    append(&replicas, Stream::Control, "a cut").await;
    eventually("its write", async || log.replicas()[follower].unsynced_bytes > 0).await;
    for _ in 0..3 {
        let before = note(leader);
        append(&replicas, Stream::Control, "another").await;
        eventually("the leader's note", async || note(leader) != before).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_ne!(note(follower), note(leader));
    replicas.set(follower, "hung-sync", false);
    eventually("its note", async || note(follower) == note(leader)).await;
}

fn assert_modest_peak(replicas: &Replicas, number: usize) {
    let pid = pid(replicas.servers[number].as_ref().unwrap());
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    assert!(peak.parse::<usize>().unwrap() << 10 < 48 * MAX_RECORD_BYTES, "it took {peak} kB");
}
