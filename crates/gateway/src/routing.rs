//! Divides an append among the [`Readers`] on its calls' machines, so that epochs need no step to take the calls
//! there. It is only a hint: a call that any other reader takes runs too, in an epoch that takes that step.

use epochwright_cluster::{Member, Readers, View};
use epochwright_engine::{Action, Application, Request, Router, WorkerIndex};

pub(crate) struct Routing {
    router: Router,
    readers: Readers,
    members: Vec<Member>,
}

impl Routing {
    pub(crate) fn of(view: &View, shards: u16, application: &dyn Application) -> Option<Self> {
        (!view.members.is_empty()).then(|| Self {
            router: Router::new(application, view.secret, view.placement.clone()),
            readers: Readers::of(view, shards),
            members: view.members.clone(),
        })
    }

    /// If some machine has no reader, nearly every epoch takes that step anyway.
    pub(crate) fn may_divide(&self) -> bool {
        self.readers.are_on_every_machine()
    }

    /// The reader for one request of a divided append that is made in the name of the shard `own`.
    pub(crate) fn reader(&self, request: &Request, own: u16) -> u16 {
        self.root(request).map_or(own, |root| {
            let near = self.readers.near(root);
            near[usize::from(own) % near.len()]
        })
    }

    /// The reader that takes a whole append in the shard `own`, if this is its first call.
    pub(crate) fn taker(&self, request: &Request, own: u16) -> Option<u16> {
        self.root(request).map(|root| self.readers.taker(own, Some(root)))
    }

    pub(crate) fn member(&self, reader: u16) -> &Member {
        &self.members[usize::from(self.readers.worker(reader))]
    }

    fn root(&self, request: &Request) -> Option<WorkerIndex> {
        let Action::Run(call) = &request.action else { return None };
        Some(self.router.owner(call))
    }
}
