//! The latest requests of which a run was interrupted on this worker.
//!
//! Such a run may have looped on a guess, or may only be slow. The first kind must not pay for an interruption at
//! each of its entities. The second must not find its entities one run at a time.

use std::collections::BTreeMap;

use super::Run;
use crate::RequestHash;
use crate::tuning::TUNING;

/// In two generations.
#[derive(Default)]
pub(super) struct Interruptions([BTreeMap<RequestHash, Interrupted>; 2]);

struct Interrupted {
    times: u32,
    /// The hashes of the first entities that the last such run had come to.
    entities: Vec<u64>,
}

const MAX_ENTITIES: usize = 64;

impl Interruptions {
    #[inline]
    fn of(&self, request: RequestHash) -> Option<&Interrupted> {
        self.0.iter().find_map(|it| it.get(&request))
    }

    #[inline]
    pub(super) fn times(&self, request: RequestHash) -> u32 {
        self.of(request).map_or(0, |it| it.times)
    }

    /// Whether the interrupted run had come to this entity, if there was such a run.
    #[inline]
    pub(super) fn came_to(&self, request: RequestHash, entity: u64) -> Option<bool> {
        self.of(request).map(|it| it.entities.contains(&entity))
    }

    pub(super) fn forget(&mut self, request: RequestHash) {
        self.0.iter_mut().for_each(|it| _ = it.remove(&request));
    }

    pub(super) fn note(&mut self, request: RequestHash, run: &Run) {
        let times = self.times(request) + 1;
        let entities = run.touches.iter().take(MAX_ENTITIES).map(|(key, _)| key.hash()).collect();
        if self.0[0].len() == TUNING.run.max_interrupted {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(request, Interrupted { times, entities });
    }
}
