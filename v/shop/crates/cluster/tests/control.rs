//! A reader of the control log may start at any offset, and makes the same decisions as every
//! other.

use epochwright_cluster::{Checkpoint, ControlLog, ControlRecord, Cut, Member, next_view};
use epochwright_engine::Secret;
use proptest::prelude::*;

#[derive(Clone, Copy, Debug)]
enum Append {
    View,
    Cut,
    Announcement,
    /// Of the record that the writer read last.
    Repeat,
}

/// Appends, each with the number of records that its writer is behind. Many are stale, and are not
/// accepted.
fn appends() -> impl Strategy<Value = Vec<(Append, usize)>> {
    let kinds = vec![Append::View, Append::Cut, Append::Announcement, Append::Repeat];
    let lag = prop_oneof![6 => Just(0), 3 => 1..4_usize, 1 => 4..60_usize];
    prop::collection::vec((prop::sample::select(kinds), lag), 0..60)
}

/// `name` makes it differ from every other record.
fn record(writer: &ControlLog, append: Append, name: u64) -> ControlRecord {
    let Some(view) = writer.view().filter(|_| !matches!(append, Append::View)) else {
        let member = Member {
            name: "a".into(),
            incarnation: name,
            address: "a".into(),
            ..Member::default()
        };
        return ControlRecord::View(next_view(writer.view(), vec![member], 4, Secret::PUBLIC));
    };
    let epoch = writer.last_cut().map_or(0, |cut| cut.epoch) + 1;
    let announces = matches!(append, Append::Announcement);
    ControlRecord::Cut(Cut {
        view: view.number,
        epoch,
        previous: writer.last_hash(),
        digest: name,
        checkpoint: announces.then(|| Checkpoint { epoch: epoch - 1, view: view.clone() }),
        metadata: if announces { writer.metadata(epoch) } else { Default::default() },
        ..Cut::default()
    })
}

fn decided(log: &ControlLog) -> impl PartialEq + std::fmt::Debug {
    (log.view(), log.last_cut(), log.checkpoint(), log.metadata(0))
}

proptest! {
    #[test]
    fn a_reader_from_any_offset_agrees_with_one_from_the_first(appends in appends()) {
        // `whole[n]` has read the first n records.
        let (mut whole, mut log) = (vec![ControlLog::default()], Vec::<(ControlRecord, _)>::new());
        for (offset, (append, lag)) in appends.into_iter().enumerate() {
            let read = offset.saturating_sub(lag);
            let record = match (append, log[..read].last()) {
                (Append::Repeat, Some((last, _))) => last.clone(),
                _ => record(&whole[read], append, offset as u64),
            };
            let mut next = whole[offset].clone();
            let counts = next.accept(offset as u64, &record);
            whole.push(next);
            log.push((record, counts));
        }

        for start in 0..log.len() {
            let (mut reader, mut announcements) = (ControlLog::default(), 0);
            for (offset, (record, counts)) in log.iter().enumerate().skip(start) {
                let believes = reader.accept(offset as u64, record);
                let announces = matches!(record, ControlRecord::Cut(it) if it.checkpoint.is_some());
                announcements += usize::from(*counts && announces);
                // A trim leaves two announcements, so that is all that a reader may wait for.
                if believes || reader.view().is_some() || announcements >= 2 {
                    prop_assert_eq!(believes, *counts, "record {} from {}", offset, start);
                    prop_assert_eq!(decided(&reader), decided(&whole[offset + 1]));
                } else {
                    prop_assert_eq!(decided(&reader), decided(&whole[0]));
                }
            }
        }
    }
}
