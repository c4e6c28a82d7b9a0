//! Counts the steps that the interpreter would take to build a set or a dict, for `_collisions.py`.
//!
//! Counting equal hashes would not do: distinct ones can be chosen to fill the path that another
//! member takes through the table. So this follows CPython's `setobject.c` and `dictobject.c`, and
//! stops at a limit. Unlike a timeout, that gives the same answer in every process.

use std::fmt;

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::application::bad_json;

/// A set looks at this many further slots in one step.
const LINEAR_PROBES: usize = 9;
/// Comparing two members that turn out to differ counts as this many steps.
const STEPS_TO_COMPARE: usize = 8;
/// Steps are earned by any member, however small, and comparing large members takes longer. So such
/// comparisons also have a limit of their own, in bytes: this many, and `BYTES_PER_BYTE` for each
/// byte of the members.
const MIN_COMPARED_BYTES: usize = 1 << 20;
const BYTES_PER_BYTE: usize = 12;
/// A member may hold a small set that collides and was never checked, so the cost of comparing it
/// grows with the square of its size between these two sizes.
const QUADRATIC_BYTES: (usize, usize) = (32, 1024);

/// Whether inserting `members` into an empty set or dict takes more than `max_steps`, or compares
/// too much. `sizes` are the lengths of their JSON.
#[pyfunction]
pub(crate) fn collides(
    members: Vec<Bound<'_, PyAny>>,
    sizes: Vec<usize>,
    is_set: bool,
    max_steps: usize,
) -> bool {
    // The interpreter would stop at the first member that has no hash.
    let hashes = Vec::from_iter(members.iter().map_while(|it| Some(it.hash().ok()? as usize)));
    let (slots, steps_left) = (vec![None; 8], max_steps);
    let bytes_left = MIN_COMPARED_BYTES + BYTES_PER_BYTE * sizes.iter().sum::<usize>();
    let mut table = Table {
        members: &members,
        hashes: &hashes,
        sizes: &sizes,
        is_set,
        slots,
        steps_left,
        bytes_left,
    };
    table.fill().is_none()
}

/// Its methods return `None` once the steps or the bytes are used up.
struct Table<'a, 'py> {
    members: &'a [Bound<'py, PyAny>],
    hashes: &'a [usize],
    sizes: &'a [usize],
    is_set: bool,
    /// Indexes into `members`.
    slots: Vec<Option<u32>>,
    steps_left: usize,
    bytes_left: usize,
}

impl Table<'_, '_> {
    fn fill(&mut self) -> Option<()> {
        let mut added = Vec::new();
        for member in 0..self.hashes.len() as u32 {
            let Some(slot) = self.vacancy(member, true)? else { continue };
            self.slots[slot] = Some(member);
            added.push(member);
            let (used, size) = (added.len(), self.slots.len());
            if self.is_set && used * 5 >= (size - 1) * 3 {
                let in_slot_order = Vec::from_iter(self.slots.iter().flatten().copied());
                self.grow(used * if used > 50_000 { 2 } else { 4 } + 1, &in_slot_order)?;
            } else if !self.is_set && used > size * 2 / 3 {
                self.grow((used - 1) * 3, &added)?;
            }
        }
        Some(())
    }

    fn grow(&mut self, min_size: usize, members: &[u32]) -> Option<()> {
        self.slots = vec![None; min_size.next_power_of_two()];
        for &member in members {
            if let Some(slot) = self.vacancy(member, false)? {
                self.slots[slot] = Some(member);
            }
        }
        Some(())
    }

    /// The slot that a member would take, unless an equal one is there already. Those that
    /// move to a larger table are not new, and are not compared again.
    fn vacancy(&mut self, member: u32, is_new: bool) -> Option<Option<usize>> {
        let (hash, mask) = (self.hashes[member as usize], self.slots.len() - 1);
        let (mut first, mut perturb) = (hash & mask, hash);
        loop {
            self.steps_left = self.steps_left.checked_sub(1)?;
            let is_linear = self.is_set && first + LINEAR_PROBES <= mask;
            for slot in first..=first + if is_linear { LINEAR_PROBES } else { 0 } {
                let Some(other) = self.slots[slot] else { return Some(Some(slot)) };
                if is_new && self.hashes[other as usize] == hash {
                    let size = self.sizes[member as usize].max(self.sizes[other as usize]);
                    let (one, other) =
                        (&self.members[member as usize], &self.members[other as usize]);
                    if one.eq(other).unwrap_or(false) {
                        return Some(None);
                    }
                    self.steps_left = self.steps_left.checked_sub(STEPS_TO_COMPARE)?;
                    let (low, high) = QUADRATIC_BYTES;
                    self.bytes_left =
                        self.bytes_left.checked_sub(size * size.clamp(low, high) / low)?;
                }
            }
            perturb >>= 5;
            first = (first * 5 + 1).wrapping_add(perturb) & mask;
        }
    }
}

/// The keys of a JSON object, each with the text of its value. Python's parsers would build a dict.
#[pyfunction]
pub(crate) fn json_entries<'py>(
    py: Python<'py>,
    json: &[u8],
) -> PyResult<Vec<(String, Bound<'py, PyBytes>)>> {
    struct Entries<'py>(Python<'py>);

    impl<'de, 'py> Visitor<'de> for Entries<'py> {
        type Value = Vec<(String, Bound<'py, PyBytes>)>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let mut entries = Vec::new();
            while let Some((key, value)) = map.next_entry::<String, &RawValue>()? {
                entries.push((key, PyBytes::new(self.0, value.get().as_bytes())));
            }
            Ok(entries)
        }
    }

    serde_json::Deserializer::from_slice(json).deserialize_map(Entries(py)).map_err(bad_json)
}
