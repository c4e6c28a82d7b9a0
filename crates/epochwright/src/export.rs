//! A stored entity's fields as a JSON object.

use epochwright_engine::{FieldId, StoredEntity};
use serde::Serialize;
use serde_json::Value;

use crate::arguments::loses_number;
use crate::field::Storable;
use crate::layout::{Decode, Layout, Parts, decode};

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

impl<T: Storable> Layout<T> {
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
    write_stored(&rmp_serde::to_vec_named(value).map_err(|error| error.to_string())?, out)
}

/// Writes a value that JSON cannot express as it is, from its stored form. A map's key that is not
/// text, such as a tuple, becomes its own JSON text. So does an infinity or a NaN, as JavaScript spells it.
pub fn write_stored(mut stored: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
    let value = rmpv::decode::read_value(&mut stored).map_err(|error| error.to_string())?;
    serde_json::to_writer(out, &to_json(value)).map_err(|error| error.to_string())
}

fn to_json(value: rmpv::Value) -> Value {
    use rmpv::Value::*;
    match value {
        Nil => Value::Null,
        Boolean(flag) => flag.into(),
        Integer(number) => number.as_u64().map_or_else(|| number.as_i64().into(), Value::from),
        F32(number) if number.is_finite() => number.into(),
        F32(number) => to_json(F64(number.into())),
        F64(number) if number.is_finite() => number.into(),
        F64(number) => number.to_string().replace("inf", "Infinity").into(),
        String(text) => text.into_str().into(),
        Binary(bytes) | Ext(_, bytes) => bytes.into(),
        Array(items) => items.into_iter().map(to_json).collect(),
        Map(entries) => {
            let member = |(key, value)| match to_json(key) {
                Value::String(key) => (key, to_json(value)),
                key => (key.to_string(), to_json(value)),
            };
            Value::Object(entries.into_iter().map(member).collect())
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_number_that_json_lacks_is_not_null() {
        let mut json = Vec::new();
        super::write_json(&(f32::NAN, f64::NEG_INFINITY, None::<f64>, 0.5), &mut json).unwrap();
        assert_eq!(json, br#"["NaN","-Infinity",null,0.5]"#);
    }
}
