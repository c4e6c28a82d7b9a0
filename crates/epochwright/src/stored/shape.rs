//! The [`Shape`] of a Rust type, from its JSON Schema.
//!
//! Serde usually stores the names of members and of variants. A shape has the exceptions: the default of
//! each member that a stored value may lack, enums that are stored untagged or as another type, the types
//! in a tuple, and the sign of a wide integer. `#[value]` adds to the schema what it would not say of those.

use std::collections::BTreeMap;

use epochwright_engine::Shape;
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Map, Value, json};

/// `describe` gives the type's schema. The result is [`Shape::PLAIN`] if the type has none of those.
pub fn shape(describe: impl FnOnce(&mut SchemaGenerator) -> Value) -> String {
    let mut generator = SchemaSettings::default()
        .with(|it| it.untagged_enum_variant_titles = true)
        .into_generator();
    let root = describe(&mut generator);
    let definitions = &generator.take_definitions(false);
    let mut nodes =
        Nodes { definitions, all: Vec::new(), indexes: BTreeMap::new(), has_any: false };
    nodes.index(&root);
    if nodes.all.iter().all(|node| node["variants"].is_null()) {
        nodes.all.iter_mut().filter_map(Value::as_object_mut).for_each(|it| _ = it.remove("forms"));
    }
    if nodes.has_any { Value::from(nodes.all).to_string() } else { Shape::PLAIN.into() }
}

struct Nodes<'a> {
    definitions: &'a Map<String, Value>,
    all: Vec<Value>,
    /// By the text of a schema.
    indexes: BTreeMap<String, usize>,
    has_any: bool,
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn definition_name(schema: &Value) -> Option<&str> {
    schema["$ref"].as_str()?.rsplit('/').next()
}

/// The values that fit all these schemas, unless those are of any type.
fn forms(parts: &[&Value]) -> Option<Vec<Value>> {
    let find = |name: &str| parts.iter().find_map(|it| it.get(name));
    let kinds = find("type")?;
    let kinds = kinds.as_array().map_or(std::slice::from_ref(kinds), Vec::as_slice);
    let forms = kinds.iter().map(|kind| {
        let mut form = json!({"kind": kind});
        if kind == "integer" {
            let format = find("format").and_then(Value::as_str).unwrap_or("");
            let bits = format.trim_start_matches(char::is_alphabetic).parse().unwrap_or(64);
            let is_signed = !format.starts_with('u');
            let count = 2f64.powi(bits - i32::from(is_signed));
            form["min"] = json!(if is_signed { -count } else { 0.0 });
            form["max"] = json!(count - 1.0);
        } else if kind == "array" {
            (form["min"], form["max"]) = (json!(find("minItems")), json!(find("maxItems")));
        } else if kind == "string" {
            let conditions = ["format", "pattern", "maxLength"].map(find);
            if conditions.iter().any(Option::is_some) {
                form["condition"] = json!(conditions).to_string().into();
            }
            let only = find("const").map(|it| json!([it])).or_else(|| find("enum").cloned());
            form["only"] = only.unwrap_or_else(|| json!([]));
        }
        form
    });
    Some(forms.collect())
}

impl<'a> Nodes<'a> {
    fn index(&mut self, schema: &'a Value) -> usize {
        let (at, text) = (self.all.len(), schema.to_string());
        if let Some(known) = self.indexes.get(&text) {
            return *known;
        }
        self.indexes.insert(text, at);
        self.all.push(Value::Null);
        let (mut node, mut records) = (json!({}), Vec::new());
        if let Some(title) = definition_name(schema) {
            node["title"] = title.into();
        }
        let alternatives = self.alternatives(schema, &[]);
        if let Some(forms) = Option::<Vec<_>>::from_iter(alternatives.iter().map(|it| forms(it))) {
            node["forms"] = forms.concat().into();
        }
        for parts in alternatives {
            for part in &parts {
                let patterns = part["patternProperties"].as_object().into_iter().flatten();
                let values = patterns.map(|(_, it)| it).chain([&part["additionalProperties"]]);
                for (name, inner) in
                    values.map(|it| ("values", it)).chain([("items", &part["items"])])
                {
                    if inner.is_object() {
                        node[name] = self.index(inner).into();
                    }
                }
                self.describe_reading(part, &mut node);
                if let Some(items) = part["prefixItems"].as_array() {
                    node["positions"] = items.iter().map(|item| self.index(item)).collect();
                    self.has_any |= items.iter().any(|item| definition_name(item).is_some());
                }
            }
            records.extend(self.record(&parts));
        }
        if !records.is_empty() {
            node["records"] = records.into();
        }
        self.all[at] = node;
        at
    }

    fn describe_reading(&mut self, schema: &'a Value, node: &mut Value) {
        let variants = list(&schema["anyOf"]).iter().filter(|it| it.get("title").is_some());
        let titles = variants.clone().map(|it| it["title"].clone());
        let variants = Value::from_iter(variants.map(|it| self.index(it)));
        let is_signed = ["uint128", "int128"].iter().position(|it| schema["format"] == *it);
        let found = [
            ("names", schema.get("x-variants").cloned()),
            ("untagged", Some(titles.collect()).filter(|it| !list(it).is_empty())),
            ("variants", Some(variants).filter(|it| !list(it).is_empty())),
            ("is_signed", is_signed.map(|it| (it == 1).into())),
        ];
        for (name, value) in found {
            if let Some(value) = value {
                (node[name], self.has_any) = (value, true);
            }
        }
    }

    /// Each way in which a value can fit `schema`, as the schemas that it then fits all at once.
    fn alternatives(&self, schema: &'a Value, inside: &[&str]) -> Vec<Vec<&'a Value>> {
        let mut choices = Vec::new();
        let name = definition_name(schema);
        if let Some((name, target)) = name.and_then(|name| self.definitions.get_key_value(name))
            && !inside.contains(&&name[..])
        {
            choices.push(self.alternatives(target, &[inside, &[name]].concat()));
        }
        choices.extend(list(&schema["allOf"]).iter().map(|it| self.alternatives(it, inside)));
        for union in [list(&schema["anyOf"]), list(&schema["oneOf"])] {
            choices.push(union.iter().flat_map(|it| self.alternatives(it, inside)).collect());
        }
        choices.iter().filter(|it| !it.is_empty()).fold(vec![vec![schema]], |ways, choice| {
            ways.iter().flat_map(|way| choice.iter().map(|it| [&way[..], it].concat())).collect()
        })
    }

    fn record(&mut self, parts: &[&'a Value]) -> Option<Value> {
        let (mut record, mut members) = (json!({}), Vec::new());
        for part in parts {
            for (name, schema) in part["properties"].as_object().into_iter().flatten() {
                if schema["const"].is_string() {
                    record["tag"] = json!([name, schema["const"]]);
                    continue;
                }
                let mut member = json!({"name": name, "node": self.index(schema)});
                let types = list(&schema["anyOf"]).iter().map(|it| &it["type"]);
                let is_option = types.chain(list(&schema["type"])).any(|it| it == "null");
                if list(&part["required"]).iter().any(|it| it == name) {
                    member["is_required"] = true.into();
                } else if is_option || schema.get("default").is_some() {
                    member["default"] = rmp_serde::to_vec(&schema["default"]).ok().into();
                    member["is_omitted"] = schema.get("x-omitted").is_some().into();
                    self.has_any = true;
                }
                members.push(member);
            }
        }
        (!members.is_empty()).then(|| {
            record["members"] = members.into();
            if parts.iter().any(|it| it["additionalProperties"] == false) {
                record["refuses_other_members"] = true.into();
            }
            record
        })
    }
}
