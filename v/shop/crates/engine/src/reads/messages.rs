//! What workers tell each other about reads, in the steps of whatever epoch is running.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::encoding::append;
use crate::model::extent::CopyExtent;
use crate::model::key::KeyRef;
use crate::model::map::Spans;
use crate::model::row::PackedRow;
use crate::model::transaction::PackedTransaction;
use crate::{Epoch, GatewayId, PeerBatch};

/// Among one worker's reads in one view.
pub(super) type ReadId = i64;

/// No message of an epoch begins with this byte.
const MARKER: u8 = u8::MAX;

#[derive(Serialize, Deserialize)]
pub(super) enum Message<'a> {
    /// To an entity's owner: send it as `epoch` left it.
    Fetch {
        read: ReadId,
        epoch: Epoch,
        #[serde(borrow)]
        key: KeyRef<'a>,
        extent: CopyExtent,
        spans: Spans<'a>,
    },
    /// The answer. It has no row if the owner no longer has that state.
    Copy { read: ReadId, key: KeyRef<'a>, extent: CopyExtent, row: Option<PackedRow<'a>> },
    /// A suspect read, sent to the worker that runs its isolated retry.
    IsolatedRetry { gateway: GatewayId, ticket: u64, transaction: PackedTransaction<'a> },
}

/// Puts the reads' messages in front of the epoch's own for the same worker.
pub(super) fn enclose(of_reads: Vec<PeerBatch>, message_batches: &mut Vec<PeerBatch>) {
    let mut of_epoch = std::mem::take(message_batches).into_iter().peekable();
    for (to, messages) in of_reads {
        message_batches.extend(std::iter::from_fn(|| of_epoch.next_if(|it| it.0 < to)));
        let (_, rest) = of_epoch.next_if(|it| it.0 == to).unwrap_or_default();
        let mut both = Vec::with_capacity(16 + messages.len() + rest.len());
        append(&mut both, &(MARKER, serde_bytes::Bytes::new(&messages)));
        both.extend_from_slice(&rest);
        message_batches.push((to, both.into()));
    }
    message_batches.extend(of_epoch);
}

pub(super) fn extract(message_batch: &mut Bytes) -> Option<Bytes> {
    let enclosed = message_batch.strip_prefix(&[MARKER])?;
    let (messages, rest): (&[u8], _) =
        postcard::take_from_bytes(enclosed).expect("bytes from another engine");
    let messages = message_batch.slice_ref(messages);
    *message_batch = message_batch.slice_ref(rest);
    Some(messages)
}
