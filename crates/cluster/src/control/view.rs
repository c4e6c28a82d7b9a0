//! Who the workers are, what each one owns, and where the standbys are.

use std::collections::BTreeSet;
use std::ops::Range;

use epochwright_engine::{PartitionId, Placement, Secret, WorkerIndex};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::encoding::is_default;

/// Views count from 1.
pub type ViewNumber = u64;

/// One run of one worker process.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct Member {
    #[serde(rename = "_0")]
    pub name: String,
    /// Random, and new at every start, so that a restarted worker needs a new view.
    #[serde(rename = "_1")]
    pub incarnation: u64,
    /// Where peers and gateways reach it, as `host:port`.
    #[serde(rename = "_2")]
    pub address: String,
    /// The machine that it runs on, if that is not the host in its address.
    #[serde(rename = "_3")]
    pub machine: Option<String>,
    /// The [`version_hash`](crate::version_hash) of the application that it runs.
    #[serde(rename = "_4")]
    pub version: u64,
    /// The machines of one zone may fail together.
    #[serde(rename = "_5")]
    pub zone: Option<String>,
}

impl Member {
    /// Workers on one machine share a hub and a clock, and are expected to fail together.
    pub fn machine(&self) -> &str {
        let host = || self.address.rsplit_once(':').map_or(&self.address[..], |(host, _)| host);
        self.machine.as_deref().unwrap_or_else(host)
    }

    /// The greater it is, the less likely the two are to fail together.
    pub(crate) fn distance_from(&self, other: &Self) -> impl Ord + Copy + use<> {
        (self.zone != other.zone, self.machine() != other.machine(), self != other)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub number: ViewNumber,
    /// By [`WorkerIndex`]. The first one appends the cuts. Only the view of a
    /// [restored checkpoint](crate::RestorePoint) has none.
    pub members: Vec<Member>,
    pub placement: Placement,
    /// Chosen with the first view, and the same in every later one. It also distinguishes this
    /// cluster's log and store from another cluster's.
    pub secret: Secret,
    /// By partition, the member that should keep a standby of it. It is empty if there is only one member.
    #[serde(default)]
    pub standbys: Vec<WorkerIndex>,
    /// It evicts workers for a fault of their machine or network, or ones that died before any call ran. So no input is suspected.
    #[serde(default)]
    pub follows_outage: bool,
    /// By member, the number of its machine's [team](super::placement). It is empty if there are no teams.
    #[serde(default, skip_serializing_if = "is_default")]
    pub teams: Vec<u16>,
    /// The same as `standbys`, for each partition's third copy. It is empty if there are no teams.
    #[serde(default, skip_serializing_if = "is_default")]
    pub second_standbys: Vec<WorkerIndex>,
    /// By partition, the owners with which it begins, as if a [handover](crate::Handover) had followed at once. It is empty
    /// if every member owns what it stores, and in all views but the record's own.
    #[serde(default, skip_serializing_if = "is_default")]
    pub first_owners: Vec<WorkerIndex>,
}

impl View {
    pub fn without_standbys(
        number: ViewNumber,
        members: Vec<Member>,
        placement: Placement,
        secret: Secret,
    ) -> Self {
        let (standbys, follows_outage, teams, second_standbys, first_owners) = Default::default();
        Self {
            number,
            members,
            placement,
            secret,
            standbys,
            follows_outage,
            teams,
            second_standbys,
            first_owners,
        }
    }

    /// The version of the application that all its members run.
    pub fn version(&self) -> u64 {
        self.members.first().map_or(0, |member| member.version)
    }

    /// Tells this view from another log's view with the same number, even in a restored cluster.
    pub(crate) fn fingerprint(&self) -> u64 {
        let incarnations = Vec::from_iter(self.members.iter().map(|member| member.incarnation));
        let named = (self.number, self.secret, incarnations);
        xxh3_64(&postcard::to_stdvec(&named).expect("a vector takes any write"))
    }

    pub(crate) fn has_one_version(&self) -> bool {
        self.members.iter().all(|member| member.version == self.version())
    }

    /// Whether this view has a member that is not in `members`.
    pub(crate) fn adds_to(&self, members: &[Member]) -> bool {
        self.members.iter().any(|member| !members.contains(member))
    }

    /// How many machines its members run on.
    pub fn machines(&self) -> u16 {
        BTreeSet::from_iter(self.members.iter().map(Member::machine)).len() as u16
    }

    pub fn owner_of(&self, partition: PartitionId) -> Option<&Member> {
        self.members.get(usize::from(*self.placement.owners.get(partition as usize)?))
    }

    pub fn standby_of(&self, partition: PartitionId) -> Option<&Member> {
        self.members.get(usize::from(*self.standbys.get(partition as usize)?))
    }

    /// The partitions of which this member should keep standbys.
    pub fn standbys_of(&self, member: &Member) -> impl Iterator<Item = PartitionId> + use<'_> {
        let index = self.index_of(member);
        self.partitions().filter(move |id| self.holders(*id).skip(1).any(|it| Some(it) == index))
    }

    /// The members that should have a copy of a partition: its owner, and then its standbys.
    pub fn holders(&self, partition: PartitionId) -> impl Iterator<Item = WorkerIndex> + use<> {
        let [owner, first, second] =
            [&self.placement.owners, &self.standbys, &self.second_standbys]
                .map(|list| list.get(partition as usize).copied());
        let second = second.filter(|it| ![owner, first].contains(&Some(*it)));
        [owner, first.filter(|it| Some(*it) != owner), second].into_iter().flatten()
    }

    pub fn partitions(&self) -> Range<PartitionId> {
        0..self.placement.owners.len() as PartitionId
    }

    /// Whether the same workers own the same partitions in both.
    pub fn has_owners_of(&self, other: &Self) -> bool {
        self.partitions().all(|id| self.owner_of(id) == other.owner_of(id))
    }

    pub fn index_of(&self, member: &Member) -> Option<WorkerIndex> {
        self.members.iter().position(|m| m == member).map(|index| index as WorkerIndex)
    }
}
