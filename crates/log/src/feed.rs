//! The bounded channel from a stream's fetcher to its reader. Every record passes
//! through it, so it is where offsets are checked for gaps.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::mpsc;

use crate::tuning::TUNING;
use crate::{LogError, Offset, Record, Stream};

/// The fetcher's end of the channel.
pub(crate) struct Feed {
    stream: Stream,
    next: Offset,
    reader: mpsc::Sender<Vec<Result<Record, LogError>>>,
}

impl Feed {
    pub(crate) fn open(
        stream: Stream,
        from: Offset,
    ) -> (Feed, BoxStream<'static, Result<Record, LogError>>) {
        let (reader, mut batches) = mpsc::channel(TUNING.read_batches_ahead);
        let records = stream::poll_fn(move |context| batches.poll_recv(context));
        (Feed { stream, next: from, reader }, records.flat_map(stream::iter).boxed())
    }

    pub(crate) fn stream(&self) -> Stream {
        self.stream
    }

    /// The offset of the record that the reader needs next.
    pub(crate) fn next(&self) -> Offset {
        self.next
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        self.reader.is_closed()
    }

    /// Sends `records` to the reader, and waits if the reader is far behind.
    pub(crate) async fn deliver(&mut self, records: Vec<Record>) -> Result<(), LogError> {
        for (expected, record) in (self.next..).zip(&records) {
            if record.offset != expected {
                return Err(LogError::Corrupt(format!(
                    "{} has offset {} where {expected} should be",
                    self.stream, record.offset
                )));
            }
        }
        if !records.is_empty() {
            self.next += records.len() as u64;
            let _ = self.reader.send(records.into_iter().map(Ok).collect()).await;
        }
        Ok(())
    }

    /// Ends the reader's stream with `error`.
    pub(crate) async fn fail(self, error: LogError) {
        let _ = self.reader.send(vec![Err(error)]).await;
    }
}
