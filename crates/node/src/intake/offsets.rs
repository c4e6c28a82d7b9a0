//! Gives each Kafka message an identity of its own, although a partition that goes back uses its offsets again.
//!
//! A message first *claims* its offset, with a call that changes nothing and names the message's hash. The cluster
//! accepts one call under an ID, so all feeders agree for ever on which message came first. That one is identified
//! by its offset, as in earlier releases. Any other is identified by its hash too.

use anyhow::ensure;
use epochwright_client::{Call, Client, Outcome};
use epochwright_engine::imports;
use epochwright_log::KafkaMessage;
use serde_json::json;

use super::sender::{is_reused, patiently};

/// What follows the job's name in the message's request ID.
pub(super) async fn identify(
    client: &Client,
    job: &str,
    message: &KafkaMessage,
) -> anyhow::Result<String> {
    let KafkaMessage { topic_id, partition, offset, hash, .. } = *message;
    let claim =
        Call::new(imports::TYPE, &format!("{job}:{hash:016x}"), imports::WRITE, &json!({}))?;
    let claim = claim.with_id(format!("{job}:{topic_id:016x}:{partition}@{offset}"));
    let reply = patiently(|| client.send(claim.clone())).await?;
    let is_taken = is_reused(&reply);
    ensure!(
        is_taken || reply.outcome != Outcome::Rejected,
        "the cluster refuses this feeder; check its token, --gateways and its version: {}",
        reply.error.unwrap_or_default()
    );
    Ok(format!("{:016x}:{partition}:{offset}", if is_taken { topic_id ^ hash } else { topic_id }))
}
