//! A stored entity's fields as a JSON object.

use epochwright_engine::{FieldId, StoredEntity};
use serde::Serialize;

use crate::arguments::loses_number;
use crate::field::Storable;
use crate::layout::{Decode, Layout, Parts, decode};
use crate::stored::lenient_json;

/// Writes one JSON object, a field at a time.
pub struct FieldWriter<'a> {
    out: &'a mut Vec<u8>,
    is_empty: bool,
}

impl<'a> FieldWriter<'a> {
    /// Appends the object whose fields `write_fields` writes.
    pub fn object(
        out: &'a mut Vec<u8>,
        write_fields: impl FnOnce(&mut Self) -> Result<(), String>,
    ) -> Result<(), String> {
        out.push(b'{');
        let mut writer = Self { out, is_empty: true };
        write_fields(&mut writer).map(|()| writer.out.push(b'}'))
    }

    /// Adds a field, whose JSON `write_value` appends.
    pub fn field(
        &mut self,
        name: &str,
        write_value: impl FnOnce(&mut Vec<u8>) -> Result<(), String>,
    ) -> Result<(), String> {
        if !std::mem::take(&mut self.is_empty) {
            self.out.push(b',');
        }
        write_json(&name, self.out)?;
        self.out.push(b':');
        write_value(self.out).map_err(|problem| {
            format!("its field `{name}` does not fit its type in this version ({problem})")
        })
    }

    /// Writes a sorted map as a list of pairs, because the keys of a JSON object could only be text.
    pub fn map(
        &mut self,
        name: &str,
        entries: Vec<(&[u8], &[u8])>,
        write_pair: impl Fn(&[u8], &[u8], &mut Vec<u8>) -> Result<(), String>,
    ) -> Result<(), String> {
        self.field(name, |out| {
            out.push(b'[');
            for (number, (key, value)) in entries.into_iter().enumerate() {
                out.extend((number > 0).then_some(b','));
                write_pair(key, value, out)?;
            }
            out.push(b']');
            Ok(())
        })
    }
}

impl<T: crate::Value + Storable> Layout<T> {
    /// Writes the field as a function would read it. `current` is the ID of its present type.
    pub fn export(
        &self,
        current: FieldId,
        stored: &StoredEntity,
        out: &mut FieldWriter,
    ) -> Result<(), String> {
        out.field(self.name, |out| {
            let mut types =
                std::iter::once((current, decode as Decode<T>)).chain(self.earlier.iter().copied());
            let found =
                types.find_map(|(id, decode)| Some(decode(&stored.field(id)?, Parts::Skip)));
            write_json(&found.unwrap_or_else(|| Ok(T::default()))?, out)
        })
    }
}

pub(crate) fn write_json(value: &impl Serialize, out: &mut Vec<u8>) -> Result<(), String> {
    let start = out.len();
    if serde_json::to_writer(&mut *out, value).is_ok() && !loses_number(value, &out[start..]) {
        return Ok(());
    }
    out.truncate(start);
    out.extend_from_slice(lenient_json(value)?.as_bytes());
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::Ipv4Addr;

    use serde::Serialize;

    fn json(value: impl Serialize) -> String {
        let mut json = Vec::new();
        super::write_json(&value, &mut json).unwrap();
        String::from_utf8(json).unwrap()
    }

    #[test]
    fn a_number_that_json_lacks_is_not_null() {
        let numbers = (f32::NAN, f64::NEG_INFINITY, None::<f64>, 0.5);
        assert_eq!(json(numbers), r#"["NaN","-Infinity",null,0.5]"#);
    }

    #[test]
    fn the_other_parts_of_such_a_value_look_as_they_do_alone() {
        #[derive(Serialize)]
        struct Nothing;
        #[derive(Serialize)]
        enum Kind {
            Plain,
            One(Option<char>),
            Two(u8, Nothing),
            Named { flag: bool },
        }
        let kinds =
            [Kind::Plain, Kind::One(Some('"')), Kind::Two(1, Nothing), Kind::Named { flag: true }];
        let parts = (u128::MAX, -1_i128, 0.1_f32, Ipv4Addr::LOCALHOST, BTreeMap::from([(1, ())]));
        let parts = (parts, kinds);
        assert_eq!(json((f64::INFINITY, &parts)), format!(r#"["Infinity",{}]"#, json(&parts)));
    }

    #[test]
    fn keys_that_are_not_text_stay_apart() {
        assert_eq!(json(BTreeMap::from([((1, 2), 3)])), r#"{"[1,2]":3}"#);
        assert_eq!(json(BTreeMap::from([(None, 1), (Some("a"), 2)])), r#"{"null":1,"a":2}"#);
        let alike = BTreeMap::from([(None, 1), (Some("null"), 2)]);
        assert_eq!(json(alike), r#"{"null":1,"\"null\"":2}"#);
    }
}
