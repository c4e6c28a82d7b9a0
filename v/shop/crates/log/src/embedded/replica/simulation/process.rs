//! One replica in the simulation: a plain Raft, under the real guard and the real seats.

use openraft::LogIdOptionExt;

use crate::embedded::replica::command::{LogId, Vote};
use crate::embedded::replica::guard::{self, Bar, Promises, Standing};
use crate::embedded::replica::seats::{REPLICAS, Seat, Seats};

#[derive(Clone)]
pub(super) struct Disk {
    pub(super) vote: Option<Vote>,
    pub(super) journal: Vec<LogId>,
    pub(super) synced: usize,
    pub(super) is_rebuilding: bool,
    pub(super) seats: Seats,
}

#[derive(Clone)]
pub(super) enum Message {
    Ask,
    Standing(Standing, [Seat; REPLICAS]),
    Replaced(Seat),
    Elect(Vote, Option<LogId>),
    Granted(Vote),
    /// With all of the leader's journal up to some entry.
    Append(Vote, Vec<LogId>),
    Acknowledged(Vote, usize),
    Outvoted(Vote),
}

pub(super) struct Process {
    pub(super) number: usize,
    pub(super) disk: Disk,
    pub(super) witness: Option<(Promises, u64)>,
    has_renewed: bool,
    has_joined: bool,
    bar: Option<Bar>,
    answers: [Option<Standing>; REPLICAS],
    first_round: Option<[Standing; 2]>,
    pub(super) round: u32,
    is_candidate: bool,
    /// How many entries each follower has, if this is the leader.
    matched: Option<[usize; REPLICAS]>,
}

impl Disk {
    pub(super) fn empty(seats: Seats) -> Disk {
        let journal = vec![LogId::new(Vote::new(0, 0).leader_id, 0)];
        Disk { vote: None, journal, synced: 1, is_rebuilding: false, seats }
    }

    fn promises(&self) -> Promises {
        (self.vote, Some(self.journal[self.synced - 1]))
    }

    fn last(&self) -> Option<LogId> {
        self.journal.last().copied()
    }

    fn standing(&self) -> Standing {
        let &Disk { vote, is_rebuilding, .. } = self;
        Standing { identity: None, vote, last: self.last(), is_rebuilding }
    }
}

impl Process {
    pub(super) fn start(
        number: usize,
        mut disk: Disk,
        witness: Option<(Promises, u64)>,
    ) -> Process {
        disk.journal.truncate(disk.synced);
        let witness = witness.filter(|&(noted, generations)| {
            guard::has_kept(disk.promises(), noted) && disk.seats.generations() >= generations
        });
        let (has_joined, bar) = (witness.is_some(), witness.is_none().then(Bar::default));
        let (answers, first_round, round, is_candidate, matched) = Default::default();
        Process {
            number,
            disk,
            witness,
            has_renewed: false,
            has_joined,
            bar,
            answers,
            first_round,
            round,
            is_candidate,
            matched,
        }
    }

    pub(super) fn describe(&self) -> String {
        let Process { number, disk, has_joined, bar, .. } = self;
        format!("{number}: {has_joined} {bar:?} {:?} {:?}\n", disk.standing(), disk.seats.held)
    }

    pub(super) fn seat(&self) -> &Seat {
        &self.disk.seats.held[self.number]
    }

    pub(super) fn is_whole(&self) -> bool {
        self.bar.is_none()
    }

    pub(super) fn leads(&self) -> bool {
        self.matched.is_some()
    }

    /// The entries that this process, as the leader, knows to be committed.
    pub(super) fn committed(&self) -> &[LogId] {
        let Some(mut counts) = self.matched else { return &[] };
        counts[self.number] = self.disk.synced;
        counts.sort_unstable();
        let entries = &self.disk.journal[..counts[1]];
        let author = entries.last().map(|entry| entry.leader_id);
        if author == self.disk.vote.map(|vote| vote.leader_id) { entries } else { &[] }
    }

    pub(super) fn stand(&mut self) -> Option<Message> {
        self.is_whole().then_some(())?;
        let term = self.disk.vote.map_or(0, |vote| vote.leader_id.term) + 1;
        let vote = Vote::new(term, self.number as u64);
        self.adopt(vote);
        self.is_candidate = true;
        Some(Message::Elect(vote, self.disk.last()))
    }

    /// Syncs the earlier entries or not, and sends a new one before it is synced.
    pub(super) fn propose(&mut self, syncs: bool) -> Option<Message> {
        let (vote, journal) = (self.matched.and(self.disk.vote)?, &mut self.disk.journal);
        if syncs {
            self.disk.synced = journal.len();
        }
        journal.push(LogId::new(vote.leader_id, journal.last().copied().next_index()));
        Some(Message::Append(vote, journal.clone()))
    }

    fn adopt(&mut self, vote: Vote) {
        if Some(vote) > self.disk.vote {
            (self.disk.vote, self.is_candidate, self.matched) = (Some(vote), false, None);
            self.disk.synced = self.disk.journal.len();
        }
    }

    /// Lifts the bar if it is met, and takes a note. It precedes every message that leaves.
    pub(super) fn settle(&mut self) {
        if self.has_joined && self.bar.is_none_or(|bar| bar.is_met_by(self.disk.last())) {
            (self.bar, self.disk.is_rebuilding) = (None, false);
            self.witness = Some((self.disk.promises(), self.disk.seats.generations()));
        }
    }

    pub(super) fn receive(&mut self, from: usize, message: Message) -> Option<Message> {
        match message {
            Message::Ask => {
                return Some(Message::Standing(self.disk.standing(), self.disk.seats.held.clone()));
            }
            Message::Standing(standing, seats) => self.compare(from, standing, &seats),
            Message::Replaced(holder)
                if self.has_joined && holder.address == self.seat().address =>
            {
                let round = self.round + 1;
                *self = Process { round, ..Process::start(self.number, self.disk.clone(), None) };
            }
            Message::Replaced(holder)
                if !self.has_joined
                    && (self.disk.standing().is_empty()
                        || holder.address == self.seat().address) =>
            {
                self.disk.seats.succeed(self.number, &holder);
                self.next_round(None);
            }
            _ if !self.has_joined => {}
            Message::Elect(vote, _) | Message::Append(vote, _) if Some(vote) < self.disk.vote => {
                return self.disk.vote.map(Message::Outvoted);
            }
            Message::Elect(vote, last) => {
                if last >= self.disk.last() && self.bar.is_none_or(|bar| bar.is_met_by(last)) {
                    self.adopt(vote);
                    return Some(Message::Granted(vote));
                }
            }
            Message::Append(vote, entries) => {
                self.adopt(vote);
                let count = entries.len();
                if !self.disk.journal.starts_with(&entries) {
                    self.disk.journal = entries;
                }
                self.disk.synced = self.disk.journal.len();
                return Some(Message::Acknowledged(vote, count));
            }
            Message::Granted(vote) if self.is_candidate && Some(vote) == self.disk.vote => {
                self.adopt(Vote { committed: true, ..vote });
                self.matched = Some([0; REPLICAS]);
            }
            Message::Acknowledged(vote, count) if Some(vote) == self.disk.vote => {
                self.matched
                    .iter_mut()
                    .for_each(|matched| matched[from] = matched[from].max(count));
            }
            Message::Outvoted(vote) => self.adopt(vote),
            Message::Replaced(_) | Message::Granted(_) | Message::Acknowledged(..) => {}
        }
        None
    }

    /// Returns whether `seat` is that replica's. If a replica has moved, all answers are void.
    pub(super) fn learn(&mut self, number: usize, seat: &Seat) -> bool {
        let before = self.disk.seats.clone();
        let holds = self.disk.seats.learn(number, seat);
        if self.disk.seats != before {
            self.next_round(None);
        }
        holds
    }

    /// Returns the answers of the round before the one that has ended with `answers`.
    fn next_round(&mut self, answers: Option<[Standing; 2]>) -> Option<[Standing; 2]> {
        (self.round, self.answers) = (self.round + 1, Default::default());
        std::mem::replace(&mut self.first_round, answers)
    }

    fn compare(&mut self, from: usize, standing: Standing, seats: &[Seat; REPLICAS]) {
        let third = REPLICAS - from - self.number;
        self.answers[from] = Some(standing);
        self.learn(third, &seats[third]);
        let answers = [1, 2].map(|step| self.answers[(self.number + step) % REPLICAS]);
        let [Some(one), Some(other)] = answers else { return };
        let Some(first) = self.next_round(Some([one, other])) else { return };
        let Ok(admission) = guard::admit(self.disk.standing(), first, [one, other]) else { return };
        if self.has_joined {
            self.bar.iter_mut().for_each(|bar| bar.lower_to(admission.bar));
        } else if !std::mem::replace(&mut self.has_renewed, true) {
            self.disk.seats.renew(self.number);
            self.next_round(None);
        } else {
            (self.has_joined, self.bar) = (true, Some(admission.bar));
            (self.disk.vote, self.disk.is_rebuilding) = (admission.vote, admission.is_rebuilding);
        }
    }
}
