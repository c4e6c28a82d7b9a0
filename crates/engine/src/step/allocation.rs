//! What an owner tells all workers about an entity that [allocates](crate::commit::Allocators).

use serde::{Deserialize, Serialize};

use crate::FunctionId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Allocation {
    /// The hash of its key.
    pub(crate) entity: u64,
    pub(crate) function: FunctionId,
    pub(crate) visits: u32,
    pub(crate) fate: Fate,
}

/// What has become of those visits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// A pass has found that they had assumed wrong answers.
    Conflict,
    /// They have forecasts in this epoch.
    Forecast { answers_differ: bool },
    /// They have asked for forecasts, but the serial lane has the entity, or the function cannot run alone.
    NoForecast,
}
