//! The `feed` subcommand, which makes a call of each message of a Kafka topic.
//!
//! A message's request ID holds the ID that Kafka gave the topic, its partition and its offset. The cursor
//! file only saves work: it is behind every message that is neither committed nor written down as refused.

use std::path::PathBuf;

use epochwright_engine::Application;
use epochwright_log::KafkaAddress;

use super::Mapping;
use crate::client_commands::Cluster;

#[derive(clap::Args)]
#[command(after_help = "Example: feed kafka://a:9092/top-ups --name top-ups --entity wallet \
                        --function deposit --cursor-file top-ups.cursor")]
pub(crate) struct Args {
    /// The topic: kafka://HOST:PORT,.../TOPIC[?security=FILE]
    from: KafkaAddress,
    #[command(flatten)]
    mapping: Mapping,
    /// Where to keep the place in the topic. If this file is missing, every kept message is read
    #[arg(long, value_name = "FILE")]
    cursor_file: PathBuf,
    /// The file to which refused messages are added [default: the cursor file's name + .refused.ndjson]
    #[arg(long, value_name = "FILE")]
    refused: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

#[cfg(not(feature = "kafka"))]
pub(crate) fn run(_: Args, _: &dyn Application) -> anyhow::Result<()> {
    anyhow::bail!(crate::relay::kafka::NOT_BUILT)
}

/// Runs until the process is ended, which is safe at any moment.
#[cfg(feature = "kafka")]
pub(crate) fn run(args: Args, application: &dyn Application) -> anyhow::Result<()> {
    use std::io::{BufWriter, Write};

    use anyhow::Context;
    use epochwright_log::{KafkaCursor, KafkaFollower};

    use super::sender::Sender;
    use crate::relay::cursor_file::CursorFile;
    use crate::tuning::TUNING;

    let Args { from, mapping, cursor_file, refused, cluster } = args;
    mapping.find_function(application)?;
    let file = CursorFile::lock(&cursor_file)?;
    let saved = file.load()?.map(|text| serde_json::from_str::<(String, KafkaCursor)>(&text));
    let saved = saved
        .transpose()
        .with_context(|| format!("{} is no feed's cursor", cursor_file.display()))?;
    let (name, mut cursor) =
        saved.unwrap_or_else(|| (mapping.name.clone(), KafkaCursor::default()));
    anyhow::ensure!(name == mapping.name, "{} belongs to the feed `{name}`", cursor_file.display());
    let mut follower = KafkaFollower::new(&from, cursor.clone())?;
    let path = refused.unwrap_or_else(|| cursor_file.with_added_extension("refused.ndjson"));
    let unwritable = || format!("cannot write to {}", path.display());
    let refusals =
        std::fs::File::options().append(true).create(true).open(&path).with_context(unwritable)?;
    epochwright_disk::sync_name(&path).with_context(unwritable)?;
    let mut refusals = BufWriter::new(refusals);

    super::runtime()?.block_on(async {
        let client = cluster.client()?;
        let job = format!("{}feed:{name}", client.id_prefix());
        let mut sender = Sender::start(client, move |out| loop {
            let messages = follower.read(TUNING.intake.chunk_records, TUNING.intake.chunk_bytes)?;
            let records = messages.into_iter().map(|message| record(message, &mapping, &job));
            if out.blocking_send(Ok(records.collect())).is_err() {
                return Ok(());
            }
        });
        tracing::info!(%from, "feeding");
        let mut ticks = tokio::time::interval(TUNING.intake.save_interval);
        let (mut messages, mut refused) = (0u64, 0u64);
        loop {
            tokio::select! {
                next = sender.next() => {
                    let (message, verdict) = next?.context("the topic's reader has stopped")?;
                    if let Err(problem) = verdict {
                        let [key, value] = [&message.key, &message.value].map(|it| it.as_deref().map(String::from_utf8_lossy));
                        let line = serde_json::json!({
                            "partition": message.partition, "offset": message.offset, "key": key,
                            "value": value, "code": problem.code, "message": problem.message,
                        });
                        // One write, so that the buffer never parts a line.
                        refusals.write_all(format!("{line}\n").as_bytes()).with_context(unwritable)?;
                        refused += 1;
                    }
                    cursor.pass(&message);
                    messages += 1;
                }
                _ = ticks.tick(), if messages > 0 => {
                    if refused > 0 {
                        refusals.flush().and_then(|()| refusals.get_ref().sync_data()).with_context(unwritable)?;
                        tracing::warn!(refused, file = %path.display(), "messages were refused");
                    }
                    file.save(&serde_json::to_string(&(&name, &cursor))?)?;
                    tracing::debug!(messages, "saved the cursor");
                    (messages, refused) = (0, 0);
                    ticks.reset();
                }
            }
        }
    })
}

#[cfg(feature = "kafka")]
fn record(
    message: epochwright_log::KafkaMessage,
    mapping: &Mapping,
    job: &str,
) -> super::sender::Record<epochwright_log::KafkaMessage> {
    let epochwright_log::KafkaMessage { topic_id, partition, offset, key, value } = &message;
    let value = value.as_deref().ok_or_else(|| super::bad_record("it has no value"));
    let bytes = value.as_ref().map_or(0, |it| it.len()) + key.as_ref().map_or(0, Vec::len);
    let text_key = key.as_deref().and_then(|it| str::from_utf8(it).ok());
    let call = value.and_then(|value| mapping.read_json(value, text_key)).and_then(|draft| {
        let lane = key.as_deref().map_or_else(|| draft.lane(), xxhash_rust::xxh3::xxh3_64);
        Ok((lane, draft.into_call(job, |_| format!("{topic_id:016x}:{partition}:{offset}"))?))
    });
    super::sender::Record { origin: message, bytes, call }
}
