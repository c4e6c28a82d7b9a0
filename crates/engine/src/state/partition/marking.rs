//! A partition's part in recognizing repeats: the [marks](crate::state::marks) of the calls to its entities, and
//! whether the calls with its IDs all have marks.
//!
//! Releases up to commit b852ea0f made no marks, and a stored reply does not name its call's root. So before a
//! partition first keeps a reply of this release, it records until when the IDs that it has so far will last. A
//! partition without that record has only such IDs.

use super::Partition;
use crate::Malformed;
use crate::model::expiry::Second;
use crate::model::kind::MARKS;
use crate::state::marks::Mark;
use crate::state::stream::Record;

/// The last second of the IDs whose calls have no marks.
pub(crate) type Unmarked = Option<Second>;

/// That of IDs that never expire.
const FOR_EVER: Unmarked = Some(Second::MAX);

/// The key of that record in a snapshot.
pub(in crate::state) const UNMARKED_KEY: &[u8] = &[MARKS];

impl Partition {
    pub(crate) fn has_mark(&self, mark: Mark) -> bool {
        self.marks.contains(mark)
    }

    /// Returns whether it is new.
    pub(crate) fn add_mark(&mut self, mark: Mark) -> bool {
        let is_new = self.marks.insert(mark);
        if is_new {
            self.stretch.push(Record::Mark(mark));
        }
        is_new
    }

    pub(crate) fn unmarked(&self) -> Unmarked {
        self.unmarked.unwrap_or_else(|| {
            let lasting = FOR_EVER.filter(|_| self.ids.len() > 0 || self.lacks_ids);
            lasting.max(self.expiring.last_second()).max(self.lacks_ids_through)
        })
    }

    /// Records the reply to a call that gets a mark at its root.
    pub(crate) fn record_marked_reply(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        if self.unmarked.is_none() {
            self.record_unmarked(self.unmarked());
        }
        self.record_reply(hash, id, reply);
    }

    pub(super) fn record_unmarked(&mut self, unmarked: Unmarked) {
        assert_eq!(self.unmarked.replace(unmarked), None, "the unmarked IDs were recorded twice");
        self.stretch.push(Record::Unmarked(unmarked));
    }

    /// Takes an entry of either kind of marks.
    pub(super) fn restore_marks(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        if key != UNMARKED_KEY {
            return self.marks.load(key, value);
        }
        self.unmarked = Some(postcard::from_bytes(value).map_err(|_| Malformed("snapshot entry"))?);
        Ok(())
    }
}
