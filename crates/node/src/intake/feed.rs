//! The `feed` subcommand, which makes a call of each message of a Kafka topic.
//!
//! A message's request ID holds the ID that Kafka gave the topic, its partition and its offset: see `offsets`.
//! The cursor file only saves work: it is behind every message that is neither committed nor written down as refused.

use std::path::PathBuf;
use std::sync::Arc;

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
    /// Read a compacted topic, although messages that Kafka drops before they are read never run
    #[arg(long)]
    allow_compacted: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[cfg(not(feature = "kafka"))]
pub(crate) fn run(_: Args, _: Arc<dyn Application>) -> anyhow::Result<()> {
    anyhow::bail!(crate::relay::kafka::NOT_BUILT)
}

/// Runs until the process is ended, which is safe at any moment.
#[cfg(feature = "kafka")]
pub(crate) fn run(args: Args, application: Arc<dyn Application>) -> anyhow::Result<()> {
    use std::io::{BufWriter, Write};

    use anyhow::Context;
    use epochwright_log::{KafkaCursor, KafkaFollower};

    use super::sender::{Record, Refusal, Sender};
    use crate::relay::cursor_file::CursorFile;
    use crate::tuning::TUNING;

    let Args { from, mut mapping, cursor_file, refused, allow_compacted, cluster } = args;
    mapping.find_parameters(&*application)?;
    let mapping = Arc::new(mapping);
    let file = CursorFile::lock(&cursor_file)?;
    let saved = file.load()?.map(|text| serde_json::from_str::<(String, KafkaCursor)>(&text));
    let saved = saved
        .transpose()
        .with_context(|| format!("{} is no feed's cursor", cursor_file.display()))?;
    let (name, mut cursor) =
        saved.unwrap_or_else(|| (mapping.name.clone(), KafkaCursor::default()));
    anyhow::ensure!(name == mapping.name, "{} belongs to the feed `{name}`", cursor_file.display());
    let mut follower = KafkaFollower::new(&from, cursor.clone(), allow_compacted)?;
    let path = refused.unwrap_or_else(|| cursor_file.with_added_extension("refused.ndjson"));
    let unwritable = || format!("cannot write to {}", path.display());
    let refusals =
        std::fs::File::options().append(true).create(true).open(&path).with_context(unwritable)?;
    epochwright_disk::sync_name(&path).with_context(unwritable)?;
    let mut refusals = BufWriter::new(refusals);

    super::runtime()?.block_on(async {
        let client = cluster.client_once_running().await?;
        let job = format!("{}feed:{name}", client.id_prefix());
        let mut sent = cursor.clone();
        let own_mapping = Arc::clone(&mapping);
        let runtime = tokio::runtime::Handle::current();
        let mut sender = Sender::start(client.clone(), mapping.function.is_some(), move |out| loop {
            let messages = follower.read(TUNING.intake.chunk_records, TUNING.intake.chunk_bytes)?;
            let records = messages.into_iter().map(|it| record(it, &mapping, &client, &job));
            let mut records = runtime.block_on(futures::future::try_join_all(records))?;
            if *follower.cursor() != sent {
                sent = follower.cursor().clone();
                let call = Err(super::bad_record("it is no message"));
                records.push(Record { origin: Item::Cursor(sent.clone()), bytes: 0, call });
            }
            if out.blocking_send(Ok(records)).is_err() {
                return Ok(());
            }
        });
        sender.stop_for_sound_records(move |item| {
            let Item::Message(message) = item else { return false };
            draft(message, &own_mapping).is_ok_and(|it| fits(&it, &*application))
        });
        tracing::info!(%from, "feeding");
        let mut ticks = tokio::time::interval(TUNING.intake.save_interval);
        let (mut has_moved, mut refused) = (false, 0u64);
        loop {
            tokio::select! {
                next = sender.next() => {
                    let (item, verdict) = next?.context("the topic's reader has stopped")?;
                    has_moved = true;
                    let message = match item {
                        Item::Message(message) => message,
                        Item::Cursor(next) => {
                            cursor = next;
                            continue;
                        }
                    };
                    if let Err(Refusal { problem, .. }) = verdict {
                        let [key, value] = [&message.key, &message.value].map(|it| it.as_deref().map(String::from_utf8_lossy));
                        let line = serde_json::json!({
                            "partition": message.partition, "offset": message.offset, "key": key,
                            "value": value, "code": problem.code, "message": problem.message,
                        });
                        // One write, so that the buffer never parts a line.
                        refusals.write_all(format!("{line}\n").as_bytes()).with_context(unwritable)?;
                        refused += 1;
                    }
                }
                _ = ticks.tick(), if has_moved => {
                    if refused > 0 {
                        refusals.flush().and_then(|()| refusals.get_ref().sync_data()).with_context(unwritable)?;
                        tracing::warn!(refused, file = %path.display(), "messages were refused");
                    }
                    file.save(&serde_json::to_string(&(&name, &cursor))?)?;
                    tracing::debug!("saved the cursor");
                    (has_moved, refused) = (false, 0);
                    ticks.reset();
                }
            }
        }
    })
}

/// What passes through the sender, which keeps its order.
#[cfg(feature = "kafka")]
enum Item {
    Message(epochwright_log::KafkaMessage),
    /// The place behind all earlier items. It also moves past offsets that hold no message.
    Cursor(epochwright_log::KafkaCursor),
}

#[cfg(feature = "kafka")]
async fn record(
    message: epochwright_log::KafkaMessage,
    mapping: &Mapping,
    client: &epochwright_client::Client,
    job: &str,
) -> anyhow::Result<super::sender::Record<Item>> {
    let epochwright_log::KafkaMessage { key, value, .. } = &message;
    let bytes = value.as_ref().map_or(0, |it| it.len()) + key.as_ref().map_or(0, Vec::len);
    let draft = draft(&message, mapping);
    let place = match &draft {
        Ok(draft) if draft.id.is_none() => super::offsets::identify(client, job, &message).await?,
        _ => String::new(),
    };
    let call = draft.and_then(|draft| {
        let lane = key.as_deref().map_or_else(|| draft.lane(), xxhash_rust::xxh3::xxh3_64);
        Ok((lane, draft.into_call(job, |_| place)?))
    });
    Ok(super::sender::Record { origin: Item::Message(message), bytes, call })
}

#[cfg(feature = "kafka")]
fn draft(
    message: &epochwright_log::KafkaMessage,
    mapping: &Mapping,
) -> Result<super::Draft, epochwright_client::Problem> {
    let value = message.value.as_deref().ok_or_else(|| super::bad_record("it has no value"))?;
    let key = message.key.as_deref().and_then(|it| str::from_utf8(it).ok());
    // A binary key, such as a small integer's four bytes, may happen to be UTF-8.
    mapping.read_json(value, key.filter(|it| !it.contains(char::is_control)))
}

/// Whether a gateway of this version would take its function and its arguments.
#[cfg(feature = "kafka")]
fn fits(draft: &super::Draft, application: &dyn Application) -> bool {
    let mut functions = application.functions().iter().zip(0..);
    let found = functions
        .find(|(it, _)| !it.internal && it.entity == draft.entity && it.name == draft.function);
    found.is_some_and(|(_, index)| {
        let arguments = draft.arguments.get().as_bytes();
        let (function, patience) =
            (epochwright_engine::FunctionId(index), epochwright_engine::Patience::Full);
        application.check_arguments_in_time(function, arguments, patience) == Some(Ok(()))
    })
}

#[cfg(all(test, feature = "kafka"))]
mod tests {
    use epochwright_engine::{Function, FunctionId, Invocation, Json, Patience, Scope, Stop};

    use super::*;
    use crate::intake::{Draft, canonical};

    /// Only its check for gateways rejects anything.
    struct Guarded([Function; 1]);

    impl Application for Guarded {
        fn version(&self) -> &str {
            "test"
        }

        fn functions(&self) -> &[Function] {
            &self.0
        }

        fn check_arguments(&self, _: FunctionId, _: &[u8]) -> Result<(), String> {
            Ok(())
        }

        fn check_arguments_in_time(
            &self,
            _: FunctionId,
            arguments: &[u8],
            _: Patience,
        ) -> Option<Result<(), String>> {
            Some(if arguments == b"{}" { Ok(()) } else { Err("it is huge".into()) })
        }

        fn invoke(&self, _: Invocation<'_>, _: &mut dyn Scope) -> Result<Json, Stop> {
            unreachable!("a feeder runs no functions")
        }
    }

    #[test]
    fn arguments_fit_only_if_a_gateway_would_take_them() {
        let function = Function { entity: "e".into(), name: "f".into(), internal: false };
        let application = Guarded([function]);
        let takes = |json: &str| {
            let [entity, key, function] = ["e", "k", "f"].map(String::from);
            let arguments = canonical(json.as_bytes()).unwrap();
            fits(&Draft { entity, key, function, arguments, id: None, flaw: None }, &application)
        };
        assert_eq!(["{}", r#"{"amount":"1e99999"}"#].map(takes), [true, false]);
    }
}
