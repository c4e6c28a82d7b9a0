//! The latest requests of which a run was interrupted on this worker.
//!
//! Such a run may have looped on a guess, or may only be slow. The first kind must not pay for an interruption at
//! each of its entities. The second must not find its entities one run at a time.

use std::collections::BTreeMap;

use crate::RequestHash;
use crate::tuning::TUNING;

/// In two generations.
#[derive(Default)]
pub(super) struct Interruptions([BTreeMap<RequestHash, Interrupted>; 2]);

#[derive(Clone, Copy, Default)]
pub(super) struct Interrupted {
    pub(super) times: u32,
    /// The calls and reads of maps that came before the last interruption.
    pub(super) reach: u32,
}

impl Interruptions {
    #[inline]
    pub(super) fn of(&self, request: RequestHash) -> Interrupted {
        self.0.iter().find_map(|it| it.get(&request)).copied().unwrap_or_default()
    }

    pub(super) fn note(&mut self, request: RequestHash, reach: u32) {
        let times = self.of(request).times + 1;
        if self.0[0].len() == TUNING.run.max_interrupted {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(request, Interrupted { times, reach });
    }
}
