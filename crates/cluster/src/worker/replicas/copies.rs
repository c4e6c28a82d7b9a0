//! Gets new standbys from the peers that hold them, and replaces those that cannot catch up.
//!
//! A peer's copy is at a recent epoch, and knows what the store lacks. So it needs neither the store, nor a new
//! checkpoint, nor old writes. A replica goes on collecting writes while its copy is on the way, and keeps any
//! contents that it has until then.
//!
//! A worker asks one peer at a time, and an owner last. It [loads](super::loads) a partition from the store only
//! once every holder has declined or failed. Even then it asks again now and then, since the store may be down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{Epoch, PartitionId};

use super::replica::{Replica, Role};
use super::{Replicas, discard};
use crate::tuning::TUNING;
use crate::worker::{Context, Effect};
use crate::{CopyRequest, Member, PeerCopy, Transfer};

/// The partitions of one request. It names a rate, which should follow the epochs.
const MOST_ASKED: usize = 16;

#[derive(Default)]
pub(super) struct Copies {
    count: u64,
    /// The incarnation that the transfer with that number comes from, until it ends.
    source: Option<u64>,
    /// Its partitions that have yet to arrive.
    expected: BTreeSet<PartitionId>,
    /// A peer may be ahead in the control log. Its copies then wait here for their cuts.
    arrived: BTreeMap<PartitionId, PeerCopy>,
    /// The incarnations whose transfers have failed, and until when they are not asked.
    avoided: BTreeMap<u64, Duration>,
}

/// How the search for one partition's copy stands.
#[derive(Default)]
pub(super) struct Search {
    /// The incarnations that it has asked in this round.
    asked: Vec<u64>,
    rounds: u32,
    resumes_at: Duration,
    /// The last round has found none.
    has_failed: bool,
    /// The replica's reach, and since when that has been behind the last cut.
    stalled: Option<(Epoch, Duration)>,
}

impl Search {
    /// A feed that does not work makes every copy fall behind, so even a success is followed by a pause.
    fn end_round(&mut self, now: Duration, has_failed: bool) {
        let pause = TUNING.copies.source_patience.saturating_mul(1 << self.rounds.min(16));
        let resumes_at = now + pause.min(TUNING.copies.max_pause);
        *self = Self { rounds: self.rounds + 1, resumes_at, has_failed, ..Self::default() };
    }
}

impl Copies {
    pub(super) fn awaits(&self, id: PartitionId) -> bool {
        self.expected.contains(&id) || self.arrived.contains_key(&id)
    }
}

impl Replicas {
    /// Whether workers may copy from each other. They may not while epochs could be replayed, or while
    /// another version's data has to be checked.
    pub(super) fn may_copy(&self, cx: &Context) -> bool {
        cx.history.view().is_some_and(|view| view.version() == cx.application())
            && cx.history.checkpoint().is_some()
            && cx.is_clusters_version()
            && cx.can_redo_all()
            && !(self.may_have_diverged || cx.may_have_diverged())
    }

    /// Gives the epoch after which a replica needs its owner's feed. The old outputs would be a burst for every
    /// owner, and a peer's copy has them.
    pub(super) fn fed_after(&self, cx: &Context) -> impl Fn(&Replica) -> Epoch + use<> {
        let may_copy = self.all.values().any(Replica::is_absent) && self.may_copy(cx);
        move |replica| {
            let expects_copy = may_copy && replica.is_absent() && !replica.search.has_failed;
            if expects_copy { replica.wanted_reach.max(replica.reach) } else { replica.reach }
        }
    }

    /// The absent replicas that no peer is expected to give. There are none while peers are first asked for others,
    /// so that a load has many, and the two do not add up their rates.
    pub(super) fn left_to_the_store(&self, cx: &Context) -> Vec<PartitionId> {
        let mut expected = self.copies.expected.iter().filter_map(|id| self.all.get(id));
        if expected.any(|it| it.is_absent() && !it.search.has_failed) {
            return Vec::new();
        }
        let absent = self.all.iter().filter(|(id, it)| it.is_absent() && !self.copies.awaits(**id));
        let may_copy = std::cell::LazyCell::new(|| self.may_copy(cx));
        let left =
            absent.filter(|(id, it)| it.search.has_failed || !can_take(cx, **id, it) || !*may_copy);
        left.map(|(id, _)| *id).collect()
    }

    pub(super) fn copy_from_peers(&mut self, cx: &mut Context) {
        self.install_copies(cx);
        let (now, last) = (cx.now.elapsed, cx.history.last_epoch());
        let mut due = Vec::new();
        for (id, replica) in &mut self.all {
            // A checkpoint has passed while it waited for a copy that did not come.
            if replica.is_absent() && replica.at < cx.history.base() && !self.copies.awaits(*id) {
                replica.start_over(&cx.history);
            }
            let (reach, search) = (replica.reach, &mut replica.search);
            let since = search.stalled.filter(|it| it.0 == reach).map_or(now, |it| it.1);
            search.stalled = (reach < last).then_some((reach, since));
            let is_lacking = !replica.is_held() || now - since >= TUNING.copies.patience;
            if is_lacking
                && now >= replica.search.resumes_at
                && can_take(cx, *id, replica)
                && !self.copies.awaits(*id)
            {
                due.push((replica.search.has_failed, replica.role, *id));
            }
        }
        let is_free = self.copies.source.is_none() && self.allowance.loads;
        if !due.is_empty() && is_free && cx.history.is_running() && self.may_copy(cx) {
            due.sort();
            self.ask(cx, &due);
        }
    }

    /// Asks the best source of the most urgent partition, for as many as it is the best source of.
    fn ask(&mut self, cx: &mut Context, due: &[(bool, Role, PartitionId)]) {
        let now = cx.now.elapsed;
        self.copies.avoided.retain(|_, until| *until > now);
        let (mut first, mut partitions) = (None, Vec::new());
        for &(_, role, id) in due {
            let replica = self.all.get_mut(&id).expect("it is due");
            let (is_behind, search) = (replica.reach < replica.wanted_reach, &mut replica.search);
            let is_open = |it: &&Member| {
                !search.asked.contains(&it.incarnation)
                    && !self.copies.avoided.contains_key(&it.incarnation)
            };
            let Some(source) = sources(cx, id).into_iter().find(is_open) else {
                // The store's checkpoint needs older writes than the feeds were asked for.
                if !search.has_failed && is_behind {
                    self.sweep.subscribe_again();
                }
                search.end_round(now, true);
                continue;
            };
            if *first.get_or_insert((role, source)) == (role, source)
                && partitions.len() < MOST_ASKED
            {
                search.asked.push(source.incarnation);
                partitions.push(id);
            }
        }
        let Some((role, source)) = first else { return };
        self.copies.count += 1;
        self.copies.source = Some(source.incarnation);
        self.copies.expected = partitions.iter().copied().collect();
        let (least, home) = (cx.history.last_epoch(), cx.history.home());
        let transfer = Transfer {
            number: self.copies.count,
            source: source.clone(),
            request: CopyRequest { partitions, least, rate: rate(cx, role, source) as u32 },
            secret: home.secret,
            partitions: home.placement.owners.len(),
            disk: cx.disk.clone(),
        };
        cx.effects.push_back(Effect::Copy(transfer));
    }

    pub(crate) fn copied(&mut self, cx: &mut Context, copy: PeerCopy) {
        let id = copy.standby.id();
        if copy.transfer == self.copies.count && self.copies.expected.remove(&id) {
            self.copies.arrived.insert(id, copy);
            self.sweep.wake_by(cx.now.elapsed);
        } else {
            discard(cx, [*copy.standby]);
        }
    }

    pub(crate) fn transfer_ended(&mut self, cx: &Context, number: u64, has_failed: bool) {
        if let Some(source) = self.copies.source.take_if(|_| number == self.copies.count) {
            self.copies.expected.clear();
            let until = cx.now.elapsed + TUNING.copies.max_pause;
            self.copies.avoided.extend(has_failed.then_some((source, until)));
            self.sweep.wake_by(cx.now.elapsed);
        }
    }

    fn install_copies(&mut self, cx: &mut Context) {
        let (last, mut unwanted) = (cx.history.last_epoch(), Vec::new());
        for (id, copy) in self.copies.arrived.extract_if(.., |_, copy| copy.epoch <= last) {
            let PeerCopy { epoch, standby, .. } = copy;
            // The cuts and the writes before the replica's epoch may be gone.
            let is_useful = |it: &&mut Replica| {
                can_take(cx, id, it) && epoch >= it.at && (!it.is_held() || epoch > it.reach)
            };
            match self.all.get_mut(&id).filter(is_useful) {
                Some(replica) => {
                    unwanted.extend(replica.replace(standby, epoch, cx));
                    replica.search.end_round(cx.now.elapsed, false);
                    self.sweep.wake_by(cx.now.elapsed);
                }
                None => unwanted.push(*standby),
            }
        }
        discard(cx, unwanted);
        self.cancel_unwanted_load(cx);
    }

    /// A transfer outlives its view, if the next one needs any of the same partitions.
    pub(super) fn cancel_unwanted_copies(&mut self, cx: &mut Context) {
        let Copies { source, expected, arrived, .. } = &self.copies;
        if source.is_none() && arrived.is_empty() {
            return;
        }
        let is_allowed = self.allowance.loads && self.may_copy(cx);
        let is_wanted = |id: &PartitionId| {
            is_allowed && self.all.get(id).is_some_and(|it| can_take(cx, *id, it))
        };
        let is_over = source.is_some() && !expected.is_empty() && !expected.iter().any(is_wanted);
        let unwanted = Vec::from_iter(self.copies.arrived.extract_if(.., |id, _| !is_wanted(id)));
        discard(cx, unwanted.into_iter().map(|(_, copy)| *copy.standby));
        if is_over {
            for id in std::mem::take(&mut self.copies.expected) {
                self.all.entry(id).and_modify(|replica| replica.search.asked.clear());
            }
            self.copies.source = None;
            cx.effects.push_back(Effect::CancelCopies);
        }
    }
}

/// A copy may have passed a checkpoint, whose changes this worker then could not store.
fn can_take(cx: &Context, id: PartitionId, replica: &Replica) -> bool {
    replica.role != Role::Owner && cx.keeper.partitions().binary_search(&id).is_err()
}

/// The workers of a machine share its network, and all may be copying at once.
fn rate(cx: &Context, role: Role, source: &Member) -> f64 {
    let (history, tuning) = (&cx.history, &TUNING.copies);
    let in_steps = |side: &Member| {
        let members = history.view().into_iter().flat_map(|view| &view.members);
        members.filter(|it| it.machine() == side.machine()).count()
    };
    let sharers = in_steps(source).max(in_steps(&cx.identity.member));
    let epoch = history.last_cut().map_or(Duration::ZERO, |cut| cut.pace.took());
    let spare =
        tuning.epoch_bytes / (epoch.min(tuning.longest_epoch) * sharers as u32).as_secs_f64();
    spare.min(tuning.rate(role.is_planned()))
}

/// The other holders of a partition. Those that no epoch waits for come first, and then those nearby.
fn sources(cx: &Context, id: PartitionId) -> Vec<&Member> {
    let (me, home) = (&cx.identity.member, cx.history.home());
    let view = cx.history.view().expect("it has a home view");
    let holders = home.holders(id).map(|it| &home.members[usize::from(it)]);
    let mut holders = Vec::from_iter(holders.filter(|it| *it != me));
    holders.sort_by_key(|it| {
        (view.owner_of(id) == Some(it), view.members.contains(it), it.distance_from(me))
    });
    holders
}
