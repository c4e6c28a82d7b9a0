//! Many slow calls at once, and many for a long time.

use std::time::Duration;

use crate::cluster::Cluster;

const SLOW: &str = r#"{"millis":2}"#;

#[test]
fn a_burst_of_slow_calls_finishes_without_being_sent_again() {
    for keys in [1, 1000] {
        let mut cluster = Cluster::of(2);
        let burst = Vec::from_iter((0..1000).map(|n| cluster.send(n % keys, "work", SLOW)));
        cluster.finish();
        assert_eq!(burst.iter().filter(|call| cluster.replies[call].0.is_err()).count(), 0);
    }
}

#[test]
fn later_calls_do_not_wait_behind_a_burst() {
    let mut cluster = Cluster::of(2);
    (0..1000).for_each(|_| _ = cluster.send("hot", "work", SLOW));
    (0..4).for_each(|_| _ = cluster.epoch());
    let later = Vec::from_iter((0..100).map(|_| {
        let call = cluster.send("hot", "work", SLOW);
        cluster.epoch();
        assert!(cluster.took <= Duration::from_millis(12), "{:?}", cluster.took);
        (call, cluster.engines.epoch)
    }));
    cluster.finish();
    assert!(later.iter().all(|(call, first_epoch)| cluster.replies[call].1 <= first_epoch + 1));
    assert!(cluster.replies.values().all(|(outcome, _)| outcome.is_ok()));
}

#[test]
fn a_lasting_overload_keeps_only_a_short_backlog() {
    let mut cluster = Cluster::of(2);
    for epoch in 0..200 {
        (0..50).for_each(|_| _ = cluster.send("hot", "work", SLOW));
        cluster.epoch();
        assert!(epoch < 16 || cluster.deferred < 140, "{} wait in {epoch}", cluster.deferred);
    }
    cluster.finish();
}

#[test]
fn a_cheap_function_passes_a_burst_at_its_key_from_the_start() {
    let mut cluster = Cluster::of(2);
    (0..1000).for_each(|_| _ = cluster.send("hot", "work", SLOW));
    for epoch in 1..10 {
        let cheap = cluster.send("hot", "name", r#"{"bytes":1}"#);
        cluster.epoch();
        assert_eq!(cluster.replies.get(&cheap).map(|it| (it.0.is_ok(), it.1)), Some((true, epoch)));
    }
    cluster.finish();
}

#[test]
fn a_burst_that_is_admitted_over_many_epochs_finishes_too() {
    let mut cluster = Cluster::of(2);
    for epoch in 0..20 {
        cluster.continues_burst = epoch > 1;
        (0..50).for_each(|_| _ = cluster.send("hot", "work", SLOW));
        cluster.epoch();
    }
    cluster.finish();
    assert!(cluster.replies.values().all(|(outcome, _)| outcome.is_ok()), "some were shed");
}
