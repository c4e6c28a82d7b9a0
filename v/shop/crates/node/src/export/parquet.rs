//! Turns an export's lines into a Parquet file, with the columns `key` and `fields.NAME`.
//!
//! A column has its field's declared type. That says nothing if the type has its own encoding, and a Python
//! integer may outgrow any column. So the lines are read twice: first to find a type that holds all of such
//! a field's values exactly, and then to write them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, Write};
use std::sync::Arc;

use epochwright_engine::FieldType;
use parquet::basic::{Compression, ConvertedType, LogicalType, Repetition, Type as Physical};
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DoubleType, Int64Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;
use serde::Deserialize;
use serde_json::value::RawValue;

/// The JSON of one row group, which is held in memory.
const GROUP_BYTES: usize = 16 << 20;

#[derive(Deserialize)]
struct Line<'a> {
    key: String,
    #[serde(borrow)]
    fields: BTreeMap<String, &'a RawValue>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Null,
    Boolean,
    Integer,
    Unsigned,
    Float,
    /// One of the texts that stand for a float that JSON lacks.
    TextOrFloat,
    Text,
    Json,
}

impl Kind {
    fn declared(ty: FieldType) -> Self {
        match ty {
            FieldType::Boolean => Self::Boolean,
            FieldType::Integer => Self::Integer,
            FieldType::Unsigned => Self::Unsigned,
            FieldType::Float => Self::Float,
            FieldType::Text => Self::Text,
            FieldType::Json => Self::Json,
            FieldType::Unknown => Self::Null,
        }
    }

    /// The narrowest kind that also holds this value.
    fn with(self, json: &str) -> Self {
        let is_exact_float = |it: i64| it.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS;
        match self {
            Self::Unsigned if json.parse::<u64>().is_ok() => self,
            Self::Float if json.parse().is_ok_and(is_exact_float) => self,
            _ => self.or(Self::of(json)),
        }
    }

    fn of(json: &str) -> Self {
        match json {
            "null" => Self::Null,
            "true" | "false" => Self::Boolean,
            r#""NaN""# | r#""Infinity""# | r#""-Infinity""# => Self::TextOrFloat,
            _ if json.starts_with('"') => Self::Text,
            _ if json.parse::<i64>().is_ok() => Self::Integer,
            _ if json.contains(['.', 'e', 'E']) && json.parse::<f64>().is_ok() => Self::Float,
            _ => Self::Json,
        }
    }

    fn or(self, other: Self) -> Self {
        match (self, other) {
            _ if self == other => self,
            (Self::Null, kind) | (kind, Self::Null) => kind,
            (Self::TextOrFloat, kind @ (Self::Text | Self::Float))
            | (kind @ (Self::Text | Self::Float), Self::TextOrFloat) => kind,
            _ => Self::Json,
        }
    }

    fn column(self, name: &str) -> parquet::errors::Result<Arc<Type>> {
        let (physical, meaning) = match self {
            Self::Boolean => (Physical::BOOLEAN, ConvertedType::NONE),
            Self::Integer => (Physical::INT64, ConvertedType::NONE),
            Self::Unsigned => (Physical::INT64, ConvertedType::UINT_64),
            Self::Float => (Physical::DOUBLE, ConvertedType::NONE),
            Self::Json => (Physical::BYTE_ARRAY, ConvertedType::JSON),
            Self::TextOrFloat | Self::Text => (Physical::BYTE_ARRAY, ConvertedType::UTF8),
            Self::Null => (Physical::BYTE_ARRAY, ConvertedType::NONE),
        };
        Type::primitive_type_builder(name, physical)
            .with_converted_type(meaning)
            // Readers combine the null type with whatever type the column has in another export.
            .with_logical_type((self == Self::Null).then_some(LogicalType::Unknown))
            .build()
            .map(Arc::new)
    }
}

/// Passes all the lines to `each`, one row group at a time.
fn read_groups(
    mut lines: &File,
    mut each: impl FnMut(&[Line]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    lines.rewind()?;
    let mut reader = BufReader::new(lines);
    loop {
        let mut text = String::new();
        while text.len() < GROUP_BYTES && reader.read_line(&mut text)? > 0 {}
        if text.is_empty() {
            return Ok(());
        }
        each(&text.lines().map(serde_json::from_str).collect::<Result<Vec<_>, _>>()?)?;
    }
}

pub(super) fn write(
    lines: &File,
    declared: &BTreeMap<String, FieldType>,
    position: &str,
    out: impl Write + Send,
) -> anyhow::Result<()> {
    let mut kinds =
        BTreeMap::from_iter(declared.iter().map(|(name, ty)| (name.clone(), Kind::declared(*ty))));
    read_groups(lines, |rows| {
        for (name, value) in rows.iter().flat_map(|row| &row.fields) {
            let kind = kinds.entry(name.clone()).or_insert(Kind::Null);
            *kind = kind.with(value.get());
        }
        Ok(())
    })?;
    for (name, &ty) in declared {
        if ty != FieldType::Unknown && kinds[name] != Kind::declared(ty) {
            eprintln!("The column `{name}` is JSON, because a value does not fit its usual type.");
        }
    }
    let mut columns = vec![Kind::Text.column("key")?];
    // Parquet has no empty groups.
    if !kinds.is_empty() {
        let fields =
            kinds.iter().map(|(name, kind)| kind.column(name)).collect::<Result<_, _>>()?;
        let group = Type::group_type_builder("fields").with_repetition(Repetition::REQUIRED);
        columns.push(Arc::new(group.with_fields(fields).build()?));
    }
    let schema = Type::group_type_builder("entity").with_fields(columns).build()?;
    let properties =
        WriterProperties::builder().set_compression(Compression::SNAPPY).set_key_value_metadata(
            Some(vec![KeyValue::new("epochwright".into(), position.to_owned())]),
        );
    let mut file = SerializedFileWriter::new(out, Arc::new(schema), Arc::new(properties.build()))?;
    read_groups(lines, |rows| {
        let mut group = file.next_row_group()?;
        let mut column = group.next_column()?.expect("the schema has a key");
        let keys = Vec::from_iter(rows.iter().map(|row| ByteArray::from(&*row.key)));
        column.typed::<ByteArrayType>().write_batch(&keys, Some(&vec![1; rows.len()]), None)?;
        column.close()?;
        for (name, kind) in &kinds {
            let cells = rows.iter().map(|row| row.fields.get(name).map_or("null", |it| it.get()));
            let levels = Vec::from_iter(cells.clone().map(|it| i16::from(it != "null")));
            let (values, levels) = (cells.filter(|it| *it != "null"), Some(&levels[..]));
            let mut column = group.next_column()?.expect("the schema has each field");
            match kind {
                Kind::Boolean => {
                    let values = Vec::from_iter(values.map(|it| it == "true"));
                    column.typed::<BoolType>().write_batch(&values, levels, None)
                }
                Kind::Integer => {
                    let values = values.map(str::parse).collect::<Result<Vec<_>, _>>()?;
                    column.typed::<Int64Type>().write_batch(&values, levels, None)
                }
                Kind::Unsigned => {
                    let values = values.map(|it| it.parse().map(u64::cast_signed));
                    let values = values.collect::<Result<Vec<_>, _>>()?;
                    column.typed::<Int64Type>().write_batch(&values, levels, None)
                }
                Kind::Float => {
                    let values = values
                        .map(|it| it.trim_matches('"').parse())
                        .collect::<Result<Vec<_>, _>>()?;
                    column.typed::<DoubleType>().write_batch(&values, levels, None)
                }
                Kind::Json => {
                    let values = Vec::from_iter(values.map(ByteArray::from));
                    column.typed::<ByteArrayType>().write_batch(&values, levels, None)
                }
                Kind::Null | Kind::TextOrFloat | Kind::Text => {
                    let text =
                        |json| serde_json::from_str(json).map(|it: String| it.into_bytes().into());
                    let values = values.map(text).collect::<Result<Vec<_>, _>>()?;
                    column.typed::<ByteArrayType>().write_batch(&values, levels, None)
                }
            }?;
            column.close()?;
        }
        group.close()?;
        Ok(())
    })?;
    file.close()?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use parquet::file::reader::{FileReader, SerializedFileReader};

    use super::*;

    #[test]
    fn declared_types_give_every_export_the_same_columns() {
        let types = r#"{"b":"Boolean","f":"Float","j":"Json","t":"Text","u":"Unsigned"}"#;
        let export = |text: &str| {
            let (mut lines, mut file) = (tempfile::tempfile().unwrap(), Vec::new());
            lines.write_all(text.as_bytes()).unwrap();
            write(&lines, &serde_json::from_str(types).unwrap(), "{}", &mut file).unwrap();
            SerializedFileReader::new(bytes::Bytes::from(file)).unwrap()
        };
        let line =
            r#"{"key":"a","fields":{"b":null,"f":2,"j":1,"t":null,"u":18446744073709551615}}"#;
        let (empty, full) = (export(""), export(line));
        assert_eq!(
            empty.metadata().file_metadata().schema(),
            full.metadata().file_metadata().schema()
        );
        let row = full.get_row_iter(None).unwrap().next().unwrap().unwrap().to_string();
        let expected =
            r#"{key: "a", fields: {b: null, f: 2.0, j: "1", t: null, u: 18446744073709551615}}"#;
        assert_eq!(row, expected);
    }

    #[test]
    fn each_field_gets_a_type_that_holds_all_its_values() {
        let mut lines = tempfile::tempfile().unwrap();
        let text = r#"{"key":"007","fields":{"b":true,"f":"NaN","i":null,"j":1,"n":null,"t":"NaN"}}
            {"key":"x","fields":{"b":null,"f":0.5,"i":-3,"j":18446744073709551616,"t":"\u00e9"}}"#;
        lines.write_all(text.as_bytes()).unwrap();
        let mut file = Vec::new();
        write(&lines, &BTreeMap::new(), "{}", &mut file).unwrap();
        let reader = SerializedFileReader::new(bytes::Bytes::from(file)).unwrap();
        let always_null = reader.metadata().file_metadata().schema_descr().column(5);
        assert_eq!(always_null.logical_type_ref(), Some(&LogicalType::Unknown));
        let rows = reader.get_row_iter(None).unwrap().map(|row| row.unwrap().to_string());
        let expected = [
            r#"{key: "007", fields: {b: true, f: NaN, i: null, j: "1", n: null, t: "NaN"}}"#,
            r#"{key: "x", fields: {b: null, f: 0.5, i: -3, j: "18446744073709551616", n: null, t: "é"}}"#,
        ];
        assert_eq!(Vec::from_iter(rows), expected);
    }
}
