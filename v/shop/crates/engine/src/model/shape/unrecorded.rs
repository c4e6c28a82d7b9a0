//! Which values can be taken over from a build that recorded no shapes.

use rmpv::Value;

use super::nodes::{Member, Node};
use super::{Encoded, Shape, has_top_bit, is_described, key_forms};

/// The types of a sorted map's key parts that are stored alike.
const ALIKE: [&str; 2] = ["int", "datetime"];

impl Shape {
    /// Fails if another type could have meant something else by `stored`, and this one would not notice.
    pub(crate) fn check_unambiguous(&self, stored: Encoded) -> Result<(), String> {
        self.check_unambiguous_at(&stored.parse()?, Some(0))
    }

    fn check_unambiguous_at(&self, stored: &Value, node: Option<usize>) -> Result<(), String> {
        let Some(node) = self.node(node) else { return Ok(()) };
        if let Some(ambiguity) = self.ambiguity(node, stored) {
            return Err(ambiguity);
        }
        let record = node.record(stored);
        match stored {
            Value::Array(items) => (0..)
                .zip(items)
                .try_for_each(|(at, item)| self.check_unambiguous_at(item, node.item(record, at))),
            Value::Map(entries) => entries.iter().try_for_each(|(key, value)| {
                key_forms(key).try_for_each(|key| self.check_unambiguous_at(&key, node.keys))?;
                self.check_unambiguous_at(value, node.value(record, key))
            }),
            _ => Ok(()),
        }
    }

    /// What `node` adds to the meaning of `stored`, apart from the parts inside that.
    fn ambiguity(&self, node: &Node, stored: &Value) -> Option<String> {
        let spells = |value: &serde_json::Value, name: &str| {
            value.as_str().is_some_and(|text| text.eq_ignore_ascii_case(name))
        };
        let mut members = node.names.iter().filter(|(_, value)| is_described(stored, value));
        let is_named = members.clone().any(|(name, value)| spells(value, name));
        let is_flags = node.is_flag && stored.as_u64().is_some_and(|bits| bits != 0);
        let title_at = |at: &usize| self.node(Some(*at))?.title.as_ref();
        let has_titles = node.positions.windows(2).any(|it| title_at(&it[0]) != title_at(&it[1]));
        let record = node.record(stored);
        let tag = record.and_then(|it| Some((&it.tag.as_ref()?.1, it.title.as_ref()?)));
        let absent = record.map(|it| it.absent(stored)).unwrap_or_default();
        let has_default = |it: &&Member| it.default.is_some() && !it.name.is_empty();

        Some(if let Some(part) = node.key_parts.iter().find(|it| ALIKE.contains(&&it[..])) {
            format!("a key's `{part}` is stored as a number")
        } else if is_flags || members.next().is_some() && !is_named {
            "a member of an enum is not stored by its name".into()
        } else if node.hides(stored) {
            Self::OPAQUE.into()
        } else if !node.untagged.is_empty() && !stored.is_nil() {
            "an enum is stored without a tag".into()
        } else if node.is_signed.is_some() && has_top_bit(stored) {
            "a number is stored without its sign".into()
        } else if record.is_some_and(|it| it.is_positional) || stored.is_array() && has_titles {
            "its parts are stored by position".into()
        } else if let Some((_, title)) =
            tag.filter(|(tag, title)| node.records.len() > 1 && !spells(tag, title))
        {
            format!("the tag of `{title}` is not its name")
        } else {
            let name = &absent.into_iter().find(has_default)?.name;
            format!("its part `{name}` is not stored, and is read as its default")
        })
    }
}
