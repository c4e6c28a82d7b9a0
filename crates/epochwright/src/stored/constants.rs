//! The members that a type's `Debug` text shows, and that no stored value changes.
//!
//! Serde says nothing about a member that it skips. But while a type is [observed](super::observe), each
//! stored member is varied. So a member that is always printed alike is not stored, and has its default.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Constants {
    /// The text of each `Type.member`, unless that has varied.
    texts: BTreeMap<String, Option<String>>,
    /// The members that serde has written, with their structs or variants. Some take only one value.
    stored: BTreeSet<[&'static str; 2]>,
}

impl Constants {
    pub(super) fn exclude(&mut self, owner: &'static str, member: &'static str) {
        self.stored.insert([owner, member]);
    }

    /// Takes in the `Debug` text of one more value.
    pub(super) fn add(&mut self, text: &str) {
        // For each open bracket: the word before it, and where each of its parts begins.
        let mut open = Vec::<(&str, Vec<usize>)>::new();
        let mut chars = text.char_indices();
        while let Some((at, char)) = chars.next() {
            match char {
                '"' | '\'' => {
                    while let Some((_, inside)) = chars.next().filter(|it| it.1 != char) {
                        if inside == '\\' {
                            chars.next();
                        }
                    }
                }
                '{' | '(' | '[' => {
                    let before = text[..at].strip_suffix(' ').unwrap_or(&text[..at]);
                    let owner = before.rsplit(|it| !is_word(it)).next().unwrap_or_default();
                    open.push((owner, vec![at + 1]));
                }
                ',' => open.last_mut().into_iter().for_each(|(_, starts)| starts.push(at + 1)),
                '}' | ')' | ']' => {
                    let Some((owner, starts)) = open.pop().filter(|it| !it.0.is_empty()) else {
                        continue;
                    };
                    let ends = starts[1..].iter().map(|next| next - 1).chain([at]);
                    let parts =
                        starts.iter().zip(ends).map(|(start, end)| text[*start..end].trim());
                    self.add_members(owner, &Vec::from_iter(parts));
                }
                _ => {}
            }
        }
    }

    fn add_members(&mut self, owner: &str, parts: &[&str]) {
        for (at, part) in parts.iter().enumerate() {
            let (key, text) = match part.split_once(": ").filter(|it| it.0.chars().all(is_word)) {
                Some((member, text)) => (format!("{owner}.{member}"), text),
                None if parts.len() > 1 => (format!("{owner}.{at}"), *part),
                // A wrapper such as `Some` has no member of its own.
                None => continue,
            };
            self.texts
                .entry(key)
                .or_insert_with(|| Some(text.into()))
                .take_if(|known| known != text);
        }
    }

    pub(super) fn finish(self) -> BTreeMap<String, String> {
        // Stored names may be in another case.
        let plain = |key: &str| key.replace(['_', '-'], "").to_lowercase();
        let stored = BTreeSet::from_iter(self.stored.iter().map(|it| plain(&it.join("."))));
        let unstored = self.texts.into_iter().filter(|(key, _)| !stored.contains(&plain(key)));
        unstored.filter_map(|(key, text)| Some((key, text?))).collect()
    }
}

pub(super) fn is_word(char: char) -> bool {
    char.is_alphanumeric() || char == '_'
}
