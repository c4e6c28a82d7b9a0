//! A shard reader that is opened before a planned view, because connecting would take most of the
//! pause.

use epochwright_log::{LogError, Offset, Record};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::tuning::TUNING;

type Records = BoxStream<'static, Result<Record, LogError>>;

pub(super) struct EarlyReader {
    claim: oneshot::Sender<()>,
    keeping: AbortOnDropHandle<Option<Records>>,
}

impl EarlyReader {
    pub(super) fn keep(records: Records) -> Self {
        let (claim, claimed) = oneshot::channel();
        let keeping = async {
            timeout(TUNING.network.early_reader_lifetime, claimed).await.is_ok().then_some(records)
        };
        Self { claim, keeping: AbortOnDropHandle::new(tokio::spawn(keeping)) }
    }

    /// The records from `from` on. Returns `None` if the reader has expired, started after `from`,
    /// or fails before it.
    pub(super) async fn skip_to(self, from: Offset) -> Option<Records> {
        self.claim.send(()).ok()?;
        let mut records = self.keeping.await.ok()??;
        loop {
            let record = records.next().await?.ok().filter(|record| record.offset <= from)?;
            if record.offset == from {
                return Some(stream::iter([Ok(record)]).chain(records).boxed());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading_5_to_7() -> EarlyReader {
        let records = (5..8).map(|offset| Ok(Record { offset, bytes: "".into() }));
        let trimmed = Err(LogError::Trimmed { wanted: 8, first: 9 });
        EarlyReader::keep(stream::iter(records.chain([trimmed])).boxed())
    }

    #[tokio::test(start_paused = true)]
    async fn it_gives_exactly_the_wanted_offset_or_nothing() {
        for (from, first) in [(4, None), (5, Some(5)), (7, Some(7)), (9, None)] {
            let records = stream::iter(reading_5_to_7().skip_to(from).await).flatten();
            assert_eq!(records.boxed().next().await.map(|record| record.unwrap().offset), first);
        }
        let lapsed = reading_5_to_7();
        tokio::time::sleep(2 * TUNING.network.early_reader_lifetime).await;
        assert!(lapsed.skip_to(5).await.is_none());
    }
}
