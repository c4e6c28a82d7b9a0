//! Notice of a change of view that is not urgent, so that it can be prepared.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::View;

/// The view that a coordinator would like next.
///
/// It is only advice, and no answer depends on it. The last one in the control log stands, until
/// the next view comes or nobody repeats it. So an intent needs no withdrawal, and a reader that
/// starts behind a trim soon learns of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub view: View,
    /// Every member of `view` has preloaded what it gains, so worker 0 may append it.
    pub ready: bool,
}

impl Intent {
    /// What a worker calls it by, when it says that it has prepared.
    pub fn fingerprint(&self) -> u64 {
        xxh3_64(&postcard::to_stdvec(&self.view).expect("a vector takes any write"))
    }
}
