//! Advance notice of a view change that is not urgent, so that workers can prepare for it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::View;

/// The view that a coordinator wants next.
///
/// An intent is only advice, and no answer depends on it. The last one in the control log applies
/// until the next view arrives or nobody repeats it. So an intent never has to be withdrawn, and a
/// reader that starts after a trim soon learns of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub view: View,
    /// Every member of `view` holds what that gives it, so worker 0 may append it.
    pub ready: bool,
}

impl Intent {
    /// Identifies this intent when a worker reports that it is prepared. It covers named fields, and
    /// not the whole view, so releases that know different fields agree on it.
    pub fn fingerprint(&self) -> u64 {
        let View { placement, standbys, second_standbys, .. } = &self.view;
        let named = (self.view.fingerprint(), &placement.owners, standbys, second_standbys);
        xxh3_64(&postcard::to_stdvec(&named).expect("a vector takes any write"))
    }
}
