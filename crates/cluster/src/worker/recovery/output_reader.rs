//! Fetches the [outputs](crate::control::output) that some cuts name but do not contain. Each is fetched by
//! one member. For pieces, that is the reader of the shard that has the first. A few members read
//! attachments, each those of a run of cuts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use epochwright_engine::{Epoch, Writes};

use crate::control::output::{self, Location, Place, Seal};
use crate::worker::checkpoint::cuts::AcceptedCut;
use crate::worker::epoch::membership::Membership;
use crate::worker::{Effect, Halt};
use crate::{ViewNumber, Wait, shard_reader};

/// How many members read attachments in a recovery. More would only wait for the log's leader.
const ATTACHMENT_READERS: usize = 8;

pub(crate) type LoggedOutput<'a> = (&'a AcceptedCut, Location<'a>, Seal);

#[derive(Default)]
pub(crate) struct OutputReader {
    in_pieces: Vec<(Epoch, Vec<Place>, Seal)>,
    lacking: BTreeSet<Place>,
    pieces: BTreeMap<Place, Bytes>,
    /// The records of calls between the pieces count too.
    records_read: u64,
    /// The attached outputs that it lacks, by the offset of their cut.
    attached: BTreeMap<u64, Vec<(Epoch, Range<usize>, Seal)>>,
    /// Those that it has read, each unless it failed its check.
    detached: Vec<(Epoch, Option<Writes>)>,
}

impl OutputReader {
    /// `outputs` are in the order of their epochs.
    pub(super) fn open(
        outputs: &[LoggedOutput<'_>],
        Membership { view, me, .. }: &Membership,
        shards: u16,
        effects: &mut VecDeque<Effect>,
    ) -> Self {
        let (members, view) = (view.members.len(), view.number);
        let readers = members.min(ATTACHMENT_READERS) as u64;
        let [first, last] =
            [outputs.first(), outputs.last()].map(|it| it.map_or(0, |it| it.0.offset()));
        let is_mine = |(accepted, location, _): &&LoggedOutput<'_>| match location {
            Location::Pieces(places) => shard_reader(places[0].0, shards.into(), members) == *me,
            Location::Attached(_) => {
                let run = (accepted.offset() - first) * readers / (last + 1 - first);
                run * members as u64 / readers == u64::from(*me)
            }
        };
        Self::of_all(outputs.iter().filter(is_mine), view, effects)
    }

    /// Reads all of these itself. The log's answers name `view`.
    pub(crate) fn of_all<'a>(
        outputs: impl Iterator<Item = &'a LoggedOutput<'a>>,
        view: ViewNumber,
        effects: &mut VecDeque<Effect>,
    ) -> Self {
        let mut reader = Self::default();
        for (accepted, location, seal) in outputs {
            let (epoch, offset) = (accepted.cut().epoch, accepted.offset());
            match location {
                Location::Pieces(places) => {
                    reader.lacking.extend(*places);
                    reader.in_pieces.push((epoch, places.to_vec(), *seal));
                }
                Location::Attached(bytes) => {
                    reader.attached.entry(offset).or_default().push((epoch, bytes.clone(), *seal));
                }
            }
        }
        let places = Vec::from_iter(reader.lacking.iter().copied());
        for of_shard in places.chunk_by(|one, other| one.0 == other.0) {
            let ((shard, first), (_, last)) = (of_shard[0], of_shard[of_shard.len() - 1]);
            effects.push_back(Effect::ReadPieces { view, shard, offsets: first..last + 1 });
        }
        let ends = reader.attached.first_key_value().zip(reader.attached.last_key_value());
        effects.extend(ends.map(|((first, _), (last, _))| Effect::ReadAttachments {
            view,
            offsets: *first..last + 1,
        }));
        reader
    }

    /// Takes a record of a shard, which may be a piece.
    pub(crate) fn read_piece(&mut self, place: Place, record: Bytes) {
        self.records_read += 1;
        if self.lacking.remove(&place) {
            self.pieces.insert(place, record);
        }
    }

    pub(crate) fn read_attachment(&mut self, offset: u64, attachment: &[u8]) {
        for (epoch, bytes, seal) in self.attached.remove(&offset).unwrap_or_default() {
            let encoded = attachment.get(bytes).and_then(|whole| output::decompress(whole, seal));
            self.detached.push((epoch, encoded.map(|it| output::decode(it.into()))));
        }
    }

    /// The offset of input only shows whether records are arriving.
    pub(super) fn wait(&self) -> Option<Wait> {
        let piece =
            self.lacking.first().map(|it| Wait::Input { shard: it.0, offset: self.records_read });
        piece.or_else(|| self.attached.keys().next().copied().map(Wait::Attachment))
    }

    /// The outputs, once all have been read. It keeps none of them.
    pub(crate) fn finish(&mut self) -> Result<Option<Vec<(Epoch, Writes)>>, Halt> {
        self.wait().is_none().then(|| std::mem::take(self).into_outputs()).transpose()
    }

    fn into_outputs(mut self) -> Result<Vec<(Epoch, Writes)>, Halt> {
        let joined = self.in_pieces.iter().map(|(epoch, places, seal)| {
            let (shard, offset) = places[0];
            let pieces = places.iter().filter_map(|it| self.pieces.remove(it));
            let Some(encoded) = output::join(pieces, *seal) else {
                let detail = format!(
                    "it has lost acknowledged records, and holds others in place of what epoch \
                     {epoch} wrote from offset {offset}"
                );
                return Err(Halt::InputLog { shard, detail });
            };
            Ok((*epoch, output::decode(encoded.into())))
        });
        let detached = self.detached.iter().map(|(epoch, writes)| {
            let damage =
                || Halt::ControlLog(format!("what epoch {epoch} wrote fails its checksum"));
            Ok((*epoch, writes.clone().ok_or_else(damage)?))
        });
        joined.chain(detached).collect()
    }
}
