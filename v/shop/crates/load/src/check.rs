//! The promises that can be checked without a model of the application.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::send::{Answer, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Violation {
    /// A call got no final reply before the timeout.
    Unanswered,
    /// A call was malformed or not allowed, so the run did not test what it was meant to.
    Rejected,
    /// One ID got two different replies.
    ReplyChanged,
    /// Two calls have the same position.
    SharedPosition,
    /// A request has a lower position than one that was answered before it was sent.
    OutOfOrder,
}

/// For each kind of violation, how often it occurred and its first example.
#[derive(Debug, Default, Serialize)]
pub struct Violations(pub(crate) BTreeMap<Violation, Occurrences>);

#[derive(Debug, Serialize)]
pub(crate) struct Occurrences {
    pub(crate) count: u64,
    pub(crate) example: String,
}

impl Violations {
    /// Whether the check passed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, kind: Violation, example: impl FnOnce() -> String) {
        self.0.entry(kind).or_insert_with(|| Occurrences { count: 0, example: example() }).count +=
            1;
    }
}

pub(crate) fn history(history: &[Record], id: impl Fn(u64) -> String, found: &mut Violations) {
    // A read comes after the call whose position it has, and is not ordered with equal reads.
    let mut order = Vec::new();
    for record in history {
        let describe = |cause: &str| format!("{}: {cause}", id(record.index));
        match &record.answer {
            Answer::Final { position, .. } => order.push(((position, record.is_read), record)),
            Answer::Rejected(cause) => found.add(Violation::Rejected, || describe(cause)),
            Answer::Unanswered(cause) => found.add(Violation::Unanswered, || describe(cause)),
        }
        if record.duplicate_differs {
            found.add(Violation::ReplyChanged, || describe("its duplicate got another reply"));
        }
    }
    order.sort_unstable_by_key(|(place, _)| *place);

    // Of all the requests that are later in the order, the one that was answered first.
    let mut first_answered: Option<&Record> = None;
    for equal in order.chunk_by(|a, b| a.0 == b.0).rev() {
        if let [((_, false), a), (_, b), ..] = equal {
            found.add(Violation::SharedPosition, || format!("{} and {}", id(a.index), id(b.index)));
        }
        let records = equal.iter().map(|(_, record)| *record);
        for record in records.clone() {
            if let Some(later) = first_answered.filter(|later| later.answered < record.sent) {
                found.add(Violation::OutOfOrder, || {
                    format!("{} was sent after the reply to {}", id(record.index), id(later.index))
                });
            }
        }
        first_answered = records.chain(first_answered).min_by_key(|record| record.answered);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::Violation::*;
    use super::*;

    const CALL: bool = false;
    const READ: bool = true;

    /// Each request is its kind, its position, and the seconds at which it was sent and answered.
    fn check(requests: &[(bool, i64, u64, u64)]) -> Vec<Violation> {
        let records = requests.iter().map(|&(is_read, position, sent, answered)| Record {
            index: 0,
            name: 0,
            is_read,
            due: Duration::ZERO,
            sent: Duration::from_secs(sent),
            answered: Duration::from_secs(answered),
            answer: Answer::Final {
                position: [1, position].into(),
                hash: 0,
                abort: None,
                result: None,
            },
            duplicate_differs: false,
        });
        let mut found = Violations::default();
        history(&Vec::from_iter(records), |_| String::new(), &mut found);
        found.0.into_keys().collect()
    }

    #[test]
    fn concurrent_requests_may_have_any_order_and_reads_may_share_a_position() {
        assert_eq!(
            check(&[(CALL, 2, 0, 5), (CALL, 1, 4, 6), (READ, 2, 7, 8), (READ, 2, 9, 10)]),
            []
        );
    }

    #[test]
    fn each_broken_promise_is_found() {
        assert_eq!(check(&[(CALL, 1, 0, 5), (CALL, 1, 0, 5)]), [SharedPosition]);
        assert_eq!(check(&[(CALL, 3, 0, 1), (CALL, 2, 0, 9), (CALL, 1, 2, 3)]), [OutOfOrder]);
        assert_eq!(check(&[(CALL, 2, 0, 1), (READ, 1, 2, 3)]), [OutOfOrder]);
        assert_eq!(check(&[(READ, 2, 0, 1), (READ, 1, 2, 3)]), [OutOfOrder]);
        assert_eq!(check(&[(READ, 1, 0, 1), (CALL, 1, 2, 3)]), [OutOfOrder]);
    }
}
