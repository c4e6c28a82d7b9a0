//! The difference between two versions of a row's bytes.
//!
//! Most writes change a few bytes of a row, and the rest of a wide row compresses badly. A patch knows
//! nothing of fields, so it holds for any encoding of them.
//!
//! ```text
//! patch = hunk, ...                                        the rest of the old bytes is kept
//! hunk  = bytes to keep, bytes to drop, the bytes to add   (postcard)
//! ```

use crate::model::encoding::{append, append_bytes, read_all};

/// Bytes are compared this many at a time. A shorter gap is not worth another hunk.
const WORD: usize = 8;

/// Appends the patch that turns `old` into `new`.
pub(super) fn write(old: &[u8], new: &[u8], patch: &mut Vec<u8>) {
    let kept_end = common_end(old, new);
    let (mut old, mut new) = (&old[..old.len() - kept_end], &new[..new.len() - kept_end]);
    while !(old.is_empty() && new.is_empty()) {
        let kept = common_start(old, new);
        (old, new) = (&old[kept..], &new[kept..]);
        let (dropped, added) = match words(old).zip(words(new)).position(|(a, b)| a == b) {
            Some(at) => (at * WORD, at * WORD),
            None => (old.len(), new.len()),
        };
        append(patch, &(kept, dropped));
        append_bytes(patch, &new[..added]);
        (old, new) = (&old[dropped..], &new[added..]);
    }
}

/// Gives `add` the new bytes, a stretch at a time. `old` must be what the patch was made from.
pub(super) fn apply(mut old: &[u8], patch: &[u8], mut add: impl FnMut(&[u8])) {
    for (kept, dropped, added) in read_all::<(usize, usize, &[u8])>(patch) {
        add(&old[..kept]);
        add(added);
        old = &old[kept + dropped..];
    }
    add(old);
}

fn words(bytes: &[u8]) -> impl Iterator<Item = &[u8; WORD]> {
    bytes.as_chunks().0.iter()
}

fn common_start(a: &[u8], b: &[u8]) -> usize {
    let whole = WORD * words(a).zip(words(b)).take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

fn common_end(a: &[u8], b: &[u8]) -> usize {
    let [of_a, of_b] = [a, b].map(|bytes| bytes.as_rchunks::<WORD>().1.iter().rev());
    let whole = WORD * of_a.zip(of_b).take_while(|(a, b)| a == b).count();
    let [of_a, of_b] = [a, b].map(|bytes| bytes[..bytes.len() - whole].iter().rev());
    whole + of_a.zip(of_b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::SeededRng;

    fn checked_patch(old: &[u8], new: &[u8]) -> Vec<u8> {
        let (mut patch, mut patched) = (Vec::new(), Vec::new());
        write(old, new, &mut patch);
        apply(old, &patch, |bytes| patched.extend_from_slice(bytes));
        assert_eq!(patched, new, "from {old:?}");
        patch
    }

    #[test]
    fn any_edits_come_back() {
        let rng = &mut SeededRng(1);
        let bytes = |rng: &mut SeededRng, most| {
            Vec::from_iter((0..rng.below(most)).map(|_| u8::from(rng.below(6) == 0)))
        };
        for _ in 0..50_000 {
            let old = bytes(rng, 80);
            let mut new = old.clone();
            for _ in 0..rng.below(4) {
                let start = rng.below(new.len() as u64 + 1) as usize;
                let end = new.len().min(start + rng.below(12) as usize);
                new.splice(start..end, bytes(rng, 12));
            }
            checked_patch(&old, &new);
        }
    }

    #[test]
    fn what_lies_between_two_changes_is_left_out() {
        let old = Vec::from_iter(0..=255);
        let mut new = old.clone();
        (new[5], new[250]) = (0, 0);
        assert!(checked_patch(&old, &new).len() < 20);
    }
}
