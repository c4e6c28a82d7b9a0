//! Chooses the peers that each worker pings. No list grows faster than the square root of the
//! view's size.

use crate::{Member, Routes, View};

/// A spare pings all members of a view up to this size, and about this many of a larger one, so
/// that its pings stay few.
const SPARE_SAMPLE: usize = 24;
/// How many members on other machines ping each member, besides its neighbours. An eviction
/// needs two probers.
const REMOTE_PROBERS: usize = 2;

/// A member probes its neighbours in the exchange. Those may all be on its own machine and die with
/// it, so each member also has probers on other machines.
pub(crate) fn to_watch<'a>(view: &'a View, me: &'a Member) -> Vec<&'a Member> {
    let members = &view.members;
    let Some(index) = view.index_of(me) else { return sample(members, me).collect() };
    let neighbours = Routes::of(view, index).neighbours().into_iter().map(usize::from);
    let has_zones = members.iter().any(|it| it.zone != me.zone);
    let distant = (0..members.len()).filter(|&other| {
        members[other].machine() != me.machine()
            && remote_probers(members, other, has_zones).any(|it| it == me)
    });
    neighbours.chain(distant).map(|other| &members[other]).collect()
}

/// The probers of a member, evenly spaced around the view. They are in other zones, or else on other machines.
/// They are in different zones if there are enough, since one zone's reports alone are weak evidence.
fn remote_probers(
    members: &[Member],
    place: usize,
    has_zones: bool,
) -> impl Iterator<Item = &Member> {
    let member = &members[place];
    let mut previous: Option<&Member> = None;
    (1..=REMOTE_PROBERS).filter_map(move |nth| {
        let first = place + members.len() * nth / (REMOTE_PROBERS + 1);
        let onwards = (first..first + members.len()).map(|other| &members[other % members.len()]);
        let is_remote = |other: &&Member| other.machine() != member.machine();
        let is_far =
            |other: &&Member| (!has_zones || other.zone != member.zone) && is_remote(other);
        let mut far = onwards.clone().filter(is_far);
        let taken = previous.filter(|_| has_zones);
        previous = (taken.and_then(|taken| far.clone().find(|other| other.zone != taken.zone)))
            .or_else(|| far.next())
            .or_else(|| onwards.clone().find(is_remote));
        previous
    })
}

/// The members that a spare must reach before it is admitted. They include its predecessor, so that
/// after a full restart some spare sees that each member has died.
pub(crate) fn sample<'a>(
    members: &'a [Member],
    spare: &'a Member,
) -> impl Iterator<Item = &'a Member> {
    let stride = members.len().div_ceil(SPARE_SAMPLE).max(1) as u64;
    (0..).zip(members).filter_map(move |(place, member)| {
        let is_drawn = place % stride == spare.incarnation % stride;
        (is_drawn || member.name == spare.name || member.address == spare.address).then_some(member)
    })
}

#[cfg(test)]
mod tests {
    use epochwright_engine::Secret;

    use std::time::Duration;

    use super::*;
    use crate::{Liveness, next_view};

    fn worker(number: u64, on_each_machine: u64) -> Member {
        let address = format!("machine-{}:{number}", number / on_each_machine);
        Member { name: number.to_string(), incarnation: number, address, ..Member::default() }
    }

    #[test]
    fn every_member_has_a_prober_on_another_machine() {
        for (workers, on_each) in [(4, 2), (17, 16), (96, 8), (96, 48), (1000, 1), (1000, 10)] {
            let view = next_view(
                None,
                (0..workers).map(|n| worker(n, on_each)).collect(),
                1024,
                Secret::PUBLIC,
            );
            let mut unwatched = Vec::from_iter(view.members.iter().map(|_| true));
            for prober in &view.members {
                let watched = to_watch(&view, prober);
                assert!(watched.len() < 100);
                for member in watched.iter().filter(|member| member.machine() != prober.machine()) {
                    unwatched[member.incarnation as usize] = false;
                }
            }
            assert!(!unwatched.contains(&true), "{workers} workers, {on_each} on each machine");
        }
    }

    #[test]
    fn a_spare_watches_a_sample_and_its_predecessor() {
        let view = next_view(None, (0..1000).map(|n| worker(n, 1)).collect(), 1024, Secret::PUBLIC);
        let successor = Member { incarnation: 4242, ..worker(17, 1) };
        let watched = to_watch(&view, &successor);
        assert!((SPARE_SAMPLE - 1..=SPARE_SAMPLE + 1).contains(&watched.len()));
        assert!(watched.contains(&&worker(17, 1)));
    }

    #[test]
    fn a_member_watches_a_former_peer_until_that_answers() {
        let before =
            next_view(None, (0..100).map(|n| worker(n, 1)).collect(), 1024, Secret::PUBLIC);
        let after = next_view(Some(&before), before.members[..60].to_vec(), 1024, Secret::PUBLIC);
        let me = worker(0, 1);
        let mut liveness = Liveness::new(me.clone());
        liveness.set_view(Duration::ZERO, &before);
        liveness.tick(Duration::ZERO, Default::default());
        liveness.set_view(Duration::ZERO, &after);
        let has_only_peers =
            |it: &Liveness| it.watched().all(|peer| to_watch(&after, &me).contains(&peer));
        assert!(!has_only_peers(&liveness));
        (0..60).for_each(|peer| liveness.peer_answered(peer, Duration::ZERO));
        assert!(has_only_peers(&liveness));
    }

    #[test]
    fn an_evicted_worker_goes_on_watching_the_member_that_it_lost() {
        let before =
            next_view(None, (0..100).map(|n| worker(n, 1)).collect(), 1024, Secret::PUBLIC);
        let (me, lost) = (worker(99, 1), worker(98, 1));
        let after = next_view(Some(&before), before.members[..99].to_vec(), 1024, Secret::PUBLIC);
        assert!(!to_watch(&after, &me).contains(&&lost));

        let mut liveness = Liveness::new(me.clone());
        liveness.set_view(Duration::ZERO, &before);
        for now in (1..=100).map(|tick| Duration::from_millis(10) * tick) {
            liveness.tick(now, Default::default());
            for peer in 0..lost.incarnation {
                liveness.peer_answered(peer, Duration::ZERO);
            }
        }
        liveness.set_view(Duration::from_secs(1), &after);
        assert!(liveness.watched().any(|member| *member == lost));
        assert_eq!(liveness.watched().count(), to_watch(&after, &me).len() + 1);
    }
}
