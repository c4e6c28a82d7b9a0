use proptest::prelude::*;
use serde_json::Value;

use super::*;

#[test]
fn every_byte_is_judged_alike_in_every_place() {
    for (byte, place, filler) in (0..=255u8)
        .flat_map(|byte| (0..19).map(move |place| (byte, place)))
        .flat_map(|(byte, place)| [b' ', b'#', 0xff].map(|filler| (byte, place, filler)))
    {
        let mut bytes = [filler; 19];
        bytes[place] = byte;
        let is_escaped = byte < 32 || byte == b'"' || byte == b'\\';
        assert_eq!(unescaped_length(&bytes), if is_escaped { place } else { 19 });
    }
}

/// Every text of up to six of these pieces.
#[test]
fn the_scanner_takes_exactly_the_valid_texts_among_plain_ones() {
    let pieces = ["{", "}", "[", "]", ",", ":", " ", "\"é\"", "\"", "0", "12", "-", ".", "null"];
    for length in 0..=6 {
        for mut number in 0..pieces.len().pow(length) {
            let mut text = String::new();
            for _ in 0..length {
                text.push_str(pieces[number % pieces.len()]);
                number /= pieces.len();
            }
            let is_valid = serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok();
            let scanned = Scanner::read(&text, Scanner::value);
            assert_eq!(scanned, is_valid.then(|| text.trim()), "{text}");
        }
    }
}

#[test]
fn what_is_not_plain_is_left_alone() {
    let deep = "[".repeat(100_000);
    for text in [r#""a\"b""#, "\"a\nb\"", "[1,\n2]", "1e3", "nullx", &deep] {
        assert_eq!(Scanner::read(text, Scanner::value), None);
    }
}

proptest! {
    #[test]
    fn a_string_is_written_as_serde_json_writes_it(text in "[a-c\"\\\\\n\u{1}\u{7f}é]{0,3}[a-z]{0,20}") {
        let mut out = Vec::new();
        write_string(&text, &mut out);
        prop_assert_eq!(out, Value::from(text).to_string().into_bytes());
    }
}
