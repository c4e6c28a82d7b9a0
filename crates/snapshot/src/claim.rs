//! Ties a store to one log.
//!
//! Objects are named by view and epoch, which every log counts from 1. With another log, a worker
//! would load a stranger's state, overwrite it, and clean it away.

use crate::{Error, Part, Snapshots};

const OBJECT: &str = "cluster";

impl Snapshots {
    /// Marks the store as `cluster`'s, unless it is another's. It must succeed before anything is
    /// loaded, stored or deleted. Two clusters that claim an empty store at once may both succeed.
    pub async fn claim(&self, cluster: u64) -> Result<(), Error> {
        let ours = format!("{cluster:016x}");
        match self.store.get(OBJECT, Part::Last(64)).await {
            Ok(theirs) if theirs == ours => Ok(()),
            Ok(theirs) => Err(Error::Foreign { ours, theirs: theirs.escape_ascii().to_string() }),
            Err(Error::Missing { .. }) => self.store.put(OBJECT, ours.into()).await,
            Err(error) => Err(error),
        }
    }
}
