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
        (Catalog::type_name(application, self.0.tag()).unwrap_or_default(), self.0.name())
    }
}
