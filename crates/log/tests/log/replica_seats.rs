//! Processes and folders that claim a replica's number, and have no right to it.

use std::fs;
use std::time::Duration;

use epochwright_log::Stream;
use tokio::time::{sleep, timeout};

use crate::conformance::read;
use crate::free_address;
use crate::replicas::{Replicas, files_with};
use crate::replicated::append;
use crate::traffic::Traffic;

/// Replaces a follower at its address, and commits a record without the other. Then stops all three.
/// The replaced folder is still there, with all that it ever acknowledged.
async fn sell_a_seat_after_a_replacement() -> (Replicas, [usize; 3], u64) {
    let mut replicas = Replicas::start().await;
    let [keeper, replaced, lagging] = replicas.await_health().await;
    let seats = replicas.folder(lagging).join("seats");
    fs::copy(&seats, seats.with_extension("old")).unwrap();
    replicas.kill(replaced).await;
    let (addresses, folder) = (&replicas.addresses, replicas.spare_folder());
    replicas.servers[replaced] =
        Some(Replicas::spawn(&addresses[replaced], addresses, replaced, &folder));
    replicas.await_health().await;
    replicas.kill(lagging).await;
    let offset = append(&replicas, Stream::Control, "a sold seat").await;
    replicas.kill(keeper).await;
    replicas.kill(replaced).await;
    (replicas, [keeper, replaced, lagging], offset)
}

async fn assert_sold(replicas: &Replicas, offset: u64) {
    let log = replicas.client().await;
    append(replicas, Stream::Control, "a later record").await;
    assert_eq!(read(&*log, Stream::Control, offset, 1).await[0].bytes, "a sold seat");
}

#[tokio::test]
async fn a_replica_that_goes_back_to_its_former_folder_catches_up_first() {
    let (mut replicas, [keeper, replaced, lagging], offset) =
        sell_a_seat_after_a_replacement().await;
    replicas.run(replaced);
    replicas.run(lagging);
    sleep(Duration::from_secs(3)).await;
    replicas.run(keeper);
    replicas.await_health().await;
    assert_sold(&replicas, offset).await;
}

#[tokio::test]
async fn a_disk_that_has_forgotten_only_a_replacement_catches_up_first() {
    let (mut replicas, [keeper, replaced, lagging], offset) =
        sell_a_seat_after_a_replacement().await;
    let seats = replicas.folder(lagging).join("seats");
    fs::rename(seats.with_extension("old"), seats).unwrap();
    replicas.run(replaced);
    replicas.run(lagging);
    sleep(Duration::from_secs(3)).await;
    replicas.run(keeper);
    assert_sold(&replicas, offset).await;
}

/// As when a name is given to a new machine, and the old one comes back.
#[tokio::test]
async fn a_replica_that_was_replaced_under_the_same_name_does_not_count() {
    let (mut replicas, [keeper, replaced, lagging], offset) =
        sell_a_seat_after_a_replacement().await;
    let mut former =
        Replicas::spawn(&free_address(), &replicas.addresses, replaced, &replicas.folder(replaced));
    replicas.run(lagging);
    sleep(Duration::from_secs(3)).await;
    former.kill().await.unwrap();
    replicas.run(keeper);
    assert_sold(&replicas, offset).await;
}

#[tokio::test]
async fn a_replica_of_another_log_that_is_given_these_addresses_takes_no_seat() {
    let (mut ours, mut theirs) = (Replicas::start().await, Replicas::start().await);
    theirs.client().await.roll(Stream::Control).await.unwrap();
    theirs.kill(0).await;
    let (traffic, mut mistaken) = (Traffic::start(&ours.address()).await, ours.addresses.clone());
    mistaken[0] = free_address();
    let mut stranger = Replicas::spawn(&mistaken[0], &mistaken, 0, &theirs.folder(0));
    sleep(Duration::from_secs(3)).await;
    stranger.kill().await.unwrap();
    ours.kill(1).await;
    traffic.check(&ours.address()).await;
}

#[tokio::test]
async fn a_start_with_the_replicas_in_another_order_is_refused_and_leaves_no_trace() {
    let mut replicas = Replicas::start().await;
    let (traffic, mut mistaken) =
        (Traffic::start(&replicas.address()).await, replicas.addresses.clone());
    mistaken.swap(0, 1);
    replicas.kill(0).await;
    let mut server = Replicas::spawn(&mistaken[1], &mistaken, 1, &replicas.folder(0));
    let exit = timeout(Duration::from_secs(30), server.wait()).await.expect("a refusal");
    assert!(!exit.unwrap().success());
    traffic.check(&replicas.address()).await;
    replicas.run(0);
    replicas.await_health().await;
}

/// Replaces replica 2 at a new address. Returns the former addresses.
async fn replace_the_last(replicas: &mut Replicas) -> [String; 3] {
    let former = replicas.addresses.clone();
    replicas.lose_disk(2).await;
    replicas.addresses[2] = free_address();
    replicas.run(2);
    replicas.await_health().await;
    former
}

#[tokio::test]
async fn a_replaced_replica_that_returns_empty_does_not_take_its_seat_back() {
    for loses_a_disk in [false, true] {
        let mut replicas = Replicas::start().await;
        let former = replace_the_last(&mut replicas).await;
        let offset = append(&replicas, Stream::Control, "a sold seat").await;
        for number in 0..3 {
            replicas.switch_off(number).await;
        }
        if loses_a_disk {
            fs::remove_dir_all(replicas.folder(0)).unwrap();
        }
        let _old = Replicas::spawn(&former[2], &former, 2, &replicas.spare_folder());
        (0..2).for_each(|number| replicas.run(number));
        sleep(Duration::from_secs(2)).await;
        replicas.run(2);
        replicas.await_health().await;
        assert_sold(&replicas, offset).await;
        assert_eq!(replicas.client().await.replicas()[2].address, replicas.addresses[2]);
        assert!(files_with(&replicas.spare_folder(), b"a sold seat").is_empty());
    }
}

#[tokio::test]
async fn a_replacement_may_have_a_former_address() {
    let mut replicas = Replicas::start().await;
    let former = replace_the_last(&mut replicas).await;
    replicas.lose_disk(2).await;
    let [.., holder] = std::mem::replace(&mut replicas.addresses, former);
    replicas.run_with(2, &["--replaces", &holder]);
    replicas.await_health().await;
}

/// Both peers that saw the replacement have lost their disks since.
#[tokio::test]
async fn a_replaced_replica_stays_out_however_long_its_replacement_is_away() {
    let mut replicas = Replicas::start().await;
    let former = replace_the_last(&mut replicas).await;
    let offset = append(&replicas, Stream::Control, "a sold seat").await;
    for number in 0..2 {
        replicas.lose_disk(number).await;
        replicas.run(number);
        replicas.await_health().await;
    }
    replicas.kill(2).await;
    let _old = Replicas::spawn(&former[2], &former, 2, &replicas.spare_folder());
    sleep(Duration::from_secs(5)).await;
    assert!(files_with(&replicas.spare_folder(), b"a sold seat").is_empty());
    replicas.kill(0).await;
    replicas.run(2);
    assert_sold(&replicas, offset).await;
}

/// Replaces replica 0 with one whose command line has the returned address for replica 1.
async fn name_an_address_too_early() -> (Replicas, String) {
    let (mut replicas, planned) = (Replicas::start().await, free_address());
    replicas.lose_disk(0).await;
    let holder = std::mem::replace(&mut replicas.addresses[1], planned.clone());
    replicas.addresses[0] = free_address();
    replicas.run(0);
    replicas.addresses[1] = holder;
    replicas.await_health().await;
    (replicas, planned)
}

#[tokio::test]
async fn an_address_that_was_named_too_early_under_an_earlier_release_gets_its_seat() {
    let (replicas, planned) = name_an_address_too_early().await;
    gets_its_seat_after_an_upgrade(replicas, planned).await;
}

/// A known issue: see journal/bugs/H66.md.
#[tokio::test]
#[should_panic(expected = "it was refused")]
async fn also_if_the_holder_of_that_seat_had_rebooted() {
    let (mut replicas, planned) = name_an_address_too_early().await;
    replicas.switch_off(1).await;
    replicas.run(1);
    replicas.await_health().await;
    gets_its_seat_after_an_upgrade(replicas, planned).await;
}

async fn gets_its_seat_after_an_upgrade(mut replicas: Replicas, planned: String) {
    replicas.kill(0).await;
    fs::remove_file(replicas.folder(0).join("former-addresses")).unwrap();
    replicas.run(0);
    replicas.await_health().await;
    replicas.lose_disk(1).await;
    let holder = std::mem::replace(&mut replicas.addresses[1], planned);
    let output = replicas.run_with_output(1);
    let refusal = async {
        while !fs::read_to_string(&output).is_ok_and(|it| it.contains("with --replaces")) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let is_refused = tokio::select! {
        _ = replicas.await_health() => false,
        () = refusal => true,
    };
    if is_refused {
        replicas.kill(1).await;
        replicas.run_with(1, &["--replaces", &holder]);
        replicas.await_health().await;
        panic!("it was refused until it had --replaces");
    }
}

#[tokio::test]
async fn an_address_that_a_peer_named_too_early_is_not_taken_for_a_former_one() {
    let (mut replicas, planned) = name_an_address_too_early().await;
    replicas.lose_disk(1).await;
    replicas.addresses[1] = planned;
    replicas.run(1);
    replicas.await_health().await;
}

/// Restarts both peers without their lists of former addresses, which earlier releases did not keep.
async fn stays_out_after_restarts_without_the_lists(restarts: usize) {
    let mut replicas = Replicas::start().await;
    let former = replace_the_last(&mut replicas).await;
    append(&replicas, Stream::Control, "a sold seat").await;
    for number in [0, 1].repeat(restarts) {
        replicas.kill(number).await;
        fs::remove_file(replicas.folder(number).join("former-addresses")).unwrap();
        replicas.run(number);
        replicas.await_health().await;
    }
    replicas.kill(2).await;
    let _old = Replicas::spawn(&former[2], &former, 2, &replicas.spare_folder());
    let is_back = async {
        while files_with(&replicas.spare_folder(), b"a sold seat").is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let patience = Duration::from_secs(if restarts > 1 { 60 } else { 5 });
    assert!(timeout(patience, is_back).await.is_err(), "it took its seat back");
}

#[tokio::test]
async fn a_replica_that_was_replaced_under_an_earlier_release_stays_out() {
    stays_out_after_restarts_without_the_lists(1).await;
}

/// A known issue: see journal/bugs/H66.md.
#[tokio::test]
#[should_panic(expected = "it took its seat back")]
async fn also_if_that_release_has_since_run_with_the_new_address_on_both_peers() {
    stays_out_after_restarts_without_the_lists(2).await;
}
