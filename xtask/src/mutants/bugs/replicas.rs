//! Bugs in the rules by which a replica of the embedded log returns, is replaced, hands over, or uses a file again.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "replicas",
    finder: Finder::Tests("--package epochwright-log --lib"),
    mutants: MUTANTS,
};

const GUARD: &str = "log/src/embedded/replica/guard.rs";
const APPENDER: &str = "log/src/embedded/appender.rs";
const INTAKE: &str = "log/src/embedded/intake.rs";
const TRANSFER: &str = "log/src/embedded/replica/transfer.rs";
const COPIES: &str = "log/src/embedded/replica/copies.rs";
const SILENCE: &str = "log/src/embedded/replica/silence.rs";
const SEATS: &str = "log/src/embedded/replica/seats.rs";

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a leader leaves out an output that was copied only to the other follower",
        edits: &[(COPIES, "copied.replicas & 1 << follower != 0", "copied.replicas | 1 << follower != 0")],
    },
    Mutant {
        bug: "a new connection names the copy that the last one lacked",
        edits: &[(COPIES, "it.since >= from", "it.since >= from || true")],
    },
    Mutant {
        bug: "a follower stores a restored entry unchecked",
        edits: &[(COPIES, "xxh3_64(record) != checksum", "xxh3_64(record) != checksum && false")],
    },
    Mutant {
        bug: "the copies of abandoned cuts pile up in a follower",
        edits: &[(COPIES, "*bytes > TUNING.max_pending_bytes ||", "*bytes > 9 * TUNING.max_pending_bytes ||")],
    },
    Mutant {
        bug: "a follower blames the leader for its own stall",
        edits: &[(SILENCE, "if time > 2 * tick {", "if time > 200 * tick {")],
    },
    Mutant {
        bug: "an election waits for the follower with the longer timeout",
        edits: &[(SILENCE, "it.min(self.limit));", "it.max(self.limit));")],
    },
    Mutant {
        bug: "a leader that hands over leaves the appends that it has taken unanswered",
        edits: &[(INTAKE, "while let Some(outcome) = outcomes.recv().await {", "while let Some(outcome) = outcomes.recv().await.filter(|_| !self.is_closed()) {")],
    },
    Mutant {
        bug: "a leader hands over before its last answers",
        edits: &[(INTAKE, "self.unanswered.wait().await;", "")],
    },
    Mutant {
        bug: "appends reach the next leader in another order",
        edits: &[(APPENDER, "oldest.into_iter().chain(later)", "later.chain(oldest)")],
    },
    Mutant {
        bug: "appends are packed again for the next leader",
        edits: &[(APPENDER, "next => next,", "next => next.map(&pack),")],
    },
    Mutant {
        bug: "a client that hears of the next leader drops the last one's answers",
        edits: &[(APPENDER, "waiter.deadline, incoming.receive_arrived()", "waiter.deadline, incoming.receive()")],
    },
    Mutant {
        bug: "the lead goes round while every leader is late",
        edits: &[(TRANSFER, "most.min(8 * it)", "most.min(it)")],
    },
    Mutant {
        bug: "short stalls of a leader add up to a transfer",
        edits: &[(TRANSFER, "self.late_for.saturating_sub(time)", "self.late_for")],
    },
    Mutant {
        bug: "a late leader hands over to the later follower",
        edits: &[("log/src/embedded/replica/round_trips.rs", "to_next < to_last", "to_next > to_last")],
    },
    Mutant {
        bug: "old bytes follow a reused segment's last record",
        edits: &[("log/src/embedded/segment.rs", "marked.max(end) - self.size()", "marked.min(end).max(end) - self.size()")],
    },
    Mutant {
        bug: "a spare outlives an erasure",
        edits: &[("log/src/embedded/replica/journal_writer.rs", "if is_erasure(&entries[0]) || is_empty {", "if is_empty {")],
    },
    Mutant {
        bug: "a spare outlives a snapshot that has passed an erasure",
        edits: &[("log/src/embedded/replica/journal_writer.rs", "self.spares.lock().forbid_before(last.index + 1);", "")],
    },
    Mutant {
        bug: "a crash while a spare is taken passes for damage",
        edits: &[("log/src/embedded/stream_files.rs", "!is_unnamed && ", "(is_unnamed || true) && ")],
    },
    Mutant {
        bug: "an old extent hides a reused segment",
        edits: &[("log/src/embedded/segment.rs", "Ok(start == [header(&path, base), END_MARK.into()].concat())", "Ok(true)")],
    },
    Mutant {
        bug: "a returning replica asks its peers only once",
        edits: &[(GUARD, ".max(second[it].last)", "")],
    },
    Mutant {
        bug: "a returning replica compares itself with the peer that lags",
        edits: &[(GUARD, "one.last.max(other.last)", "one.last.min(other.last)")],
    },
    Mutant {
        bug: "a returning replica takes a longer journal for a newer one",
        edits: &[(GUARD, "last >= self.0", "last.map(|it| it.index) >= self.0.map(|it| it.index)")],
    },
    Mutant {
        bug: "a returning replica keeps its own vote",
        edits: &[(GUARD, "vote: all.iter().fold(", "vote: all.iter().take(1).fold(")],
    },
    Mutant {
        bug: "a returning replica waits for an entry that was never committed",
        edits: &[(GUARD, "self.0.min(newer.0)", "self.0.max(newer.0)")],
    },
    Mutant {
        bug: "the log goes on after the loss of two disks",
        edits: &[(GUARD, ".count() > 1", ".count() > 2")],
    },
    Mutant {
        bug: "three empty disks found no log",
        edits: &[(GUARD, "if exists && all", "if all")],
    },
    Mutant {
        bug: "the witness vouches for a disk that has lost entries",
        edits: &[(GUARD, " && disk.1 >= noted.1", "")],
    },
    Mutant {
        bug: "the witness vouches for a disk that has lost a vote",
        edits: &[(GUARD, "disk.0 >= noted.0 && ", "")],
    },
    Mutant {
        bug: "a replaced replica is still heard",
        edits: &[(SEATS, "self.held[number] == *claim", "true")],
    },
    Mutant {
        bug: "a replaced replica takes its seat back",
        edits: &[(SEATS, "claim.generation > self", "claim.generation != self")],
    },
];
