//! `POST /v1/batch`.
//!
//! The whole body is read and its lines are counted before any is submitted, because a batch that
//! is too large must have no effect. Replies are then streamed, so that a slow line delays no other.

use std::io;
use std::time::Instant;

use futures::{StreamExt, stream};
use hyper::StatusCode;
use hyper::body::{Frame, Incoming};
use hyper::http::request::Parts;
use memchr::memmem::Finder;

use super::response::{Frames, JSON, NDJSON, Response, streamed, whole};
use super::{Frontend, body, routes};
use crate::backpressure::Account;
use crate::caller::Caller;
use crate::limits;
use crate::line::{Line, salvage_id};
use crate::outcome::Refusal;
use crate::reply_writer::{Chunk, Chunks, ReplyWriter};
use crate::submission::{Calls, Submission};
use crate::traces::Parent;
use crate::tuning::TUNING;
use crate::validate::Validator;

impl Frontend {
    pub(super) async fn batch(
        &self,
        caller: &Caller,
        head: &Parts,
        body: &mut Incoming,
    ) -> Result<Response, Refusal> {
        let (received, account) = (Instant::now(), &self.backpressure.account(caller.token));
        let unread = &account.unread;
        self.backpressure.check(account)?;
        caller.spend(0)?;
        let body = body::receive(
            head,
            caller.token,
            body,
            "a batch",
            limits::BATCH_BYTES,
            &self.backpressure,
        )
        .await?;
        let (caller, parent) = (&self.check_again(head, caller)?, &routes::parent(head));
        let lines: Vec<_> = split_lines(&body.bytes).take(limits::BATCH_LINES + 1).collect();
        let count = lines.len();
        if count > limits::BATCH_LINES {
            return Err(Refusal::too_large("a batch", limits::BATCH_LINES, "lines"));
        }
        // Parsing is most of a gateway's work, so too many reads must be refused without it.
        let (mark, takes_reads) = (Finder::new(br#""read""#), account.takes_reads());
        if !takes_reads && count > 0 && lines.iter().all(|line| mark.find(line).is_some()) {
            return Err(Refusal::OVERLOADED);
        }
        // Lines fill the backlog before anyone knows whether their token may make them.
        let mut admitted = self.backpressure.admit(count, account)?;
        let mut unparsed = self.backpressure.unparsed_lines.charge(count);
        let likely_reads = mark.find_iter(&body.bytes).take(count).count();
        let unparsed_reads = account.reads.charge(likely_reads);

        let (sender, mut chunks) = futures::channel::mpsc::unbounded();
        let mut validator = Validator::new(&self.catalog, &self.backpressure.throttle, caller)
            .with_retries(head.headers.contains_key("epochwright-retry"));
        let (mut rest, mut overloaded) = (&lines[..], 0);
        while !rest.is_empty() {
            let mut client = ReplyWriter::new(sender.clone(), unread);
            let (calls, reads) =
                self.validate_some(&mut rest, parent, &mut validator, &mut client, &mut overloaded);
            let fits = account.bytes.may_take(body.bytes.len(), TUNING.backlog.bytes);
            let calls = Submission::new(calls, client, &mut admitted, account);
            self.submit_some(false, fits, calls, (caller, account), received).await;
            if reads.len() > 0 {
                let client = ReplyWriter::new(sender.clone(), unread);
                let fits = fits && takes_reads;
                let reads = Submission::new(reads, client, &mut admitted, account);
                self.submit_some(true, fits, reads, (caller, account), received).await;
            }
            unparsed.set(admitted.amount());
            if !rest.is_empty() {
                validator.finish_check().await;
                tokio::task::yield_now().await;
                validator.resume();
                // Rejections can be far larger than their lines.
                if !unread.may_grow(0, TUNING.backlog.unread_bytes) {
                    return Err(Refusal::UNREAD);
                }
            }
        }
        drop((sender, validator, admitted, unparsed, unparsed_reads, lines));
        drop(body);

        if count > 1 && overloaded == count {
            // The metrics have counted each line already.
            let mut text = Vec::new();
            return Ok(whole(Refusal::THROTTLED.write(None, &mut text), JSON, text));
        }
        Ok(match chunks.next().await {
            None if count == 0 => whole(StatusCode::OK, NDJSON, ""),
            None => return Err(Refusal::UNAVAILABLE),
            Some(all) if all.lines.len() == count => whole(StatusCode::OK, NDJSON, all),
            Some(first) => streamed(NDJSON, relay(first, chunks, count)),
        })
    }

    /// Validates up to one submission's worth of lines from the start of `lines`, and answers the
    /// invalid ones. Returns the calls and the reads, and adds those that are throttled to `overloaded`.
    fn validate_some(
        &self,
        lines: &mut &[&[u8]],
        parent: &Parent,
        validator: &mut Validator<'_>,
        client: &mut ReplyWriter,
        overloaded: &mut usize,
    ) -> (Calls, Calls) {
        let most = lines.len().min(TUNING.append.submission_calls);
        let bytes: usize = lines[..most].iter().map(|line| line.len()).sum();
        let mut calls = Calls::with_capacity(most, bytes.min(TUNING.append.submission_bytes));
        let (mut reads, mut read) = (Calls::default(), 0);
        let (caller, end) = (validator.caller, validator.now() + TUNING.append.submission_time);
        while read < TUNING.append.submission_bytes
            && validator.now() < end
            && !calls.is_full()
            && !reads.is_full()
            && let Some((line, later)) = lines.split_first()
        {
            read += line.len();
            let mut refuse = |refusal: Refusal, id: Option<&str>| {
                if refusal.code == Refusal::OVERLOADED.code && !client.has_lines() {
                    // These come in crowds.
                    client.expect(lines.len().min(most));
                }
                *overloaded += usize::from(refusal == Refusal::THROTTLED);
                self.count_refusal(caller, &refusal, 1);
                client.write(0, &self.metrics, |out| refusal.write(id, out));
            };
            match Line::parse(line) {
                Ok(line) => match validator.line(&line, parent, &mut calls, &mut reads) {
                    Ok(()) => {}
                    Err(_) if validator.has_unfinished_check() => break,
                    Err(refusal) => refuse(refusal, line.id.as_ref().map(|id| &*id.0)),
                },
                Err(refusal) => {
                    let _ = validator.caller.spend(line.len());
                    refuse(refusal, salvage_id(line).as_deref());
                }
            }
            *lines = later;
        }
        client.flush(&self.metrics);
        (calls, reads)
    }

    async fn submit_some(
        &self,
        are_reads: bool,
        fits: bool,
        mut submission: Submission,
        (caller, account): (&Caller, &Account),
        received: Instant,
    ) {
        if submission.calls.len() == 0 {
            return;
        }
        submission.received = received;
        if fits {
            submission.reads = are_reads.then(|| account.reads.charge(submission.calls.len()));
            let to = if are_reads { &self.submit_reads } else { &self.submit };
            // Sending fails only if the gateway is stopping. The response is then cut off.
            let _ = to.send(submission).await;
        } else {
            self.count_refusal(caller, &Refusal::OVERLOADED, submission.calls.len());
            submission.refuse(&Refusal::OVERLOADED, &self.metrics);
        }
    }
}

/// The lines that are not blank, without their endings. Files that were joined may each begin with a
/// byte order mark.
pub(super) fn split_lines(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    let lines = memchr::memchr_iter(b'\n', body).chain([body.len()]).map(move |end| {
        let line = &body[std::mem::replace(&mut start, end + 1)..end];
        let line = line.strip_prefix(body::BYTE_ORDER_MARK).unwrap_or(line);
        line.strip_suffix(b"\r").unwrap_or(line)
    });
    lines.filter(|line| !line.trim_ascii_start().is_empty())
}

/// Streams `count` reply lines. The response ends in an error if some never come.
fn relay(first: Chunk, chunks: Chunks, count: usize) -> Frames {
    let chunks = stream::iter([first]).chain(chunks);
    let frames = stream::try_unfold((chunks, count), async |(mut chunks, missing)| {
        if missing == 0 {
            return Ok(None);
        }
        let chunk: Chunk = chunks.next().await.ok_or(io::ErrorKind::UnexpectedEof)?;
        let missing = missing - chunk.lines.len();
        Ok(Some((Frame::data(chunk.into()), (chunks, missing))))
    });
    frames.boxed()
}
