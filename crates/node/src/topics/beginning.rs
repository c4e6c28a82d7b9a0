//! Records that a topic began at offset 0, as soon as it has its first events.
//!
//! The [keeper](super::keeper) comes later, and has to take the log's word for where a topic starts. Events
//! that were lost by then would pass for dropped ones.

use epochwright_cluster::{ControlRecord, TopicLedger, TopicRecord};
use epochwright_log::{Log, LogError, Stream, Topics};

/// Whether the topic has never had an event.
pub(crate) async fn is_unused(topics: &dyn Topics, topic: &str) -> bool {
    topics.bounds(topic).await.is_ok_and(|bounds| bounds.iter().all(|kept| kept.end == 0))
}

/// It changes nothing if the topic has a record by now.
pub(crate) async fn record(log: &dyn Log, topic: &str, partitions: usize) -> Result<(), LogError> {
    let Some(incarnation) = log.topics().incarnation(topic).await? else { return Ok(()) };
    let record = TopicRecord::new(incarnation, &vec![0..0; partitions]);
    let request = ControlRecord::TopicChange(TopicLedger::default().change(topic, Some(record)));
    log.append(Stream::Control, request.encode().into()).await.map(drop)
}
