//! Keeps each entity's events in one partition, although an operator may add partitions.
//!
//! Kafka orders nothing across partitions. So a topic records how many it had at its first event, and
//! workers never write to any that came later.
//!
//! Kafka has no place for a client's notes on a topic. The count is kept as billionths in
//! `min.cleanable.dirty.ratio`, which Kafka ignores unless it compacts the topic.

use super::KafkaTopics;
use crate::LogError;
use crate::kafka::deletion::text;
use crate::kafka::topics::prepare_events;

const COUNT: &str = "min.cleanable.dirty.ratio";

pub(in crate::kafka) fn topic_setting(count: u16) -> (&'static str, String) {
    (COUNT, format!("{count}e-9"))
}

/// Any ratio that is meant as one is too large for a count.
fn parse(ratio: &str) -> Option<u16> {
    let count = (ratio.parse::<f64>().ok()? * 1e9).round() as u64;
    count.try_into().ok().filter(|count| *count > 0)
}

impl KafkaTopics {
    /// How many partitions take events. It creates the topic if it is new, and refuses one that could
    /// lose an event.
    pub(super) async fn partitions_in_use(&self, name: &str) -> Result<u16, LogError> {
        let existing = prepare_events(&self.admin, name).await?;
        self.lift_limits(name).await?;
        let config = self.config(name).await?;
        match text(&config, COUNT).and_then(parse) {
            Some(count) if count <= existing => Ok(count),
            Some(count) => Err(LogError::unavailable(format!(
                "{name} has {existing} partitions, but its {COUNT} says that {count} are in use"
            ))),
            None => self.alter(name, &config, &[topic_setting(existing)]).await.map(|()| existing),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_count_is_read_as_one() {
        assert!((1..=u16::MAX).all(|count| parse(&topic_setting(count).1) == Some(count)));
        assert_eq!(parse("1.2E-8"), Some(12), "as Kafka gives it back");
        assert_eq!(["0.5", "0.001", "0", ""].map(parse), [None; 4]);
    }
}
