//! Lets a gateway send each read to the owner of its entity. Any other worker would do, but slower.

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
        let function = self.catalog.find(call.entity.as_bytes(), call.function.as_bytes());
        let hash = self.catalog.entity(function, call.key.as_bytes()).hash();
        self.placement.owners[self.placement.partition_of(hash) as usize]
    }
}
