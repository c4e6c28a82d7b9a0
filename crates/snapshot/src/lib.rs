//! Segments, checkpoints and compaction on an object store.
