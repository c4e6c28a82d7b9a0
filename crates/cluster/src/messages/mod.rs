//! What workers and gateways send each other, apart from the logs and the steps.

pub(crate) mod copy;
pub(crate) mod feed;
pub(crate) mod handshake;
pub(crate) mod preview;
pub(crate) mod read_batch;
pub(crate) mod timing;
pub(crate) mod trace;
pub(crate) mod worker_frame;
pub(crate) mod worker_stats;

use xxhash_rust::xxh3::xxh3_64;

fn append_checksum(message: &mut Vec<u8>) {
    message.extend(xxh3_64(message).to_le_bytes());
}

/// What is before the checksum, if that is right.
fn checked(message: &[u8]) -> Option<&[u8]> {
    let (body, sum) = message.split_last_chunk()?;
    (xxh3_64(body).to_le_bytes() == *sum).then_some(body)
}
