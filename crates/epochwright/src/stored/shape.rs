//! The [`Shape`] of a Rust type, from its [outline](super::outline).
//!
//! A shape says which member or variant reads each stored name, number and place, the default of each
//! member that a stored value may lack, and the sign of a wide integer.

use std::collections::BTreeMap;

use epochwright_engine::Shape;
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Map, Value, json};

use super::outline::Notes;

/// The result is [`Shape::PLAIN`] if the type has none of those.
pub fn shape(outline: impl Fn(&mut SchemaGenerator) -> Value) -> String {
    describe(&outline, false)
}

/// The same for a function's arguments. Their own names are no reason for a shape.
pub(crate) fn arguments_shape(outline: fn(&mut SchemaGenerator) -> Value) -> String {
    describe(&outline, true)
}

fn describe(outline: &dyn Fn(&mut SchemaGenerator) -> Value, is_arguments: bool) -> String {
    let mut generator = SchemaSettings::default()
        .with(|it| it.untagged_enum_variant_titles = true)
        .into_generator();
    let (root, notes) = &Notes::collect(&mut generator, outline);
    let definitions = &generator.take_definitions(false);
    let mut nodes =
        Nodes { definitions, notes, all: Vec::new(), indexes: BTreeMap::new(), has_any: false };
    nodes.index(root);
    let mut parts = nodes.all.iter().skip(is_arguments.into());
    nodes.has_any |= parts.any(|node| !node["records"].is_null());
    // A stored value is compared with its bytes, which shows what these would lose.
    let may_lose = |node: &Value| node.get("float_bits").or(node.get("is_set")).is_some();
    nodes.has_any |= is_arguments && nodes.all.iter().any(may_lose);
    let has_name = |node: &Value| node.get("title").or(node.get("type_name")).is_some();
    // This may be a record that has only a flattened map so far.
    nodes.has_any |= nodes.all.iter().any(|node| has_name(node) && !node["values"].is_null());
    let has_names = nodes.all.iter().any(has_name);
    nodes.has_any |= has_names && nodes.all.iter().any(|node| !node["positions"].is_null());
    if nodes.all.iter().all(|node| node["variants"].is_null()) {
        nodes.all.iter_mut().filter_map(Value::as_object_mut).for_each(|it| _ = it.remove("forms"));
    }
    if nodes.has_any { Value::from(nodes.all).to_string() } else { Shape::PLAIN.into() }
}

struct Nodes<'a> {
    definitions: &'a Map<String, Value>,
    notes: &'a Notes,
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

/// Leaves out what goes without saying, since every checkpoint has the shapes.
fn short_tag(tag: &Value) -> Value {
    let is_usual =
        |key: &str, it: &Value| it.is_null() || key == "names" && *it == json!([tag["code"]]);
    let parts = tag.as_object().into_iter().flatten().filter(|(key, it)| !is_usual(key, it));
    parts.map(|(key, it)| (key.clone(), it.clone())).collect()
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
    /// What a note has in the place of this schema, if any.
    fn outline(&self, schema: &'a Value) -> &'a Value {
        self.notes.on(schema, "outline").next().unwrap_or(schema)
    }

    fn tags(&self, parts: &[&Value]) -> Vec<&'a Value> {
        parts.iter().flat_map(|part| self.notes.on(part, "tags")).flat_map(list).collect()
    }

    fn index(&mut self, schema: &'a Value) -> usize {
        let schema = self.outline(schema);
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
        if schema["x-type"].is_string() && schema["x-type"] != node["title"] {
            node["type_name"] = schema["x-type"].clone();
        }
        let alternatives = self.alternatives(schema, &[]);
        let (all_parts, mut tags) = (alternatives.concat(), Vec::new());
        for tag in self.tags(&all_parts) {
            if !tags.contains(&tag) {
                tags.push(tag);
            }
        }
        if !tags.is_empty() {
            (node["tags"], self.has_any) = (tags.into_iter().map(short_tag).collect(), true);
        }
        if let Some(forms) = Option::<Vec<_>>::from_iter(alternatives.iter().map(|it| forms(it))) {
            node["forms"] = forms.concat().into();
        }
        for parts in alternatives {
            for part in &parts {
                let patterns = part["patternProperties"].as_object().into_iter().flatten();
                let values = patterns.map(|(_, it)| it).chain([&part["additionalProperties"]]);
                let others = [("items", &part["items"]), ("keys", &part["x-keys"])];
                self.has_any |= part["x-keys"]["x-type"].is_string();
                for (name, inner) in values.map(|it| ("values", it)).chain(others) {
                    if inner.is_object() {
                        node[name] = self.index(inner).into();
                    }
                }
                self.describe_reading(part, &mut node);
                if let Some(items) = part["prefixItems"].as_array() {
                    node["positions"] = items.iter().map(|item| self.index(item)).collect();
                    let default = |item| self.notes.on(item, "default").next();
                    let defaults = Vec::from_iter(items.iter().map(default));
                    if defaults.iter().any(Option::is_some) {
                        (node["defaults"], self.has_any) = (json!(defaults), true);
                    }
                }
            }
            records.extend(self.record(&parts));
        }
        if !node["untagged"].is_null() {
            node["has_all_tags"] = true.into();
        } else {
            for part in all_parts {
                if let Some(at) = ["float", "double"].iter().position(|it| part["format"] == *it) {
                    node["float_bits"] = (32 << at).into();
                }
                if part["uniqueItems"] == true {
                    node["is_set"] = true.into();
                }
            }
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
            (
                "observed",
                schema.get("x-observed").or(self.notes.on(schema, "observed").next()).cloned(),
            ),
            ("definition", schema.get("x-definition").cloned()),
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
        let (schema, mut choices) = (self.outline(schema), Vec::new());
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
        let (mut record, mut members, tags) = (json!({}), Vec::new(), self.tags(parts));
        let names_of_variant = |key: &Value, name: &Value| {
            let tag = tags.iter().find(|it| it["key"] == *key && list(&it["names"]).contains(name));
            tag.map(|it| &it["names"])
        };
        let aliases = |names: Option<&Value>, name: &Value| {
            let others = names.into_iter().flat_map(list).filter(|it| *it != name);
            Some(Value::from_iter(others.cloned())).filter(|it| !list(it).is_empty())
        };
        for part in parts {
            for (name, schema) in part["properties"].as_object().into_iter().flatten() {
                if schema["const"].is_string() {
                    record["tag"] = json!([name, schema["const"]]);
                    let names = names_of_variant(&json!(name), &schema["const"]);
                    if let Some(aliases) = aliases(names, &schema["const"]) {
                        record["tag_aliases"] = aliases;
                    }
                    continue;
                }
                let mut member = json!({"name": name, "node": self.index(schema)});
                let notes = self.notes;
                let noted = |part| notes.on(schema, part).next();
                if let Some(code) = noted("code").filter(|code| *code != name) {
                    member["code"] = code.clone();
                }
                let names = noted("names").or_else(|| names_of_variant(&Value::Null, &json!(name)));
                if let Some(aliases) = aliases(names, &json!(name)) {
                    member["aliases"] = aliases;
                }
                let types = list(&schema["anyOf"]).iter().map(|it| &it["type"]);
                let is_option = types.chain(list(&schema["type"])).any(|it| it == "null");
                if list(&part["required"]).iter().any(|it| it == name) {
                    member["is_required"] = true.into();
                } else if is_option || noted("default").or(schema.get("default")).is_some() {
                    let in_schema = || rmp_serde::to_vec(&schema["default"]).ok().into();
                    member["default"] = noted("default").cloned().unwrap_or_else(in_schema);
                    member["is_omitted"] = schema.get("x-omitted").is_some().into();
                    self.has_any = true;
                }
                let place = noted("code").and(noted("place")).and_then(Value::as_u64);
                members.push((place, member));
                for unstored in noted("unstored").into_iter().flat_map(list) {
                    let node = self.index(&Value::Null);
                    let member = json!({"name": "", "code": unstored[0], "node": node, "default": unstored[1]});
                    members.push((Some(u64::MAX), member));
                }
            }
        }
        (!members.is_empty()).then(|| {
            if members.iter().all(|(place, _)| place.is_some()) && record["tag"].is_null() {
                record["reads_lists"] = true.into();
            }
            members.sort_by_key(|(place, _)| *place);
            record["members"] = members.into_iter().map(|(_, member)| member).collect();
            if parts.iter().any(|it| it["additionalProperties"] == false) {
                record["refuses_other_members"] = true.into();
            }
            record
        })
    }
}
