//! If A was answered before B was first sent, A's position is lower.
//!
//! Going up through the positions, it is enough to remember the latest send so far: no request
//! may have been answered before it.

use crate::history::Micros;

pub(super) struct RealTime {
    /// For each part of the run, its latest send and that request's ID.
    latest: Vec<(Micros, u64)>,
    /// The most that two parts' clocks differ. Within a part, the check is exact.
    skew: Micros,
}

impl RealTime {
    pub(super) fn new(parts: usize, skew: Micros) -> Self {
        Self { latest: vec![(0, 0); parts], skew }
    }

    /// Takes the next request. Returns one placed before it but sent after its reply, if any is.
    pub(super) fn next(
        &mut self,
        id: u64,
        part: usize,
        sent: Micros,
        received: Micros,
    ) -> Option<u64> {
        let overtaker = self.latest.iter().enumerate().find_map(|(other, &(sent, id))| {
            let allowance = if other == part { 0 } else { self.skew };
            (received + allowance < sent).then_some(id)
        });
        self.latest[part] = self.latest[part].max((sent, id));
        overtaker
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skew_is_allowed_between_parts_only() {
        let mut order = RealTime::new(2, 50);
        assert_eq!(order.next(1, 0, 1000, 1010), None);
        assert_eq!(order.next(2, 0, 900, 1000), None);
        assert_eq!(order.next(3, 0, 900, 999), Some(1));
        assert_eq!(order.next(4, 1, 900, 950), None);
        assert_eq!(order.next(5, 1, 900, 949), Some(1));
    }
}
