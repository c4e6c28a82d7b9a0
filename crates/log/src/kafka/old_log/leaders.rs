//! Finds a topic's real leaders, without writing to it.
//!
//! A leader that has been replaced, and does not know it yet, still says where its partition ends. A
//! broker that has missed the topic's creation says that there is none. But a record is acknowledged
//! only once two brokers have it, and both knew its topic and its leader by then. So among all brokers
//! but one, some broker knows that leader or a later one. If all of them name the same leader, it has
//! every record that was acknowledged before they were asked.

use std::ops::Range;

use anyhow::{Context, bail};
use rdkafka::Offset::{Beginning, End};

use crate::Offset;
use crate::kafka::admin::Client;
use crate::kafka::requests::{self, BrokerId, Description};
use crate::tuning::TUNING;

/// The leader of each partition, or nothing if the topic does not exist. This call blocks.
pub(super) fn confirmed(client: &Client, topic: &str) -> anyhow::Result<Vec<BrokerId>> {
    let metadata = client.inner().fetch_metadata(Some(topic), TUNING.kafka.request_timeout)?;
    let brokers = Vec::from_iter(metadata.brokers().iter().map(|broker| broker.id()));
    let descriptions = requests::describe(client, topic, &brokers)?.flatten();
    let Some(agreed) = agreed(descriptions, brokers.len()) else {
        bail!("too few brokers agree on the leaders of {topic}");
    };
    let leaders = agreed.into_iter().flat_map(|Description { leaders, .. }| leaders);
    leaders.collect::<Option<_>>().with_context(|| format!("a partition of {topic} has no leader"))
}

/// The offsets that each partition holds on its real leader. This call blocks.
pub(super) fn bounds(client: &Client, topic: &str) -> anyhow::Result<Vec<Range<Offset>>> {
    let bounds = |(partition, leader)| {
        let ask = |which| requests::offset(client, (topic, partition), which, leader);
        Ok(ask(Beginning)?..ask(End)?)
    };
    (0..).zip(confirmed(client, topic)?).map(bounds).collect()
}

/// The first answer that all `brokers` but one have given, and at least two.
fn agreed<T: PartialEq>(answers: impl Iterator<Item = T>, brokers: usize) -> Option<T> {
    let mut earlier = Vec::new();
    for answer in answers {
        let votes = 1 + earlier.iter().filter(|it| **it == answer).count();
        if votes >= 2 && votes + 1 >= brokers {
            return Some(answer);
        }
        earlier.push(answer);
    }
    None
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_answer_counts_once_all_brokers_but_one_have_given_it() {
        let agreed = |answers: &str, brokers| super::agreed(answers.chars(), brokers);
        assert_eq!([agreed("abb", 3), agreed("bb", 3), agreed("bb", 2)], [Some('b'); 3]);
        assert_eq!([agreed("ab", 3), agreed("a", 2), agreed("a", 1)], [None; 3]);
        assert_eq!([agreed("aaabb", 5), agreed("abbbb", 5)], [None, Some('b')]);
    }
}
