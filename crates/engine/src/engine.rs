//! One worker's engine: the phases of an epoch, and the checkpoints between epochs.

use std::sync::Arc;

use crate::admission::{self, Door, Requests};
use crate::closing::{self, Ending};
use crate::commit::{self, Commit, Experience};
use crate::plan::Directions;
use crate::post::Post;
use crate::recall::Recalls;
use crate::run::Runner;
use crate::state::State;
use crate::transaction::Identity;
use crate::{
    Absent, Application, Changes, Epoch, EpochReport, Inbox, Monitor, Opening, Outbox, Partition,
    PartitionId, Placement, Progress, Recall, RequestHash, Reservation, Retention, Secret, Tally,
    WorkerIndex, Writes,
};

/// What an epoch evicts beyond what it has added, while replies are over their budget.
const CATCH_UP_BYTES: usize = 32 << 10;

/// One worker's partitions, and the epoch that is running on them. It is `Send`, and its thread
/// needs a stack of [`Engine::STACK_BYTES`].
pub struct Engine {
    state: State,
    runner: Runner,
    experience: Experience,
    retention: Retention,
    /// The memory that recent replies took after the last epoch.
    reply_bytes: usize,
    recalls: Recalls,
    repeat_room: Reservation,
    short_of_memory: bool,
    running: Option<(Phase, RunningEpoch)>,
}

struct RunningEpoch {
    epoch: Epoch,
    directions: Directions,
    endings: Vec<(Identity, Ending)>,
    tally: Tally,
}

/// Named for what the step in flight is doing.
enum Phase {
    /// Requests are going to the owners of their IDs.
    Distributing {
        skips_repeats: bool,
    },
    /// New calls are going to the owners of their entities.
    Dispatching(Requests),
    Committing(Requests, Box<Commit>),
    /// Outcomes are going back to the owners of their IDs.
    Closing(Requests),
}

impl Phase {
    /// Ends a step of the commit rule, with an offer to close if this worker has one.
    fn committing(
        epoch: Epoch,
        requests: Requests,
        mut commit: Box<Commit>,
        context: &mut Context,
    ) -> Self {
        if let Some(forecast) = commit.forecast(&context.post.facts) {
            closing::offer(epoch, forecast, &requests.dropped, context);
        }
        Self::Committing(requests, commit)
    }
}

/// What a phase works with during one step.
pub(crate) struct Context<'a> {
    pub(crate) state: &'a mut State,
    pub(crate) runner: &'a mut Runner,
    pub(crate) post: &'a mut Post,
    pub(crate) experience: &'a mut Experience,
    pub(crate) directions: &'a Directions,
    /// The transactions whose fate this worker has decided.
    pub(crate) endings: &'a mut Vec<(Identity, Ending)>,
    pub(crate) tally: &'a mut Tally,
}

impl Engine {
    /// Room for a Python function at its recursion limit, at each level of calls. It is only reserved.
    pub const STACK_BYTES: usize = crate::limits::DEPTH as usize * (2 << 20);

    pub fn new(application: Arc<dyn Application>, monitor: Box<dyn Monitor>) -> Self {
        let runner = Runner::new(application, monitor);
        Self {
            state: State::new(),
            runner,
            experience: Experience::default(),
            retention: Retention::default(),
            reply_bytes: 0,
            recalls: Recalls::default(),
            repeat_room: Reservation::with_limit(Retention::default().repeat_bytes),
            short_of_memory: false,
            running: None,
        }
    }

    pub fn retain(&mut self, retention: Retention) {
        self.retention = retention;
        self.repeat_room = Reservation::with_limit(retention.repeat_bytes);
    }

    /// While any worker says that it is, every worker refuses new calls.
    pub fn set_short_of_memory(&mut self, short: bool) {
        self.short_of_memory = short;
    }

    /// Takes a place in a view, between epochs. Returns the partitions that it no longer owns.
    /// Those that it lacks must be installed before the next epoch.
    pub fn join(
        &mut self,
        me: WorkerIndex,
        placement: Placement,
        secret: Secret,
    ) -> Vec<Partition> {
        self.recalls = Recalls::new(&self.retention);
        (self.state.secret, self.runner.catalog.secret) = (secret, secret);
        self.state.join(me, placement)
    }

    /// Abandons any running epoch, and gives up every partition.
    pub fn leave(&mut self) -> Vec<Partition> {
        self.running = None;
        self.join(0, Placement::even(0, 1), Secret::PUBLIC)
    }

    /// Adds or replaces a partition.
    pub fn install(&mut self, partition: Partition) {
        self.state.install(partition);
    }

    pub fn partitions(&self) -> impl Iterator<Item = &Partition> {
        self.state.partitions()
    }

    pub fn application(&self) -> &dyn Application {
        &*self.runner.application
    }

    pub fn request_hash(&self, id: &str) -> RequestHash {
        RequestHash::of(&self.state.secret, id)
    }

    /// Starts an epoch, and takes its first step.
    pub fn begin(&mut self, opening: Opening) -> Outbox {
        assert!(self.running.is_none(), "an epoch began while another was running");
        let mut post = Post::new(self.state.placement.workers);
        post.facts.stamp = opening.stamp;
        post.facts.short_of_memory = self.short_of_memory;
        for (shard, batches) in &opening.shards {
            admission::distribute(*shard, batches, &opening.refusals, &self.state, &mut post);
        }
        self.runner.begin_epoch();
        self.experience.contest.abandon();
        let phase = Phase::Distributing { skips_repeats: opening.skips_repeats };
        let running = RunningEpoch {
            epoch: opening.epoch,
            directions: Directions::new(opening, self.state.placement.workers),
            endings: Vec::new(),
            tally: Tally::default(),
        };
        self.running = Some((phase, running));
        post.finish()
    }

    /// The large values that partitions were restored without, and still want.
    pub fn absent(&mut self) -> impl Iterator<Item = (PartitionId, Absent)> {
        self.state.partitions_mut().flat_map(|partition| {
            let id = partition.id();
            partition.absent().map(move |absent| (id, absent))
        })
    }

    /// Those of them that the next step needs. A new epoch does without, and carries the
    /// transactions that read them. In a replay they must arrive before the step is taken.
    pub fn lacks(&self, inbox: &Inbox) -> Vec<(PartitionId, Absent)> {
        let Some((Phase::Committing(..), _)) = self.running else { return Vec::new() };
        let lacking = commit::large_fetches(&inbox.parcels).flat_map(|key| {
            let partition = self.state.partition(key.hash());
            partition.absent_from(&key).into_iter().map(|absent| (partition.id(), absent))
        });
        lacking.collect()
    }

    pub fn step(&mut self, inbox: Inbox) -> Progress {
        let (phase, mut running) = self.running.take().expect("a running epoch");
        let RunningEpoch { epoch, directions, endings, tally } = &mut running;
        let Self { state, runner, experience, recalls, repeat_room, retention, .. } = self;
        let Inbox { parcels, facts } = inbox;
        let mut post = Post::new(state.placement.workers);
        tally.steps += 1;
        let context =
            &mut Context { state, runner, post: &mut post, experience, directions, endings, tally };
        let phase = match phase {
            Phase::Distributing { skips_repeats } => {
                context.runner.stamp = facts.stamp.expect("worker 0 stamps every epoch");
                let (mistake_one_in, short_of_memory) =
                    (retention.mistake_one_in, facts.short_of_memory);
                let door =
                    Door { recalls, repeat_room, mistake_one_in, short_of_memory, skips_repeats };
                let requests = Requests::admit(*epoch, &parcels, door, context);
                requests.dispatch(context);
                commit::choose_approach(requests.admitted(), context);
                Phase::Dispatching(requests)
            }
            Phase::Dispatching(requests) => {
                let commit = Box::new(Commit::start(*epoch, &parcels, &facts, context));
                Phase::committing(*epoch, requests, commit, context)
            }
            Phase::Committing(requests, mut commit) => {
                if commit.step(&parcels, &facts, context) {
                    if facts.offers == context.state.placement.workers {
                        let (parcels, tally) = (commit::offered(&parcels), running.tally);
                        return self.finish(requests, Inbox { parcels, facts }, tally);
                    }
                    closing::report_dropped(&requests.dropped, context.post);
                    Phase::Closing(requests)
                } else {
                    Phase::committing(*epoch, requests, commit, context)
                }
            }
            Phase::Closing(requests) => {
                return self.finish(requests, Inbox { parcels, facts }, running.tally);
            }
        };
        self.running = Some((phase, running));
        Progress::Continue(post.finish())
    }

    fn finish(&mut self, requests: Requests, closing: Inbox, tally: Tally) -> Progress {
        let Inbox { parcels, facts } = closing;
        let (fates, plan) = closing::receive(&parcels);
        let replies = requests.close(fates, &mut self.state);
        self.evict_replies();
        self.experience.contest.score(self.runner.monitor.elapsed(), tally.steps);
        Progress::Finished(EpochReport {
            stamp: self.runner.stamp,
            digest: facts.digest,
            plan,
            carried: facts.carried,
            most_epochs: facts.most_epochs,
            replies,
            tally,
        })
    }

    /// A little at a time, so that a backlog, as after an outage of the store, causes no pause.
    fn evict_replies(&mut self) {
        let held = self.state.reply_bytes();
        let excess = held.saturating_sub(self.retention.reply_bytes);
        let allowance = 2 * held.saturating_sub(self.reply_bytes) + CATCH_UP_BYTES;
        self.reply_bytes = held - self.state.evict_replies(excess.min(allowance));
    }

    /// The IDs that the store must be asked about. Each is handed out once, and is to come back
    /// once through [`recalled`](Self::recalled), unless a rollback or a view comes first.
    pub fn take_recalls(&mut self) -> Vec<Recall> {
        std::mem::take(&mut self.recalls.unasked)
    }

    pub fn recalled(&mut self, answers: Vec<Recall>) {
        self.recalls.answered.extend(answers);
    }

    /// Whether any request waits for the store, or for an epoch to take its answer out.
    pub fn is_recalling(&self) -> bool {
        self.recalls.waiters > 0
    }

    /// Whether answers from the store are waiting for an epoch to take them out.
    pub fn has_recalled(&self) -> bool {
        !self.recalls.answered.is_empty()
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
        self.recalls = Recalls::new(&self.retention);
        self.state.partitions_mut().for_each(|partition| partition.roll_back(epoch));
    }

    /// What has been written since the last call, checkpoint or rollback, between epochs.
    pub fn take_writes(&mut self) -> Writes {
        Writes::take(self.state.partitions_mut())
    }

    /// Takes a partition through the epochs that wrote `parts` of their [`Writes`], in order,
    /// without running them. The last of those epochs must have carried nothing.
    pub fn redo(&mut self, id: PartitionId, parts: &[&[u8]]) {
        let partition = self.state.partitions_mut().find(|partition| partition.id() == id);
        partition.expect("an installed partition").redo(parts);
    }

    /// How much work each partition has made since the last call, in units of no fixed size.
    pub fn take_work(&mut self) -> Vec<(PartitionId, u64)> {
        self.state.take_work()
    }

    /// The memory held for rollback and for the next checkpoint.
    pub fn unsaved_bytes(&self) -> usize {
        self.partitions().map(Partition::unsaved_bytes).sum()
    }
}
