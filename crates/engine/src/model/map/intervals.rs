//! The keys about which a copy of a map knows everything: their values, or that they are absent.

use serde::{Deserialize, Serialize};

use super::Span;
use super::tree::is_below;

/// The keys that are at least `low` and below `high`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Interval {
    pub(super) low: Vec<u8>,
    pub(super) high: Option<Vec<u8>>,
}

/// In order, with a gap between any two.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Intervals(Vec<Interval>);

impl Intervals {
    pub(super) fn everything() -> Self {
        Self(vec![Interval { low: Vec::new(), high: None }])
    }

    pub(super) fn union_of(intervals: impl IntoIterator<Item = Interval>) -> Self {
        let mut all = Vec::from_iter(intervals);
        all.sort_by(|a, b| a.low.cmp(&b.low));
        all.dedup_by(|next, last| {
            let touches = last.high.as_ref().is_none_or(|high| next.low <= *high);
            if touches {
                last.high = last.high.take().zip(next.high.take()).map(|(a, b)| a.max(b));
            }
            touches
        });
        Self(all)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Interval> {
        self.0.iter()
    }

    pub(super) fn contains(&self, key: &[u8]) -> bool {
        self.around(key).is_some()
    }

    /// The interval in which the reading of a span begins.
    pub(super) fn at_start_of(&self, span: &Span) -> Option<&Interval> {
        match (span.is_descending, span.high) {
            (false, _) => self.around(span.low),
            (true, None) => self.0.last().filter(|last| last.high.is_none()),
            (true, Some(high)) => {
                let before = self.0[..self.0.partition_point(|it| *it.low < *high)].last();
                before.filter(|it| it.high.as_deref().is_none_or(|end| high <= end))
            }
        }
    }

    fn around(&self, key: &[u8]) -> Option<&Interval> {
        let before = self.0[..self.0.partition_point(|it| !is_below(key, &it.low))].last();
        before.filter(|it| it.high.as_deref().is_none_or(|end| key < end))
    }
}
