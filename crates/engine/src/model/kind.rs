//! The first byte of a key in a snapshot, which says what its entry is.

/// Followed by an entity's key. The value is its small fields, if it has any.
pub const ENTITY: u8 = b'e';
/// Followed by an entity's key and a field's ID. The value is that large field.
/// Each has a block of its own in the store, so that an index lists every key.
pub const FIELD: u8 = b'f';
/// Followed by an entity's key and a field's ID. The value is that large field's length and hash.
pub const VALUE_ID: u8 = b'h';
/// Followed by a kind of reply. The value is a byte that says whether the partition knew all its IDs of that
/// kind, and their hashes. It is written only after the store has lost replies that memory lacks.
pub const SPARE_IDS: u8 = b'i';
/// Followed by the hash of the value, which is a list of the marks of calls to the partition's entities. Alone, it is
/// the key of the record of the IDs whose calls have no marks. Each is written once, and never deleted.
pub const MARKS: u8 = b'k';
/// Followed by an entity's key with its length, a field's ID and a key of that sorted map. The value is
/// that entry's.
pub const ENTRY: u8 = b'm';
/// Followed by an epoch, a number and a topic. The value is a chunk of events that the log may lack.
pub const OUTBOX: u8 = b'o';
/// The value is all the deferred transactions. It is one entry, which each write replaces.
pub const DEFERRED: u8 = b'p';
/// Followed by a request ID. The value is its call's fingerprint and its answer.
/// It is written once, and never deleted.
pub const REPLY: u8 = b'r';
/// Like [`REPLY`], for an ID that [expires](crate::model::expiry). It is then dropped without a
/// tombstone.
pub const EXPIRING: u8 = b'u';
/// Like [`MARKS`], for the IDs that expire in one second. That comes before the hash, with its high byte first.
pub const EXPIRING_MARKS: u8 = b'v';

/// Whether no entry of this kind is ever overwritten or deleted.
pub fn is_written_once(kind: u8) -> bool {
    matches!(kind, REPLY | EXPIRING | MARKS | EXPIRING_MARKS)
}

/// Whether each entry of this kind is dropped [at some second](crate::expiry::of_entry).
pub fn expires(kind: u8) -> bool {
    matches!(kind, EXPIRING | EXPIRING_MARKS)
}

/// Whether entries of this kind are replies, of which a load reads only the hashes of the IDs.
pub fn is_reply(kind: u8) -> bool {
    matches!(kind, REPLY | EXPIRING)
}

/// Whether a partition cannot be loaded once entries of this kind are lost. Other losses fail only the
/// requests that need them.
pub fn is_essential(kind: u8) -> bool {
    !matches!(kind, FIELD | SPARE_IDS | REPLY | EXPIRING)
}
