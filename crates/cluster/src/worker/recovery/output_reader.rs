//! Fetches the [outputs](crate::control::output) that some cuts name in the input log. Each is fetched by
//! one member, which is the reader of the shard that has its first piece.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochwright_engine::{Epoch, Writes};

use crate::control::output::{self, Place, Seal};
use crate::worker::epoch::membership::Membership;
use crate::worker::{Context, Effect, Halt};
use crate::{Wait, shard_reader};

pub(super) type LoggedOutput = (Epoch, Vec<Place>, Seal);

pub(super) struct OutputReader {
    outputs: Vec<LoggedOutput>,
    lacking: BTreeSet<Place>,
    pieces: BTreeMap<Place, Bytes>,
    /// The records of calls between the pieces count too.
    records_read: u64,
}

impl OutputReader {
    pub(super) fn open(
        mut outputs: Vec<LoggedOutput>,
        Membership { view, me, .. }: &Membership,
        Context { identity, effects, .. }: &mut Context,
    ) -> Self {
        let reader = |shard| shard_reader(shard, identity.shards.into(), view.members.len());
        outputs.retain(|(_, places, _)| reader(places[0].0) == *me);
        let lacking =
            BTreeSet::from_iter(outputs.iter().flat_map(|(_, places, _)| places).copied());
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
        let join = |(epoch, places, seal): &LoggedOutput| {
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
