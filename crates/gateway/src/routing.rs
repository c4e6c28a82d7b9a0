//! Divides an append among the shards that are read on its calls' machines, so that epochs need no step to take
//! the calls there. It is only a hint: a call in any other shard runs too, in an epoch that takes that step.

use epochwright_cluster::{View, near_shards};
use epochwright_engine::{Action, Application, Request, Router};

pub(crate) struct Routing {
    router: Router,
    /// By worker. None is empty.
    shards: Vec<Vec<u16>>,
}

impl Routing {
    /// There is none if some machine reads no shard. Nearly every epoch then takes that step anyway.
    pub(crate) fn of(view: &View, shards: u16, application: &dyn Application) -> Option<Self> {
        let shards = (!view.members.is_empty()).then(|| near_shards(view, shards))?;
        let router = Router::new(application, view.secret, view.placement.clone());
        shards.iter().all(|near| !near.is_empty()).then_some(Self { router, shards })
    }

    /// The shard for one request of the append that is made in the name of `own`.
    pub(crate) fn shard(&self, request: &Request, own: u16) -> u16 {
        let Action::Run(call) = &request.action else { return own };
        let near = &self.shards[usize::from(self.router.owner(call))];
        near[usize::from(own) % near.len()]
    }
}
