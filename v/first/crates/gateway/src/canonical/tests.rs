use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use serde_json::Value;

use super::Canonicalizer;

fn canonical(text: &str) -> Result<String, &'static str> {
    let mut out = String::from("before");
    Canonicalizer::default().write(text, &mut out).map_err(|invalid| invalid.problem)?;
    Ok(out.strip_prefix("before").unwrap().to_owned())
}

/// These are stored in logs and snapshots: if one changes, old IDs become `id_reused`.
#[test]
fn the_form_is_fixed() {
    for (value, expected) in [
        (r#"{ "b": [1, {"y": 1, "x": {}}], "a": [] }"#, r#"{"a":[],"b":[1,{"x":{},"y":1}]}"#),
        (r#""\u0041\/\u00e9\ud83d\ude00\u000A\u001F\u0022""#, r#""A/é😀\n\u001f\"""#),
        ("[-0, 0.0e9, 1.0, 1E+2, 100e-2, -12.50, 0.00120]", "[0,0,1,100,1,-12.5,0.0012]"),
        (
            "123456789012345678901234567890123456789012",
            "123456789012345678901234567890123456789012",
        ),
        ("[1e30, 15e65, 1.50e-400]", "[1000000000000000000000000000000,15e65,15e-401]"),
    ] {
        let wrap = |value| format!(r#"{{"v":{value}}}"#);
        assert_eq!(canonical(&wrap(value)), Ok(wrap(expected)));
    }
}

#[test]
fn what_is_not_json_or_is_ambiguous_is_refused() {
    let numbers = ["01", "-", "1.", ".5", "+1", "1e", "1e99999999999", "NaN", "nul", "truer"];
    let strings = [r#""\ud800""#, r#""\ud800\u0041""#, r#""\udc00""#, r#""\u+041""#, "\"\t\""];
    let others = ["[1,]", "[1 2]", r#"{"a":1,}"#, r#"{"a":1,"\u0061":1}"#, "1}{", "\"", "\"\\"];
    for value in numbers.into_iter().chain(strings).chain(others) {
        assert!(canonical(&format!(r#"{{"v":{value}}}"#)).is_err(), "{value}");
    }
    let nested =
        |depth: usize| format!(r#"{{"v":{}{}}}"#, "[".repeat(depth - 1), "]".repeat(depth - 1));
    assert!(canonical(&nested(100)).is_ok() && canonical(&nested(101)).is_err());
}

fn objects() -> impl Strategy<Value = Value> {
    let text = || prop_oneof![any::<String>(), "[a\"\\\\/\\x00-\\x20]{0,3}"];
    let members = move |value| prop::collection::vec((text(), value), 0..5);
    let leaf = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        (-100..100, 0..6u32).prop_map(|(digits, zeros)| Value::from(digits * 10i32.pow(zeros))),
        any::<f64>()
            .prop_filter("whole floats read back as integers", |x| x.fract() != 0.0)
            .prop_map(Value::from),
        text().prop_map(Value::from),
    ];
    let value = leaf.prop_recursive(4, 32, 5, move |inner| {
        let array = prop::collection::vec(inner.clone(), 0..5).prop_map(Value::from);
        prop_oneof![array, members(inner).prop_map(Value::from_iter)]
    });
    members(value.boxed()).prop_map(Value::from_iter)
}

/// One of the many ways to write `value`.
fn spell(value: &Value, random: &mut StdRng) -> String {
    let text = match value {
        Value::Array(items) => {
            let items: Vec<_> = items.iter().map(|item| spell(item, random)).collect();
            format!("[{}]", items.join(","))
        }
        Value::Object(members) => {
            let mut member = |(name, value): (&String, _)| {
                format!("{}:{}", spell(&name.clone().into(), random), spell(value, random))
            };
            let mut members: Vec<_> = members.iter().map(&mut member).collect();
            members.shuffle(random);
            format!("{{{}}}", members.join(","))
        }
        Value::String(text) if random.random() => {
            format!("\"{}\"", String::from_iter(text.encode_utf16().map(|u| format!("\\u{u:04X}"))))
        }
        Value::Number(number) if number.is_i64() && random.random() => {
            let digits = number.as_i64().unwrap().unsigned_abs().to_string();
            let sign = if number.as_i64() < Some(0) { "-" } else { "" };
            format!("{sign}0.0{digits}00E+{}", digits.len() + 1)
        }
        other => other.to_string(),
    };
    let mut space = || *["", " ", "\r\n\t"].choose(random).unwrap();
    format!("{}{text}{}", space(), space())
}

proptest! {
    #[test]
    fn all_spellings_of_a_value_have_one_form_which_means_that_value(value in objects(), seed: u64) {
        let form = canonical(&value.to_string()).unwrap();
        let spelling = spell(&value, &mut StdRng::seed_from_u64(seed));
        prop_assert_eq!(&canonical(&spelling).unwrap(), &form);
        prop_assert_eq!(&canonical(&form).unwrap(), &form);
        prop_assert_eq!(serde_json::from_str::<Value>(&form).unwrap(), value);
    }

    #[test]
    fn damaged_text_is_judged_as_serde_judges_it(
        value in objects(),
        edits in prop::collection::vec((any::<usize>(), "[-+.eEu0-9\\[\\]{}\",:\\\\ é]?"), 1..3),
    ) {
        let mut text = value.to_string();
        for (place, replacement) in edits {
            let start = text.floor_char_boundary(place % text.len().max(1));
            text.replace_range(start..text.ceil_char_boundary(start + 1), &replacement);
        }
        match (canonical(&text), serde_json::from_str::<serde_json::Map<_, _>>(&text)) {
            (Ok(_), Err(error)) => prop_assert!(error.to_string().contains("out of range")),
            (Err(problem), Ok(_)) => {
                prop_assert!(problem.contains("same name") || problem.contains("too large"));
            }
            _ => {}
        }
    }
}
