//! The limits on what a client may send. They are part of the API: see `docs/guide/http-api.md`.

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

pub const ID_BYTES: usize = 128;
pub const KEY_BYTES: usize = KIB;
pub const CALL_BYTES: usize = MIB;
pub const BATCH_BYTES: usize = 64 * MIB;
pub const BATCH_LINES: usize = 10_000;
pub const NESTING: usize = 100;
/// An end user's request ID must expire this soon.
pub const USER_ID_LIFETIME: std::time::Duration = std::time::Duration::from_secs(86_400);
