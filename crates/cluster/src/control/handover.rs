//! A change of owners among the members, which leaves the store as it is.
//!
//! A [`View`] record gives each partition to one member, its *keeper*, which stores its snapshots for as
//! long as that view is the *home view*. The keeper is also the partition's owner at first. A handover lets
//! other members own it, and makes the next view: that has only the members that own something, so steps
//! wait for no other. They all stay members of the home view, so its checkpoints and compactions go on.
//!
//! A home view can name its [first owners](View::first_owners). That handover has the home view's own number, so an
//! eviction or a move need not bring the members that stand by into the steps.
//!
//! A handover fences earlier owners as any view does. It is meant for members that have standbys of their
//! new partitions. One that has not asks for a new home view, so no answer depends on a good choice.

use epochwright_engine::{Placement, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::{View, ViewNumber};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// That of the view that it makes.
    pub number: ViewNumber,
    /// By partition, a member of the home view.
    pub owners: Vec<WorkerIndex>,
    /// For operators.
    pub reason: String,
}

impl Handover {
    /// The one with which `home` begins. It makes no view if that has no first owners.
    pub(crate) fn take_first(home: &mut View) -> Self {
        let (number, owners) = (home.number, std::mem::take(&mut home.first_owners));
        Self { number, owners, reason: "the last change of members has kept the owners".into() }
    }

    /// The view that it makes, unless it does not fit `home`.
    ///
    /// Its members are in the order of their teams. So an heir takes its teammate's place, with that one's shards,
    /// and nobody else's change.
    pub(crate) fn view(&self, home: &View) -> Option<View> {
        let mut owning = self.owners.clone();
        let rank = |it: &WorkerIndex| (home.teams.get(usize::from(*it)), *it);
        owning.sort_unstable_by_key(rank);
        owning.dedup();
        let members = owning.iter().map(|it| home.members.get(usize::from(*it)).cloned());
        let members = members.collect::<Option<_>>()?;
        let index = |owner| owning.partition_point(|it| rank(it) < rank(owner)) as WorkerIndex;
        let owners = Vec::from_iter(self.owners.iter().map(index));
        (!owners.is_empty() && owners.len() == home.placement.owners.len()).then(|| {
            let placement = Placement { workers: owning.len() as u16, owners };
            View::without_standbys(self.number, members, placement, home.secret)
        })
    }
}
