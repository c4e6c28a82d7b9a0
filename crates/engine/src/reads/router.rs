//! Lets a gateway send each read or call towards the owner of its root. Any other worker would do, but slower.

use crate::run::Catalog;
use crate::{Application, Call, Placement, Secret, WorkerIndex};

pub struct Router {
    catalog: Catalog,
    placement: Placement,
}

impl Router {
    pub fn new(application: &dyn Application, secret: Secret, placement: Placement) -> Self {
        let mut catalog = Catalog::new(application);
        catalog.secret = secret;
        Self { catalog, placement }
    }

    pub fn owner(&self, call: &Call<'_>) -> WorkerIndex {
        let hash = self.catalog.root_of(call).hash();
        self.placement.owners[self.placement.partition_of(hash) as usize]
    }
}
