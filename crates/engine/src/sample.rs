//! A sample of an epoch's visits, from which an operator can see which entities are hot.

use crate::Function;
use crate::key::EntityKey;
use crate::run::Catalog;

/// The entity of one visit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample(pub(crate) EntityKey);

impl Sample {
    /// A prime, so that the sample does not fall in step with the visits of a transaction.
    pub const ONE_IN: u32 = 31;

    /// Which of so many visits to take.
    pub(crate) fn among(visits: usize, seed: u64) -> impl Iterator<Item = usize> {
        ((seed % u64::from(Self::ONE_IN)) as usize..visits).step_by(Self::ONE_IN as usize)
    }

    /// Its type and its key.
    pub fn entity<'a>(&'a self, functions: &'a [Function]) -> (&'a str, &'a str) {
        let named =
            |function: &&Function| self.0.bytes().starts_with(&Catalog::tag(&function.entity));
        (functions.iter().find(named).map_or("", |function| &function.entity), self.0.name())
    }
}
