//! Whether the code that reads stored values has been edited: a conversion, or a type's own decoding.
//!
//! No shape can describe code. So each version runs it on a few samples, and records the results. The type of
//! a result may change like any other, so only the scalars in it are compared, by the members that hold them.

use std::collections::BTreeSet;

use serde_json::Value;

use super::nodes::{REFUSED, Readings};

/// A scalar's innermost member with its places in lists there, and its text.
type Leaf = (String, String);

/// Describes a sample for which the `new` code has another result. Members `may_be_renamed` if
/// they have their names in the code, and not the stored ones.
pub(super) fn change(old: &Readings, new: &Readings, may_be_renamed: bool) -> Option<String> {
    if old == new {
        return None;
    }
    let places = BTreeSet::from_iter(new.values().flat_map(leaves).map(|(place, _)| place));
    let pairs = old.iter().filter_map(|(sample, was)| Some((was, new.get(sample)?)));
    // Each stored value is decoded too, which shows whether one is refused.
    let (was, is) =
        pairs.filter(|(was, is)| *was != REFUSED && *is != REFUSED).find(|(was, is)| {
            let mut unmatched = leaves(is);
            let (kept, renamed): (Vec<_>, Vec<_>) =
                leaves(was).into_iter().partition(|(place, _)| places.contains(place));
            !kept.into_iter().chain(renamed).all(|(place, text)| {
                let is_it = |it: &Leaf| {
                    it.1 == text && (it.0 == place || may_be_renamed && !places.contains(&place))
                };
                unmatched.iter().position(is_it).map(|at| unmatched.swap_remove(at)).is_some()
            })
        })?;
    Some(format!("a sample gave {was}, and now gives {is}"))
}

/// Whether the `new` code refuses a sample that the old one took.
pub(super) fn refuses_more(old: &Readings, new: &Readings) -> bool {
    old.iter()
        .any(|(sample, was)| was != REFUSED && new.get(sample).is_some_and(|it| it == REFUSED))
}

fn leaves(value: &Value) -> Vec<Leaf> {
    let (mut leaves, mut open) = (Vec::new(), vec![(String::new(), value)]);
    while let Some((place, value)) = open.pop() {
        match value {
            Value::Object(members) => open.extend(members.iter().map(|it| (it.0.clone(), it.1))),
            Value::Array(items) => {
                leaves.push((place.clone(), format!("{} items", items.len())));
                open.extend((0..).zip(items).map(|(at, it)| (format!("{place}/{at}"), it)));
            }
            scalar => leaves.push((place, scalar.to_string().trim_end_matches(".0").into())),
        }
    }
    leaves
}
