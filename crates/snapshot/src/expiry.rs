//! Removes replies whose request IDs have expired from the store. The marks of those IDs go in the same way.
//!
//! Replies that expire have their own stack, and so after their first merge they have their own
//! objects. Each segment records when its replies expire, and a manifest drops the segment once all
//! of them have. So if IDs have about the same lifetime, whole objects are deleted without being
//! read.
//!
//! A merge omits expired replies. A segment is rewritten only for that purpose if a few replies
//! would otherwise keep many expired ones for a long time.
//!
//! The time used is always that of a checkpoint whose cut was accepted, so no later epoch has an
//! earlier time.

use epochwright_engine::expiry::{Second, first_valid_second, has_passed};
use epochwright_engine::kind;
use serde::{Deserialize, Serialize};

use crate::manifest::Manifest;
use crate::segment::Segment;

/// When a segment's replies expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Expiry {
    first: Second,
    /// A quarter of their bytes have expired after this second.
    quarter: Second,
    pub last: Second,
}

impl Expiry {
    /// Takes each reply's expiry second and size.
    pub(crate) fn of(mut replies: Vec<(Second, usize)>) -> Option<Self> {
        replies.sort_unstable();
        let mut left = replies.iter().map(|(_, bytes)| bytes).sum::<usize>() / 4;
        let quarter = replies.iter().find(|(_, bytes)| {
            left = left.saturating_sub(*bytes);
            left == 0
        });
        Some(Self { first: replies.first()?.0, quarter: quarter?.0, last: replies.last()?.0 })
    }

    pub(crate) fn spans(self, second: Second) -> bool {
        (self.first..=self.last).contains(&second)
    }

    /// Whether a few long-lived replies keep many expired ones. This is never true of replies that
    /// expire at an even rate.
    pub(crate) fn is_worth_rewriting(self, time: u64) -> bool {
        let now = first_valid_second(time);
        has_passed(self.quarter, time)
            && u64::from(self.last).saturating_sub(now) > 4 * now.saturating_sub(self.first.into())
    }
}

impl Manifest {
    /// Drops the segments in which every reply has expired, except those that a merge is reading.
    pub(crate) fn drop_expired(&mut self, time: u64, is_input: impl Fn(&Segment) -> bool) {
        let mut has_dropped = false;
        for (_, stack) in self.partitions.values_mut().flatten().filter(|it| kind::expires(*it.0)) {
            for at in (0..stack.len()).rev() {
                let segment = stack[at];
                // The next segment changes too, if it becomes the first of their run.
                if segment.expiry.is_some_and(|expiry| has_passed(expiry.last, time))
                    && !stack[at..]
                        .iter()
                        .take_while(|it| **it == segment || it.continues)
                        .any(&is_input)
                {
                    stack.remove(at);
                    stack
                        .get_mut(at)
                        .into_iter()
                        .for_each(|next| next.continues &= segment.continues);
                    has_dropped = true;
                }
            }
        }
        if has_dropped {
            self.forget_unused_objects();
        }
    }
}
