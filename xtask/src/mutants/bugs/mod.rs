//! The planted bugs, by area.

mod actions;
mod additions;
mod callers;
mod checkpoints;
mod commit;
mod copies;
mod deletions;
mod detection;
mod disks;
mod escrow;
mod events;
mod forecasts;
mod handovers;
mod held_replies;
mod indexes;
mod jobs;
mod large_values;
mod log_lines;
mod maps;
mod openings;
mod outputs;
mod owners;
mod parts;
mod predictions;
mod protocol;
mod recovery;
mod repeats;
mod replicas;
mod rest;
mod restores;
mod save_ahead;
mod slow;
mod standbys;
mod store;
mod time;
mod timer_queues;
mod timers;
mod transcripts;
mod watches;

use super::{Area, Finder, Mutant};

pub(super) const AREAS: &[Area] = &[
    protocol::AREA,
    held_replies::AREA,
    checkpoints::AREA,
    recovery::AREA,
    outputs::AREA,
    outputs::PIECES,
    parts::AREA,
    large_values::AREA,
    disks::AREA,
    disks::SLOW_AREA,
    standbys::AREA,
    copies::AREA,
    copies::IMAGES,
    owners::AREA,
    owners::SEARCHES,
    save_ahead::AREA,
    maps::AREA,
    additions::AREA,
    watches::AREA,
    watches::CALLERS,
    time::AREA,
    timers::AREA,
    callers::AREA,
    callers::MARKS,
    events::AREA,
    actions::AREA,
    jobs::AREA,
    indexes::AREA,
    deletions::AREA,
    rest::AREA,
    restores::AREA,
    handovers::AREA,
    openings::AREA,
    openings::EXCHANGE,
    openings::READERS,
    repeats::AREA,
    repeats::COUNTED,
    commit::AREA,
    escrow::AREA,
    predictions::AREA,
    forecasts::AREA,
    slow::AREA,
    log_lines::AREA,
    timer_queues::AREA,
    detection::AREA,
    transcripts::AREA,
    store::AREA,
    replicas::AREA,
];
