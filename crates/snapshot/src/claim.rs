//! Ties a store to one log.
//!
//! Objects are named by view and epoch, which every log counts from 1. With the wrong log, a worker
//! would load another cluster's state, overwrite it, and delete it in clean-up. So one object holds
//! the cluster's secret, in hexadecimal. That also keeps the snapshots usable without the log,
//! because the secret determines which partition holds a key.
//!
//! Not every store has conditional writes. So a cluster first stores a bid under a unique name, and
//! continues only if a listing then shows no other bid. If two clusters bid at once, at least one
//! sees the other.

use epochwright_engine::Secret;

use crate::name::{ObjectName, mirror_of, original_of, without_put_number};
use crate::{Error, Part, Snapshots};

pub(crate) const OBJECT: &str = "cluster";
pub(crate) const BID: &str = "bid-";

/// The object is still ours with this many wrong digits. Another random secret comes that close less
/// than once in 2^80 times.
const MAX_DAMAGED_DIGITS: usize = 4;

impl Snapshots {
    /// Marks the store as this cluster's, unless it belongs to another. Call this only while the
    /// log has no cut. Two clusters that claim an empty store at once may both fail.
    pub async fn claim(&self, ours: Secret) -> Result<(), Error> {
        match self.compare_claim(ours, 0).await.map_err(Error::believed) {
            Err(Error::Missing { .. }) => {}
            checked => return checked,
        }
        let bid = format!("{BID}{ours}");
        self.store.put(&bid, Default::default()).await?;
        let is_another = |name: &String| {
            name.starts_with(BID) && without_put_number(name) != bid
                || ObjectName::parse(original_of(name)).is_some()
        };
        let names = self.store.list().await?.into_iter().map(|object| object.name);
        let Some(object) = names.filter(is_another).min() else {
            return self.write_claim(ours).await;
        };
        // Another worker of this log may have succeeded meanwhile.
        match self.compare_claim(ours, 0).await.map_err(Error::believed) {
            Err(Error::Missing { .. }) => Err(Error::NotEmpty { object }),
            checked => checked,
        }
    }

    pub(crate) async fn write_claim(&self, ours: Secret) -> Result<(), Error> {
        self.store.put(OBJECT, digits(ours).into()).await?;
        self.store.put(&mirror_of(OBJECT), digits(ours).into()).await
    }

    /// Checks that the store belongs to this cluster. This must succeed before anything is loaded,
    /// stored or deleted.
    pub async fn check_claim(&self, ours: Secret) -> Result<(), Error> {
        match self.compare_claim(ours, MAX_DAMAGED_DIGITS).await {
            Err(lost @ (Error::Missing { .. } | Error::Doubted { .. } | Error::Corrupt { .. })) => {
                let mirrored = self.compare(&mirror_of(OBJECT), ours, 0).await;
                mirrored
                    .map_err(|it| if it.is_transient() && !lost.is_transient() { it } else { lost })
            }
            checked => checked,
        }
    }

    pub(crate) async fn compare_claim(&self, ours: Secret, tolerance: usize) -> Result<(), Error> {
        self.compare(OBJECT, ours, tolerance).await
    }

    async fn compare(&self, object: &str, ours: Secret, tolerance: usize) -> Result<(), Error> {
        let (bytes, expected) = (self.store.get(object, Part::Last(64)).await?, digits(ours));
        let wrong = bytes.iter().zip(expected.as_bytes()).filter(|(a, b)| a != b).count();
        if bytes.len() == expected.len() && wrong <= tolerance {
            return Ok(());
        }
        let text = str::from_utf8(&bytes).ok().filter(|text| text.len() == 32);
        let theirs = text.and_then(|text| u128::from_str_radix(text, 16).ok()).map(Secret::new);
        match theirs.ok_or_else(|| Error::corrupt(OBJECT, "it is not 32 hexadecimal digits"))? {
            theirs if theirs == ours => Ok(()),
            theirs => Err(Error::Foreign { ours, theirs }),
        }
    }
}

fn digits(secret: Secret) -> String {
    format!("{:032x}", secret.reveal())
}
