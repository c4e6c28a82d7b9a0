//! Gives a CSV cell the type of its argument. A cell's looks never decide, so `007` stays text where text is wanted.

use serde_json::value::RawValue;
use serde_json::{Map, Value};

#[derive(Clone)]
pub(super) struct Parameter {
    pub(super) name: String,
    pub(super) is_required: bool,
    /// The JSON types that it takes. There are none if its schema does not say.
    types: Vec<String>,
}

/// The parameters in the schema of a function's arguments. `named` has the schemas that it refers to.
pub(super) fn parameters(arguments: &Value, named: &Map<String, Value>) -> Vec<Parameter> {
    let required = arguments["required"].as_array().map_or(&[][..], Vec::as_slice);
    let parameter = |(name, schema): (&String, &Value)| {
        let mut types = Vec::new();
        collect_types(schema, named, 0, &mut types);
        Parameter { name: name.clone(), is_required: required.iter().any(|it| it == name), types }
    };
    arguments["properties"].as_object().into_iter().flatten().map(parameter).collect()
}

fn collect_types(schema: &Value, named: &Map<String, Value>, depth: u8, types: &mut Vec<String>) {
    let list = |name: &str| match schema.get(name) {
        Some(Value::Array(items)) => items.as_slice(),
        other => other.map_or(&[][..], std::slice::from_ref),
    };
    let is_decimal = |kind: &str| kind == "string" && schema["format"] == "decimal";
    let kinds = list("type").iter().filter_map(Value::as_str);
    types.extend(kinds.map(|it| if is_decimal(it) { "decimal" } else { it }.into()));
    types.extend(list("enum").iter().chain(list("const")).map(|choice| {
        String::from(match choice {
            Value::Null => "null",
            Value::Bool(_) => "boolean",
            Value::Number(_) => "number",
            Value::String(_) => "string",
            _ => "object",
        })
    }));
    let target = schema["$ref"].as_str().and_then(|it| named.get(it.rsplit('/').next()?));
    // A type may refer to itself.
    if depth < 8 {
        for inner in ["anyOf", "oneOf", "allOf"].into_iter().flat_map(list).chain(target) {
            collect_types(inner, named, depth + 1, types);
        }
    }
}

impl Parameter {
    fn takes(&self, kind: &str) -> bool {
        self.types.iter().any(|it| it == kind)
    }

    /// Why a cell that is passed as text may be misread, if points may group digits: the function takes
    /// numbers too, so it may well make one of that text.
    pub(super) fn doubt(&self, cell: &str) -> Option<String> {
        let (word, name) = (cell.trim(), &self.name);
        let takes_numbers = ["integer", "number", "decimal"].iter().any(|it| self.takes(it));
        let is_doubtful = || number(word, false, true) != number(word, false, false);
        (self.takes("string") && takes_numbers && is_doubtful()).then(|| {
            format!(
                "`{name}` is `{word}`, whose point may separate thousands; write it another way"
            )
        })
    }

    /// The cell as JSON, or `None` to leave the argument out. With `points_may_group`, the file may come
    /// from a country where 1.234 is over a thousand.
    pub(super) fn read(
        &self,
        cell: &str,
        points_may_group: bool,
    ) -> Result<Option<String>, String> {
        let (word, name) = (cell.trim(), &self.name);
        let is_text = self.takes("string") || self.types.iter().all(|it| it == "null");
        if if is_text { cell.is_empty() } else { word.is_empty() } {
            return match () {
                () if !self.is_required => Ok(None),
                () if self.takes("null") => Ok(Some("null".into())),
                () if is_text => Ok(Some("\"\"".into())),
                () => Err(format!("`{name}` is empty")),
            };
        }
        if is_text {
            return Ok(Some(Value::from(cell).to_string()));
        }
        let mut wanted = Vec::new();
        for kind in self.types.iter().filter(|it| *it != "null") {
            let (json, example) = match kind.as_str() {
                "integer" => (number(word, true, true), "a whole number such as 1234"),
                "number" => (number(word, false, points_may_group), "a number such as 1234.5"),
                "decimal" => (
                    number(word, false, points_may_group).map(|it| format!("\"{it}\"")),
                    "a number such as 1234.5",
                ),
                "boolean" => (truth(word), "true or false"),
                _ => (serde_json::from_str::<&RawValue>(word).ok().map(|_| word.into()), "JSON"),
            };
            if json.is_some() {
                return Ok(json);
            }
            wanted.push(example);
        }
        wanted.dedup();
        Err(format!("`{name}` is `{word}`, but must be {}", wanted.join(" or ")))
    }
}

/// An argument without its spelling, as the request IDs of commit fb3f8a36 hold it, or `None` if it is empty.
pub(super) fn essence(json: &str) -> Option<String> {
    let Ok(text) = serde_json::from_str::<String>(json) else {
        return (json != "null").then(|| json.into());
    };
    let word = text.trim();
    let truth = ["true", "false"].into_iter().find(|it| word.eq_ignore_ascii_case(it));
    let plain = number(word, false, false).or(truth.map(String::from));
    let text = || Value::from(word.replace("\r\n", "\n")).to_string();
    (!word.is_empty()).then(|| plain.unwrap_or_else(text))
}

fn truth(word: &str) -> Option<String> {
    match word.to_ascii_lowercase().as_str() {
        "true" | "yes" | "1" => Some("true".into()),
        "false" | "no" | "0" => Some("false".into()),
        _ => None,
    }
}

/// Keeps every digit. A whole number may have no exponent, because a spreadsheet rounds when it writes one.
fn number(word: &str, is_whole: bool, points_may_group: bool) -> Option<String> {
    let sign = if word.starts_with('-') { "-" } else { "" };
    let unsigned = word.strip_prefix(['-', '+']).unwrap_or(word);
    let (whole, rest) = unsigned.split_at(unsigned.bytes().take_while(u8::is_ascii_digit).count());
    let (digits, fraction) = (whole.trim_start_matches('0'), rest.strip_prefix('.'));
    let may_be_grouped =
        (1..=3).contains(&digits.len()) && fraction.is_some_and(|it| it.len() == 3);
    let is_fractional =
        !rest.is_empty() && fraction.is_none_or(|it| it.bytes().any(|it| it != b'0'));
    if (whole.is_empty() && fraction.is_none())
        || (points_may_group && may_be_grouped)
        || (is_whole && is_fractional)
    {
        return None;
    }
    let json = [sign, if digits.is_empty() { "0" } else { digits }, rest].concat();
    serde_json::from_str::<&RawValue>(&json).is_ok().then_some(json)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_point_is_doubtful_where_both_text_and_numbers_are_taken() {
        let doubts = |types: Value, cell: &str| {
            let arguments = json!({"properties": {"a": {"type": types}}});
            parameters(&arguments, &Map::new())[0].doubt(cell).is_some()
        };
        let found =
            ["1.234", "1.23", "0.125", "v1.234"].map(|it| doubts(json!(["string", "number"]), it));
        assert_eq!(found, [true, false, false, false]);
        assert!(!doubts(json!("string"), "1.234"));
    }

    #[test]
    fn the_schema_decides_what_a_cell_is() {
        let named = json!({"Count": {"type": "integer"}});
        let read = |schema: Value, cell: &str| {
            let arguments = json!({"properties": {"a": schema}, "required": ["a"]});
            let parameters = parameters(&arguments, named.as_object().unwrap());
            parameters[0].read(cell, false).ok().flatten()
        };
        let count = json!({"anyOf": [{"$ref": "#/components/schemas/Count"}, {"type": "null"}]});
        assert_eq!(read(json!({"type": "string"}), "007").unwrap(), "\"007\"");
        assert_eq!(read(count.clone(), " +007 ").unwrap(), "7");
        assert_eq!(read(count.clone(), "").unwrap(), "null");
        assert_eq!(read(json!({"type": "number"}), "-.125").unwrap(), "-0.125");
        assert_eq!(read(json!({"type": "boolean"}), "TRUE").unwrap(), "true");
        let decimal = json!({"type": "string", "format": "decimal"});
        assert_eq!(read(decimal.clone(), " 12.50").unwrap(), "\"12.50\"");
        assert_eq!(read(decimal, "1,000"), None);
        for doubtful in ["1.000", "1,000", "1.23E+11", "2.5", "$5", "-", "1 000"] {
            assert_eq!(read(count.clone(), doubtful), None, "{doubtful}");
        }
    }
}
