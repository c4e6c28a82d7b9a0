//! A call that holds its ID. The ID's partition keeps it from one epoch to the next.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::model::transaction::{DeferralHistory, Order};
use crate::model::waiter::{Fingerprint, Waiter};

/// A call that has claimed its ID and has no final reply yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Admitted {
    pub(crate) claim: IdClaim,
    /// The ID, and then the encoded [`Call`](crate::Call). For a timer, which has no ID, an encoded
    /// [`DueTimer`](crate::model::timer::DueTimer).
    #[serde(with = "serde_bytes")]
    pub(crate) bytes: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IdClaim {
    pub(crate) order: Order,
    pub(crate) id_length: u32,
    pub(crate) fingerprint: Fingerprint,
    /// Not part of the state: a gateway that gets no answer asks again.
    #[serde(skip)]
    pub(crate) waiters: SmallVec<[Waiter; 1]>,
    #[serde(skip)]
    pub(crate) history: DeferralHistory,
}

impl IdClaim {
    pub(crate) fn of_timer(order: Order, history: DeferralHistory) -> Self {
        let (id_length, fingerprint, waiters) = Default::default();
        Self { order, id_length, fingerprint, waiters, history }
    }
}
