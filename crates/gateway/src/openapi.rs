//! Builds the OpenAPI document: the paths that every gateway has, plus one for each public
//! function.

use epochwright_engine::{Application, Function, Signature};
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
        document["components"]["schemas"][name] = schema;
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
            document["paths"][format!("/v1/call/{entity}/{{key}}/{name}")] =
                json!({"post": operation(function, signature)});
            if signature.read_only {
                document["paths"][format!("/v1/read/{entity}/{{key}}/{name}")] =
                    json!({"post": as_read(operation(function, signature), function)});
            }
        }
    }
    format!("{document:#}\n")
}

fn as_read(mut operation: Value, Function { entity, name, .. }: &Function) -> Value {
    operation["operationId"] = format!("read.{entity}.{name}").into();
    operation["parameters"] = json!([{"$ref": "#/components/parameters/key"}]);
    operation["responses"]["200"]["description"] =
        "The result, as of the position. Nothing was logged or stored.".into();
    operation
}

fn operation(Function { entity, name, .. }: &Function, signature: &Signature) -> Value {
    let Signature { doc, arguments, result, read_only } = signature;
    let (summary, details) = doc.split_once("\n\n").unwrap_or((doc, ""));
    let committed = json!({"allOf": [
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
            "required": arguments["required"].as_array().is_some_and(|names| !names.is_empty()),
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
