//! The parts of the engine that an epoch's phases borrow.

use super::loans::Lent;
use super::policy::Policy;
use crate::run::Runner;
use crate::state::State;
use crate::step::Tally;
use crate::step::directions::Directions;
use crate::step::post::Post;

/// What a phase works with during one step.
pub(crate) struct Context<'a> {
    pub(crate) state: &'a mut State,
    pub(crate) runner: &'a mut Runner,
    pub(crate) post: &'a mut Post,
    pub(crate) policy: &'a mut Policy,
    pub(crate) lent: &'a mut Lent,
    pub(crate) directions: &'a Directions,
    pub(crate) tally: &'a mut Tally,
}
