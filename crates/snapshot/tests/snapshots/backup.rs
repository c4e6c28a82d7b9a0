//! Backups and restores, with every file damaged and every request failed in turn.

use std::collections::BTreeSet;
use std::iter::repeat_n;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, RestorePoint};
use epochwright_engine::{Placement, Secret, kind};
use epochwright_snapshot::backup::{Backup, BackupError, Backups, Flaws, Keep, Trust};
use epochwright_snapshot::{InlineSpawner, ObjectStore, Part, Snapshots, Tuning};
use futures::channel::oneshot;
use futures::executor::block_on;
use futures::{FutureExt, pin_mut};

use crate::cluster::{Cluster, MIRRORED, Map};
use crate::unreliable::{CallOutcome, Unreliable};

const PARTITIONS: usize = 4;

#[derive(Default)]
pub(crate) struct Place(pub Arc<Unreliable>);

impl Place {
    pub(crate) fn backups(&self) -> Backups {
        Backups::new(self.0.clone(), Arc::new(InlineSpawner), MIRRORED)
    }

    pub(crate) fn snapshots(&self) -> Snapshots {
        Snapshots::new(self.0.clone(), Arc::new(InlineSpawner), MIRRORED)
    }

    fn names(&self) -> BTreeSet<String> {
        block_on(self.0.objects.list()).unwrap().into_iter().map(|object| object.name).collect()
    }

    fn fail_after(&self, calls: usize) {
        let outcomes = repeat_n(CallOutcome::Succeeds, calls).chain([CallOutcome::AnswerLost]);
        *self.0.outcomes.lock() = outcomes.collect();
    }

    pub(crate) fn take(&self, cluster: &Cluster) -> Result<(Backup, u64), BackupError> {
        let checkpoint = cluster.announced.last().unwrap();
        let (backups, nonce) = (self.backups(), rand::random());
        block_on(backups.take(&cluster.snapshots, checkpoint, point(checkpoint), nonce))
    }

    pub(crate) fn follow(
        &self,
        cluster: &Cluster,
        previous: Option<&Backup>,
        time: u64,
    ) -> Result<Backup, BackupError> {
        let (backups, checkpoint) = (self.backups(), cluster.announced.last().unwrap());
        let point = RestorePoint::new(checkpoint, time, Default::default());
        let trust = previous.map_or(Trust::Sizes, Trust::Previous);
        let taking =
            backups.take_trusting(trust, &cluster.snapshots, checkpoint, point, rand::random());
        block_on(taking).map(|(backup, _)| backup)
    }

    fn restore_into(&self, number: Option<u64>, target: &Self) -> Result<Vec<Map>, BackupError> {
        let (backups, target) = (self.backups(), target.snapshots());
        block_on(async {
            let point = backups.restore(&backups.open(number).await?, &target, 7, || 1000).await?;
            assert_eq!(point, target.restore_point().await?);
            Ok(target.load(&point.checkpoint(), &Vec::from_iter(0..PARTITIONS as u32)).await?)
        })
    }

    pub(crate) fn restore(&self, number: Option<u64>) -> Result<Vec<Map>, BackupError> {
        self.restore_into(number, &Self::default())
    }

    fn prune(&self, keep: usize) -> Result<usize, BackupError> {
        block_on(self.backups().prune(NonZeroUsize::new(keep).unwrap())).map(|it| it.backups)
    }
}

pub(crate) fn point(checkpoint: &Checkpoint) -> RestorePoint {
    RestorePoint::new(checkpoint, 0, Default::default())
}

fn write_round(cluster: &mut Cluster, round: u8, value: u8) {
    for partition in 0..PARTITIONS {
        for kind in [kind::ENTITY, kind::FIELD, kind::ENTRY, kind::REPLY] {
            let key = vec![kind, if kind == kind::REPLY { round } else { round % 3 }];
            cluster.write(partition, key, Some(vec![value; 300]));
        }
    }
    cluster.checkpoint();
    cluster.compact();
    cluster.clean();
}

pub(crate) fn cluster_with(rounds: u8, value: u8) -> Cluster {
    tuned_cluster_with(MIRRORED, rounds, value)
}

pub(crate) fn tuned_cluster_with(tuning: Tuning, rounds: u8, value: u8) -> Cluster {
    let mut cluster = Cluster::new(tuning, Placement::even(PARTITIONS as u32, 2));
    (0..rounds).for_each(|round| write_round(&mut cluster, round, value));
    cluster
}

#[test]
fn a_backup_copies_only_what_is_new_and_survives_the_removal_of_older_ones() {
    let (mut cluster, place) = (cluster_with(8, 0), Place::default());
    let mut states = Vec::new();
    for round in 8..14 {
        let (backup, new_bytes) = place.take(&cluster).unwrap();
        assert_eq!(new_bytes == backup.bytes(), round == 8);
        states.push(cluster.state.clone());
        write_round(&mut cluster, round, round);
    }
    (1..=6).zip(&states).for_each(|(n, state)| assert_eq!(&place.restore(Some(n)).unwrap(), state));

    block_on(place.0.put("notes.txt", Bytes::new())).unwrap();
    assert_eq!(place.prune(2), Ok(4));
    assert_eq!(place.restore(Some(4)), Err(BackupError::NotFound { number: Some(4) }));
    assert_eq!(place.restore(Some(5)).unwrap(), states[4]);
    assert_eq!(place.restore(None).unwrap(), states[5]);

    // Nothing is left but what a first backup would have, and the file that is not ours.
    let fresh = Place::default();
    place.take(&cluster).unwrap();
    fresh.take(&cluster).unwrap();
    assert_eq!(place.take(&cluster).unwrap().1, 0);
    place.prune(1).unwrap();
    assert_eq!(place.names().len(), fresh.names().len() + 1);
}

#[test]
fn unfinished_calls_are_dropped() {
    let (mut cluster, place) = (cluster_with(2, 0), Place::default());
    let finished = cluster.state.clone();
    cluster.write(1, vec![kind::DEFERRED], Some(vec![1]));
    cluster.checkpoint();
    place.take(&cluster).unwrap();
    assert_eq!(place.restore(None).unwrap(), finished);
}

/// Their objects have the same names and sizes, as those of a restored cluster and its original may.
#[test]
fn two_histories_of_one_cluster_share_no_object_and_another_cluster_is_refused() {
    let (clusters, place) = ([cluster_with(5, 1), cluster_with(5, 2)], Place::default());
    for cluster in &clusters {
        place.take(cluster).unwrap();
        assert_eq!(place.restore(None).unwrap(), cluster.state);
    }
    assert_eq!(place.restore(Some(1)).unwrap(), clusters[0].state);

    let mut stranger = cluster_with(1, 0);
    stranger.announced[0].view.secret = Secret::new(1);
    assert!(matches!(place.take(&stranger), Err(BackupError::OtherCluster(_))));
}

#[test]
fn damage_to_any_file_is_refused_by_name_and_can_be_repaired() {
    let cluster = cluster_with(5, 0);
    let flip = |at: fn(usize) -> usize| {
        move |mut bytes: Vec<u8>| {
            let at = at(bytes.len());
            bytes[at] ^= 1;
            Some(bytes)
        }
    };
    let damages: [&dyn Fn(Vec<u8>) -> Option<Vec<u8>>; 7] = [
        &flip(|_| 0),
        &flip(|length| length / 2),
        &flip(|length| length - 5),
        &|bytes| Some(bytes[..bytes.len() - 1].to_vec()),
        &|bytes| Some([&bytes[..], b"x"].concat()),
        &|_| Some(Vec::new()),
        &|_| None,
    ];
    // A receipt is empty, and only its name counts.
    let is_data = |name: &str| !name.starts_with("finished-");
    let files = {
        let place = Place::default();
        place.take(&cluster).unwrap();
        place.names().iter().filter(|name| is_data(name)).count()
    };
    for (file, damage) in (0..files).flat_map(|file| damages.map(|damage| (file, damage))) {
        let place = Place::default();
        place.take(&cluster).unwrap();
        let (name, store) = (
            place.names().into_iter().filter(|name| is_data(name)).nth(file).unwrap(),
            &place.0.objects,
        );
        match damage(block_on(store.get(&name, Part::Last(u64::MAX))).unwrap().to_vec()) {
            Some(bytes) => block_on(store.put(&name, bytes.into())).unwrap(),
            None => block_on(store.delete(&name)).unwrap(),
        }
        let (backups, target) = (place.backups(), Place::default());
        let verified = block_on(async { backups.verify(&backups.open(None).await?).await });
        for error in [verified.unwrap_err(), place.restore_into(None, &target).unwrap_err()] {
            assert!(error.to_string().contains(&name), "{error}");
        }
        assert!(block_on(target.snapshots().restore_point()).is_err());

        place.take(&cluster).unwrap();
        assert_eq!(place.restore(None).unwrap(), cluster.state);
        assert_eq!(place.restore(Some(1)).is_ok(), !name.ends_with(".index"));
    }
}

#[test]
fn a_damaged_store_is_not_backed_up() {
    let (cluster, place) = (cluster_with(1, 0), Place::default());
    let (name, store) = ("v000001-w000-e000000000001.checkpoint", &cluster.store.objects);
    let mut bytes = block_on(store.get(name, Part::Last(u64::MAX))).unwrap().to_vec();
    bytes[10] ^= 1;
    block_on(store.put(name, bytes.into())).unwrap();
    let with_mirror = Place::default();
    with_mirror.take(&cluster).unwrap();
    assert_eq!(with_mirror.restore(None).unwrap(), cluster.state);

    block_on(store.delete(&format!("mirror-{name}"))).unwrap();
    assert!(place.take(&cluster).unwrap_err().to_string().contains(name));
    assert!(matches!(place.restore(None), Err(BackupError::Partial(_))));
}

#[test]
fn a_backup_or_a_prune_that_dies_anywhere_leaves_the_last_backup_whole() {
    let (earlier, later) = (cluster_with(4, 0), cluster_with(7, 0));
    for calls in 0.. {
        let place = Place::default();
        place.take(&earlier).unwrap();
        place.fail_after(calls);
        let outcome = place.take(&later).and_then(|_| place.prune(1));
        place.0.outcomes.lock().clear();
        for listed in block_on(place.backups().list()).unwrap() {
            assert!(matches!(listed, Ok(_) | Err(BackupError::Partial(_))), "{listed:?}");
        }
        let restored = place.restore(None).unwrap();
        assert!(restored == later.state || outcome.is_err() && restored == earlier.state);

        place.take(&later).unwrap();
        place.prune(1).unwrap();
        assert_eq!(place.names().iter().filter(|name| name.starts_with("backup")).count(), 1);
        if outcome.is_ok() {
            return assert!(calls > 10);
        }
    }
}

/// The slow backup has listed objects that only the first backup has, and waits for the store.
#[test]
fn a_prune_spares_a_running_backup_unless_a_later_one_is_complete() {
    for is_overtaken in [false, true] {
        let (slow, other, place) = (cluster_with(5, 1), cluster_with(5, 2), Place::default());
        place.take(&slow).unwrap();
        place.take(&other).unwrap();
        let (open, gate) = oneshot::channel();
        *place.0.gate.lock() = Some(gate);
        let (backups, checkpoint) = (place.backups(), slow.announced.last().unwrap());
        let running = backups.take(&slow.snapshots, checkpoint, point(checkpoint), 0);
        pin_mut!(running);
        assert!((&mut running).now_or_never().is_none());

        if is_overtaken {
            place.take(&other).unwrap();
        }
        place.prune(1).unwrap();
        open.send(()).unwrap();
        let outcome = block_on(running);
        assert_eq!(matches!(outcome, Err(BackupError::Overtaken(_))), is_overtaken, "{outcome:?}");
        assert_eq!(
            place.restore(None).unwrap(),
            if is_overtaken { other.state } else { slow.state }
        );
        assert!(block_on(backups.list()).unwrap().iter().all(Result::is_ok));
    }
}

#[test]
fn a_restore_that_dies_anywhere_starts_no_cluster_and_can_be_run_again() {
    let (cluster, place) = (cluster_with(5, 0), Place::default());
    place.take(&cluster).unwrap();
    let backups = place.backups();
    let backup = block_on(backups.open(None)).unwrap();
    for calls in 1.. {
        let (target, rival) = (Place::default(), Place::default());
        for store in [&target, &rival] {
            store.fail_after(calls);
            if block_on(backups.restore(&backup, &store.snapshots(), 7, || 500)).is_ok() {
                return assert!(calls > 10);
            }
        }
        assert!(block_on(rival.snapshots().claim(Secret::new(1))).is_err());
        let for_another_log = block_on(backups.restore(&backup, &target.snapshots(), 8, || 500));
        assert!(matches!(for_another_log, Err(BackupError::StoreInUse { .. })));
        assert_eq!(place.restore_into(None, &target).unwrap(), cluster.state);
    }
}

#[test]
fn a_restore_writes_nothing_to_a_store_that_a_cluster_has_used() {
    let (cluster, place, restored) = (cluster_with(2, 0), Place::default(), Place::default());
    place.take(&cluster).unwrap();
    place.restore_into(None, &restored).unwrap();
    block_on(restored.0.put("v000003-w000-e000000001001.checkpoint", Bytes::new())).unwrap();
    for target in [Place(cluster.store.clone()), restored] {
        let written = target.0.traffic.lock().written;
        let (names, outcome) = (target.names(), place.restore_into(None, &target));
        assert!(matches!(outcome, Err(BackupError::StoreInUse { .. })), "{outcome:?}");
        assert_eq!((target.names(), target.0.traffic.lock().written), (names, written));
    }
}

/// A listing can miss a backup that ends while it is made.
#[test]
fn no_single_listing_that_leaves_something_out_harms_a_backup() {
    let clusters = [1, 2, 3].map(|value| cluster_with(5, value));
    for omitted in ["", "backup", "backup-000002", "backup-000003", "v"] {
        for listings in 0.. {
            let place = Place::default();
            clusters[..2].iter().for_each(|cluster| drop(place.take(cluster).unwrap()));
            *place.0.omissions.lock() = repeat_n(None, listings).chain([Some(omitted)]).collect();
            let is_taken = place.take(&clusters[2]).is_ok();
            if is_taken {
                _ = place.prune(2);
            }
            if place.0.omissions.lock().drain(..).count() > 0 {
                break;
            }
            let case = format!("listing {listings} without `{omitted}`");
            assert_eq!(place.restore(Some(2)).as_ref(), Ok(&clusters[1].state), "{case}");
            let newest = &clusters[1 + usize::from(is_taken)].state;
            assert_eq!(place.restore(None).as_ref(), Ok(newest), "{case}");
        }
    }
}

/// The last backup needs just the objects that are being deleted, as that of a restored cluster can.
#[test]
fn a_backup_that_succeeds_during_a_prune_is_whole_afterwards() {
    let (old, new, place) = (cluster_with(5, 1), cluster_with(5, 2), Place::default());
    place.take(&old).unwrap();
    place.take(&new).unwrap();
    let (open, gate) = oneshot::channel();
    *place.0.delete_gate.lock() = Some(gate);
    let backups = place.backups();
    let pruning = backups.prune(NonZeroUsize::MIN);
    pin_mut!(pruning);
    assert!((&mut pruning).now_or_never().is_none());

    let is_taken = place.take(&old).is_ok();
    open.send(()).unwrap();
    block_on(pruning).unwrap();
    assert_eq!(place.restore(None).as_ref(), Ok(if is_taken { &old.state } else { &new.state }));
    place.take(&old).unwrap();
    assert_eq!(place.restore(None).unwrap(), old.state);
}

#[test]
fn damage_to_a_large_value_ends_when_it_is_overwritten_or_deleted() {
    for replacement in [Some(vec![9; 300]), None] {
        let mut cluster = Cluster::new(MIRRORED, Placement::even(PARTITIONS as u32, 1));
        (0..3).for_each(|n| cluster.write_large(&[n], Some(vec![n; 300])));
        cluster.checkpoint();
        cluster.flip_a_bit_in(&[1; 300]);
        let place = Place::default();
        assert!(place.take(&cluster).is_err());

        cluster.write_large(&[1], replacement);
        cluster.checkpoint();
        place.take(&cluster).unwrap();
        assert_eq!(place.restore(None).unwrap(), cluster.state);

        let through = cluster.epoch;
        cluster.writers[0].purge(through);
        for _ in 0..3 {
            cluster.compact();
            cluster.checkpoint();
        }
        let newest = cluster.announced.last().unwrap();
        assert_eq!(block_on(cluster.snapshots.unpurged_bytes(newest, through)), Ok(0));
        assert_eq!(cluster.load_newest().unwrap(), cluster.state);
    }
}

#[test]
fn a_lost_index_does_not_make_an_older_backup_the_newest() {
    let (clusters, place) = ([1, 2, 3].map(|value| cluster_with(5, value)), Place::default());
    place.take(&clusters[0]).unwrap();
    let index = place.take(&clusters[1]).unwrap().0.name.to_string();
    block_on(place.0.delete(&index)).unwrap();
    assert!(place.restore(None).unwrap_err().to_string().contains(&index));

    // It does not count among those that are kept, and its number is not used again.
    assert_eq!(place.take(&clusters[2]).unwrap().0.name.number, 3);
    assert_eq!(place.prune(2), Ok(0));
    assert_eq!(place.restore(Some(1)).unwrap(), clusters[0].state);
    assert_eq!(place.prune(1), Ok(2));
}

#[test]
fn a_moment_finds_the_last_backup_before_it_for_as_long_as_the_retention() {
    let (mut cluster, place) = (cluster_with(1, 0), Place::default());
    let (backups, mut previous, mut states) = (place.backups(), None, Vec::new());
    for round in 1..=60 {
        write_round(&mut cluster, round, round);
        states.push(cluster.state.clone());
        previous = Some(place.follow(&cluster, previous.as_ref(), u64::from(round) * 10).unwrap());
        block_on(backups.prune(Keep::For(Duration::from_micros(395)))).unwrap();
    }
    for time in (0..620).step_by(5) {
        let number = block_on(backups.open_near(time, Duration::ZERO)).unwrap().name.number;
        assert_eq!(number, (time / 10).clamp(20, 60));
        assert_eq!(place.restore(Some(number)).unwrap(), states[number as usize - 1]);
    }
    let left = place.names();
    assert_eq!((place.prune(41), place.names()), (Ok(0), left), "no unused file is left");
}

#[test]
fn a_follower_that_fails_anywhere_leaves_the_last_backup_whole_and_goes_on() {
    let (earlier, later) = (cluster_with(4, 0), cluster_with(9, 0));
    for calls in 0.. {
        let place = Place::default();
        let previous = place.follow(&earlier, None, 1).unwrap();
        place.fail_after(calls);
        let outcome = place.follow(&later, Some(&previous), 2);
        place.0.outcomes.lock().clear();
        assert!([&earlier.state, &later.state].contains(&&place.restore(None).unwrap()));
        place.follow(&later, Some(&previous), 3).unwrap();
        place.prune(1).unwrap();
        assert_eq!(place.restore(None).unwrap(), later.state);
        if outcome.is_ok() {
            break;
        }
    }
}

#[test]
fn a_follower_notices_that_another_command_has_removed_its_files() {
    let (cluster, place) = (cluster_with(5, 1), Place::default());
    let previous = place.follow(&cluster, None, 1).unwrap();
    place.take(&cluster_with(5, 2)).unwrap();
    place.prune(1).unwrap();
    let previous = place.follow(&cluster, Some(&previous), 2).unwrap();
    assert_eq!(place.restore(Some(3)).unwrap(), cluster.state);

    // The follower's mark lands late, after all that the other command did.
    place.take(&cluster_with(5, 2)).unwrap();
    place.take(&cluster_with(5, 2)).unwrap();
    place.prune(1).unwrap();
    block_on(place.0.put(&format!("followed-{}", previous.name), "\n".into())).unwrap();
    place.follow(&cluster, Some(&previous), 3).unwrap();
    assert_eq!(place.restore(None).unwrap(), cluster.state);
}

#[test]
fn a_backup_of_an_earlier_state_that_ends_last_is_not_the_newest() {
    let (earlier, later, place) = (cluster_with(4, 0), cluster_with(7, 0), Place::default());
    place.take(&later).unwrap();
    for number in [2, 3] {
        assert_eq!(place.take(&earlier).unwrap().0.name.number, number);
    }
    assert!(place.restore(None).unwrap() == later.state);
    assert_eq!(place.prune(1), Ok(2));
    assert!(place.restore(None).unwrap() == later.state);
}

#[test]
fn a_lost_object_is_not_needed_once_its_values_are_overwritten_or_deleted() {
    let mut cluster = Cluster::new(MIRRORED, Placement::even(PARTITIONS as u32, 1));
    (0..3).for_each(|n| cluster.write_large(&[n], Some(vec![n; 300])));
    cluster.checkpoint();
    // This checkpoint has the IDs, and the next only the values, as after a compaction.
    cluster.write_large(&[0], None);
    cluster.write_large(&[1], Some(vec![7; 300]));
    let written = std::mem::take(&mut cluster.changes[0]).to_vec();
    for kind in [kind::VALUE_ID, kind::FIELD, kind::ENTITY] {
        for (key, value) in written.iter().filter(|(key, _)| key[0] == kind) {
            cluster.write(0, key.clone(), value.clone());
        }
        cluster.checkpoint();
    }
    let (lost, place) = ("v000001-w000-e000000000003.checkpoint", Place::default());
    block_on(cluster.store.delete(lost)).unwrap();
    let mut scrub = cluster.writers[0].scrub(0);
    let mut mend = |cluster: &mut Cluster| {
        for _ in 0..100 {
            block_on(scrub.step()).unwrap();
            block_on(scrub.mend()).unwrap();
        }
        cluster.checkpoint();
    };
    mend(&mut cluster);
    assert!(place.take(&cluster).unwrap_err().to_string().contains(lost));

    cluster.write_large(&[1], Some(vec![8; 300]));
    cluster.checkpoint();
    place.take(&cluster).unwrap();
    assert!(place.restore(None).unwrap() == cluster.state);
    mend(&mut cluster);
    assert!(cluster.load_newest().unwrap() == cluster.state);
}

#[test]
fn a_backup_has_what_is_left_of_a_lost_object_and_replaces_no_whole_one() {
    let (mut cluster, place) = (cluster_with(1, 0), Place::default());
    place.take(&cluster).unwrap();
    let first = cluster.state.clone();
    cluster.write(0, b"rlost".into(), Some(vec![1; 300]));
    cluster.checkpoint();
    let lost = "v000001-w000-e000000000002.checkpoint";
    let sound = block_on(cluster.store.get(lost, Part::Last(u64::MAX))).unwrap();
    block_on(cluster.store.objects.put(lost, sound.slice(..9))).unwrap();
    let backups = place.backups();
    let flaws = Flaws { accepts_loss: true, ..Flaws::default() };
    for round in 0..3 {
        cluster.write(0, b"elater".into(), Some(vec![round]));
        cluster.checkpoint();
        let (source, last) = (&cluster.snapshots, cluster.announced.last().unwrap());
        let taking = backups.take_accepting(flaws, Trust::Nothing, source, last, point(last), 0);
        assert_eq!(block_on(taking).unwrap().0.lost_objects(), [lost]);
        block_on(backups.prune(NonZeroUsize::MIN)).unwrap();
    }
    assert_eq!(block_on(backups.list()).unwrap().len(), 2);
    assert!(place.restore(Some(1)).unwrap() == first);

    let target = Place::default();
    assert!(place.restore_into(None, &target).unwrap_err().to_string().contains(lost));
    block_on(target.0.objects.put(lost, sound)).unwrap();
    assert!(place.restore_into(None, &target).unwrap() == cluster.state);
}

/// The time jumps from 300 to 1000, and a restore takes it back. The last backup is of `end`.
fn place_with_an_undone_jump(end: u64) -> Place {
    let (mut cluster, place) = (cluster_with(1, 0), Place::default());
    let mut follow = |skipped, times: std::ops::RangeInclusive<u64>| {
        cluster.epoch += skipped;
        for time in times.step_by(10) {
            cluster.checkpoint();
            place.follow(&cluster, None, time).unwrap();
        }
    };
    follow(0, 10..=300);
    follow(0, 1000..=1990);
    follow(1 << 40, 310..=end);
    place
}

#[test]
fn a_moment_is_found_after_a_restore_has_set_the_time_back() {
    let backups = place_with_an_undone_jump(1100).backups();
    for (time, number) in [(205, 20), (505, 150), (1055, 205), (1505, 81)] {
        let found = block_on(backups.open_near(time, Duration::from_micros(10))).unwrap();
        assert_eq!(found.name.number, number, "at {time}");
    }
}

#[test]
fn backups_that_are_dated_in_the_future_do_not_stop_the_retention() {
    let backups = place_with_an_undone_jump(600).backups();
    let prune = |micros| block_on(backups.prune(Keep::For(Duration::from_micros(micros)))).unwrap();
    assert_eq!(prune(400).backups, 19);
    prune(100);
    assert_eq!(block_on(backups.list()).unwrap().len(), 11);
}

#[test]
fn a_restored_cluster_is_ahead_of_every_backup_whatever_the_clock_says() {
    let (mut cluster, place) = (cluster_with(1, 0), Place::default());
    let (first, _) = place.take(&cluster).unwrap();
    cluster.epoch += 1 << 40;
    cluster.checkpoint();
    let (last, _) = place.take(&cluster).unwrap();
    let (backups, target) = (place.backups(), Place::default().snapshots());
    let restored = block_on(backups.restore(&first, &target, 7, || 1000)).unwrap();
    assert_eq!(last.name.check_precedes(&restored), Ok(()));
    assert_eq!(last.name.check_precedes(&first.point), Err(BackupError::OtherHistory(last.name)));
}

#[test]
fn a_follower_adds_no_backup_behind_one_of_a_restored_copy() {
    let (original, mut copy, place) = (cluster_with(1, 0), cluster_with(1, 0), Place::default());
    let previous = place.follow(&original, None, 0).unwrap();
    copy.epoch += 1 << 40;
    copy.checkpoint();
    let (ahead, _) = place.take(&copy).unwrap();
    let next = place.follow(&original, Some(&previous), 0).map(|it| it.name);
    assert_eq!(next, Err(BackupError::OtherHistory(ahead.name)));
}

#[test]
fn a_moment_finds_no_backup_among_those_of_a_time_that_stood_still() {
    let (mut cluster, place) = (cluster_with(1, 0), Place::default());
    for time in [10, 20, 20, 20, 90] {
        cluster.checkpoint();
        place.follow(&cluster, None, time).unwrap();
    }
    let near =
        |time| block_on(place.backups().open_near(time, Duration::ZERO)).map(|it| it.name.number);
    assert!(matches!([15, 25, 95].map(near), [Ok(1), Err(BackupError::Undated(_)), Ok(5)]));
}

#[test]
fn no_backup_is_the_newest_where_an_original_went_on_after_its_restored_copy() {
    let (original, mut copy, place) = (cluster_with(3, 1), cluster_with(2, 2), Place::default());
    copy.epoch += 1 << 40;
    copy.checkpoint();
    place.follow(&copy, None, 10).unwrap();
    place.follow(&original, None, 20).unwrap();
    assert!(matches!(place.restore(None), Err(BackupError::TwoHistories { .. })));
    assert!(place.restore(Some(2)).unwrap() == original.state);
}

#[test]
fn a_moment_never_finds_the_only_backup_of_a_standstill() {
    let (mut cluster, place) = (cluster_with(1, 0), Place::default());
    place.follow(&cluster, None, 95).unwrap();
    cluster.checkpoint();
    let (backups, last) = (place.backups(), cluster.announced.last().unwrap());
    let flaws = Flaws { is_undated: true, ..Flaws::default() };
    let point = RestorePoint::new(last, 100, Default::default());
    block_on(backups.take_accepting(flaws, Trust::Nothing, &cluster.snapshots, last, point, 0))
        .unwrap();
    let find = |time| block_on(backups.open_near(time, Duration::from_micros(10)));
    assert_eq!(find(102).unwrap().name.number, 1);
    assert!(matches!(find(108), Err(BackupError::Undated(name)) if name.number == 2));
    assert!(place.restore(None).unwrap() == cluster.state);
}

/// The time stands at 110 until shortly before 5000. Earlier releases did not mark that.
#[test]
fn the_backups_of_a_standstill_stay_until_a_later_one_is_old() {
    for is_marked in [true, false] {
        let (mut cluster, backups) = (cluster_with(1, 0), Place::default().backups());
        let removed = [50, 100, 110, 110, 110, 5000, 5999, 6000].map(|time| {
            cluster.checkpoint();
            let (source, last) = (&cluster.snapshots, cluster.announced.last().unwrap());
            let flaws = Flaws { is_undated: is_marked && time == 110, ..Flaws::default() };
            let point = RestorePoint::new(last, time, Default::default());
            block_on(backups.take_accepting(flaws, Trust::Nothing, source, last, point, 0))
                .unwrap();
            block_on(backups.prune(Keep::For(Duration::from_micros(1000)))).unwrap().backups
        });
        assert_eq!(removed, [0, 0, 0, 0, 0, 1, 0, 4]);
    }
}
