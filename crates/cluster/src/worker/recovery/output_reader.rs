//! Fetches the [outputs](crate::control::output) that some cuts name in the input log. Each is fetched by
//! one member, which is the reader of the shard that has its first piece.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use epochwright_engine::{Epoch, WorkerIndex, Writes};

use crate::control::output::{self, Place, Seal};
use crate::worker::{Effect, Halt};
use crate::{Cut, View, Wait, shard_reader};

pub(super) struct OutputReader {
    outputs: Vec<(Epoch, Vec<Place>, Seal)>,
    lacking: BTreeSet<Place>,
    pieces: BTreeMap<Place, Bytes>,
    /// The records of calls between the pieces count too.
    records_read: u64,
}

impl OutputReader {
    pub(super) fn open(
        cuts: &[&Cut],
        view: &View,
        me: WorkerIndex,
        effects: &mut VecDeque<Effect>,
    ) -> Self {
        let (mut outputs, mut lacking) = (Vec::new(), BTreeSet::new());
        for cut in cuts {
            for (places, seal) in cut.logged_outputs() {
                if shard_reader(places[0].0, cut.ends.len(), view.members.len()) == me {
                    outputs.push((cut.epoch, places.to_vec(), seal));
                    lacking.extend(places);
                }
            }
        }
        let places: Vec<Place> = lacking.iter().copied().collect();
        for of_shard in places.chunk_by(|one, other| one.0 == other.0) {
            let ((shard, first), (_, last)) = (of_shard[0], of_shard[of_shard.len() - 1]);
            effects.push_back(Effect::ReadPieces {
                view: view.number,
                shard,
                offsets: first..last + 1,
            });
        }
        Self { outputs, lacking, pieces: BTreeMap::new(), records_read: 0 }
    }

    pub(super) fn read(&mut self, place: Place, record: Bytes) {
        self.records_read += 1;
        if self.lacking.remove(&place) {
            self.pieces.insert(place, record);
        }
    }

    /// The offset only shows whether records are arriving.
    pub(super) fn wait(&self) -> Option<Wait> {
        Some(Wait::Input { shard: self.lacking.first()?.0, offset: self.records_read })
    }

    /// The outputs, once all their pieces have been read.
    pub(super) fn finish(&self) -> Result<Option<Vec<(Epoch, Writes)>>, Halt> {
        let join = |(epoch, places, seal): &(Epoch, Vec<Place>, Seal)| {
            let (shard, offset) = places[0];
            let Some(encoded) = output::join(places.iter().map(|it| &self.pieces[it]), *seal)
            else {
                let detail = format!(
                    "it has lost acknowledged records, and holds others in place of what epoch \
                     {epoch} wrote from offset {offset}"
                );
                return Err(Halt::InputLog { shard, detail });
            };
            Ok((*epoch, output::decode(encoded.into())))
        };
        self.lacking.is_empty().then(|| self.outputs.iter().map(join).collect()).transpose()
    }
}
