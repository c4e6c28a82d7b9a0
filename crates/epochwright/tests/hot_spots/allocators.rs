//! Calls that use the answer of a hot entity.

use std::ops::Range;

use epochwright_engine::{QuarantineDecision, RequestHash, Secret};

use crate::cluster::Cluster;

/// Sends so many buyers in each epoch, of whom one in twenty cannot pay. Returns how many finished in the
/// serial lane.
fn sell(cluster: &mut Cluster, epochs: Range<u64>, buyers: u64, size: u64) -> u64 {
    let epoch = |epoch| {
        for buyer in epoch * buyers..(epoch + 1) * buyers {
            let key = format!("{buyer}{}", if buyer % 20 == 7 { "!" } else { "" });
            cluster.send(key, "buy", &format!(r#"{{"size":{size}}}"#));
        }
        cluster.epoch();
        cluster.serial
    };
    epochs.map(epoch).sum()
}

fn assert_no_gaps(cluster: &mut Cluster) {
    cluster.finish();
    let results = cluster.replies.values().filter_map(|(outcome, _)| outcome.as_ref().ok());
    let mut numbers = Vec::from_iter(results.filter_map(|it| it.parse::<u64>().ok()));
    numbers.sort_unstable();
    assert!(numbers.len() > cluster.replies.len() * 9 / 10);
    assert!(numbers.iter().copied().eq(1..=numbers.len() as u64));
}

#[test]
fn numbers_take_two_epochs_and_no_serial_lane_although_cards_are_declined() {
    for workers in [2, 3, 8] {
        let mut cluster = Cluster::of(workers);
        sell(&mut cluster, 0..12, 100, 1 << 40);
        assert_eq!(sell(&mut cluster, 12..30, 100, 1 << 40), 0);
        assert!(cluster.deferred <= 100, "{} are waiting", cluster.deferred);
        assert_no_gaps(&mut cluster);
    }
}

#[test]
fn a_search_for_the_first_pool_with_room_needs_no_serial_lane() {
    let mut cluster = Cluster::new();
    sell(&mut cluster, 0..12, 40, 250);
    for epoch in 12..80 {
        assert_eq!(sell(&mut cluster, epoch..epoch + 1, 40, 250), 0);
        assert!(cluster.deferred <= 4 * 40, "{} are waiting", cluster.deferred);
    }
    assert_no_gaps(&mut cluster);
}

#[test]
fn forecasts_begin_again_after_the_serial_lane_has_had_the_pool() {
    let mut cluster = Cluster::new();
    sell(&mut cluster, 0..12, 100, 1 << 40);
    let suspect = cluster.send("suspect", "buy", r#"{"size":1000000}"#);
    let suspect = RequestHash::of(&Secret::PUBLIC, suspect.to_string());
    cluster.decisions.push((suspect, QuarantineDecision::IsolatedRetry(0)));
    assert!(sell(&mut cluster, 12..20, 100, 1 << 40) > 0);
    assert_eq!(sell(&mut cluster, 20..30, 100, 1 << 40), 0);
    assert_no_gaps(&mut cluster);
}

/// Forecasts serve only one pool in each epoch.
#[test]
fn calls_that_forecasts_cannot_serve_go_to_the_serial_lane() {
    let mut cluster = Cluster::new();
    sell(&mut cluster, 0..20, 40, 10);
    assert!(sell(&mut cluster, 20..30, 40, 10) > 300);
    assert!(cluster.deferred <= 4 * 40, "{} are waiting", cluster.deferred);
    assert_no_gaps(&mut cluster);
}

#[test]
fn an_answer_that_has_changed_only_once_gets_no_forecasts() {
    let mut cluster = Cluster::new();
    for epoch in 0..12 {
        if epoch == 6 {
            cluster.send("show", "rename", r#"{"title":"new"}"#);
        }
        (0..200).for_each(|n| _ = cluster.send(epoch * 200 + n, "visit", r#"{"show":"show"}"#));
        cluster.epoch();
    }
    assert_eq!(cluster.deferred, 0);
    cluster.finish();
}
