//! The type of an action's result, as each function that could be its continuation takes it.
//!
//! An upgrade tries each stored value on the new version. But a runner may report a result after the upgrade,
//! and then there is no value to try. So the [history](crate::SchemaHistory) records the types themselves.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value};

use super::action::Given;
use crate::{Application, FunctionId};

/// The parts of a JSON Schema that do not change which values it takes.
const ANNOTATIONS: [&str; 5] = ["title", "description", "examples", "deprecated", "discriminator"];
/// Those that list alternatives.
const CHOICES: [&str; 3] = ["enum", "oneOf", "anyOf"];

/// By function's name, a list of JSON Schemas: that of the result, and those to which any refers by place.
pub(crate) fn all_of(application: &dyn Application, entity: &str) -> BTreeMap<String, Value> {
    let own = (0..).zip(application.functions());
    let own = own.filter(|(_, it)| it.entity == entity && !application.actions().is_empty());
    let description = std::cell::LazyCell::new(|| application.describe());
    BTreeMap::from_iter(own.filter_map(|(id, function)| {
        let signature = description.functions.get(usize::from(id))?;
        let parameter = (0..application.actions().len()).find_map(|action| {
            application.continuation_parameter(FunctionId(id), Given::Result(action)).ok()?
        })?;
        let named = &description.schemas;
        let arguments = name_in(&signature.arguments).and_then(|name| named.get(name));
        let result = &arguments.unwrap_or(&signature.arguments)["properties"][parameter];
        Some((function.name.clone(), list(result, named)))
    }))
}

fn name_in(schema: &Value) -> Option<&str> {
    Some(schema["$ref"].as_str()?.rsplit_once('/')?.1)
}

fn list(root: &Value, named: &Map<String, Value>) -> Value {
    let mut names = Vec::new();
    let mut schemas = vec![without_names(root, &mut names)];
    while let Some(name) = names.get(schemas.len() - 1) {
        schemas.push(without_names(named.get(*name).unwrap_or_default(), &mut names));
    }
    schemas.into()
}

/// A reference becomes its place among `names`, from 1.
fn without_names<'a>(schema: &'a Value, names: &mut Vec<&'a str>) -> Value {
    if let Some(name) = name_in(schema) {
        let place = names.iter().position(|it| *it == name).unwrap_or(names.len());
        names.extend((place == names.len()).then_some(name));
        return serde_json::json!({"$ref": place + 1});
    }
    let mut inner = |it| without_names(it, names);
    match schema {
        Value::Array(items) => items.iter().map(inner).collect(),
        Value::Object(parts) => {
            let parts = parts.iter().filter(|(key, _)| !ANNOTATIONS.contains(&key.as_str()));
            Value::from_iter(parts.map(|(key, part)| match part {
                Value::Object(members) if key == "properties" => {
                    (key, members.iter().map(|(name, it)| (name, inner(it))).collect())
                }
                _ => (key, inner(part)),
            }))
        }
        _ => schema.clone(),
    }
}

/// Whether `new` is `old`, apart from further alternatives.
pub(crate) fn includes(new: &Value, old: &Value) -> bool {
    let mut comparison = Comparison { lists: [new, old], met: [].into(), different: [].into() };
    loop {
        // A pair that is met again counts as equal. If it then proves different, that may have misled.
        let known = comparison.different.len();
        comparison.met.clear();
        let includes = comparison.includes(&new[0], &old[0]);
        if !includes || comparison.different.len() == known {
            return includes;
        }
    }
}

struct Comparison<'a> {
    lists: [&'a Value; 2],
    met: BTreeSet<[*const Value; 2]>,
    different: BTreeSet<[*const Value; 2]>,
}

impl<'a> Comparison<'a> {
    fn includes(&mut self, new: &'a Value, old: &'a Value) -> bool {
        let pair = [new, old].map(std::ptr::from_ref);
        if !self.different.contains(&pair) && self.met.insert(pair) && !self.has_parts(new, old) {
            self.different.insert(pair);
        }
        !self.different.contains(&pair)
    }

    fn has_parts(&mut self, new: &'a Value, old: &'a Value) -> bool {
        let target = |list: &'a Value, it: &Value| list.get(it["$ref"].as_u64()? as usize);
        match (target(self.lists[0], new), target(self.lists[1], old)) {
            (None, None) => {}
            (to_new, to_old) => return self.includes(to_new.unwrap_or(new), to_old.unwrap_or(old)),
        }
        match (new, old) {
            (Value::Array(new), Value::Array(old)) => {
                new.len() == old.len()
                    && new.iter().zip(old).all(|(new, old)| self.includes(new, old))
            }
            (Value::Object(new), Value::Object(old)) => {
                new.len() == old.len()
                    && old.iter().all(|(key, old)| match (new.get(key), old) {
                        (Some(Value::Array(new)), Value::Array(old))
                            if CHOICES.contains(&key.as_str()) =>
                        {
                            old.iter().all(|old| new.iter().any(|new| self.includes(new, old)))
                        }
                        (new, _) => new.is_some_and(|new| self.includes(new, old)),
                    })
            }
            _ => new == old,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn records_that_all_refer_to_each_other_are_listed_once() {
        let linked = |prefix: &str, last: &str| {
            let link = |n: usize| json!({"$ref": format!("#/{prefix}{}", n % 30)});
            let record = |n: usize| {
                let links = (1..5).map(|step| (step.to_string(), link(n + step)));
                let own = ("own".into(), json!({"type": if n == 29 { last } else { "integer" }}));
                let members = Value::from_iter(links.chain([own]));
                (format!("{prefix}{n}"), json!({"properties": members}))
            };
            list(&link(0), &(0..30).map(record).collect())
        };
        let old = linked("a", "integer");
        assert!(old.to_string().len() < 5000);
        assert!(includes(&linked("b", "integer"), &old));
        assert!(!includes(&linked("a", "string"), &old));
    }
}
