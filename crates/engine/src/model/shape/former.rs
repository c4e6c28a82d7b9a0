//! Meanings that the last version's shape no longer has.
//!
//! An enum may become an integer, and a record a tuple. The stored values still mean what they did, so a
//! later enum or record is compared with the *former* shape, which the history keeps until then.

use std::collections::BTreeSet;

use rmpv::Value;

use super::nodes::Node;
use super::{Shape, key_forms};

impl Shape {
    /// Whether, at some place, `later` lacks a kind of meaning that this shape has.
    pub(crate) fn is_forgotten_by(&self, later: &Self) -> bool {
        let (mut seen, mut open) = (BTreeSet::new(), vec![(Some(0), Some(0))]);
        while let Some((old, new)) = open.pop() {
            let Some(was) = self.node(old).filter(|_| seen.insert((old, new))) else { continue };
            if self.meanings(old) & !later.meanings(new) != 0 {
                return true;
            }
            let plain = Node::default();
            let is = later.node(new).unwrap_or(&plain);
            let item = |at| is.item(is.records.iter().find(|it| it.is_positional), at);
            open.extend([(was.items, item(0)), (was.keys, is.keys), (was.values, is.values)]);
            open.extend(was.positions.iter().enumerate().map(|(at, it)| (Some(*it), item(at))));
            for record in &was.records {
                for (at, member) in (usize::from(record.tag.is_some())..).zip(&record.members) {
                    let by_name = is.records.iter().filter(|it| it.tag == record.tag);
                    let by_name =
                        by_name.filter_map(|it| Some(it.named(&member.name)?.node)).next();
                    let new = if record.is_positional { item(at) } else { by_name.or(is.values) };
                    open.push((Some(member.node), new));
                }
            }
        }
        false
    }

    /// Compares this former shape with the `new` one, wherever the `last` one says less than both.
    pub(crate) fn check_former(
        &self,
        last: &Self,
        new: &Self,
        stored: &Value,
    ) -> Result<(), String> {
        check_at([self, last, new], [Some(0); 3], stored)
    }

    /// One bit for each kind.
    fn meanings(&self, index: Option<usize>) -> u8 {
        let Some(node) = self.node(index) else { return 0 };
        let has_named_places =
            node.positions.iter().any(|it| !self.type_names(Some(*it)).is_empty());
        let has_variants = !(node.tags.is_empty() && node.untagged.is_empty());
        let kinds = [
            !node.names.is_empty(),
            has_variants,
            !node.records.is_empty(),
            has_named_places,
            !node.readings.is_empty(),
        ];
        kinds.into_iter().fold(0, |bits, has_it| bits << 1 | u8::from(has_it))
    }
}

fn check_at(shapes: [&Shape; 3], nodes: [Option<usize>; 3], stored: &Value) -> Result<(), String> {
    let [former, last, new] = [0, 1, 2].map(|at| shapes[at].meanings(nodes[at]));
    if former & !last & new != 0 {
        return shapes[0].check_part(shapes[2], stored, [nodes[0], nodes[2]]);
    }
    let inner = |find: &dyn Fn(&Node) -> Option<usize>| {
        [0, 1, 2].map(|at| shapes[at].node(nodes[at]).and_then(find))
    };
    match stored {
        _ if nodes[0].is_none() || nodes[2].is_none() => Ok(()),
        Value::Array(items) => items.iter().enumerate().try_for_each(|(at, item)| {
            check_at(shapes, inner(&|it| it.item(it.record(stored), at)), item)
        }),
        Value::Map(entries) => entries.iter().try_for_each(|(key, value)| {
            key_forms(key).try_for_each(|key| check_at(shapes, inner(&|it| it.keys), &key))?;
            check_at(shapes, inner(&|it| it.value(it.record(stored), key)), value)
        }),
        _ => Ok(()),
    }
}
