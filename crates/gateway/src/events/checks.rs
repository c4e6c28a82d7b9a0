//! Lets a topic's readers share the questions with which they check on it each second.
//!
//! Those of hundreds of readers would queue at the log until they time out. A reader only takes the
//! answer to a question that began after its own wish to ask, so that is as fresh as its own would be.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use epochwright_log::{LogError, Offset};

#[derive(Default)]
pub(super) struct ChecksByTopic(parking_lot::Mutex<BTreeMap<String, Arc<Checks>>>);

impl ChecksByTopic {
    pub(super) fn of(&self, topic: &str) -> Arc<Checks> {
        let mut all = self.0.lock();
        all.retain(|_, checks| Arc::strong_count(checks) > 1);
        all.entry(topic.into()).or_default().clone()
    }
}

#[derive(Default)]
pub(super) struct Checks {
    pub(super) incarnation: Question<Option<u64>>,
    pub(super) bounds: Question<Vec<Range<Offset>>>,
}

#[derive(Default)]
pub(super) struct Question<T> {
    begun: AtomicU64,
    /// The last answer, and how often the question had begun before.
    last: tokio::sync::Mutex<Option<(u64, Result<T, LogError>)>>,
}

impl<T: Clone> Question<T> {
    pub(super) async fn ask(
        &self,
        question: impl Future<Output = Result<T, LogError>>,
    ) -> Result<T, LogError> {
        let earlier = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if let Some((_, answer)) = last.as_ref().filter(|(number, _)| *number >= earlier) {
            return answer.clone();
        }
        let number = self.begun.fetch_add(1, SeqCst);
        last.insert((number, question.await)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn all_who_wait_share_the_next_answer_and_none_takes_an_older_one() {
        let (shared, asked) = (Question::default(), AtomicU64::new(0));
        let question = async || {
            tokio::task::yield_now().await;
            Ok(asked.fetch_add(1, SeqCst))
        };
        let answers = futures::future::try_join_all((0..4).map(|_| shared.ask(question()))).await;
        assert_eq!(answers, Ok(vec![0, 1, 1, 1]));
        assert_eq!(shared.ask(question()).await, Ok(2));
    }
}
