//! Placement is fair, and moves no more than it must.

use epochwright_cluster::{Member, View, next_view};
use proptest::prelude::*;

fn member(number: u8) -> Member {
    let address = format!("host-{}:{number}", number % 3);
    Member { name: format!("worker-{number}"), incarnation: number.into(), address }
}

fn owners(view: &View) -> impl Iterator<Item = &Member> {
    view.placement.owners.iter().map(|owner| &view.members[usize::from(*owner)])
}

fn count(view: &View, member: &Member) -> usize {
    owners(view).filter(|owner| *owner == member).count()
}

proptest! {
    #[test]
    fn any_change_of_members(
        partitions in 1..200_u32,
        memberships in prop::collection::vec(prop::collection::btree_set(0..12_u8, 1..12), 2..6),
    ) {
        let mut before = next_view(None, vec![member(0)], partitions);
        for numbers in memberships {
            let after = next_view(Some(&before), numbers.into_iter().map(member).collect(), 0);
            let (all, workers) = (partitions as usize, after.members.len());
            let counts = after.members.iter().map(|member| count(&after, member));
            prop_assert!(counts.clone().all(|count| count - all / workers <= 1));
            prop_assert_eq!(counts.sum::<usize>(), all);

            let held = || after.members.iter().map(|member| count(&before, member));
            let could_stay = held().map(|held| held.min(all / workers)).sum::<usize>()
                + held().filter(|held| *held > all / workers).count().min(all % workers);
            let stayed = owners(&before).zip(owners(&after)).filter(|(a, b)| a == b).count();
            prop_assert_eq!(stayed, could_stay);

            let mut hosts: Vec<u64> = after.members.iter().map(|m| m.incarnation % 3).collect();
            hosts.dedup();
            prop_assert!((1..hosts.len()).all(|i| !hosts[..i].contains(&hosts[i])));
            let common = |a: &View, b: &View| -> Vec<Member> {
                a.members.iter().filter(|member| b.members.contains(member)).cloned().collect()
            };
            prop_assert_eq!(common(&before, &after), common(&after, &before));
            before = after;
        }
    }
}
