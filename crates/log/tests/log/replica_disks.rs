//! Three replicas, of which one has a damaged file, a hung disk or a wrong clock.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochwright_log::embedded::witness_path;
use epochwright_log::{LogError, Message, Stream, attach};
use futures::StreamExt;
use tokio::time::{sleep, timeout};

use crate::bad_machine::eventually;
use crate::conformance::{noise, numbered, read};
use crate::replicas::{Replicas, copy, files_with};
use crate::replicated::append;
use crate::topics::{message, publish};
use crate::traffic::Traffic;

fn event(value: &'static str) -> Message {
    Message { value: value.into(), ..message(0, 1) }
}

fn flip(path: &Path, at: impl FnOnce(&[u8]) -> usize) {
    let contents = fs::read(path).unwrap();
    let (file, at) = (fs::File::options().write(true).open(path).unwrap(), at(&contents));
    file.write_all_at(&[contents[at] ^ 1], at as u64).unwrap();
}

fn flip_in(folder: &Path, bytes: &[u8]) {
    let find = |contents: &[u8]| contents.windows(bytes.len()).position(|it| it == bytes).unwrap();
    flip(&files_with(folder, bytes)[0], find);
}

/// The file at `path`, or the newest segment in that folder.
fn file_at(path: PathBuf) -> PathBuf {
    let Ok(entries) = path.read_dir() else { return path };
    let files = entries.map(|entry| entry.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|it| it == "segment")).max().unwrap()
}

async fn assert_event(replicas: &Replicas, offset: u64, expected: &str) {
    let topics = replicas.client().await.topics();
    eventually("the event", async || match topics.read("a", &[offset]).next().await.unwrap() {
        Err(LogError::Unavailable(_)) => false,
        batch => batch.unwrap().first().inspect(|it| assert_eq!(it.1.bytes, expected)).is_some(),
    })
    .await;
}

#[tokio::test]
async fn nothing_is_lost_to_a_power_cut_and_damage_to_any_file_of_the_leader() {
    damage_each_file_of_the_leader(Replicas::switch_off).await;
}

/// Without a reboot, each replica's witness still vouches for its disk.
#[tokio::test]
async fn nothing_is_lost_to_a_crash_of_all_and_damage_to_any_file_of_the_leader() {
    damage_each_file_of_the_leader(Replicas::kill).await;
}

async fn damage_each_file_of_the_leader(stop: impl AsyncFn(&mut Replicas, usize)) {
    let mut replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let topics = replicas.client().await.topics();
    let end = publish(&*topics, "a", &[event("a sold seat")]).await[0];
    topics.await_erasure("a").await.unwrap();
    let flipped = "format nonce identity vote summary seats journal journal/extent control \
        control/extent topics/a topics/a/extent topic-ends/a";
    let flipped = flipped.split_whitespace().map(|name| (name, false));
    for (name, is_cut) in flipped.chain(["journal", "control", "topics/a"].map(|it| (it, true))) {
        let [leader, ..] = replicas.await_health().await;
        for number in 0..3 {
            stop(&mut replicas, number).await;
        }
        let path = file_at(replicas.folder(leader).join(name));
        println!("damaging {}", path.display());
        if is_cut {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.set_len(file.metadata().unwrap().len() * 2 / 3).unwrap();
        } else {
            flip(&path, |contents| contents.iter().rposition(|&byte| byte != 0).unwrap());
        }
        (0..3).for_each(|number| replicas.run(number));
        traffic.await_recovery().await;
        assert_event(&replicas, end - 1, "a sold seat").await;
        let topic = replicas.folder(leader).join("topics/a");
        eventually("its copy", async || !files_with(&topic, b"a sold seat").is_empty()).await;
        topics.await_erasure("a").await.unwrap();
    }
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn a_record_that_goes_bad_on_the_running_leader_is_read_from_another() {
    let replicas = Replicas::start().await;
    let log = replicas.client().await;
    let offset = append(&replicas, Stream::Control, "a sold seat").await;
    log.roll(Stream::Control).await.unwrap();
    let [leader, ..] = replicas.await_health().await;
    flip_in(&replicas.folder(leader), b"a sold seat");
    assert_eq!(read(&*log, Stream::Control, offset, 1).await[0].bytes, "a sold seat");
}

#[tokio::test]
async fn a_follower_that_meets_damage_in_a_trim_copies_the_topic_again() {
    let replicas = Replicas::start().await;
    let topics = replicas.client().await.topics();
    let end = publish(&*topics, "a", &[event("a fan's address"), event("a sold seat")]).await[0];
    topics.await_erasure("a").await.unwrap();
    let folder = replicas.folder(replicas.await_health().await[1]);
    flip(&file_at(folder.join("topics/a")), |contents| contents.len() - 1);
    topics.trim("a", &[end - 1]).await.unwrap();
    topics.await_erasure("a").await.unwrap();
    eventually("the erasure", async || files_with(&folder, b"a fan's address").is_empty()).await;
    eventually("the event", async || !files_with(&folder, b"a sold seat").is_empty()).await;
}

#[tokio::test]
async fn a_hung_disk_and_a_wrong_clock_cost_only_time() {
    let replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let end = publish(&*replicas.client().await.topics(), "a", &[event("a sold seat")]).await[0];
    for (fault, place) in [("hung-sync", 0), ("hung-sync", 1), ("clock", 0)] {
        let victim = replicas.await_health().await[place];
        replicas.set(victim, fault, true);
        sleep(Duration::from_secs(1)).await;
        traffic.await_recovery().await;
        assert_event(&replicas, end - 1, "a sold seat").await;
        replicas.set(victim, fault, false);
    }
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn a_disk_without_room_for_a_file_keeps_nobody_out_after_a_power_cut() {
    let mut replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    for number in 0..3 {
        replicas.switch_off(number).await;
    }
    for draft in ["seats.draft", "vote.draft", "summary.draft"] {
        let draft = replicas.folder(0).join(draft);
        fs::remove_file(&draft).ok();
        std::os::unix::fs::symlink("/dev/full", draft).unwrap();
    }
    (0..3).for_each(|number| replicas.run(number));
    traffic.await_recovery().await;
    traffic.check(&replicas.address()).await;
}

/// Later records push it out of the leader's memory, but not out of the journal.
#[tokio::test]
async fn a_recent_attachment_that_goes_bad_on_the_running_leader_is_read_from_another() {
    let replicas = Replicas::start().await;
    let cut = attach("a cut".into(), &["a sold seat".into()]);
    let offset = append(&replicas, Stream::Control, cut).await;
    for _ in 0..10 {
        append(&replicas, Stream::Shard(0), noise(4 << 20)).await;
    }
    let ([leader, ..], log) = (replicas.await_health().await, replicas.client().await);
    flip_in(&replicas.folder(leader).join("journal"), b"a sold seat");
    let found = timeout(Duration::from_secs(30), log.read_attachments(offset).next()).await;
    assert_eq!(found.expect("an answer").unwrap().unwrap().bytes, "a sold seat");
}

/// In the end each replica has the older half from a snapshot, and the newer one in its journal.
#[tokio::test]
async fn attachments_outlast_a_trim_a_power_cut_and_the_loss_of_each_disk_in_turn() {
    let mut replicas = Replicas::start().await;
    let (log, mut expected) = (replicas.client().await, Vec::new());
    for number in 0..24 {
        let (cut, outputs) = (numbered(number), noise(number as usize % 3 * 400_000));
        let parts = Vec::from_iter((!outputs.is_empty()).then(|| outputs.clone()));
        let offset = append(&replicas, Stream::Control, attach(cut.clone(), &parts)).await;
        expected.push((offset, cut, outputs));
        if number == 12 {
            eventually("a snapshot", async || log.roll(Stream::Control).await.is_ok()).await;
        }
    }
    let kept = &expected[4..];
    eventually("a trim", async || log.trim(Stream::Control, kept[0].0).await.is_ok()).await;
    for victim in 0..3 {
        for number in 0..3 {
            replicas.switch_off(number).await;
        }
        fs::remove_dir_all(replicas.folder(victim)).unwrap();
        (0..3).for_each(|number| replicas.run(number));
        replicas.await_health().await;
        let all = log.read(Stream::Control, kept[0].0).zip(log.read_attachments(kept[0].0));
        let count = (kept[kept.len() - 1].0 + 1 - kept[0].0) as usize;
        let all = all.take(count).map(|(cut, outputs)| (cut.unwrap(), outputs.unwrap()));
        let all = all.map(|(cut, outputs)| (cut.offset, cut.bytes, outputs.bytes));
        let found: Vec<_> = timeout(Duration::from_secs(30), all.collect()).await.unwrap();
        assert!(kept.iter().all(|record| found.contains(record)), "after losing disk {victim}");
    }
}

#[tokio::test]
async fn a_follower_mends_a_record_that_nobody_reads() {
    let check = async |place: &str| {
        let replicas = Replicas::start().await;
        let topics = replicas.client().await.topics();
        publish(&*topics, "a", &[event("a sold seat")]).await;
        if place != "journal" {
            topics.await_erasure("a").await.unwrap();
        }
        let folder = replicas.folder(replicas.await_health().await[1]);
        let has_it = async || !files_with(&folder, b"a sold seat").is_empty();
        eventually("the event", has_it).await;
        flip_in(&folder.join(place), b"a sold seat");
        eventually("a new copy", has_it).await;
    };
    tokio::join!(check("topics/a"), check("journal"));
}

#[tokio::test]
async fn a_follower_finds_damage_that_the_page_cache_hides() {
    let replicas = Replicas::start().await;
    let log = replicas.client().await;
    publish(&*log.topics(), "a", &[event("a sold seat")]).await;
    eventually("a copy", async || log.confirm_deletion().await.is_ok()).await;
    let follower = replicas.await_health().await[1];
    let nonce = || fs::read(replicas.folder(follower).join("nonce")).ok();
    let before = nonce();
    replicas.set(follower, "bad-sectors", true);
    eventually("a rebuilt folder", async || nonce() != before).await;
    replicas.set(follower, "bad-sectors", false);
    replicas.await_health().await;
}

#[tokio::test]
async fn a_replica_that_starts_on_a_full_disk_waits_for_space() {
    let mut replicas = Replicas::start().await;
    replicas.kill(0).await;
    replicas.set(0, "full", true);
    replicas.set(0, "writes", true);
    replicas.run(0);
    let writes = replicas.folder(0).with_file_name("writes");
    let has_tried_again = async || fs::read_to_string(&writes).unwrap().lines().count() > 1;
    eventually("a second attempt", has_tried_again).await;
    replicas.set(0, "full", false);
    replicas.await_health().await;
}

async fn stop_for_a_lost_commit() -> (Replicas, [usize; 3], u64) {
    let mut replicas = Replicas::start().await;
    let [keeper, restored, lagging] = replicas.await_health().await;
    let (folder, old) = (replicas.folder(restored), tempfile::tempdir().unwrap());
    replicas.kill(restored).await;
    replicas.kill(lagging).await;
    copy(&folder, old.path());
    let memory = fs::read(witness_path(&folder)).unwrap();
    replicas.run(restored);
    let offset = append(&replicas, Stream::Control, "a sold seat").await;
    // The first change of the note may be from before that commit.
    let note = || fs::read(replicas.folder(keeper).join("committed")).ok();
    for _ in 0..2 {
        let before = note();
        append(&replicas, Stream::Control, "a later record").await;
        eventually("a note of the commit", async || note() != before).await;
    }
    replicas.kill(keeper).await;
    replicas.kill(restored).await;
    copy(old.path(), &folder);
    fs::write(witness_path(&folder), memory).unwrap();
    [restored, lagging].into_iter().for_each(|number| replicas.run(number));
    let log = replicas.client().await;

    replicas.run(keeper);
    let is_refused =
        async || matches!(log.bounds(Stream::Control).await, Err(LogError::Corrupt(_)));
    eventually("a refusal", is_refused).await;
    (replicas, [keeper, restored, lagging], offset)
}

#[tokio::test]
async fn a_log_that_has_lost_a_commit_stays_stopped_until_each_alarm_is_deleted() {
    let (mut replicas, [keeper, restored, lagging], _) = stop_for_a_lost_commit().await;
    let alarms = [restored, lagging].map(|it| replicas.folder(it).join("rolled-back"));
    eventually("both alarms", async || alarms.iter().all(|it| it.exists())).await;
    for number in 0..3 {
        replicas.kill(number).await;
    }
    [restored, lagging].into_iter().for_each(|number| replicas.run(number));
    replicas.assert_no_leader().await;

    for (number, alarm) in [restored, lagging].into_iter().zip(&alarms) {
        replicas.kill(number).await;
        fs::remove_file(alarm).unwrap();
    }
    fs::remove_dir_all(replicas.folder(keeper)).unwrap();
    (0..3).for_each(|number| replicas.run(number));
    replicas.await_health().await;
    append(&replicas, Stream::Control, "a later record").await;
}

#[tokio::test]
async fn a_replica_that_knows_of_a_lost_commit_stops_the_log_and_keeps_its_copy() {
    let (mut replicas, [keeper, restored, lagging], offset) = stop_for_a_lost_commit().await;
    for number in 0..3 {
        replicas.kill(number).await;
    }
    for number in [restored, lagging] {
        copy(&replicas.folder(keeper), &replicas.folder(number));
    }
    (0..3).for_each(|number| replicas.run(number));
    let log = replicas.client().await;
    assert_eq!(read(&*log, Stream::Control, offset, 1).await[0].bytes, "a sold seat");
}
