//! Takes the appends of one connection, and lets a leader stop doing so without leaving any in doubt.
//!
//! Each message is answered with `Some` outcome, in order. Once the [`Intake`] is closed, the last answer is `None`.
//! It means that no later message was taken, so the client sends those to the next leader.

use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::wire::Connection;
use crate::LogError;
use crate::tuning::TUNING;

#[derive(Default)]
pub(super) struct Intake {
    closed: CancellationToken,
    unanswered: TaskTracker,
}

impl Intake {
    pub(super) fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    /// [`close`](Self::close) waits until this is dropped.
    pub(super) fn hold(&self) -> TaskTrackerToken {
        self.unanswered.token()
    }

    /// Ends when all that was taken has been answered.
    pub(super) async fn close(&self) {
        self.closed.cancel();
        self.unanswered.close();
        self.unanswered.wait().await;
    }

    /// Has `queue` take each message, and answers with their outcomes.
    pub(super) async fn take_appends<M: DeserializeOwned, T: Serialize, Queued>(
        &self,
        (incoming, outgoing): &mut Connection,
        queue: impl Fn(M) -> Queued,
    ) -> Result<(), LogError>
    where
        Queued: Future<Output = Result<BoxFuture<'static, Result<T, LogError>>, LogError>>,
    {
        let (held, (unanswered, mut outcomes)) =
            (self.hold(), mpsc::channel(TUNING.embedded.max_group));
        let receive = async {
            while let Some(message) = self.closed.run_until_cancelled(incoming.receive()).await {
                unanswered.send(queue(message?).await?).await.map_err(LogError::unavailable)?;
            }
            drop(unanswered);
            Ok(())
        };
        let acknowledge = async {
            while let Some(outcome) = outcomes.recv().await {
                outgoing.send(&Some(outcome.await)).await?;
            }
            outgoing.send(&None::<()>).await
        };
        tokio::try_join!(receive, acknowledge)?;
        drop(held);
        // Closing a socket that has unread bytes would discard the answers that it has yet to send.
        loop {
            incoming.receive::<()>().await?;
        }
    }
}
