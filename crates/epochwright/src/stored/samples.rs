//! Runs the code that reads stored values on a few made-up ones, so that an upgrade can notice an edit.
//!
//! That code has never been promised such values. So it runs on a thread of its own, where a panic is
//! silent, and the program goes on without its results if they take long. No sample is zero, negative or
//! empty, since a correct loop may not end on those.

use std::panic::{self, AssertUnwindSafe};
use std::sync::{Once, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use epochwright_engine::shape::{REFUSED, Readings};
use rmpv::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::value::{Body, Kind, Presence, Read, Style, Tagging, Type, Variant};

const NUMBERS: [u64; 8] = [1, 2, 3, 7, 100, 250, 1999, 12_345];
const TEXTS: [&str; 8] =
    ["12", "12.50", "A-12", "3:7", "a,b", "Ada Lovelace", " Ada@example.org", "2030-01-31"];
/// For a library's type whose name has the first text.
const SPECIAL_TEXTS: [(&str, &str); 6] = [
    ("NaiveDateTime", "2030-01-31T20:00:00"),
    ("DateTime", "2030-01-31T20:00:00Z"),
    ("Timestamp", "2030-01-31T20:00:00Z"),
    ("Date", "2030-01-31"),
    ("Uuid", "00000000-0000-4000-8000-000000000012"),
    ("Url", "https://example.org/a"),
];
const MAX_SAMPLES: usize = 32;
/// From this depth on, collections are empty and options have no value. Twice as deep, a sample is given up.
const DEPTH: usize = 5;
const PATIENCE: Duration = Duration::from_secs(2);
const THREAD: &str = "samples";

/// What `read` makes of the samples of a type of this kind.
pub(super) fn readings(kind: &Kind, read: Read) -> Readings {
    let numbers = 0..variants(kind).clamp(NUMBERS.len(), MAX_SAMPLES);
    let samples = Vec::from_iter(numbers.filter_map(|number| {
        let mut bytes = Vec::new();
        rmpv::encode::write_value(&mut bytes, &of_kind(kind, number, 0)?).ok()?;
        Some(bytes)
    }));
    silence_panics();
    let (sender, results) = mpsc::channel();
    let reading =
        thread::Builder::new().name(THREAD.into()).stack_size(16 << 20).spawn(move || {
            samples.iter().try_for_each(|sample| {
                let result = panic::catch_unwind(AssertUnwindSafe(|| read(sample))).ok().flatten();
                let name = format!("{:08x}", xxh3_64(sample) >> 32);
                sender.send((name, result.unwrap_or_else(|| REFUSED.into())))
            })
        });
    drop(reading);
    let end = Instant::now() + PATIENCE;
    let next = || results.recv_timeout(end.saturating_duration_since(Instant::now())).ok();
    std::iter::from_fn(next).map(|(name, result)| (name, shorten(result))).collect()
}

/// Every checkpoint has the results.
fn shorten(result: serde_json::Value) -> serde_json::Value {
    use serde_json::Value::{Array, Object, String};
    match result {
        Array(items) => items.into_iter().take(4).map(shorten).collect(),
        Object(members) => members.into_iter().take(64).map(|it| (it.0, shorten(it.1))).collect(),
        String(text) if text.len() > 64 => xxh3_64(text.as_bytes()).to_string().into(),
        other => other,
    }
}

fn silence_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if thread::current().name() != Some(THREAD) {
                usual(panic);
            }
        }));
    });
}

fn variants(kind: &Kind) -> usize {
    let Kind::Pointer(content) = kind else { return 0 };
    if let Kind::Enum(all) = (content.kind)() { all.len() } else { 0 }
}

fn of_type(ty: Type, number: usize, depth: usize) -> Option<Value> {
    let kind = (depth < 2 * DEPTH).then(ty.kind)?;
    match SPECIAL_TEXTS.iter().find(|(name, _)| ty.name.contains(name)) {
        Some((_, text)) if matches!(kind, Kind::Fixed { .. }) => Some((*text).into()),
        _ => of_kind(&kind, number, depth + 1),
    }
}

fn of_kind(kind: &Kind, number: usize, depth: usize) -> Option<Value> {
    let (whole, items) = (NUMBERS[number % NUMBERS.len()], if depth < DEPTH { 2 } else { 0 });
    let part = |ty: &Type, at: usize| of_type(*ty, number + at, depth);
    Some(match kind {
        Kind::Unit => Value::Nil,
        Kind::Bool => number.is_multiple_of(2).into(),
        Kind::Integer { bits, .. } => if *bits == 8 { whole % 128 } else { whole }.into(),
        Kind::Float { .. } => (whole as f64 + 0.625).into(),
        Kind::Fixed { is_text: false, .. } | Kind::Opaque if number > 3 => whole.into(),
        Kind::Text | Kind::Fixed { .. } | Kind::Opaque => TEXTS[number % TEXTS.len()].into(),
        Kind::Option(_) if items == 0 || number == NUMBERS.len() - 1 => Value::Nil,
        Kind::Pointer(content) | Kind::Option(content) => part(content, 0)?,
        Kind::List(item) | Kind::Set(item) => list((0..items).map(|at| part(item, at)))?,
        Kind::Array(item, length) => list((0..*length).map(|at| part(item, at)))?,
        Kind::Tuple(parts) => list((0..).zip(parts).map(|(at, it)| part(it, at)))?,
        Kind::Map(key, value) => Value::Map(
            (0..items).map(|at| part(key, at).zip(part(value, at + 1))).collect::<Option<_>>()?,
        ),
        Kind::Struct(body) => of_body(body, number, depth)?,
        Kind::Enum(all) => of_variant(&all[number.checked_rem(all.len())?], number, depth)?,
        Kind::Converted(conversion) => of_kind(&conversion.source, number, depth)?,
    })
}

fn list(items: impl Iterator<Item = Option<Value>>) -> Option<Value> {
    items.collect::<Option<_>>().map(Value::Array)
}

fn of_body(body: &Body, number: usize, depth: usize) -> Option<Value> {
    let mut values = (number..).zip(body.stored()).map(|(at, it)| of_type(it.ty, at, depth));
    match body.style {
        Style::Unit => Some(Value::Nil),
        Style::Newtype | Style::Transparent => values.next()?,
        Style::Tuple => list(values),
        Style::Named => {
            let mut entries = Vec::new();
            for (member, value) in body.stored().zip(values) {
                match (member.presence, value?) {
                    (Presence::Flattened, value) => entries.extend(members(value)),
                    (_, value) => entries.push((member.names.written.into(), value)),
                }
            }
            Some(Value::Map(entries))
        }
    }
}

fn members(value: Value) -> Vec<(Value, Value)> {
    value.try_into().unwrap_or_default()
}

fn of_variant(
    Variant { names, tagging, body }: &Variant,
    number: usize,
    depth: usize,
) -> Option<Value> {
    let (name, value) = (Value::from(names.written), of_body(body, number, depth)?);
    Some(Value::Map(match *tagging {
        Tagging::Untagged => return Some(value),
        Tagging::External if body.style == Style::Unit => return Some(name),
        Tagging::External => vec![(name, value)],
        Tagging::Internal { tag } => [vec![(tag.into(), name)], members(value)].concat(),
        Tagging::Adjacent { tag, content } => vec![(tag.into(), name), (content.into(), value)],
    }))
}

/// A [`Read`] for one of a field's conversions.
pub fn converted<T: crate::Value, R: serde::Serialize>(
    sample: &[u8],
    conversion: impl FnOnce(T) -> R,
) -> Option<serde_json::Value> {
    serde_json::to_value(conversion(super::read(sample).ok()?)).ok()
}

/// A [`Read`] for a type with `from` or `try_from`. A member that is not shown alike each time, like a hash
/// map's `Debug` text, makes the result empty.
pub fn decoded<T: crate::Value>(
    sample: &[u8],
    show: fn(&T) -> Vec<(&'static str, serde_json::Value)>,
) -> Option<serde_json::Value> {
    let shown = || super::read(sample).ok().map(|it| show(&it));
    let first = shown()?;
    let is_steady = (0..24).all(|_| shown().as_ref() == Some(&first));
    Some(first.into_iter().filter(|_| is_steady).collect())
}
