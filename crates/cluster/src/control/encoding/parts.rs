//! A cut as the log's leader [joins it](epochwright_assembly) from the parts of several machines.
//!
//! ```text
//! record = FORMAT, the number of labels: u16, the head, each machine's label, CRC-32 of those
//! head   = its length: u32, the cut as an ordinary record, without its inputs, ends and outputs
//! label  = its length: u32, a `Label` (postbag), CRC-32 of that
//! ```
//!
//! The *head* is what worker 0 knows when the epoch ends. The next cut names only its hash, and so need not
//! wait for the labels. They cannot differ between two copies of a cut, since a view runs each epoch once.

use epochwright_engine::Epoch;
use serde::{Deserialize, Serialize};

use super::{UnreadableRecord, checked, decode, extend, with_checksum};
use crate::{ControlRecord, Cut, InputRecord, Output, ViewNumber};

pub(super) const FORMAT: u8 = 4;

/// What some members add to a cut. It also travels between them, so no field may be skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    #[serde(rename = "_0")]
    pub(crate) view: ViewNumber,
    #[serde(rename = "_1")]
    pub(crate) epoch: Epoch,
    /// Their entries of [`Cut::inputs`].
    #[serde(rename = "_2")]
    pub(crate) inputs: Vec<(u16, Vec<InputRecord>)>,
    /// Each shard whose own reader they have, with that reader's end.
    #[serde(rename = "_3")]
    pub(crate) ends: Vec<(u16, u64)>,
    #[serde(rename = "_4")]
    pub(crate) outputs: Vec<Output>,
    /// The same as `ends` for their [extra readers](crate::Readers). [`Cut::ends`] has each shard's lowest.
    #[serde(rename = "_5", default)]
    pub(crate) extra_ends: Vec<(u16, u64)>,
}

impl Label {
    pub(crate) fn add(&mut self, other: Self) {
        assert_eq!((self.view, self.epoch), (other.view, other.epoch), "labels of different cuts");
        self.inputs.extend(other.inputs);
        self.ends.extend(other.ends);
        self.outputs.extend(other.outputs);
        self.extra_ends.extend(other.extra_ends);
    }

    /// The record of one of a cut's `count` parts. The first has the cut's `head`.
    pub(crate) fn encode(&self, head: Option<&[u8]>, count: u16) -> Vec<u8> {
        let start = head.map(|it| [&[FORMAT], &count.to_le_bytes()[..], &with_length(it)].concat());
        [start.unwrap_or_default(), with_length(&with_checksum(extend(Vec::new(), self)))].concat()
    }
}

/// Takes what follows the format. The result is the cut that one writer with all the facts would have made.
pub(super) fn decode_cut(body: &[u8]) -> Result<Cut, UnreadableRecord> {
    let (count, mut rest) = body.split_first_chunk().ok_or(UnreadableRecord::Damaged)?;
    let head = take(&mut rest).filter(|it| it.first() == Some(&super::FORMAT));
    let ControlRecord::Cut(mut cut) =
        ControlRecord::decode(head.ok_or(UnreadableRecord::Damaged)?)?
    else {
        return Err(UnreadableRecord::Damaged);
    };
    let mut all = Label { view: cut.view, epoch: cut.epoch, ..Label::default() };
    for _ in 0..u16::from_le_bytes(*count) {
        let label: Label = decode(checked(take(&mut rest).unwrap_or_default())?)?;
        if (label.view, label.epoch) != (cut.view, cut.epoch) {
            return Err(UnreadableRecord::Damaged);
        }
        all.add(label);
    }
    all.ends.sort_unstable();
    let has_each_end = all.ends.iter().enumerate().all(|(at, it)| at == usize::from(it.0));
    if !(rest.is_empty() && has_each_end && (cut.outputs.is_some() || all.outputs.is_empty())) {
        return Err(UnreadableRecord::Damaged);
    }
    (cut.inputs, cut.ends) = (all.inputs, all.ends.into_iter().map(|(_, end)| end).collect());
    for (shard, extra) in all.extra_ends {
        let end = cut.ends.get_mut(usize::from(shard)).ok_or(UnreadableRecord::Damaged)?;
        *end = extra.min(*end);
    }
    cut.outputs = cut.outputs.map(|_| all.outputs);
    // Worker 0 could not know whether anyone would write.
    let binds_version = cut.binds_version();
    cut.schema = cut.schema.filter(|_| binds_version);
    Ok(cut)
}

fn with_length(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

/// The reverse of [`with_length`].
fn take<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let taken;
    (taken, *bytes) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some(taken)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::output::compress;

    fn label(shard: u16, outputs: &[Output]) -> Label {
        let inputs = vec![(shard, vec![InputRecord::At(7, None)])];
        Label {
            view: 2,
            epoch: 5,
            inputs,
            ends: vec![(shard, 8 + u64::from(shard))],
            outputs: outputs.into(),
            extra_ends: Vec::new(),
        }
    }

    fn head() -> Cut {
        Cut {
            view: 2,
            epoch: 5,
            outputs: Some(Vec::new()),
            schema: Some(Box::default()),
            ..Cut::default()
        }
    }

    fn join(count: u16, labels: &[Label]) -> Result<ControlRecord, UnreadableRecord> {
        let head = ControlRecord::Cut(head()).encode();
        let parts =
            labels.iter().enumerate().map(|(at, it)| it.encode((at == 0).then_some(&head), count));
        ControlRecord::decode(&with_checksum(parts.flatten().collect()))
    }

    #[test]
    fn a_reader_sees_one_cut_with_the_hash_of_its_head() {
        let output = [Output::Attached(3, compress(b"write", 1).1)];
        let labels = [label(1, &[]), label(0, &output)];
        let expected = Cut {
            inputs: labels.iter().flat_map(|it| it.inputs.clone()).collect(),
            ends: vec![8, 9],
            outputs: Some(output.into()),
            stored_hash: Some(head().hash()),
            ..head()
        };
        assert_eq!(join(2, &labels), Ok(ControlRecord::Cut(expected)));
    }

    #[test]
    fn a_shard_ends_where_the_slowest_of_its_readers_does() {
        let extra = |extra_ends| Label { view: 2, epoch: 5, extra_ends, ..Label::default() };
        let join = |extra| join(3, &[extra, label(0, &[]), label(1, &[])]);
        let Ok(ControlRecord::Cut(cut)) = join(extra(vec![(0, 10), (1, 6)])) else { panic!() };
        assert_eq!(cut.ends, [8, 6]);
        assert_eq!(join(extra(vec![(2, 0)])), Err(UnreadableRecord::Damaged));
    }

    #[test]
    fn a_cut_without_outputs_records_no_types() {
        let Ok(ControlRecord::Cut(cut)) = join(1, &[label(0, &[])]) else { panic!() };
        assert_eq!(cut.schema, None);
    }

    #[test]
    fn a_cut_with_any_other_labels_than_its_own_is_damaged() {
        let [first, second] = [0, 1].map(|shard| label(shard, &[]));
        let others = [Label { view: 1, ..second.clone() }, Label { epoch: 6, ..second.clone() }];
        for other in others.into_iter().chain([first.clone(), label(2, &[])]) {
            assert_eq!(join(2, &[first.clone(), other]), Err(UnreadableRecord::Damaged));
        }
        for count in [1, 3] {
            assert_eq!(
                join(count, &[first.clone(), second.clone()]),
                Err(UnreadableRecord::Damaged)
            );
        }
    }
}
