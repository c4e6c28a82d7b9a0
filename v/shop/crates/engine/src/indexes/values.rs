//! Indexed values, as bytes that sort in their order. The encoding is that of sorted maps' keys.

use std::str::FromStr;

use chrono::{DateTime, NaiveDate, SecondsFormat};
use foundationdb_tuple::{TuplePack, pack_into};
use rmpv::ValueRef;
use serde_json::Value;

use super::ValueKind::{self, Alias, Boolean, Date, Float, Integer, Text, Time, Uuid};
use crate::{decode_part, limits};

const NULL: u8 = 0;
const EMPTY_TEXT: [u8; 2] = [2, 0];
const NANOSECONDS: i128 = 1_000_000_000;

/// Whether a unique index takes this encoded value for none.
pub(super) fn is_blank(encoded: &[u8]) -> bool {
    encoded == [NULL] || encoded == EMPTY_TEXT
}

/// Appends a field's stored value.
pub(super) fn encode_stored(
    kind: ValueKind,
    mut stored: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), String> {
    encode(kind, &rmpv::decode::read_value_ref(&mut stored).map_err(|it| it.to_string())?, out)
}

/// Appends a value of a query.
pub(super) fn encode_json(kind: ValueKind, value: &Value, out: &mut Vec<u8>) -> Result<(), String> {
    let value = match value {
        Value::Null => Some(ValueRef::Nil),
        Value::Bool(flag) => Some(ValueRef::Boolean(*flag)),
        Value::String(text) => Some(text.as_str().into()),
        Value::Number(it) => (it.as_i64().map(ValueRef::from))
            .or(it.as_u64().map(ValueRef::from))
            .or(it.as_f64().map(ValueRef::from)),
        Value::Array(_) | Value::Object(_) => None,
    };
    encode(kind, &value.ok_or_else(|| expected(kind))?, out)
}

fn encode(kind: ValueKind, value: &ValueRef, out: &mut Vec<u8>) -> Result<(), String> {
    let start = out.len();
    // Adding zero turns -0.0 into 0.0.
    let float = |it: f64, out| it.is_finite().then(|| pack(&(it + 0.0), out));
    let packed = match (kind, value) {
        (_, ValueRef::Nil) => {
            out.push(NULL);
            Some(())
        }
        (Boolean, ValueRef::Boolean(flag)) => {
            pack(flag, out);
            Some(())
        }
        (Integer, ValueRef::Integer(it)) => {
            let wide = it.as_i64().map(i128::from).or(it.as_u64().map(i128::from));
            wide.map(|it| pack(&it, out))
        }
        (Float, ValueRef::Integer(it)) => it.as_f64().and_then(|it| float(it, out)),
        (Float, ValueRef::F32(it)) => float((*it).into(), out),
        (Float, ValueRef::F64(it)) => float(*it, out),
        (Text | Alias, ValueRef::String(it)) => it.as_str().map(|it| pack(&it, out)),
        (Date, ValueRef::String(it)) => respell::<NaiveDate>(it.as_str()).map(|it| pack(&it, out)),
        (Uuid, ValueRef::String(it)) => respell::<uuid::Uuid>(it.as_str()).map(|it| pack(&it, out)),
        (Time, time) => nanoseconds(time).map(|it| pack(&it, out)),
        _ => None,
    };
    packed.ok_or_else(|| expected(kind))?;
    if out.len() - start > limits::INDEXED_BYTES + EMPTY_TEXT.len() {
        return Err(format!("may have at most {} bytes", limits::INDEXED_BYTES));
    }
    Ok(())
}

fn respell<T: FromStr + ToString>(text: Option<&str>) -> Option<String> {
    text?.parse().ok().as_ref().map(T::to_string)
}

fn expected(kind: ValueKind) -> String {
    let what = match kind {
        Integer => "an integer",
        Float => "a finite number",
        Boolean => "true or false",
        Text | Alias => "a string",
        Date => "a date, such as 2030-01-31",
        Uuid => "a UUID",
        Time => "a time with a time zone, such as 2030-01-31T20:00:00Z",
    };
    format!("must be {what}")
}

/// Since 1970, of RFC 3339 text or of one of MessagePack's three timestamps.
fn nanoseconds(time: &ValueRef) -> Option<i128> {
    let (seconds, fraction) = match time {
        ValueRef::String(text) => {
            let time = DateTime::parse_from_rfc3339(text.as_str()?).ok()?;
            (time.timestamp(), time.timestamp_subsec_nanos())
        }
        ValueRef::Ext(-1, bytes) => {
            let bits = bytes.iter().fold(0, |bits, byte| bits << 8 | u128::from(*byte));
            let second_bits = if bytes.len() == 12 { 64 } else { 34 };
            ((bits % (1 << second_bits)) as i64, (bits >> second_bits) as u32)
        }
        _ => return None,
    };
    Some(i128::from(seconds) * NANOSECONDS + i128::from(fraction))
}

/// Reads one value from the start of `bytes`.
pub(super) fn decode(kind: ValueKind, bytes: &mut &[u8]) -> Option<Value> {
    if let [NULL, rest @ ..] = *bytes {
        *bytes = rest;
        return Some(Value::Null);
    }
    Some(match kind {
        Integer => serde_json::Number::from_i128(decode_part(bytes)?)?.into(),
        Float => decode_part::<f64>(bytes)?.into(),
        Boolean => decode_part::<bool>(bytes)?.into(),
        Text | Alias | Date | Uuid => decode_part::<String>(bytes)?.into(),
        Time => {
            let time = decode_part::<i128>(bytes)?;
            let (seconds, fraction) = (time.div_euclid(NANOSECONDS), time.rem_euclid(NANOSECONDS));
            let time = DateTime::from_timestamp(seconds as i64, fraction as u32)?;
            time.to_rfc3339_opts(SecondsFormat::AutoSi, true).into()
        }
    })
}

fn pack(part: &impl TuplePack, out: &mut Vec<u8>) {
    pack_into(part, out);
}
