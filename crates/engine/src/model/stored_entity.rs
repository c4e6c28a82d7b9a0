//! An entity that was read from a checkpoint, outside any transaction.

use std::borrow::Cow;

use super::action::AWAITED;
use super::extent::CopyExtent;
use super::index::NOTED;
use super::key::EntityKey;
use super::row::{Row, Value, small_fields};
use super::timer::TIMERS;
use crate::FieldId;

/// Whether a field or a map is the application's, even a dropped one, and not what the runtime keeps beside those.
pub(crate) fn is_data(field: FieldId) -> bool {
    ![TIMERS, AWAITED, NOTED].contains(&field)
}

impl Row {
    /// Whether its entity exists, for indexes and exports alike.
    pub(crate) fn exists(&self) -> bool {
        let small = small_fields(&self.small).map(|(field, _)| field);
        let large = self.large_fields().iter().map(|(field, _)| *field);
        small.chain(large).chain(self.maps().with_entries()).any(is_data)
    }
}

pub struct StoredEntity {
    pub(crate) key: EntityKey,
    pub(crate) row: Row,
    /// It shows only so many entries of each sorted map, and so many timers.
    pub(crate) max_entries: usize,
}

impl StoredEntity {
    pub fn key(&self) -> &str {
        self.key.name()
    }

    /// False if it has only timers, or only awaits actions and jobs.
    pub fn exists(&self) -> bool {
        self.row.exists()
    }

    /// The length of its large values, also of those that were not loaded.
    pub fn value_bytes(&self) -> usize {
        self.row.value_bytes(CopyExtent::ALL)
    }

    /// Whether a sorted map, or its timers, have more entries than it shows.
    pub(crate) fn is_truncated(&self) -> bool {
        self.row.maps().trees().any(|(_, tree)| tree.len() > self.max_entries)
    }

    /// `None` if the field was never written.
    ///
    /// # Panics
    /// If it is a large value that was not loaded.
    pub fn field(&self, field: FieldId) -> Option<Cow<'_, [u8]>> {
        match self.row.get(field) {
            Value::Unwritten => None,
            Value::Small(bytes) => Some(bytes.into()),
            Value::Large(bytes) => Some(bytes.to_vec().into()),
            Value::Elsewhere => panic!("an entity was selected without its large values"),
        }
    }

    /// The keys and values of a sorted map, in order.
    pub fn entries(&self, field: FieldId) -> Vec<(&[u8], &[u8])> {
        let mut entries = Vec::new();
        if let Some(tree) = self.row.maps().tree(field) {
            tree.ascend(&[], |key, value| {
                entries.push((key, value));
                entries.len() < self.max_entries
            });
        }
        entries
    }
}
