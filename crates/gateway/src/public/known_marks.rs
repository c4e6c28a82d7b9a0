//! Only gateways check marks, and each knows those of its own version. Another version may have closed a
//! function, and put a secret in its result. So the public is served only while the workers run this one.

use epochwright_cluster::ControlLog;
use hyper::StatusCode;
use tokio::sync::watch;

use crate::outcome::Refusal;

const OTHER_MARKS: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "unavailable",
    "the workers run another version than this gateway; send this again, with the same ID",
);

#[derive(Clone)]
pub(crate) struct KnownMarks {
    pub(crate) control: watch::Receiver<ControlLog>,
    pub(crate) version: u64,
}

impl KnownMarks {
    /// It goes by the view, which a gateway has before it gets any reply from that view's workers.
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        let is_own = self.control.borrow().view().is_none_or(|it| it.version() == self.version);
        if is_own { Ok(()) } else { Err(OTHER_MARKS) }
    }
}
