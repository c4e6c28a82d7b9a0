//! Passes what a running function prints or logs to the engine, which keeps the run that counted.

use epochwright_engine::{Level, Scope, limits};
use pyo3::prelude::*;
use pyo3::types::PyString;

use crate::frame::Frame;

/// What a function has printed since its last line break.
#[derive(Default)]
pub(crate) struct PartialLine(Option<(Level, String)>);

impl PartialLine {
    fn write(&mut self, level: Level, text: &str, scope: &mut dyn Scope) {
        for piece in text.split_inclusive('\n') {
            let (_, line) = self.0.get_or_insert_with(|| (level, String::new()));
            let room = limits::LINE_BYTES.saturating_sub(line.len());
            line.push_str(piece[..piece.floor_char_boundary(room)].trim_end_matches('\n'));
            if piece.ends_with('\n') {
                self.flush(scope);
            }
        }
    }

    #[inline]
    pub(crate) fn flush(&mut self, scope: &mut dyn Scope) {
        if let Some((level, line)) = self.0.take() {
            scope.log(level, &line);
        }
    }
}

/// Takes text for standard output or standard error. Returns false unless a function is running.
#[pyfunction]
pub(crate) fn write_output(text: &Bound<'_, PyString>, is_error: bool) -> bool {
    let (text, level) = (text.to_string_lossy(), if is_error { Level::Warn } else { Level::Info });
    Frame::if_running(|frame| frame.printed.write(level, &text, frame.scope))
}

/// Takes a record of `logging`, with its level's number. Returns false unless a function is running.
#[pyfunction]
pub(crate) fn log(level: i64, text: &Bound<'_, PyString>) -> bool {
    let level = match level {
        40.. => Level::Error,
        30.. => Level::Warn,
        20.. => Level::Info,
        _ => Level::Debug,
    };
    let text = text.to_string_lossy();
    Frame::if_running(|frame| {
        frame.printed.flush(frame.scope);
        frame.scope.log(level, &text);
    })
}
