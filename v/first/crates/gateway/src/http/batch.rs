//! `POST /v1/batch`.
//!
//! The whole body is read and its lines are counted before any is submitted, because a batch that
//! is too large must have no effect. Replies are then streamed, so that a slow line delays no other.

use std::io;

use futures::{StreamExt, stream};
use hyper::StatusCode;
use hyper::body::{Frame, Incoming};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::response::{Frames, NDJSON, Response, streamed, whole};
use super::{Front, body};
use crate::admission::Charge;
use crate::limits;
use crate::outcome::Refusal;
use crate::submission::{Calls, Chunk, Chunks, Client, Submission};
use crate::validate::{Validator, salvage_id};

impl Front {
    pub(super) async fn batch(&self, body: &mut Incoming) -> Result<Response, Refusal> {
        self.admission.check()?;
        let body = body::receive(body, "a batch", limits::BATCH_BYTES, &self.admission).await?;
        let lines: Vec<_> = split_lines(&body.bytes).take(limits::BATCH_LINES + 1).collect();
        let count = lines.len();
        if count > limits::BATCH_LINES {
            return Err(Refusal::too_large("a batch", limits::BATCH_LINES, "lines"));
        }
        let mut admitted = self.admission.admit(count)?;

        let (sender, mut chunks) = futures::channel::mpsc::unbounded();
        let mut validator = Validator::new(&self.catalog);
        let mut rest = &lines[..];
        while !rest.is_empty() {
            let mut client = Client::new(sender.clone(), &self.admission);
            let calls = self.validate_some(&mut rest, &mut validator, &mut client);
            self.submit_some(calls, client, &mut admitted).await;
            if !rest.is_empty() {
                tokio::task::yield_now().await;
            }
        }
        drop((sender, admitted, lines));
        drop(body);

        Ok(match chunks.next().await {
            None if count == 0 => whole(StatusCode::OK, NDJSON, ""),
            None => return Err(Refusal::UNAVAILABLE),
            Some(all) if all.lines == count => whole(StatusCode::OK, NDJSON, all),
            Some(first) => streamed(NDJSON, relay(first, chunks, count)),
        })
    }

    /// Takes one submission's worth from the front of `lines`, and answers the bad ones.
    fn validate_some(
        &self,
        lines: &mut &[&[u8]],
        validator: &mut Validator<'_>,
        client: &mut Client,
    ) -> Calls {
        let most = lines.len().min(limits::SUBMISSION_CALLS);
        let bytes: usize = lines[..most].iter().map(|line| line.len()).sum();
        let mut calls = Calls::with_capacity(most, bytes.min(limits::SUBMISSION_BYTES));
        let mut read = 0;
        while read < limits::SUBMISSION_BYTES
            && !calls.is_full()
            && let Some(line) = lines.split_off_first()
        {
            read += line.len();
            if let Err(refusal) = validator.line(line, &mut calls) {
                client.write(&self.metrics, |out| refusal.write(salvage_id(line).as_deref(), out));
            }
        }
        client.flush();
        calls
    }

    async fn submit_some(&self, calls: Calls, client: Client, admitted: &mut Charge) {
        if calls.len() == 0 {
            return;
        }
        let has_room = self.admission.backlog_bytes.used() < limits::BACKLOG_BYTES;
        let mut submission = Submission::new(calls, client, admitted, &self.admission);
        if has_room {
            // Only a gateway that is stopping has no dispatcher; the response then breaks off.
            let _ = self.submit.send(submission).await;
        } else {
            submission.refuse(&Refusal::OVERLOADED, &self.metrics);
        }
    }
}

/// The lines that are not blank, without their endings.
fn split_lines(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    let lines = memchr::memchr_iter(b'\n', body).chain([body.len()]).map(move |end| {
        let line = &body[std::mem::replace(&mut start, end + 1)..end];
        line.strip_suffix(b"\r").unwrap_or(line)
    });
    lines.filter(|line| !line.trim_ascii_start().is_empty())
}

/// Streams `count` reply lines. A task of its own feeds the connection, so that it can let go of
/// the replies of a client that has stopped reading; that client's response then ends in an error.
fn relay(first: Chunk, mut chunks: Chunks, count: usize) -> Frames {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let mut next = Some(first);
        while let Some(chunk) = next
            && let Ok(Ok(())) = timeout(limits::READING_A_CHUNK, sender.send(chunk)).await
        {
            next = tokio::select! {
                chunk = chunks.next() => chunk,
                () = sender.closed() => None,
            };
        }
    });
    let frames = stream::try_unfold((receiver, count), async |(mut receiver, missing)| {
        if missing == 0 {
            return Ok(None);
        }
        let chunk: Chunk = receiver.recv().await.ok_or(io::ErrorKind::TimedOut)?;
        let missing = missing - chunk.lines;
        Ok(Some((Frame::data(chunk.into()), (receiver, missing))))
    });
    frames.boxed()
}
