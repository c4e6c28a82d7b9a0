//! The `forward` subcommand, which publishes a topic's events to any Kafka.
//!
//! It sends whatever it has read as one batch, and repeats that until Kafka has confirmed all of it. So the
//! first copies of one entity's events are in order.

use epochwright_log::KafkaAddress;

use super::Reading;

#[derive(clap::Args)]
#[command(
    after_help = "Example: forward tickets kafka://a:9092,b:9092/sold --cursor-file tickets.cursor"
)]
pub(crate) struct Args {
    #[command(flatten)]
    reading: Reading,
    /// Where to publish them: kafka://HOST:PORT,.../TOPIC[?security=FILE]
    to: KafkaAddress,
}

#[cfg(not(feature = "kafka"))]
pub(crate) const NOT_BUILT: &str = "this program was built without the feature `kafka`; add it to the features of `epochwright` \
         in Cargo.toml";

#[cfg(not(feature = "kafka"))]
pub(crate) fn run(_: Args) -> anyhow::Result<()> {
    anyhow::bail!(NOT_BUILT)
}

#[cfg(feature = "kafka")]
pub(crate) fn run(Args { reading, to }: Args) -> anyhow::Result<()> {
    use std::time::Instant;

    use crate::tuning::TUNING;

    let mut kafka = epochwright_log::KafkaForwarder::new(&to)?;
    let metrics = super::Metrics::new("epochwright_forward");
    super::run(&reading, &to.to_string(), &metrics, async |mut events, accepted| {
        while let Some(first) = events.recv().await {
            metrics.waiting_since(Some(Instant::now()));
            let (mut batch, mut bytes, mut cursor) = (Vec::new(), 0, String::new());
            for event in std::iter::once(first).chain(std::iter::from_fn(|| events.try_recv().ok()))
            {
                let value = super::body(&reading.topic, &event);
                bytes += value.len();
                batch.push((format!("{}/{}", event.entity, event.key), value));
                cursor = event.cursor;
                if bytes >= TUNING.webhook.batch_bytes {
                    break;
                }
            }
            let mut pause = super::Backoff::default();
            while let Err(error) = kafka.send(&batch).await {
                pause.after(&metrics, &error).await;
            }
            metrics.delivered.inc_by(batch.len() as u64);
            metrics.waiting_since(None);
            accepted.send_replace(cursor);
        }
    })
}
