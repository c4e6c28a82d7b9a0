//! Holds a `@read_only` function to its word, for its own changes and for those of all that it calls.
//!
//! A callee may run alone on another worker, and knows only its arguments. So those end with a mark that
//! asks whether it has changed anything, and its result ends with a mark if it has. The abort comes only
//! when the outermost function of the entity returns, since an abort of the application's own goes first.

use std::collections::BTreeMap;

use epochwright_engine::Stop;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::frame::Frame;

/// No JSON ends with one of these. The second is for a caller that does not use the result.
const ASKS: [u8; 2] = [1, 2];
pub(crate) const HAS_CHANGED: u8 = 1;
/// The fields that a caller has read are encoded around each call through `self`, up to this many bytes in
/// a run. After that only a function's first, second, fourth call and so on are, or a loop would be quadratic.
const PICTURE_BYTES: usize = 256 << 10;

/// What one run of a function has changed, and who wants to know.
#[derive(Default)]
pub(crate) struct Changes {
    /// Its assignments, its other effects, and its calls that changed something when they were asked.
    pub(crate) count: u32,
    pub(crate) asks_callees: bool,
    /// The first `@read_only` function that it has called through `self` and that changed something.
    pub(crate) culprit: Option<String>,
    /// How often it has called each such function.
    calls: BTreeMap<String, u64>,
    picture_bytes: usize,
}

pub(crate) fn asking(arguments: &[u8], result_used: bool) -> Vec<u8> {
    [arguments, &[ASKS[usize::from(!result_used)]]].concat()
}

/// Undoes [`asking`], if that has made these.
pub(crate) fn asked(arguments: &[u8]) -> Option<(&[u8], bool)> {
    let (mark, arguments) = arguments.split_last()?;
    ASKS.contains(mark).then_some((arguments, *mark == ASKS[0]))
}

pub(crate) fn refusal(function: &str) -> Stop {
    let message = format!("{function} is `@read_only`, but it or a callee changed something");
    Stop::abort("not_read_only", message)
}

/// Makes a call through `self` of the `@read_only` function `name`.
#[pyfunction]
#[pyo3(signature = (name, function, /, *args, **kwargs))]
pub(crate) fn call_read_only<'py>(
    name: String,
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    let mut needs_pictures = false;
    Frame::if_running(|Frame { changes, fields, .. }| {
        if fields.used() > 0 {
            let calls = changes.calls.entry(name.clone()).or_default();
            *calls += 1;
            needs_pictures = changes.picture_bytes < PICTURE_BYTES || calls.is_power_of_two();
        }
    });
    let take_pictures = |Frame { py, changes, fields, .. }: &mut Frame<'_>| {
        let pictures = fields.pictures(*py);
        let sizes =
            pictures.iter().map(|it| it.bytes.as_ref().map_or(PICTURE_BYTES, |it| it.len()));
        changes.picture_bytes += sizes.sum::<usize>();
        Ok(pictures)
    };
    let pictures = if needs_pictures { Frame::with(take_pictures)? } else { Vec::new() };
    let mut before = None;
    Frame::if_running(|Frame { changes, fields, .. }| {
        let asked = std::mem::replace(&mut changes.asks_callees, true);
        before = Some((changes.count, asked, fields.used()));
    });
    let result = crate::recursion::uncounted(function.py(), || function.call(args, kwargs));
    let Some((count, asked, used)) = before else { return result };
    Frame::if_running(|frame| frame.changes.asks_callees = asked);
    let result = result?;
    Frame::with(|Frame { py, changes, fields, .. }| {
        if changes.count != count
            || fields.has_changed_beyond(*py, used)?
            || pictures.iter().any(|it| it.is_outdated(*py))
        {
            changes.culprit.get_or_insert(name);
        }
        Ok(result)
    })
}
