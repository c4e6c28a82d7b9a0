//! What an operator's command asks of the workers for as long as it runs.
//!
//! `export`, `backup` and `purge` each append a [`Lease`] to the control log, and repeat it. A lease is
//! only advice, and no answer depends on it. It expires unless it is repeated, so nobody has to
//! clean up after a command that dies.
//!
//! A lease that pins a checkpoint is safe if it is appended while that checkpoint is the newest.
//! Whoever deletes that checkpoint's objects has read a later announcement, and so has read the lease
//! too. The control log is not trimmed past the newest record of a standing pin, so that also holds
//! for a worker that starts later. Such a worker learns of recent releases from the checkpoints' cuts.

use std::time::Duration;

use epochwright_engine::Epoch;
use serde::{Deserialize, Serialize};

use crate::Checkpoint;
use crate::tuning::TUNING;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// Chosen at random by the command. It may hold leases for several purposes.
    pub id: u64,
    pub purpose: Purpose,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Take checkpoints and trim behind them as often as a busy cluster does, even if idle.
    Checkpoints,
    /// Keep this checkpoint in the store.
    Pin(Checkpoint),
    /// Take checkpoints, and remove from the store all that was dead at the checkpoint of this epoch.
    Purge(Epoch),
    /// The command has ended, and so do all of its leases.
    Released,
}

/// The leases that stand. An append that seemed to fail can still land behind a newer one. So a lease
/// never replaces one with another purpose, and a release is remembered for as long as a lease.
#[derive(Default)]
pub(crate) struct Leases {
    standing: Vec<Standing>,
    /// That of the last cut.
    time: u64,
    /// That time and the worker's own clock, when the leases last [aged](Self::age).
    aged: (u64, Duration),
}

struct Standing {
    lease: Lease,
    /// Of a pin's newest record. A worker that misses any other lease only waits for its repeat.
    offset: Option<u64>,
    /// The time of the first cut after its record. So a lease does not age while no epoch runs.
    since: Option<u64>,
    /// How long epochs have run since its record while the cluster's time stood still.
    standstill: Duration,
}

/// A command that has recently ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Release {
    id: u64,
    since: u64,
}

impl Leases {
    pub(crate) fn read(&mut self, offset: u64, lease: Lease) {
        let released = Lease { id: lease.id, purpose: Purpose::Released };
        if self.standing.iter().all(|it| it.lease != released) {
            let is_release = lease == released;
            self.standing
                .retain(|it| if is_release { it.lease.id != lease.id } else { it.lease != lease });
            let offset = matches!(lease.purpose, Purpose::Pin(_)).then_some(offset);
            self.standing.push(Standing { lease, offset, since: None, standstill: Duration::ZERO });
        }
    }

    /// Takes an accepted cut's time, and the releases that it repeats.
    pub(crate) fn take_cut(&mut self, time: u64, releases: &[Release]) {
        for &Release { id, since } in releases {
            let known = self.standing.extract_if(.., |it| it.lease.id == id);
            let since = known.filter_map(|it| it.since).fold(since, u64::max);
            let lease = Lease { id, purpose: Purpose::Released };
            self.standing.push(Standing {
                lease,
                offset: None,
                since: Some(since),
                standstill: Duration::ZERO,
            });
        }
        let ttl = TUNING.views.lease_ttl.as_micros() as u64;
        // A jump, as after a standstill, says nothing of how long a command has been silent.
        if time.saturating_sub(std::mem::replace(&mut self.time, time)) >= ttl {
            self.standing.iter_mut().for_each(|it| it.since = None);
        }
        self.standing.retain_mut(|it| time.saturating_sub(*it.since.get_or_insert(time)) < ttl);
    }

    /// Takes the worker's own clock after a cut, by which leases expire while the cluster's time stands
    /// still. A long gap between two cuts is an outage, and counts only as a short one.
    pub(crate) fn age(&mut self, now: Duration) {
        let (time, then) = std::mem::replace(&mut self.aged, (self.time, now));
        if time == self.time {
            self.standing.retain_mut(|it| {
                it.standstill += now.saturating_sub(then).min(TUNING.views.repeat_interval);
                it.standstill < TUNING.views.lease_ttl || it.lease.purpose == Purpose::Released
            });
        }
    }

    /// The releases for a checkpoint's cut of this time, behind which their records may be trimmed.
    pub(crate) fn releases(&self, time: u64) -> Vec<Release> {
        let released = self.standing.iter().filter(|it| it.lease.purpose == Purpose::Released);
        released.map(|it| Release { id: it.lease.id, since: it.since.unwrap_or(time) }).collect()
    }

    pub(crate) fn want_checkpoints(&self) -> bool {
        self.purposes().any(|purpose| matches!(purpose, Purpose::Checkpoints | Purpose::Purge(_)))
    }

    pub(crate) fn pinned(&self) -> Vec<Checkpoint> {
        let pinned = self.purposes().filter_map(|purpose| match purpose {
            Purpose::Pin(checkpoint) => Some(checkpoint.clone()),
            _ => None,
        });
        pinned.collect()
    }

    /// 0 if no purge is running.
    pub(crate) fn purge_through(&self) -> Epoch {
        let epochs = self.purposes().map(|purpose| match purpose {
            Purpose::Purge(epoch) => *epoch,
            _ => 0,
        });
        epochs.max().unwrap_or(0)
    }

    /// The first offset of the control log that must be kept for them.
    pub(crate) fn oldest_offset(&self) -> u64 {
        self.standing.iter().filter_map(|it| it.offset).min().unwrap_or(u64::MAX)
    }

    fn purposes(&self) -> impl Iterator<Item = &Purpose> {
        self.standing.iter().map(|it| &it.lease.purpose)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_commands_lease_expires_while_the_time_stands_still() {
        let (mut leases, lease) =
            (Leases::default(), Lease { id: 7, purpose: Purpose::Checkpoints });
        let ttl = TUNING.views.lease_ttl.as_secs();
        // The worker is frozen for a while, and the command dies in second 1000.
        for second in (0..100).chain(901..1100) {
            if second <= 1000 && second % 10 == 0 {
                leases.read(second, lease.clone());
            }
            leases.take_cut(1, &[]);
            leases.age(Duration::from_secs(second));
            assert_eq!(leases.want_checkpoints(), second < 999 + ttl, "in second {second}");
        }
    }

    #[test]
    fn a_worker_that_never_read_a_release_ignores_a_late_lease_all_the_same() {
        let (mut old, mut new) = (Leases::default(), Leases::default());
        old.read(0, Lease { id: 7, purpose: Purpose::Released });
        new.take_cut(1, &old.releases(1));
        new.read(2, Lease { id: 7, purpose: Purpose::Checkpoints });
        assert!(!new.want_checkpoints());

        let ttl = TUNING.views.lease_ttl.as_micros() as u64;
        for (time, remembered) in [(9 * ttl, 1), (9 * ttl + 1, 1), (10 * ttl, 0)] {
            new.take_cut(time, &old.releases(1));
            assert_eq!(new.releases(time).len(), remembered, "a jump is not time that passes");
        }
    }
}
