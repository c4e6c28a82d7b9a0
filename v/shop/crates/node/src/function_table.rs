//! The part of `status` that shows each function's recent calls and costs.

use std::fmt::Write;

use serde_json::Value;

const HEADINGS: [&str; 10] = [
    "function",
    "calls",
    "per s",
    "aborted",
    "CPU/call",
    "runs/call",
    "deferred",
    "serial",
    "p50",
    "p99",
];

/// `functions` is that part of a gateway's overview.
pub(crate) fn render(functions: &[Value]) -> String {
    if functions.is_empty() {
        return "No function has run in the last minute.".into();
    }
    let rows =
        Vec::from_iter([HEADINGS.map(String::from)].into_iter().chain(functions.iter().map(cells)));
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let mut text = String::new();
    for (row, function) in rows.iter().zip([&Value::Null].into_iter().chain(functions)) {
        let _ = write!(text, "{:<1$}", row[0], width(0));
        (1..row.len()).for_each(|column| _ = write!(text, "  {:>1$}", row[column], width(column)));
        let codes = function["aborts"].as_object().into_iter().flatten();
        let codes = Vec::from_iter(codes.map(|(code, count)| format!("{code} {count}")));
        if !codes.is_empty() {
            let _ = write!(text, "\n  aborts: {}", codes.join(", "));
        }
        for hint in function["hints"].as_array().into_iter().flatten().filter_map(Value::as_str) {
            let _ = write!(text, "\n  hint: {hint}");
        }
        text.push('\n');
    }
    text + "These figures cover the last 30 to 60 seconds. Latencies are those of one gateway."
}

fn cells(function: &Value) -> [String; HEADINGS.len()] {
    let cell =
        |name: &str, show: fn(f64) -> String| function[name].as_f64().map_or("-".into(), show);
    let percent = |share| format!("{:.0}%", share * 100.0);
    [
        function["name"].as_str().unwrap_or_default().into(),
        function["calls"].to_string(),
        cell("calls_per_second", |rate| format!("{rate:.1}")),
        cell("aborted_share", percent),
        cell("cpu_seconds_per_call", duration),
        cell("runs_per_call", |runs| format!("{runs:.1}")),
        cell("deferred_share", percent),
        cell("serial_share", percent),
        cell("p50_seconds", duration),
        cell("p99_seconds", duration),
    ]
}

fn duration(seconds: f64) -> String {
    match seconds {
        ..1e-3 => format!("{:.0} µs", seconds * 1e6),
        1e-3..1.0 => format!("{:.1} ms", seconds * 1e3),
        _ => format!("{seconds:.1} s"),
    }
}
