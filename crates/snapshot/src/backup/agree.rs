//! Makes all runs of one restore agree on the restored epoch.
//!
//! Each run reads its own clock. If one stored manifests of a later epoch than another gave the log, the
//! workers would take the log for out of date, and refuse to start. A lock could outlive its holder, and
//! not every store has conditional writes. So the runs vote, in rounds, with empty objects that stay:
//!
//! 1. A run *proposes* its epoch, and lists the store.
//! 2. If the round has no other proposal, it marks its own as *sole*, and lists again. So at most one epoch
//!    of a round is marked. If there is still no other, that epoch is agreed.
//! 3. Otherwise it lists again, and takes the marked epoch into the next round, or else the highest.
//!
//! An epoch that is agreed was marked before any rival appeared, so every later round has only that one.

use std::collections::BTreeSet;

use epochwright_engine::Epoch;

use crate::{Error, ObjectStore};

/// What the names of all votes begin with.
pub(super) const VOTE: &str = "restore-epoch-";

/// Returns the same epoch to all callers, which is one that some caller has `wanted`.
pub(super) async fn agree(store: &dyn ObjectStore, wanted: Epoch) -> Result<Epoch, Error> {
    let (mut round, mut epoch) = (0, wanted);
    loop {
        let [proposed, sole] =
            ["proposed", "sole"].map(|it| Votes { store, prefix: format!("{VOTE}{round}-{it}-") });
        proposed.add(epoch).await?;
        if proposed.all_are(epoch).await? {
            sole.add(epoch).await?;
            if proposed.all_are(epoch).await? {
                return Ok(epoch);
            }
        }
        epoch = match sole.list().await?.first() {
            Some(&marked) => marked,
            None => proposed.list().await?.into_iter().fold(epoch, Epoch::max),
        };
        round += 1;
    }
}

/// The votes of one kind in one round.
struct Votes<'a> {
    store: &'a dyn ObjectStore,
    prefix: String,
}

impl Votes<'_> {
    async fn add(&self, epoch: Epoch) -> Result<(), Error> {
        self.store.put(&format!("{}{epoch}", self.prefix), Default::default()).await
    }

    async fn list(&self) -> Result<BTreeSet<Epoch>, Error> {
        let listed = self.store.list().await?;
        Ok(listed
            .iter()
            .filter_map(|it| it.name.strip_prefix(&self.prefix)?.parse().ok())
            .collect())
    }

    async fn all_are(&self, epoch: Epoch) -> Result<bool, Error> {
        Ok(self.list().await?.iter().all(|it| *it == epoch))
    }
}
