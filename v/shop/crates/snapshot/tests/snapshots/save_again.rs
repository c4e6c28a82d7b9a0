//! A stack that has lost a segment is saved again in pieces, between other writes and merges.

use epochwright_engine::Placement;

use crate::cluster::{Cluster, NO_PARITY};

#[test]
fn the_last_piece_makes_a_stack_whole_and_nothing_deleted_returns() {
    let mut cluster = Cluster::new(NO_PARITY, Placement::even(1, 1));
    let lost = blake3::hash(b"a value that does not compress").as_bytes().to_vec();
    cluster.write(0, vec![b'e', 0], Some(lost.clone()));
    // A block with only one key would stop mattering once that key is overwritten.
    cluster.write(0, vec![b'e', 1], Some(vec![1]));
    for number in 2..=80 {
        cluster.checkpoint();
        cluster.write(0, vec![b'e', number], Some(vec![number]));
    }
    cluster.checkpoint();
    cluster.flip_a_bit_in(&lost);

    cluster.changes[0].begun_kinds.push(b'e');
    for number in 0..=80 {
        assert!(cluster.load_newest().is_err(), "it loads after {number} pieces");
        let key = vec![b'e', number];
        if let Some(value) = cluster.state[0].0.get(&key).cloned() {
            cluster.write(0, key, Some(value));
        }
        cluster.write(0, vec![b'e', 80 - number / 2], (number % 3 == 0).then(|| vec![number; 2]));
        cluster.changes[0].whole_kinds.extend((number == 80).then_some(b'e'));
        cluster.checkpoint();
        cluster.compact_what_is_readable();
    }
    assert_eq!(cluster.load_newest().unwrap(), cluster.state);
}
