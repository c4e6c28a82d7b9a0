//! Placement that gives workers equal load, when partitions have different weights.
//!
//! Partitions without an owner go, heaviest first, to the worker with the least load. Then the
//! workers that may gain partitions take the lightest ones of each worker that has too many, and
//! after that take them from the worker with the most load. Each of those moves takes
//! the partition that best evens out the two, so few partitions move. Ownerless partitions of about
//! the median weight are interchangeable, so each worker gets adjacent ones, which load in fewer
//! requests.

use epochwright_engine::{Placement, WorkerIndex};

/// No worker gets more than this multiple of the mean number of partitions, because memory use
/// follows that number.
const MAX_COUNT_RATIO: f64 = 1.2;
/// A difference between two workers of less than this fraction of the mean load is not worth a
/// move.
const SLACK: f64 = 0.05;
/// Partitions within this factor of the median weight are interchangeable, so a worker can be
/// given adjacent ones, which load in fewer requests.
const USUAL_WEIGHT_RATIO: f64 = 1.25;

/// Which workers may be given a partition that already has an owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Takers {
    Nobody,
    Newcomers,
    Anyone,
}

#[derive(Clone, Default)]
struct Assignment {
    weight: f64,
    /// Weights and IDs, lightest first.
    partitions: Vec<(f64, usize)>,
}

pub(crate) fn deal(
    holders: &[Option<usize>],
    workers: usize,
    weights: &[f64],
    takers: Takers,
) -> Placement {
    let mut partitions = Vec::from_iter(weights.iter().copied().zip(0..));
    partitions.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut assignments = vec![Assignment::default(); workers];
    for &partition in &partitions {
        holders[partition.1].into_iter().for_each(|holder| assignments[holder].add(partition));
    }
    let everyone = Vec::from_iter(0..workers);
    let mut may_take = everyone.clone();
    may_take.retain(|worker| match takers {
        Takers::Nobody => false,
        Takers::Newcomers => assignments[*worker].partitions.is_empty(),
        Takers::Anyone => true,
    });

    let max_count = (MAX_COUNT_RATIO * holders.len() as f64 / workers as f64) as usize;
    let max_count = max_count.max(holders.len().div_ceil(workers));
    let lightest = |assignments: &[Assignment], among: &[usize]| {
        let with_room =
            among.iter().copied().filter(|w| assignments[*w].partitions.len() < max_count);
        with_room.min_by(|a, b| assignments[*a].weight.total_cmp(&assignments[*b].weight))
    };
    let median = partitions[partitions.len() / 2].0;
    let (mut planned, mut successors, mut usual) = (assignments.clone(), Vec::new(), Vec::new());
    for &orphan in partitions.iter().rev().filter(|(_, id)| holders[*id].is_none()) {
        let successor = lightest(&planned, &everyone).expect("there is room for every partition");
        planned[successor].add(orphan);
        if (median / USUAL_WEIGHT_RATIO..median * USUAL_WEIGHT_RATIO).contains(&orphan.0) {
            successors.push(successor);
            usual.push(orphan);
        } else {
            assignments[successor].add(orphan);
        }
    }
    successors.sort_unstable();
    usual.sort_unstable_by_key(|(_, id)| *id);
    successors
        .into_iter()
        .zip(usual)
        .for_each(|(successor, orphan)| assignments[successor].add(orphan));

    // This comes first, since the owner of a hot partition may fill all the takers' room.
    for giver in 0..workers {
        while assignments[giver].partitions.len() > max_count
            && let Some(taker) = lightest(&assignments, &may_take)
        {
            let partition = assignments[giver].remove(0);
            assignments[taker].add(partition);
        }
    }

    // Every move lowers the sum of the squares of the workers' weights, so the loop ends.
    let slack = SLACK * weights.iter().sum::<f64>() / workers as f64;
    while let Some(taker) = lightest(&assignments, &may_take) {
        let offers = (0..workers).filter_map(|giver| {
            let gap = assignments[giver].weight - assignments[taker].weight;
            Some((gap, giver, assignments[giver].offer(gap, slack)?))
        });
        let Some((_, giver, place)) = offers.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        let partition = assignments[giver].remove(place);
        assignments[taker].add(partition);
    }

    let mut owners = vec![0; holders.len()];
    for (worker, assignment) in assignments.iter().enumerate() {
        assignment.partitions.iter().for_each(|(_, id)| owners[*id] = worker as WorkerIndex);
    }
    Placement { workers: workers as u16, owners }
}

impl Assignment {
    fn add(&mut self, partition: (f64, usize)) {
        self.weight += partition.0;
        self.partitions.insert(self.lighter_than(partition.0), partition);
    }

    fn remove(&mut self, place: usize) -> (f64, usize) {
        self.weight -= self.partitions[place].0;
        self.partitions.remove(place)
    }

    /// The index of the partition to give to a worker with `gap` less weight, if any is worth
    /// moving.
    fn offer(&self, gap: f64, slack: f64) -> Option<usize> {
        let place = self.lighter_than(gap / 2.0).saturating_sub(1);
        self.partitions.get(place).filter(|(weight, _)| weight + slack < gap).map(|_| place)
    }

    fn lighter_than(&self, weight: f64) -> usize {
        self.partitions.partition_point(|(other, _)| *other < weight)
    }
}
