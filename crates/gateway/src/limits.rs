//! The limits on what a client may send. They are part of the API: see `docs/guide/http-api.md`.

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

pub(crate) const ID_BYTES: usize = 128;
pub(crate) const KEY_BYTES: usize = KIB;
pub(crate) const CALL_BYTES: usize = MIB;
pub(crate) const BATCH_BYTES: usize = 64 * MIB;
pub(crate) const BATCH_LINES: usize = 10_000;
pub(crate) const NESTING: usize = 100;
