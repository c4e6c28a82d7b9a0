//! One worker's engine: the phases of an epoch, and the checkpoints between epochs.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::admission::{self, Fate, Requests};
use crate::aria::Aria;
use crate::post::{Post, append, messages};
use crate::run::{Outcome, Runner};
use crate::state::State;
use crate::transaction::{AFTER_ALL, Identity};
use crate::{
    Answer, Application, Changes, Epoch, EpochReport, Inbox, Monitor, Opening, Outbox, Partition,
    PartitionId, Placement, Plan, Position, Progress, Tally, WorkerIndex,
};

/// One worker's partitions, and the epoch that is running on them. It is `Send`, and its thread
/// needs a stack of [`Engine::STACK_BYTES`].
pub struct Engine {
    state: State,
    runner: Runner,
    running: Option<RunningEpoch>,
}

struct RunningEpoch {
    epoch: Epoch,
    phase: Phase,
    tally: Tally,
}

/// Named for what the step in flight is doing.
enum Phase {
    /// Requests are going to the owners of their IDs.
    Distributing,
    /// New calls are going to the owners of their entities.
    Dispatching(Requests),
    Committing(Requests, Box<Aria>),
    /// Outcomes are going back to the owners of their IDs.
    Closing(Requests),
}

/// What a phase works with during one step.
pub(crate) struct Context<'a> {
    pub(crate) state: &'a mut State,
    pub(crate) runner: &'a mut Runner,
    pub(crate) post: &'a mut Post,
    pub(crate) tally: &'a mut Tally,
}

/// What became of a transaction in this epoch.
pub(crate) struct Ending {
    identity: Identity,
    rank: i64,
    /// `None` if it is carried to the next epoch.
    outcome: Option<Outcome>,
}

impl Ending {
    pub(crate) fn new(identity: Identity, rank: i64, outcome: Option<Outcome>) -> Self {
        Self { identity, rank, outcome }
    }
}

impl Engine {
    pub const STACK_BYTES: usize = 64 << 20;

    pub fn new(application: Arc<dyn Application>, monitor: Box<dyn Monitor>) -> Self {
        Self { state: State::new(), runner: Runner::new(application, monitor), running: None }
    }

    /// Takes a place in a view, between epochs. Returns the partitions that it no longer owns.
    /// Those that it lacks must be installed before the next epoch.
    pub fn join(&mut self, me: WorkerIndex, placement: Placement) -> Vec<Partition> {
        self.state.join(me, placement)
    }

    /// Abandons any running epoch, and gives up every partition.
    pub fn leave(&mut self) -> Vec<Partition> {
        self.running = None;
        self.state.join(0, Placement::even(0, 1))
    }

    /// Adds or replaces a partition.
    pub fn install(&mut self, mut partition: Partition) {
        partition.begin_undo(0);
        self.state.install(partition);
    }

    pub fn partitions(&self) -> impl Iterator<Item = &Partition> {
        self.state.partitions()
    }

    /// Starts an epoch, and takes its first step.
    pub fn begin(&mut self, opening: Opening) -> Outbox {
        assert!(self.running.is_none(), "an epoch began while another was running");
        let mut post = Post::new(self.state.placement.workers);
        post.facts.stamp = opening.stamp;
        for (shard, batches) in &opening.shards {
            admission::distribute(*shard, batches, &self.state, &mut post);
        }
        let (epoch, tally) = (opening.epoch, Tally::default());
        self.running = Some(RunningEpoch { epoch, phase: Phase::Distributing, tally });
        post.finish()
    }

    pub fn step(&mut self, inbox: Inbox) -> Progress {
        let RunningEpoch { epoch, phase, mut tally } =
            self.running.take().expect("a running epoch");
        let Inbox { parcels, facts } = inbox;
        let Self { state, runner, .. } = self;
        let (mut post, runs) = (Post::new(state.placement.workers), runner.runs);
        tally.steps += 1;
        let context = &mut Context { state, runner, post: &mut post, tally: &mut tally };
        let phase = match phase {
            Phase::Distributing => {
                context.runner.stamp = facts.stamp.expect("worker 0 stamps every epoch");
                let requests = Requests::admit(epoch, &parcels, context.state, context.tally);
                requests.dispatch(&context.runner.catalog, context.state, context.post);
                Phase::Dispatching(requests)
            }
            Phase::Dispatching(requests) => {
                Phase::Committing(requests, Box::new(Aria::start(&parcels, context)))
            }
            Phase::Committing(requests, mut aria) => {
                if aria.step(&parcels, facts.messages == 0, context) {
                    close(epoch, &aria, context);
                    Phase::Closing(requests)
                } else {
                    Phase::Committing(requests, aria)
                }
            }
            Phase::Closing(requests) => {
                return Progress::Finished(EpochReport {
                    stamp: runner.stamp,
                    digest: facts.digest,
                    plan: Plan::default(),
                    carried: facts.carried,
                    most_epochs: facts.most_epochs,
                    replies: requests.close(messages(&parcels).map(|(_, fate)| fate), state),
                    tally,
                });
            }
        };
        tally.runs += runner.runs - runs;
        self.running = Some(RunningEpoch { epoch, phase, tally });
        Progress::Continue(post.finish())
    }

    /// Hands over what has changed since the last call, between epochs, in constant time a
    /// partition. Every owned partition is listed. The present state becomes one that
    /// [`roll_back`](Self::roll_back) can return to, under the name `epoch`.
    pub fn checkpoint(&mut self, epoch: Epoch) -> Vec<(PartitionId, Changes)> {
        assert!(self.running.is_none(), "a checkpoint was taken in the middle of an epoch");
        self.state.partitions_mut().map(|held| (held.id(), held.checkpoint(epoch))).collect()
    }

    /// Says that no rollback will go behind the checkpoint at `epoch`.
    pub fn release(&mut self, epoch: Epoch) {
        self.state.partitions_mut().for_each(|partition| partition.release(epoch));
    }

    /// Abandons any running epoch and returns every partition to the checkpoint at `epoch`. One
    /// that was installed with no checkpoint up to `epoch` since returns to its installed state.
    pub fn roll_back(&mut self, epoch: Epoch) {
        self.running = None;
        self.state.partitions_mut().for_each(|partition| partition.roll_back(epoch));
    }

    /// The memory held for rollback and for the next checkpoint.
    pub fn unsaved_bytes(&self) -> usize {
        self.partitions().map(Partition::unsaved_bytes).sum()
    }
}

/// Writes the epoch's entities, and sends each transaction's fate to the owner of its ID.
fn close(epoch: Epoch, aria: &Aria, context: &mut Context) {
    let Context { state, post, tally, .. } = context;
    for (key, old, new) in aria.writes() {
        post.facts.digest = post.facts.digest.wrapping_add(state.write(key, old, new));
    }
    let mut encoded = Vec::new();
    for Ending { identity, rank, outcome } in &aria.endings {
        let position = Position { epoch, rank: *rank };
        let answer = match outcome {
            Some(Ok(result)) => {
                tally.committed += 1;
                Answer::Committed { position, result }
            }
            Some(Err(abort)) => {
                tally.aborted += 1;
                Answer::Aborted { position, code: &abort.code, message: &abort.message }
            }
            None => {
                post.facts.carried += 1;
                post.send(identity.home.worker, &(identity.home.index, Fate::Carried));
                continue;
            }
        };
        let epochs = 1 - identity.order.div_euclid(AFTER_ALL);
        tally.epochs_to_finish[(epochs as usize).min(tally.epochs_to_finish.len()) - 1] += 1;
        post.facts.most_epochs = post.facts.most_epochs.max(epochs as u32);
        encoded.clear();
        append(&mut encoded, &answer);
        let digest = xxh3_64_with_seed(&encoded, identity.request.0);
        post.facts.digest = post.facts.digest.wrapping_add(digest);
        post.send(identity.home.worker, &(identity.home.index, Fate::Finished(&encoded)));
    }
}
