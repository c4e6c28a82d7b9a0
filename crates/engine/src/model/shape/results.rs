//! Whether what a conversion makes keeps its meaning.
//!
//! The [results of its samples](super::readings) have an enum's value and a tuple's positions, but not their
//! names. So a result that has not changed is read by the old and the new shape of its type.

use std::collections::BTreeSet;

use rmpv::Value;

use super::nodes::{Node, REFUSED};
use super::{Encoded, Shape, key_forms};

impl Shape {
    /// Takes the old and the new shape of a conversion's parameter, and those of its result.
    pub(crate) fn check_results(parameter: [&Self; 2], result: [&Self; 2]) -> Result<(), String> {
        let [Some(old), Some(new)] = parameter.map(|it| it.0.first()) else { return Ok(()) };
        for (sample, made) in &old.converted {
            let is_same = made != REFUSED && new.converted.get(sample) == Some(made);
            let (true, Ok(made)) =
                (is_same, Encoded::Arguments(made.to_string().as_bytes()).parse())
            else {
                continue;
            };
            result[0].walk_with(result[1], &made, [Some(0); 2], &|was, is, part| {
                let keys = result[0].node(was.keys).zip(result[1].node(is.keys));
                if let Some(((was, is), entries)) = keys.zip(part.as_map()) {
                    let mut keys = entries.iter().flat_map(|(key, _)| key_forms(key));
                    keys.try_for_each(|key| was.check_names(is, &key))?;
                }
                was.check_names(is, part)
            })?;
        }
        Ok(())
    }
}

impl Node {
    /// Fails if `made` would be another member of an enum, or its items other members of a record.
    fn check_names(&self, new: &Self, made: &Value) -> Result<(), String> {
        let Value::Array(items) = made else {
            // A union's enums may share names.
            let has_one_enum = |node: &Self| {
                BTreeSet::from_iter(node.names.iter().map(|it| &it.0)).len() == node.names.len()
            };
            let is_clear = has_one_enum(self) && has_one_enum(new);
            return if is_clear { self.check_member(new, made) } else { Ok(()) };
        };
        let Some((old, new)) = self.known_record(made).zip(new.known_record(made)) else {
            return Ok(());
        };
        let members = (0..items.len()).filter_map(|at| Some((old.at(at)?, new.at(at)?)));
        let mut changed =
            members.map(|(was, is)| (was.code(), is.code())).filter(|it| it.0 != it.1);
        match changed.find(|(was, is)| new.in_code(was).or(old.in_code(is)).is_some()) {
            Some((was, is)) => Err(format!("its part `{was}` would become `{is}`")),
            None => Ok(()),
        }
    }
}
