//! Audits and clean-up get on while the store fails some of their requests.

use epochwright_engine::Placement;
use epochwright_snapshot::{Insistent, ObjectStore};
use futures::executor::block_on;

use crate::cluster::{Cluster, NO_PARITY};
use crate::unreliable::CallOutcome::{Late, Lost, Succeeds};

const WORKERS: u16 = 4;

fn with_garbage() -> Cluster {
    let mut cluster = Cluster::new(NO_PARITY, Placement::even(4, 4));
    block_on(cluster.snapshots.claim(cluster.view.secret)).unwrap();
    for round in 0..30 {
        cluster.write(0, b"ekey".to_vec(), Some(vec![round]));
        cluster.checkpoint();
        cluster.compact();
    }
    cluster.snapshots = cluster.snapshots.through(Insistent);
    cluster
}

#[test]
fn one_audit_and_one_clean_up_suffice_if_every_third_request_fails() {
    let cluster = with_garbage();
    let (pinned, newest) = (&cluster.announced[3..4], &cluster.announced[29]);
    let as_pinned = cluster.load(&pinned[0]).unwrap();
    // This store lists in one request, so the failures are placed around that.
    let fail_around = |reads_before_listing: usize| {
        let pattern = || [Late, Succeeds, Succeeds].into_iter().cycle();
        let before = pattern().take(reads_before_listing + reads_before_listing.div_ceil(2));
        *cluster.store.outcomes.lock() =
            before.chain([Succeeds]).chain(pattern().take(3000)).collect();
    };
    let gets = || cluster.store.traffic.lock().gets as usize;
    let before = gets();
    assert_eq!(block_on(cluster.snapshots.find_loss(newest)), Ok(None));
    fail_around(gets() - before);
    assert_eq!(block_on(cluster.snapshots.find_loss(newest)), Ok(None));

    fail_around(2 * usize::from(WORKERS));
    assert!(block_on(cluster.snapshots.clean_except(newest, pinned)).unwrap().objects > 60);
    cluster.store.outcomes.lock().clear();
    assert_eq!(block_on(cluster.snapshots.clean_except(newest, pinned)).unwrap().objects, 0);
    block_on(cluster.store.deliver_late_calls());
    assert_eq!(cluster.load(&pinned[0]).unwrap(), as_pinned);
    assert_eq!(cluster.load_newest().unwrap(), cluster.state);
}

#[test]
fn a_delete_that_keeps_failing_is_reported_and_holds_up_no_other() {
    let cluster = with_garbage();
    let clean = || block_on(cluster.snapshots.clean(&cluster.announced[29]));
    assert!(block_on(cluster.store.list()).unwrap().len() > 100);
    let manifests_and_listing = vec![Succeeds; usize::from(WORKERS) + 1];
    cluster.store.outcomes.lock().extend(manifests_and_listing.into_iter().chain([Lost; 4]));
    assert!(clean().unwrap_err().is_transient());
    assert_eq!(clean().unwrap().objects, 1);
}

#[test]
fn nothing_is_deleted_if_any_manifest_or_pinned_one_stays_unreadable() {
    let cluster = with_garbage();
    let (before, all) = (cluster.stored_bytes(), &cluster.announced);
    for read in 0..2 * usize::from(WORKERS) {
        cluster.store.outcomes.lock().extend(vec![Succeeds; read].into_iter().chain([Lost; 4]));
        let cleaned = block_on(cluster.snapshots.clean_except(&all[29], &all[3..4]));
        assert!(cleaned.unwrap_err().is_transient());
        assert_eq!(cluster.stored_bytes(), before);
    }
}

#[test]
fn a_worker_that_has_outlived_its_cluster_deletes_nothing_of_the_next_one() {
    let (mut old, next) = (with_garbage(), with_garbage());
    old.change_view(Placement::even(4, WORKERS));
    old.checkpoint();
    let kept = block_on(old.snapshots.kept(old.announced.last().unwrap(), &[])).unwrap();
    let before = next.stored_bytes();
    assert!(block_on(next.snapshots.clean_all_but(&kept)).is_err());
    assert_eq!(next.stored_bytes(), before);
}

/// A known issue: see journal/bugs/H100.md.
#[test]
#[should_panic(expected = "each view has added to the store")]
fn views_that_announce_no_checkpoint_leave_nothing_behind() {
    let mut cluster = with_garbage();
    let sizes = [(); 4].map(|()| {
        cluster.change_view(Placement::even(4, WORKERS));
        cluster.write(0, b"ekey".to_vec(), Some(vec![0]));
        cluster.stage().iter().for_each(|staged| block_on(staged.store()).unwrap());
        cluster.clean();
        cluster.stored_bytes()
    });
    assert!(sizes[3] <= sizes[1], "each view has added to the store: {sizes:?}");
}
