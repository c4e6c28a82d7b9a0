//! A large value that is fetched after its partition was loaded must be the one that was left out.

use epochwright_engine::{Partition, Placement, Secret};
use epochwright_snapshot::{Error, Settings};
use futures::executor::block_on;

use crate::cluster::Cluster;

/// An entity's key, and a field's ID.
const FIELD: &[u8] = b"\x06walletada\x01\0\0\0";

/// Fetches a field from a sound store that has `stored`, for a partition that awaits `awaited`.
fn fetch(stored: &[u8], awaited: &[u8]) -> Result<usize, Error> {
    let mut cluster = Cluster::new(Settings::TINY, Placement::even(1, 1));
    cluster.write(0, [b"f", FIELD].concat(), Some(stored.to_vec()));
    cluster.checkpoint();

    let length = u32::try_from(awaited.len()).unwrap();
    let summary = [&length.to_le_bytes()[..], blake3::hash(awaited).as_bytes()].concat();
    let mut partition = Partition::empty(0, Secret::PUBLIC);
    partition.restore(&[b"h", FIELD].concat(), &summary).unwrap();
    let wanted = partition.absent_values().next().unwrap();
    block_on(cluster.writers[0].fetch_value(&wanted, false)).map(|found| found.len())
}

/// Its block's checksum is right, as it would be if the store gave another version of the field.
#[test]
fn a_large_value_that_does_not_match_its_hash_is_refused() {
    assert_eq!(fetch(&[1; 300], &[1; 300]), Ok(1));
    for other in [&[2; 300][..], &[1; 301]] {
        let error = fetch(other, &[1; 300]).unwrap_err();
        assert!(matches!(error, Error::Corrupt { .. }), "{error}");
        assert!(error.to_string().contains("does not match its hash"), "{error}");
    }
}
