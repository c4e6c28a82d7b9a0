//! The Rust client, for `epochwright.client`.
//!
//! Its thread never enters the interpreter. Answers wait in a queue, which one Python thread
//! empties in batches. The Python side bounds the number of requests in flight.
//!
//! Nothing here blocks. That thread waits for a descriptor, through Python's own library, because
//! under gevent it is a greenlet, and a wait in native code would stop all the others.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use epochwright::client::{Call, Client, Error, Options, Outcome, Reply, TokenSource};
use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot, watch};

use crate::events::EventReader;
use crate::watch::WatchReader;

/// A request's ticket, whether it succeeded, and the JSON of its answer or of its failure.
type Answer = (u64, bool, String);

/// For the thread that takes the answers. No other thread of a connection runs Python.
enum Message {
    Answer(Answer),
    NeedsToken(Arc<Py<PyAny>>, oneshot::Sender<Result<String, String>>),
    /// With the OpenAPI document, once the function has asked for that by returning `None`.
    NeedsForms(Arc<Py<PyAny>>, Option<String>, oneshot::Sender<Option<Vec<Vec<u8>>>>),
}

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Connection {
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    /// A forked process has a copy of all this, but not the threads that use it.
    process: u32,
    client: Client,
    /// `None` once closed. The queue ends when the requests in flight have dropped their clones
    /// too.
    sender: Mutex<Option<mpsc::UnboundedSender<Message>>>,
    is_closed: watch::Sender<bool>,
    answers: Mutex<mpsc::UnboundedReceiver<Message>>,
    wakeup: Arc<Wakeup>,
}

/// A waker that makes a descriptor readable.
struct Wakeup {
    reader: UnixStream,
    writer: UnixStream,
}

impl Wakeup {
    fn new() -> std::io::Result<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Self { reader, writer })
    }

    fn clear(&self) {
        let _ = (&self.reader).read(&mut [0; 64]);
    }
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        // A socket that is full is readable already.
        let _ = (&self.writer).write(&[0]);
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(
        gateways: Vec<String>,
        token: Option<Bound<'_, PyAny>>,
        ca: Option<PathBuf>,
        timeout: Duration,
        id_lifetime: Option<Duration>,
    ) -> PyResult<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (sender, answers) = mpsc::unbounded_channel();
        let mut options = Options { ca, timeout, id_lifetime, ..Options::default() };
        match token {
            Some(fetch) if fetch.is_callable() => {
                options.user_token = Some(token_source(fetch.unbind(), sender.downgrade()));
            }
            Some(file) if file.hasattr("__fspath__")? => options.token_file = Some(file.extract()?),
            token => options.token = token.map(|it| it.extract()).transpose()?,
        }
        let client = {
            let _inside = runtime.enter();
            Client::with_options(gateways, options).map_err(misuse)?
        };
        Ok(Self {
            runtime: Some(runtime),
            process: std::process::id(),
            client,
            sender: Mutex::new(Some(sender)),
            is_closed: watch::Sender::default(),
            answers: answers.into(),
            wakeup: Wakeup::new()?.into(),
        })
    }

    /// If the ID belongs to other arguments, it tries each that `other_forms` returns.
    #[allow(clippy::too_many_arguments)]
    fn call(
        &self,
        ticket: u64,
        target: (String, String, String),
        arguments: &[u8],
        other_forms: Option<Py<PyAny>>,
        id: Option<String>,
        is_read: bool,
        traceparent: Option<String>,
    ) -> PyResult<()> {
        let (entity, key, function) = target;
        let prepare = move |client: &Client, arguments: &[u8]| -> PyResult<Call> {
            let arguments: &RawValue = serde_json::from_slice(arguments).map_err(misuse)?;
            let call = client.prepare(&entity, &key, &function, &arguments).map_err(misuse)?;
            let call = if is_read { call.into_read() } else { call };
            let call = traceparent.iter().cloned().fold(call, Call::with_traceparent);
            Ok(id.iter().cloned().fold(call, Call::with_id))
        };
        let (client, call) = (self.client.clone(), prepare(&self.client, arguments)?);
        let sender = self.sender()?;
        self.ask(ticket, async move {
            let reply = client.send(call).await?;
            let Some(other_forms) = other_forms.filter(|_| is_reused(&reply)) else {
                return Ok(reply);
            };
            let other_forms = Arc::new(other_forms);
            let make_forms = |document| {
                let (give, forms) = oneshot::channel();
                let _ = sender.send(Message::NeedsForms(other_forms.clone(), document, give));
                async { forms.await.unwrap_or(Some(Vec::new())) }
            };
            let forms = match make_forms(None).await {
                Some(forms) => forms,
                None => {
                    let document = client.openapi().await?.to_string();
                    make_forms(Some(document)).await.unwrap_or_default()
                }
            };
            // An ID that is taken runs nothing, so another form can only fetch the first reply.
            for call in forms.iter().filter_map(|form| prepare(&client, form).ok()) {
                let first = client.send(call).await?;
                if first.outcome != Outcome::Rejected {
                    return Ok(first);
                }
            }
            Ok(reply)
        })
    }

    fn request(&self, ticket: u64, id: String) -> PyResult<()> {
        let client = self.client.clone();
        self.ask(ticket, async move { client.request(&id).await })
    }

    fn events(&self, topic: &str, after: Option<String>, follow: bool) -> EventReader {
        let events = self.client.events(topic).after(after);
        EventReader::new(if follow { events } else { events.until_now() })
    }

    fn next_events(&self, ticket: u64, reader: &EventReader) -> PyResult<()> {
        self.ask(ticket, reader.next_batch(self.is_closed.subscribe()))
    }

    fn watch(&self, target: (String, String, String), arguments: &[u8]) -> PyResult<WatchReader> {
        let (entity, key, function) = target;
        let arguments: &RawValue = serde_json::from_slice(arguments).map_err(misuse)?;
        self.sender()?;
        self.client.watch(&entity, &key, &function, arguments).map(WatchReader::new).map_err(misuse)
    }

    fn next_reply(&self, ticket: u64, reader: &WatchReader, gave_up: bool) -> PyResult<()> {
        self.ask(ticket, reader.next_reply(gave_up, self.is_closed.subscribe()))
    }

    fn backlog(&self, ticket: u64, topic: String, after: Option<String>) -> PyResult<()> {
        let client = self.client.clone();
        self.ask(ticket, async move { client.backlog(&topic, after.as_deref()).await })
    }

    fn status(&self, ticket: u64) -> PyResult<()> {
        let client = self.client.clone();
        self.ask(ticket, async move { client.status().await })
    }

    /// The answers so far, or `None` once the connection is closed and every request is answered.
    fn answers(&self, py: Python<'_>) -> Option<Vec<Answer>> {
        self.wakeup.clear();
        let (waker, mut messages) = (Waker::from(self.wakeup.clone()), Vec::new());
        let context = &mut Context::from_waker(&waker);
        let count = self.answers.lock().poll_recv_many(context, &mut messages, usize::MAX);
        let mut answers = Vec::with_capacity(messages.len());
        for message in messages {
            match message {
                Message::Answer(answer) => answers.push(answer),
                Message::NeedsToken(fetch, give) => {
                    let token = fetch.call0(py).and_then(|it| it.extract(py));
                    let _ = give.send(token.map_err(|error| error.to_string()));
                    waker.wake_by_ref();
                }
                Message::NeedsForms(make, document, give) => {
                    let forms = make.call1(py, (document,)).and_then(|it| it.extract(py));
                    let _ = give.send(forms.unwrap_or(Some(Vec::new())));
                    // Only a poll that finds nothing leaves the waker behind.
                    waker.wake_by_ref();
                }
            }
        }
        (count != Poll::Ready(0)).then_some(answers)
    }

    /// After `answers` has given an empty list, this becomes readable when it has more to tell.
    fn fileno(&self) -> RawFd {
        self.wakeup.reader.as_raw_fd()
    }

    fn close(&self) {
        if self.process == std::process::id() {
            self.sender.lock().take();
            self.is_closed.send_replace(true);
        }
    }
}

impl Drop for Connection {
    /// In a forked process, the runtime would wait for its thread for ever.
    fn drop(&mut self) {
        if self.process != std::process::id() {
            std::mem::forget((self.runtime.take(), self.client.clone()));
        }
    }
}

impl Connection {
    fn sender(&self) -> PyResult<mpsc::UnboundedSender<Message>> {
        self.sender.lock().clone().ok_or_else(|| misuse("the client is closed"))
    }

    fn ask<T: Serialize>(
        &self,
        ticket: u64,
        question: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> PyResult<()> {
        let sender = self.sender()?;
        self.runtime.as_ref().expect("it is not being dropped").spawn(async move {
            sender.send(Message::Answer(match question.await {
                Ok(answer) => (ticket, true, serde_json::to_string(&answer).expect("it was JSON")),
                Err(error) => (ticket, false, failure(&error).to_string()),
            }))
        });
        Ok(())
    }
}

/// The sender is weak, or the queue would never end.
fn token_source(fetch: Py<PyAny>, sender: mpsc::WeakUnboundedSender<Message>) -> TokenSource {
    let fetch = Arc::new(fetch);
    TokenSource::new(move || {
        let (give, token) = oneshot::channel();
        let _ = sender.upgrade().map(|it| it.send(Message::NeedsToken(fetch.clone(), give)));
        async { token.await.unwrap_or_else(|_| Err("the client is closed".into())) }
    })
}

fn is_reused(reply: &Reply) -> bool {
    reply.outcome == Outcome::Rejected
        && reply.error.as_ref().is_some_and(|it| it.code == "id_reused")
}

fn failure(error: &Error) -> Value {
    match error {
        Error::Rejected(problem) => json!(problem),
        Error::Usage(message) => json!({"code": "bad_request", "message": message}),
        Error::Unknown { id, .. } => {
            let code = if error.is_id_expired() { "id_expired" } else { "unknown" };
            json!({"code": code, "message": error.to_string(), "id": id})
        }
        _ => json!({"code": "unavailable", "message": error.to_string()}),
    }
}

fn misuse(problem: impl ToString) -> PyErr {
    PyValueError::new_err(problem.to_string())
}
