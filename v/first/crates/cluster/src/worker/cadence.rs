//! The life of a checkpoint, as each worker sees it. One is in flight at a time:
//!
//! 1. Worker 0 puts it on an epoch's agenda, and everyone takes it when that epoch ends.
//! 2. Each stores its snapshot, once the epoch is confirmed, and says so on every later agenda.
//! 3. The cut of the first epoch in which all have said so announces it.

use std::time::Duration;

use epochwright_engine::Epoch;

use super::Settings;
use super::agenda::Agenda;

#[derive(Default)]
pub(super) struct Cadence {
    flight: Option<(Epoch, Part)>,
    /// When the last one of this view was taken. The first is due at once, so that a second failure
    /// need not replay the same epochs.
    last_taken: Option<Duration>,
    changed: bool,
}

/// This worker's part of the checkpoint in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Saving,
    Saved,
    Told,
}

impl Cadence {
    /// When to take the next, unless one is in flight.
    pub(super) fn due(&self, settings: &Settings) -> Option<Duration> {
        let gap = if self.changed { settings.checkpoint_gap } else { settings.idle_checkpoint_gap };
        self.flight.is_none().then(|| self.last_taken.map_or(Duration::ZERO, |last| last + gap))
    }

    pub(super) fn note_changes(&mut self) {
        self.changed = true;
    }

    pub(super) fn taken(&mut self, epoch: Epoch, now: Duration) {
        assert!(self.flight.is_none(), "two checkpoints in flight");
        *self = Self { flight: Some((epoch, Part::Saving)), last_taken: Some(now), changed: false };
    }

    pub(super) fn saved(&mut self, epoch: Epoch) {
        if self.flight == Some((epoch, Part::Saving)) {
            self.flight = Some((epoch, Part::Saved));
        }
    }

    pub(super) fn has_news(&self) -> bool {
        matches!(self.flight, Some((_, Part::Saved)))
    }

    /// Whether this worker's part is stored, for an agenda.
    pub(super) fn tell(&mut self) -> bool {
        let Some((_, part @ (Part::Saved | Part::Told))) = &mut self.flight else { return false };
        *part = Part::Told;
        true
    }

    /// The checkpoint that an epoch with this agenda announces.
    pub(super) fn completed(&mut self, agenda: &Agenda, workers: u16) -> Option<Epoch> {
        self.flight.take_if(|_| agenda.saved == workers).map(|(epoch, _)| epoch)
    }
}
