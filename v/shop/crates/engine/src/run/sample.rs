//! A sample of an epoch's visits, from which an operator can see which entities are hot.

use crate::Application;
use crate::model::key::EntityKey;
use crate::run::Catalog;

/// The entity of some visits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    pub(crate) key: EntityKey,
    pub visits: usize,
}

impl Sample {
    /// A prime, so that the sample does not fall in step with the visits of a transaction.
    pub const ONE_IN: usize = 31;

    /// How many to take of each entity's visits. Its work does not grow with their number.
    pub(crate) fn among<T>(
        visits: impl Iterator<Item = (T, usize)>,
        seed: u64,
    ) -> impl Iterator<Item = (T, usize)> {
        let mut passed = seed as usize % Self::ONE_IN;
        visits.filter_map(move |(entity, count)| {
            passed += count;
            (passed >= Self::ONE_IN).then(|| {
                let taken = passed / Self::ONE_IN;
                passed %= Self::ONE_IN;
                (entity, taken)
            })
        })
    }

    /// Its type and its key.
    pub fn entity<'a>(&'a self, application: &'a dyn Application) -> (&'a str, &'a str) {
        (Catalog::type_name(application, self.key.tag()).unwrap_or_default(), self.key.name())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_visit_is_taken_for_exactly_one_seed() {
        let (visits, mut taken) = ([1, 1, 50_000, 0, 30, 1, 62], [0; 7]);
        for seed in 0..Sample::ONE_IN as u64 {
            let sample = Sample::among(visits.into_iter().enumerate(), seed);
            sample.for_each(|(entity, count)| taken[entity] += count);
        }
        assert_eq!(taken, visits);
    }
}
