//! The time that the watchdog has charged, until the engine asks for it.

use std::sync::Mutex;
use std::time::Duration;

use epochwright_engine::RequestHash;

/// The engine does not ask after every run or check. So only the latest request's time is kept, or the
/// rest would fall to whichever call next seems slow.
#[derive(Default)]
pub(super) struct Charges {
    latest: Mutex<Option<(RequestHash, Duration)>>,
}

impl Charges {
    pub(super) fn add(&self, request: RequestHash, time: Duration) {
        let earlier = self.take(request);
        *self.latest.lock().expect("no holder panics") = Some((request, earlier + time));
    }

    pub(super) fn take(&self, request: RequestHash) -> Duration {
        let latest = self.latest.lock().expect("no holder panics").take();
        latest.filter(|(of, _)| *of == request).map_or(Duration::ZERO, |(_, time)| time)
    }
}

#[test]
fn a_request_is_charged_once_and_only_for_its_own_time() {
    let (charges, second) = (Charges::default(), Duration::from_secs(1));
    let [slow, frozen] = [1, 2].map(RequestHash);
    charges.add(slow, 20 * second);
    assert_eq!(charges.take(frozen), Duration::ZERO);
    [slow, frozen, frozen].into_iter().for_each(|request| charges.add(request, second));
    assert_eq!([charges.take(frozen), charges.take(frozen)], [2 * second, Duration::ZERO]);
}
