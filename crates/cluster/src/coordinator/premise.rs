//! Throwaway: the policy for the test of the premise, from the file that EW_PREMISE names.
#![allow(clippy::all)]
use std::sync::Mutex;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Knobs {
    pub mode: String,
    pub factor: f32,
    pub margin_ms: f32,
    pub tau_ms: f32,
    pub gap_ms: f32,
    pub mean: bool,
}

static KNOBS: Mutex<Option<(Knobs, Duration)>> = Mutex::new(None);

pub(super) fn get() -> Knobs {
    KNOBS.lock().unwrap().as_ref().unwrap().0.clone()
}

pub(super) fn refresh(now: Duration) {
    let mut known = KNOBS.lock().unwrap();
    if known.as_ref().is_some_and(|it| now - it.1 < Duration::from_millis(100)) {
        return;
    }
    let text = std::env::var("EW_PREMISE").ok().and_then(|it| std::fs::read_to_string(it).ok());
    let text = text.unwrap_or("off".into());
    if text.trim().is_empty() && known.is_some() {
        return;
    }
    // Lines take turns by the wall clock if the first is `turns SECONDS`.
    let mut lines = Vec::from_iter(text.lines().filter(|it| !it.trim().is_empty()));
    let mut line = lines.first().copied().unwrap_or("off");
    if let Some(seconds) = line.strip_prefix("turns ").and_then(|it| it.trim().parse::<u64>().ok()) {
        lines.remove(0);
        let wall = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        line = lines.get((wall / seconds) as usize % lines.len().max(1)).copied().unwrap_or("off");
    }
    let number = |name: &str, default: f32| {
        let value = line.split_whitespace().find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
        value.and_then(|it| it.parse().ok()).unwrap_or(default)
    };
    let mode = line.split_whitespace().next().unwrap_or("off").to_string();
    let is_rule = mode == "rule";
    let knobs = Knobs {
        factor: number("factor", if is_rule { 2.0 } else { 1.5 }),
        margin_ms: number("margin_ms", 0.5),
        tau_ms: number("tau_ms", 250.0),
        gap_ms: number("gap_ms", 0.0),
        mean: number("mean", 0.0) > 0.0,
        mode,
    };
    if known.as_ref().is_none_or(|it| it.0 != knobs) {
        tracing::info!("premise policy {knobs:?}");
    }
    *known = Some((knobs, now));
}
