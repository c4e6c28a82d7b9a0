//! Finds the large values that are only in the store, and puts them back when they have been fetched.

use super::{State, field_key, split_field_key};
use crate::indexes::likely_notes;
use crate::model::extent::CopyExtent;
use crate::model::index::NOTED;
use crate::model::key::EntityKey;
use crate::model::kind::FIELD;
use crate::model::large::Large;
use crate::{Absent, Application, Found};

impl State {
    /// The values of one of this worker's entities that `extent` covers and that are not in memory.
    /// The covered values in memory are marked as read. Otherwise a value that is covered but never
    /// read would be dropped and fetched repeatedly, and could keep the needed one from ever being
    /// requested.
    pub(crate) fn absent(&self, key: &EntityKey, extent: CopyExtent) -> Vec<Absent> {
        if extent == CopyExtent::Row {
            return Vec::new();
        }
        let (row, partition) = (self.read(key), self.partition_id(key.hash()));
        row.values_within(extent)
            .filter(|(_, large)| large.read().is_none())
            .filter_map(|(field, large)| large.absent(partition, || field_key(FIELD, key, *field)))
            .collect()
    }

    pub(crate) fn still_lacks(&self, absent: &Absent) -> bool {
        self.large(&absent.key).is_some_and(|large| absent.is_still(&large))
    }

    pub(crate) fn fill(&mut self, found: &Found) {
        if let Some(large) = self.large(&found.key) {
            self.values.fill(&large, found);
        }
    }

    /// Makes the value from its entity's other fields, if it is an index's note and that gives its hash.
    pub(crate) fn recompute(
        &self,
        absent: &Absent,
        application: &dyn Application,
    ) -> Option<Found> {
        let (key, field) = split_field_key(&self.secret, absent.key.get(1..)?).ok()?;
        let partition = self.held(self.partition_id(key.hash())).filter(|_| field == NOTED)?;
        let notes = likely_notes(application, &key, &partition.read(&key));
        notes.map(|note| Found::new(&absent.key, &note)).find(|found| absent.matches(found))
    }

    /// By its key in a snapshot.
    fn large(&self, key: &[u8]) -> Option<Large> {
        let (key, field) = split_field_key(&self.secret, key.get(1..)?).ok()?;
        let partition = self.held(self.partition_id(key.hash()))?;
        partition.read(&key).large(field).cloned()
    }
}
