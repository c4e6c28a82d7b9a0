//! Remembers the digest of the newest record that each partition has dropped, for readers that had
//! reached it. Without that note their cursors expire.
//!
//! The note must go back with the brokers if they return to an older copy. So it is the metadata of an
//! offset that is committed for a consumer group without members. Kafka deletes it with its topic, or
//! after the brokers' `offsets.retention.minutes`, so it is committed again from time to time.
//!
//! An operator's own `retention.ms` drops records without warning. In such a topic each partition's
//! newest record is noted in advance, since that is where the readers of a quiet partition wait.
//!
//! A broker that restarts may forget a trim, and show its records again. So a note also says whether
//! it is that of a trim. Such a note counts only while the topic and its record are the same.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Bounds, KafkaTopics, requests};
use crate::kafka::ask_until_answered;
use crate::kafka::background_drop::BackgroundDrop;
use crate::kafka::settings::{self, LoggingContext};
use crate::tuning::TUNING;
use crate::{Digest, LogError, Offset, Topics, digest};

/// Where Kafka keeps the groups' offsets. It is made when a group is first asked for.
const GROUPS_TOPIC: &str = "__consumer_offsets";

/// There are several, since a note is stored before its trim, which may then fail, or be left to Kafka.
type Notes = Vec<Note>;

#[derive(Clone, Copy)]
struct Note {
    at: Offset,
    /// That of the record before `at`.
    digest: Digest,
    /// Half of the topic's incarnation, if the records before `at` are to be dropped.
    trimmed_in: Option<u32>,
}

impl Note {
    fn parse(text: &str) -> Option<Note> {
        let mut parts = text.split(':');
        let (at, digest) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some(Note { at, digest, trimmed_in: parts.next().and_then(|it| it.parse().ok()) })
    }

    fn text(&self) -> String {
        let trim = self.trimmed_in.map(|incarnation| format!(":{incarnation}"));
        format!("{}:{}{}", self.at, self.digest, trim.unwrap_or_default())
    }
}

/// When a topic's notes were last renewed, by the cluster's time, and what the topic held then.
pub(super) type Renewal = (Duration, Bounds);

impl KafkaTopics {
    /// The digest of the record before `first`, if it has been noted.
    pub(super) async fn find_dropped(
        &self,
        topic: &str,
        partition: usize,
        first: Offset,
    ) -> Result<Option<Digest>, LogError> {
        let notes = self.with_group(topic, partition, Group::load).await?;
        Ok(notes.into_iter().find(|note| note.at == first).map(|note| note.digest))
    }

    /// Moves each start past the records of any trim that the brokers have forgotten.
    pub(super) async fn skip_forgotten_trims(
        &self,
        topic: &str,
        mut bounds: Bounds,
    ) -> Result<Bounds, LogError> {
        // Kafka cannot make that topic while a broker is down, so it must not be needed in vain.
        if bounds.iter().all(Range::is_empty) || !self.may_have_groups().await {
            return Ok(bounds);
        }
        let partitions = 0..bounds.len() as i32;
        let all = self.with_group(topic, 0, |group| group.load_each(partitions)).await?;
        for (partition, mut notes) in all.into_iter().enumerate() {
            let Range { start, end } = bounds[partition];
            notes.retain(|note| note.trimmed_in.is_some() && start < note.at && note.at <= end);
            notes.sort_by_key(|note| Reverse(note.at));
            for note in notes {
                if self.is_true(note, topic, partition, &bounds).await? {
                    bounds[partition].start = note.at;
                    break;
                }
            }
        }
        Ok(bounds)
    }

    /// Nodes need no right to see the groups' topic, so a refusal is not tried again.
    async fn may_have_groups(&self) -> bool {
        let admin = self.admin.clone();
        let ask = move || {
            let client = admin.client()?;
            let answers = requests::describe(&client, GROUPS_TOPIC, &[requests::ANY_BROKER]);
            match answers.and_then(|mut it| it.next().expect("one broker was asked")) {
                Err(RDKafkaErrorCode::TopicAuthorizationFailed) => Ok(true),
                answer => Ok(admin.note(answer)?.is_some()),
            }
        };
        ask_until_answered(ask).await.unwrap_or(true)
    }

    /// Whether a trim's note is about the records that the partition has now.
    async fn is_true(
        &self,
        note: Note,
        topic: &str,
        partition: usize,
        bounds: &Bounds,
    ) -> Result<bool, LogError> {
        if self.incarnation(topic).await?.map(|it| it as u32) != note.trimmed_in {
            return Ok(false);
        }
        let read = timeout(TUNING.timeout, self.digest_before(topic, partition, note.at, bounds));
        match read.await.map_err(LogError::unavailable).flatten() {
            Ok(digest) => Ok(digest == note.digest),
            Err(LogError::Corrupt(_)) => Ok(false),
            // The trim may have come just now.
            Err(error) => {
                let now = self.bounds(topic).await?;
                now.get(partition).filter(|kept| kept.start >= note.at).map(|_| true).ok_or(error)
            }
        }
    }

    /// Repeats the trims that the brokers have forgotten, so that the bytes go too.
    pub(super) async fn trim_again(&self, topic: &str) -> Result<(), LogError> {
        let shown = self.confirmed_bounds(topic).await?;
        let kept = self.skip_forgotten_trims(topic, shown.clone()).await?;
        for (partition, (kept, shown)) in kept.iter().zip(shown).enumerate() {
            if kept.start > shown.start {
                self.admin.trim(&self.place(topic, partition), kept.start).await?;
            }
        }
        Ok(())
    }

    /// Drops a partition's records before `first`. The last of them stays for as long as its note fails,
    /// unless damage or missing rights rule a note out.
    pub(super) async fn erase(
        &self,
        topic: &str,
        partition: usize,
        first: Offset,
    ) -> Result<(), LogError> {
        let mut noted =
            Err(LogError::unavailable("the last event to drop cannot be read or noted"));
        let insist = async {
            loop {
                noted = self.note_dropped(topic, partition, first, true).await;
                if !matches!(noted, Err(LogError::Unavailable(_))) {
                    break;
                }
                sleep(TUNING.kafka.late).await;
            }
        };
        let _ = timeout(2 * TUNING.timeout, insist).await;
        let place = self.place(topic, partition);
        if let Err(error) = &noted {
            tracing::warn!(topic, %error, "cannot note the last event that is dropped");
            if matches!(error, LogError::Unavailable(_)) {
                return self.admin.trim(&place, first.saturating_sub(1)).await.and(noted);
            }
        }
        self.admin.trim(&place, first).await
    }

    /// Keeps a note for each partition's next reader, whether or not we trim the topic.
    pub(super) async fn renew_notes(
        &self,
        topic: &str,
        is_ours: bool,
        now: Duration,
    ) -> Result<(), LogError> {
        let last = self.renewals.lock().get(topic).cloned();
        let recent = last.filter(|(at, _)| now.abs_diff(*at) < TUNING.kafka.note_renewal);
        if is_ours && recent.is_some() {
            return Ok(());
        }
        let bounds = self.confirmed_bounds(topic).await?;
        for (partition, kept) in bounds.iter().enumerate() {
            let before = recent.as_ref().and_then(|(_, before)| before.get(partition));
            if before.is_some_and(|before| before.end == kept.end) {
                continue;
            } else if !is_ours && !kept.is_empty() {
                let note = timeout(
                    2 * TUNING.timeout,
                    self.note_dropped(topic, partition, kept.end, false),
                );
                note.await.map_err(LogError::unavailable)??;
            } else if kept.start > 0 {
                let first = kept.start;
                self.with_group(topic, partition, move |group| group.renew(first)).await?;
            }
        }
        self.renewals.lock().insert(topic.into(), (recent.map_or(now, |(at, _)| at), bounds));
        Ok(())
    }

    async fn note_dropped(
        &self,
        topic: &str,
        partition: usize,
        first: Offset,
        is_trim: bool,
    ) -> Result<(), LogError> {
        let incarnation = self.incarnation(topic).await?;
        let bounds = self.confirmed_bounds(topic).await?;
        let kept = bounds.get(partition).filter(|kept| kept.start < first && first <= kept.end);
        let Some(start) = kept.map(|kept| kept.start) else { return Ok(()) };
        let digest = self.digest_before(topic, partition, first, &bounds).await?;
        let add = move |group: &Group| {
            let notes = group.load()?;
            let same = notes.iter().find(|note| (note.at, note.digest) == (first, digest));
            let trimmed_in = incarnation.filter(|_| is_trim).map(|it| it as u32);
            let trimmed_in = trimmed_in.or(same.and_then(|note| note.trimmed_in));
            let oldest = notes.len().saturating_sub(TUNING.kafka.max_notes);
            let is_needed =
                |index, at| at == start || (index >= oldest && at > start && at != first);
            let needed = (0..).zip(notes).filter(|(index, note)| is_needed(*index, note.at));
            let mut notes = Notes::from_iter(needed.map(|(_, note)| note));
            notes.push(Note { at: first, digest, trimmed_in });
            group.save(first, &notes)
        };
        self.with_group(topic, partition, add).await
    }

    async fn digest_before(
        &self,
        topic: &str,
        partition: usize,
        first: Offset,
        bounds: &Bounds,
    ) -> Result<Digest, LogError> {
        let mut from = Vec::from_iter(bounds[..partition].iter().map(|kept| kept.end));
        from.push(first - 1);
        let mut batches = self.peek(topic, &from);
        loop {
            let records =
                batches.next().await.ok_or(LogError::unavailable("its reader ended"))??;
            if let Some((_, record)) = records.into_iter().find(|(at, _)| *at == partition) {
                return Ok(digest(&record.bytes));
            }
        }
    }

    async fn with_group<T: Send + 'static>(
        &self,
        topic: &str,
        partition: usize,
        work: impl FnOnce(&Group) -> KafkaResult<T> + Send + 'static,
    ) -> Result<T, LogError> {
        let client = self.group_client().map_err(LogError::unavailable)?;
        let group = Group { client, topic: self.kafka_name(topic), partition: partition as i32 };
        let run = move || work(&group);
        let outcome = spawn_blocking(run).await.map_err(LogError::unavailable)?;
        if outcome.is_err() {
            *self.group.lock() = None;
        }
        outcome.map_err(LogError::unavailable)
    }

    /// Every new reader needs it, so it is shared until it fails.
    fn group_client(&self) -> KafkaResult<GroupClient> {
        let mut shared = self.group.lock();
        if let Some(client) = &*shared {
            return Ok(client.clone());
        }
        let config = settings::group_client(&self.brokers, &format!("{}dropped", self.prefix));
        let consumer = BackgroundDrop::new(config.create_with_context(LoggingContext)?);
        let client = Client { consumer, was_refused: AtomicBool::new(false) };
        Ok(shared.insert(Arc::new(client)).clone())
    }
}

pub(super) type GroupClient = Arc<Client>;

pub(super) struct Client {
    consumer: BackgroundDrop<BaseConsumer<LoggingContext>>,
    was_refused: AtomicBool,
}

impl Client {
    /// Whether it lacks the right to find the group's coordinator. Its requests then only time out,
    /// and the reason comes once, among the errors that queue up until it is polled.
    fn is_refused(&self) -> bool {
        // Without any wait, a poll would end at the first line for the log.
        while let Some(event) = self.consumer.poll(Duration::from_millis(1)) {
            if event.is_err_and(|error| is_refusal(&error)) {
                self.was_refused.store(true, Ordering::SeqCst);
            }
        }
        self.was_refused.load(Ordering::SeqCst)
    }
}

/// The group's entry for one partition. All calls block.
struct Group {
    client: GroupClient,
    topic: String,
    partition: i32,
}

impl Group {
    fn load(&self) -> KafkaResult<Notes> {
        Ok(self.load_each(self.partition..self.partition + 1)?.pop().unwrap_or_default())
    }

    fn load_each(&self, partitions: Range<i32>) -> KafkaResult<Vec<Notes>> {
        let mut wanted = TopicPartitionList::new();
        partitions.for_each(|partition| _ = wanted.add_partition(&self.topic, partition));
        let parse = |text: &str| text.split(' ').filter_map(Note::parse).collect();
        // It still asks, since the right may have been granted by now.
        let wait = if self.client.is_refused() { TUNING.kafka.late } else { TUNING.timeout / 2 };
        let found = self.client.consumer.committed_offsets(wanted, wait).and_then(|found| {
            self.client.was_refused.store(false, Ordering::SeqCst);
            let mut entries = found.elements();
            entries.sort_by_key(|entry| entry.partition());
            entries.iter().map(|entry| entry.error().map(|()| parse(entry.metadata()))).collect()
        });
        // Nodes that have no right to the group must still serve their readers.
        match found {
            Err(error) if is_refusal(&error) || self.client.is_refused() => Ok(vec![]),
            found => found,
        }
    }

    fn renew(&self, first: Offset) -> KafkaResult<()> {
        let notes = self.load()?;
        if notes.is_empty() { Ok(()) } else { self.save(first, &notes) }
    }

    fn save(&self, first: Offset, notes: &Notes) -> KafkaResult<()> {
        let notes = Vec::from_iter(notes.iter().map(Note::text));
        let mut list = TopicPartitionList::new();
        let mut entry = list.add_partition(&self.topic, self.partition);
        entry.set_offset(rdkafka::Offset::Offset(first as i64))?;
        entry.set_metadata(notes.join(" "));
        let outcome = match self.client.is_refused() {
            true => Err(KafkaError::ConsumerCommit(RDKafkaErrorCode::GroupAuthorizationFailed)),
            false => self.client.consumer.commit(&list, CommitMode::Sync),
        };
        match outcome {
            Err(error) if is_refusal(&error) => {
                tracing::warn!(self.topic, %error, "may not note the last event that is dropped");
                Ok(())
            }
            outcome => outcome,
        }
    }
}

fn is_refusal(error: &KafkaError) -> bool {
    error.rdkafka_error_code() == Some(RDKafkaErrorCode::GroupAuthorizationFailed)
}
