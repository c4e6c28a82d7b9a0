//! Builds the OpenAPI document: the paths that every gateway has, plus one for each public
//! function.

use epochwright_engine::{Allow, Application, Function, FunctionId, Signature};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.');

/// The application's HTTP API, as OpenAPI 3.1.
pub fn openapi(application: &dyn Application) -> String {
    let mut document: Value =
        serde_json::from_str(include_str!("openapi.json")).expect("the fixed part is JSON");
    document["info"]["version"] = application.version().into();
    let description = application.describe();
    for (name, schema) in description.schemas {
        document["components"]["schemas"][name] = for_generators(schema);
    }
    let unknown = Signature {
        doc: String::new(),
        arguments: json!({"type": "object"}),
        result: json!({}),
        read_only: false,
    };
    for (index, function) in application.functions().iter().enumerate() {
        if !function.internal && !epochwright_engine::actions::is_reserved(&function.entity) {
            let [entity, name] =
                [&function.entity, &function.name].map(|name| utf8_percent_encode(name, ESCAPED));
            let signature = description.functions.get(index).unwrap_or(&unknown);
            let marks = application.allowed(FunctionId(index as u16));
            document["paths"][format!("/v1/call/{entity}/{{key}}/{name}")] =
                json!({"post": marked(operation(function, signature), marks, false)});
            if signature.read_only || marks.contains(&Allow::Anyone) {
                let read = marked(as_read(operation(function, signature), function), marks, true);
                let path = format!("{entity}/{{key}}/{name}");
                document["paths"][format!("/v1/watch/{path}")] =
                    json!({"get": as_watch(read.clone(), function)});
                let path = &mut document["paths"][format!("/v1/read/{path}")];
                if marks.contains(&Allow::Anyone) {
                    path["get"] = as_get(read.clone(), "cached", function);
                }
                path["post"] = read;
            }
        }
    }
    format!("{document:#}\n")
}

/// Says the same in the words that generators of clients know. They make an integer 32 bits wide unless
/// its format is exactly `int64`, and have no type for a value that is always null.
fn for_generators(mut schema: Value) -> Value {
    if schema["type"] == "null" {
        return json!({"const": null});
    }
    widen_integers(&mut schema);
    schema
}

fn widen_integers(schema: &mut Value) {
    let types = &schema["type"];
    if types == "integer" || types.as_array().is_some_and(|all| all.contains(&"integer".into())) {
        let format = schema["format"].as_str();
        let is_narrow = matches!(format, Some("int8" | "uint8" | "int16" | "uint16" | "int32"));
        schema["format"] = if is_narrow { "int32" } else { "int64" }.into();
    }
    for (keyword, value) in schema.as_object_mut().into_iter().flatten() {
        match (keyword.as_str(), value) {
            ("default" | "const" | "enum" | "examples", _) => {}
            ("properties" | "patternProperties", Value::Object(named)) => {
                named.values_mut().for_each(widen_integers);
            }
            (_, Value::Array(schemas)) => schemas.iter_mut().for_each(widen_integers),
            (_, schema) => widen_integers(schema),
        }
    }
}

/// Says which end users may use it, and that it needs no token if it does not.
fn marked(mut operation: Value, marks: &[Allow], is_read: bool) -> Value {
    let marks = Vec::from_iter(marks.iter().filter(|mark| is_read || **mark != Allow::Anyone));
    if !marks.is_empty() {
        let mut schemes = vec![json!({"token": []}), json!({"user": []})];
        schemes.extend(marks.contains(&&Allow::Anyone).then(|| json!({})));
        (operation["x-allow"], operation["security"]) = (json!(marks), schemes.into());
    }
    operation
}

fn as_read(mut operation: Value, Function { entity, name, .. }: &Function) -> Value {
    operation["operationId"] = format!("read.{entity}.{name}").into();
    operation["parameters"] = json!([{"$ref": "#/components/parameters/key"}]);
    operation["responses"]["200"]["description"] =
        "The result, as of the position. Nothing was logged or stored.".into();
    operation
}

/// Moves a read's arguments to the query.
fn as_get(mut read: Value, kind: &str, Function { entity, name, .. }: &Function) -> Value {
    let body = read.as_object_mut().and_then(|it| it.remove("requestBody")).unwrap_or_default();
    let arguments = json!({"name": "args", "in": "query", "content": body["content"]});
    read["parameters"] = json!([read["parameters"][0], arguments]);
    read["operationId"] = format!("{kind}.{entity}.{name}").into();
    read["responses"]["200"]["content"]["application/json"]["schema"]["title"] =
        format!("{kind}.{entity}.{name}.reply").into();
    read
}

fn as_watch(read: Value, function: &Function) -> Value {
    let mut watch = as_get(read, "watch", function);
    watch["responses"].as_object_mut().map(|responses| responses.remove("409"));
    watch["responses"]["200"] = json!({
        "description": "Server-sent events. Each `data:` is a reply of the read, as its result changes.",
        "content": {"text/event-stream": {"schema": {"type": "string", "format": "binary"}}},
    });
    watch
}

fn operation(Function { entity, name, .. }: &Function, signature: &Signature) -> Value {
    let Signature { doc, arguments, result, read_only } = signature;
    let (summary, details) = doc.split_once("\n\n").unwrap_or((doc, ""));
    let [arguments, result] = [arguments, result].map(|schema| for_generators(schema.clone()));
    let committed = json!({"title": format!("{entity}.{name}.reply"), "allOf": [
        {"$ref": "#/components/schemas/epochwright.Committed"},
        {"type": "object", "properties": {"result": result}},
    ]});
    json!({
        "operationId": format!("{entity}.{name}"),
        "tags": [entity],
        "x-read-only": read_only,
        "summary": if doc.is_empty() { name.clone() } else { summary.replace('\n', " ") },
        "description": details,
        "parameters": [
            {"$ref": "#/components/parameters/key"},
            {"$ref": "#/components/parameters/requestId"},
        ],
        "requestBody": {
            // A generated client sends `null` for an optional body that it was not given.
            "required": true,
            "content": {"application/json": {"schema": arguments}},
        },
        "responses": {
            "200": {
                "description": "Committed. The effects are durable.",
                "content": {"application/json": {"schema": committed}},
            },
            "409": {"$ref": "#/components/responses/aborted"},
            "4XX": {"$ref": "#/components/responses/rejected"},
            "503": {"$ref": "#/components/responses/retry"},
        },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_integer_gets_a_standard_format_that_holds_it_and_no_data_changes() {
        let record = |[any, unsigned, small]: [Value; 3]| {
            let list = json!({"items": {"anyOf": [unsigned, {"type": "null"}]}});
            let properties = json!({"default": any, "list": list, "type": small});
            json!({"properties": properties, "default": {"type": "integer"}})
        };
        let integer = |format| json!({"type": ["integer", "null"], "format": format});
        let given = [json!({"type": "integer"}), integer("uint32"), integer("uint8")];
        let wanted =
            [json!({"type": "integer", "format": "int64"}), integer("int64"), integer("int32")];
        assert_eq!(for_generators(record(given)), record(wanted));
        assert_eq!(for_generators(json!({"type": "null"})), json!({"const": null}));
    }
}
