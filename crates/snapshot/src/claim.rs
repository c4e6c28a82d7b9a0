//! Ties a store to one log.
//!
//! Objects are named by view and epoch, which every log counts from 1. With another log, a worker
//! would load a stranger's state, overwrite it, and clean it away. So one object holds the cluster's
//! secret, in hexadecimal. That also keeps the snapshots usable without the log, since the secret
//! decides which partition holds a key.

use epochwright_engine::Secret;

use crate::{Error, Part, Snapshots};

const OBJECT: &str = "cluster";

impl Snapshots {
    /// Marks the store as this cluster's, unless it is another's. Only a log without a cut may do
    /// so. Two clusters that claim an empty store at once may both succeed.
    pub async fn claim(&self, ours: Secret) -> Result<(), Error> {
        match self.check_claim(ours).await {
            Err(Error::Missing { .. }) => {
                self.store.put(OBJECT, format!("{:032x}", ours.reveal()).into()).await
            }
            checked => checked,
        }
    }

    /// Must succeed before anything is loaded, stored or deleted.
    pub async fn check_claim(&self, ours: Secret) -> Result<(), Error> {
        let bytes = self.store.get(OBJECT, Part::Last(64)).await?;
        let text = str::from_utf8(&bytes).ok().filter(|text| text.len() == 32);
        let theirs = text.and_then(|text| u128::from_str_radix(text, 16).ok()).map(Secret::new);
        match theirs.ok_or_else(|| Error::corrupt(OBJECT, "it is not 32 hexadecimal digits"))? {
            theirs if theirs == ours => Ok(()),
            theirs => Err(Error::Foreign { ours, theirs }),
        }
    }
}
