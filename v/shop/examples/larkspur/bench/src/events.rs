//! Follows the topics of Larkspur's holds, and writes each event of this run into the history.
//!
//! A timer answers no client, so its event is the only way to learn its position. Each topic is read
//! from one gateway at a time. After any failure, the reader goes on at the next gateway with its cursor.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use hashbrown::HashMap;
use http_body_util::{BodyExt, Empty};
use hyper::header::AUTHORIZATION;
use hyper::{Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use tokio::time::{sleep, timeout};

use crate::call::Topic;
use crate::history::{Attempts, Micros, Position, Purpose, Record, Recorder, RequestKind};
use crate::load::Sender;
use crate::wire::Event;

/// A stream that is silent for this long is opened again, in case its gateway is frozen.
const SILENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What the run and its reader tell each other.
#[derive(Default)]
pub(crate) struct Events {
    /// How many holds have been confirmed, or have had their timer run.
    ended: AtomicU64,
    is_closing: AtomicBool,
}

impl Events {
    pub(crate) fn ended_holds(&self) -> u64 {
        self.ended.load(Ordering::Relaxed)
    }

    /// Has [`follow`](Self::follow) read the events of everything that has been answered, and return.
    pub(crate) fn close(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
    }

    pub(crate) fn follow(&self, sender: &Sender, recorder: Recorder) -> anyhow::Result<()> {
        let (latest, failed, count) = Default::default();
        let reader =
            Reader { events: self, sender, recorder: recorder.into(), latest, failed, count };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(try_join_all(Topic::ALL.map(|topic| reader.follow(topic)))).map(drop)
    }
}

struct Reader<'a> {
    events: &'a Events,
    sender: &'a Sender,
    recorder: RefCell<Recorder>,
    /// By hold, the highest position on each topic.
    latest: RefCell<HashMap<u32, [Position; 3]>>,
    /// By hold, the failures that no confirmation has followed.
    failed: RefCell<HashMap<u32, VecDeque<Position>>>,
    count: Cell<u64>,
}

impl Reader<'_> {
    async fn follow(&self, topic: Topic) -> anyhow::Result<()> {
        let Sender { target, options, clock, .. } = self.sender;
        let (mut cursor, mut give_up_at) = (String::new(), None);
        for url in target.urls.iter().cycle() {
            let is_last = self.events.is_closing.load(Ordering::Relaxed);
            let Err(error) = self.read(url, topic, &mut cursor, is_last).await else {
                if is_last {
                    break;
                }
                continue;
            };
            let deadline = clock.now() + options.give_up_after.as_micros() as Micros;
            if is_last && clock.now() > *give_up_at.get_or_insert(deadline) {
                return Err(error.context(format!("cannot read the topic {}", topic.name())));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Reads one response. Unless it `is_last`, it also ends when the run closes.
    async fn read(
        &self,
        url: &str,
        topic: Topic,
        cursor: &mut String,
        is_last: bool,
    ) -> anyhow::Result<()> {
        let Sender { target, options, .. } = self.sender;
        let after = if cursor.is_empty() { String::new() } else { format!("&after={cursor}") };
        let mut request =
            Request::get(format!("{url}/v1/events/{}?follow={}{after}", topic.name(), !is_last));
        if let Some(token) = &target.token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let client = Client::builder(TokioExecutor::new()).build(target.http1.clone());
        let silence = if is_last { options.timeout } else { SILENCE };
        let response = timeout(silence, client.request(request.body(Empty::<Bytes>::new())?));
        let response = response.await??;
        ensure!(response.status() == StatusCode::OK, "the answer was {}", response.status());

        let (mut body, mut unread) = (response.into_body(), Vec::new());
        while is_last || !self.events.is_closing.load(Ordering::Relaxed) {
            let Some(frame) = timeout(silence, body.frame()).await? else { break };
            unread.extend_from_slice(frame?.data_ref().map_or(&[], |data| data));
            let end = memchr::memrchr(b'\n', &unread).map_or(0, |at| at + 1);
            for line in unread[..end].split(|byte| *byte == b'\n').filter(|line| !line.is_empty()) {
                let event =
                    self.sender.wire.read_event(topic, line).context("a malformed event")?;
                event.cursor.clone_into(cursor);
                self.record(topic, event);
            }
            unread.drain(..end);
        }
        Ok(())
    }

    fn record(&self, topic: Topic, Event { hold, reply, .. }: Event) {
        let Some(hold) = hold else { return };
        let record = Record {
            id: self.count.replace(self.count.get() + 1),
            ask: RequestKind::Event { topic, hold },
            purpose: Purpose::Event,
            sent: self.sender.clock.now(),
            lag: 0,
            wait: 0,
            attempts: Attempts::default(),
            reply,
        };
        self.count_end(topic, hold, record.position());
        self.recorder.borrow_mut().write(record);
    }

    /// A hold whose timer has failed can still be confirmed, and must not be counted twice.
    fn count_end(&self, topic: Topic, hold: u32, position: &[i64]) {
        let mut latest = self.latest.borrow_mut();
        let latest = latest.entry(hold).or_default();
        if position <= &latest[topic as usize][..] {
            return;
        }
        let mut failed = self.failed.borrow_mut();
        let is_counted = match topic {
            Topic::Tickets => failed.get_mut(&hold).is_some_and(|failed| {
                failed.pop_front_if(|earliest| earliest[..] < *position).is_some()
            }),
            Topic::Lapses => false,
            Topic::FailedTimers if latest[Topic::Tickets as usize][..] > *position => true,
            Topic::FailedTimers => {
                failed.entry(hold).or_default().push_back(position.into());
                false
            }
        };
        latest[topic as usize] = position.into();
        self.events.ended.fetch_add((!is_counted).into(), Ordering::Relaxed);
    }
}
