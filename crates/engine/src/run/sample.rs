//! A sample of an epoch's visits, from which an operator can see which entities are hot.

use crate::Application;
use crate::model::key::EntityKey;
use crate::run::Catalog;

/// The entity of one visit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample(pub(crate) EntityKey);

impl Sample {
    /// A prime, so that the sample does not fall in step with the visits of a transaction.
    pub const ONE_IN: u32 = 31;

    /// Which of these visits to take.
    pub(crate) fn among<T>(visits: impl Iterator<Item = T>, seed: u64) -> impl Iterator<Item = T> {
        visits.skip((seed % u64::from(Self::ONE_IN)) as usize).step_by(Self::ONE_IN as usize)
    }

    /// Its type and its key.
    pub fn entity<'a>(&'a self, application: &'a dyn Application) -> (&'a str, &'a str) {
        let mut types = application.schema().iter().filter(|declared| declared.is_live());
        let found = types.find(|declared| Catalog::tag(&declared.stored) == self.0.tag());
        (found.map_or("", |declared| &declared.name), self.0.name())
    }
}
