//! The usual run, with an application that is not deterministic.
//!
//! Some invocations abort or not, depending on the view in which they run. The checker knows the view of
//! each cut, but a recovery is always in a later one. So running such an epoch again fails the run.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use epochwright_cluster::ViewNumber;
use epochwright_engine::testing::RandomApplication;
use epochwright_engine::{Application, Function, FunctionId, Invocation, Json, Scope, Stop};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::world::World;
use crate::{Run, pieces};

/// Runs one seed. `trace` prints what happens.
pub fn fickle(seed: u64, trace: bool) -> Run {
    let configure = |world: &mut World| {
        world.config.fickle_one_in = [3, 100, 500][world.below(3)];
        world.config.settings.first_recorded_epoch = 0;
    };
    crate::simulate(seed, trace, configure, pieces::play)
}

/// One process's copy of the run's application.
pub(crate) struct Fickle {
    inner: Arc<RandomApplication>,
    one_in: u64,
    view: AtomicU64,
}

impl Fickle {
    pub(crate) fn new(world: &World) -> Arc<Self> {
        let (inner, one_in) = (world.application.clone(), world.config.fickle_one_in);
        Arc::new(Self { inner, one_in, view: 0.into() })
    }

    pub(crate) fn enter(&self, view: ViewNumber) {
        self.view.store(view, Relaxed);
    }
}

impl Application for Fickle {
    fn version(&self) -> &str {
        self.inner.version()
    }

    fn functions(&self) -> &[Function] {
        self.inner.functions()
    }

    fn check_arguments(&self, function: FunctionId, arguments: &[u8]) -> Result<(), String> {
        self.inner.check_arguments(function, arguments)
    }

    fn transaction_bytes(&self) -> usize {
        self.inner.transaction_bytes()
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let hash = xxh3_64_with_seed(invocation.arguments, xxh3_64(invocation.key.as_bytes()));
        if hash.is_multiple_of(self.one_in)
            && xxh3_64_with_seed(&hash.to_le_bytes(), self.view.load(Relaxed)).is_multiple_of(2)
        {
            return Err(Stop::abort("fickle", "not in this view"));
        }
        self.inner.invoke(invocation, scope)
    }
}
