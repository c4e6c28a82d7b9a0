//! How much of an entity to copy.

/// How much of an entity a run needs.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) enum CopyExtent {
    Row,
    /// The row, and each large value whose length fits in this many bits. So the size of a copy is
    /// proportional to what the run read, whatever else the entity holds.
    LargeFields(u8),
}

impl CopyExtent {
    pub(crate) const ALL: Self = Self::LargeFields(u8::MAX);

    pub(crate) fn for_value(bytes: usize) -> Self {
        Self::LargeFields(bytes.ilog2() as u8 + 1)
    }

    /// Whether a copy includes a large value of this length.
    pub(crate) fn covers(self, bytes: usize) -> bool {
        self >= Self::for_value(bytes)
    }
}
