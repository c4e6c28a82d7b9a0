//! An experiment: writers send the parts of an attachment straight to the server, and the cut names them.
//! Nothing is sent again, so it works only while no connection breaks. journal/one-append.md has the result.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use tokio::sync::watch;

const PART: &[u8] = b"\xffpart";
const NAMES: &[u8] = b"\xffnames";

static STAGED: LazyLock<watch::Sender<BTreeMap<Bytes, Bytes>>> = LazyLock::new(Default::default);

/// What to append to the control log to have the server hold a part under a name of 8 bytes.
pub fn stage(name: &[u8], part: &[u8]) -> Bytes {
    [PART, name, part].concat().into()
}

/// Like `attach`, with the names of staged parts.
pub fn attach_staged(record: Bytes, names: &[Bytes]) -> Bytes {
    if names.is_empty() {
        return record;
    }
    [NAMES, &crate::attach(record, names)].concat().into()
}

/// The record that the server stores for this one, if any.
pub(crate) async fn resolve(record: Bytes) -> Option<Bytes> {
    if record.starts_with(PART) {
        let mut part = record.slice(PART.len()..);
        STAGED.send_modify(|staged| drop(staged.insert(part.split_to(8), part)));
        return None;
    }
    if !record.starts_with(NAMES) {
        return Some(record);
    }
    let whole = record.slice(NAMES.len()..);
    let names = crate::attachment::attachment_of(&whole);
    let mut staged = STAGED.subscribe();
    drop(staged.wait_for(|staged| names.chunks(8).all(|name| staged.contains_key(name))).await);
    let mut parts = Vec::new();
    STAGED.send_if_modified(|staged| {
        parts.extend(names.chunks(8).filter_map(|name| staged.remove(name)));
        false
    });
    Some(crate::attach(crate::attachment::bare_copy(&whole)?, &parts))
}
