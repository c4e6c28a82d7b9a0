//! Reads a topic, and goes on from its cursor at another gateway when a connection breaks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Method, Response, StatusCode};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::gateways::{Attempts, Gateways};
use crate::tuning::TUNING;
use crate::{Error, Event, Outcome, Reply};

/// What a topic holds after a cursor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// How many events, repeats included.
    pub events: u64,
    /// The cursor before the first of them. Unlike a reader without a cursor, one that starts there is
    /// told if they expire first.
    #[serde(default)]
    pub start: String,
    /// The cursor after the last of them. A reader that starts there gets only new events.
    pub end: String,
}

/// A reader of one topic. It connects when it is first asked for an event.
///
/// An event may come more than once, and one entity's events first come in order.
pub struct Events {
    gateways: Arc<Gateways>,
    timeout: Duration,
    topic: String,
    follows: bool,
    /// After the last event that was received.
    cursor: Option<String>,
    response: Option<Response>,
    /// The start of a line.
    partial: Vec<u8>,
    received: VecDeque<Event>,
    has_ended: bool,
}

impl Events {
    pub(crate) fn new(gateways: Arc<Gateways>, timeout: Duration, topic: &str) -> Self {
        let (cursor, response, partial, received, has_ended) = Default::default();
        let (topic, follows) = (topic.into(), true);
        Self { gateways, timeout, topic, follows, cursor, response, partial, received, has_ended }
    }

    /// Starts after the event with this cursor. Without one it starts from the oldest that is kept.
    #[must_use]
    pub fn after(mut self, cursor: Option<String>) -> Self {
        self.cursor = cursor;
        self
    }

    /// Ends once it has given every event of the calls that were answered before it began.
    #[must_use]
    pub fn until_now(mut self) -> Self {
        self.follows = false;
        self
    }

    /// The next event, or `None` at the end of a reader that is [`until_now`](Self::until_now).
    ///
    /// It fails with [`Error::Unreachable`] if no gateway serves the topic within the client's
    /// timeout, and may then be called again. If events after the cursor are no longer kept, it fails
    /// with [`Error::Rejected`] and the code `cursor_expired`. Dropping the future loses no event.
    pub async fn next(&mut self) -> Result<Option<Event>, Error> {
        if self.received.is_empty() {
            self.receive().await?;
        }
        Ok(self.received.pop_front())
    }

    /// Like [`next`](Self::next), but gives all that have arrived. It is empty only at the end.
    pub async fn next_batch(&mut self) -> Result<Vec<Event>, Error> {
        if self.received.is_empty() {
            self.receive().await?;
        }
        Ok(std::mem::take(&mut self.received).into())
    }

    async fn receive(&mut self) -> Result<(), Error> {
        self.gateways.check_process()?;
        let gateways = self.gateways.clone();
        let (mut attempts, mut silent_since) =
            (Attempts::new(&gateways), tokio::time::Instant::now());
        let silence =
            if self.follows { TUNING.event_silence } else { TUNING.event_silence_until_now };
        while self.received.is_empty() && !self.has_ended {
            let Some(response) = &mut self.response else {
                let left = self.timeout.saturating_sub(silent_since.elapsed());
                let connected = timeout(left, self.connect(&mut attempts)).await;
                self.response =
                    Some(connected.map_err(|_| Error::Unreachable(gateways.last_error()))??);
                self.partial.clear();
                continue;
            };
            match timeout(silence, response.chunk()).await {
                Ok(Ok(Some(chunk))) if self.take(&chunk).is_ok() => {
                    silent_since = tokio::time::Instant::now();
                }
                Ok(Ok(None)) if !self.follows && self.partial.is_empty() => self.has_ended = true,
                _ => self.response = None,
            }
        }
        Ok(())
    }

    async fn connect(&self, attempts: &mut Attempts<'_>) -> Result<Response, Error> {
        let path = path("events", &self.topic, self.cursor.as_deref())?;
        let path = format!("{path}&follow={}&heartbeat=true", self.follows);
        loop {
            let attempt = attempts.next().await;
            let answer = async {
                match attempt.send(Method::GET, &path, Vec::new()).await? {
                    response if response.status() == StatusCode::OK => Ok(Ok(response)),
                    response => attempt.await_part(response.bytes()).await.map(Err),
                }
            };
            match answer.await.map(|it| it.map_err(|body| serde_json::from_slice::<Reply>(&body))) {
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(Ok(reply))) if reply.outcome == Outcome::Rejected => {
                    return Err(reply.rejection());
                }
                Ok(Err(Ok(reply))) => attempt.postponed(&reply.problem()),
                Ok(Err(Err(_))) => attempt.failed("an unexpected response"),
                Err(failure) => attempt.failed(&failure.cause),
            }
        }
    }

    fn take(&mut self, chunk: &[u8]) -> serde_json::Result<()> {
        // Heartbeats come only between lines.
        let chunk = if self.partial.is_empty() { chunk.trim_ascii_start() } else { chunk };
        let whole = chunk.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
        let (lines, rest) = chunk.split_at(whole);
        if !lines.is_empty() {
            self.partial.extend_from_slice(lines);
            let events = serde_json::Deserializer::from_slice(&self.partial).into_iter();
            let events: Vec<Event> = events.collect::<Result<_, _>>()?;
            self.cursor = events.last().map(|last| last.cursor.clone()).or(self.cursor.take());
            self.received.extend(events);
            self.partial.clear();
        }
        self.partial.extend_from_slice(rest);
        Ok(())
    }
}

/// The path and query of a request about a topic.
pub(crate) fn path(kind: &str, topic: &str, after: Option<&str>) -> Result<String, Error> {
    if topic.trim_matches('.').is_empty() {
        return Err(Error::Usage(format!("`{topic}` is not the name of a topic")));
    }
    let [topic, after] =
        [topic, after.unwrap_or("")].map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
    Ok(format!("/v1/{kind}/{topic}?after={after}"))
}
