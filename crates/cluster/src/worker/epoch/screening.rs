//! A reader's part in the [quarantine](crate::health::quarantine): which requests it refuses, and which it
//! lists in a screened batch before they run. While no view has ended early, input passes through
//! unchanged.
//!
//! A read can kill a worker just as a call can. Reads that need screening join the next epoch's
//! input, as if they came from one more shard. So can a timer. The engine defers each timer until it has
//! been through the same screening, as if it came from yet another shard.
//!
//! A stream of bad requests brings new IDs, which are no suspects yet. So a batch also lists the functions
//! of its new requests. After one failed batch, all of a function's requests run apart from those of
//! other functions. After two in a row they are first held for a while.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochwright_engine::{
    Batch, Epoch, Refusal, Refusals, Request, RequestHash, TimerScreen, WorkerIndex,
};

use super::input_reader::Input;
use super::membership::Membership;
use super::status::EpochStatus;
use crate::health::suspect::Suspect;
use crate::overload::EpochSizer;
use crate::tuning::TUNING;
use crate::worker::{Context, Effect, Wake};
use crate::{ControlRecord, Quarantine, ScreenedBatch, ViewNumber, Wait};

/// The shard number that stands for reads.
const READS: u16 = u16::MAX;
const TIMERS: u16 = READS - 1;

/// What this worker gives to one epoch.
#[derive(Default)]
pub(crate) struct ScreenedInput {
    pub(crate) input: Input,
    pub(crate) refusals: Refusals,
    reads: Vec<Batch>,
    timers: Vec<RequestHash>,
}

impl ScreenedInput {
    fn take(cx: &mut Context, size: &EpochSizer, membership: &mut Membership) -> Self {
        let (input, refusals) = membership.input_reader.take_share(cx, size);
        Self { input, refusals, ..Self::default() }
    }

    fn calls(&self) -> usize {
        self.input.iter().flat_map(|(_, batches)| batches).flat_map(Batch::requests).count()
    }

    /// Begins its reads, and leaves the calls.
    pub(crate) fn begin_reads(mut self, cx: &mut Context) -> (Input, Refusals) {
        let (refusals, mut first) = (self.refusals.split_off(&(READS, 0)), 0);
        for batch in &self.reads {
            cx.engine.read(batch, |index| refusals.get(&(READS, first + index)).copied());
            first += batch.requests().count();
        }
        (self.input, self.refusals)
    }
}

/// Which of the waiting inputs has a request, its shard, and its index among that shard's requests there.
type Place = (usize, (u16, usize));

/// A request that may run only in a screened batch: the size of its group if it is a suspect, its place,
/// its hash, and that of its function if the batch is to list that too.
type Candidate = (Option<usize>, Place, RequestHash, Option<RequestHash>);

enum Stage {
    Closed,
    /// The input waits until its screened batch has been read back.
    Listed(Vec<(Place, RequestHash)>),
    /// Running, until the cut of this epoch is accepted.
    Running(Epoch),
    Watched {
        ran: Epoch,
        until: Epoch,
    },
}

pub(crate) struct Screening {
    stage: Stage,
    /// Input that has been classified, for one epoch each. The first has the reads and the timers.
    waiting: VecDeque<ScreenedInput>,
    /// The epoch in which the last screened batch began to run, and the time.
    began: (Epoch, Duration),
    /// The newest screened batch, and when to append it if the log does not have it by then.
    screened: ScreenedBatch,
    append_at: Duration,
    reported: BTreeSet<RequestHash>,
    /// The last batch was for suspect functions.
    had_suspects: bool,
    /// The functions of the view's first batch, and until when no others run.
    first_turn: (Vec<RequestHash>, Duration),
    /// Reads that wait to be screened with the next input.
    reads: Vec<Batch>,
    /// The same for timers, and what has been decided about others.
    timers: BTreeSet<RequestHash>,
    timer_screen: TimerScreen,
    /// When this worker began to run new epochs in each of its recent views.
    running_since: BTreeMap<ViewNumber, Duration>,
}

impl Screening {
    pub(crate) fn new(
        cx: &mut Context,
        running_since: &mut BTreeMap<ViewNumber, Duration>,
        view: ViewNumber,
        worker: WorkerIndex,
    ) -> Self {
        running_since.retain(|earlier, _| view - earlier < TUNING.quarantine.remembered_views);
        running_since.insert(view, cx.now.elapsed);
        if screens_all(cx, Duration::ZERO) {
            tracing::warn!(
                view,
                "workers keep failing just after a recovery, so input is screened in case it is the \
                 cause"
            );
        }
        Self {
            stage: Stage::Closed,
            waiting: VecDeque::new(),
            began: Default::default(),
            screened: ScreenedBatch { view, worker, number: 0, requests: BTreeSet::new() },
            append_at: Duration::ZERO,
            reported: BTreeSet::new(),
            had_suspects: true,
            first_turn: Default::default(),
            reads: Vec::new(),
            timers: BTreeSet::new(),
            timer_screen: TimerScreen::default(),
            running_since: running_since.clone(),
        }
    }

    /// Takes note of what `epoch` left unfinished, in the whole cluster.
    pub(crate) fn epoch_finished(
        &mut self,
        cx: &Context,
        epoch: Epoch,
        deferred: bool,
        status: &EpochStatus,
    ) {
        if let Stage::Watched { ran, until } = &mut self.stage
            && epoch - status.unconfirmed <= *ran
        {
            *until = epoch + TUNING.quarantine.watched_epochs;
        }
        if matches!(self.stage, Stage::Running(_) | Stage::Watched { .. })
            && (deferred && epoch < self.began.0 + TUNING.quarantine.max_deferred_epochs
                || status.has_reply_lookups
                    && cx.now.elapsed < self.began.1 + TUNING.quarantine.store_timeout)
        {
            self.stage = Stage::Running(epoch + 1);
        }
    }

    /// Takes the timers that the last epoch deferred for screening.
    pub(crate) fn note_timers(&mut self, unscreened: &[RequestHash]) {
        let listed = self.waiting.front().map_or(&[][..], |share| &share.timers);
        let is_new = |timer: &&RequestHash| listed.binary_search(timer).is_err();
        self.timers.extend(unscreened.iter().filter(is_new));
        self.timer_screen.refused.clear();
        // A timer may need many epochs, and move between workers, so it stays admitted.
        if self.timer_screen.admitted.len() > TUNING.quarantine.max_suspects {
            self.timer_screen.admitted.clear();
        }
    }

    /// Whether input may have to wait here, or is being watched.
    pub(crate) fn is_in_use(&self, cx: &Context, running_for: Duration) -> bool {
        !(matches!(self.stage, Stage::Closed) && self.waiting.is_empty())
            || screens_all(cx, running_for)
            || cx.history.log().quarantine().screens_some()
    }

    /// Whether timers wait to be screened, so that starting more would not help.
    pub(crate) fn has_timers(&self) -> bool {
        !self.timers.is_empty()
    }

    /// Which timers the next epoch may run, unless all may. One that takes no input screens none, so it
    /// sheds those that wait. They are screened with the next input, and then start again.
    pub(crate) fn timer_screen(
        &self,
        cx: &Context,
        running_for: Duration,
        takes_input: bool,
    ) -> Option<TimerScreen> {
        (screens_all(cx, running_for) || cx.history.log().quarantine().screens_some()).then(|| {
            let mut screen = self.timer_screen.clone();
            if !takes_input {
                screen.refused.extend(&self.timers);
                screen.refused.extend(self.waiting.iter().flat_map(|share| &share.timers));
            }
            screen
        })
    }

    /// The next input that is to run, without its timers.
    fn next_share(&mut self) -> ScreenedInput {
        let mut share = self.waiting.pop_front().expect("some input waits");
        let TimerScreen { admitted, refused } = &mut self.timer_screen;
        for (index, timer) in share.timers.drain(..).enumerate() {
            match share.refusals.remove(&(TIMERS, index)) {
                Some(_) => refused.insert(timer),
                None => admitted.insert(timer),
            };
        }
        share
    }

    /// Moves the screened batch to its next stage. `finished` is the last epoch.
    pub(crate) fn advance(&mut self, cx: &mut Context, finished: Epoch) -> Wake {
        let accepted = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        match self.stage {
            _ if !self.waiting.is_empty() => {}
            Stage::Running(epoch) if epoch <= accepted => {
                self.stage = Stage::Watched {
                    ran: epoch,
                    until: finished + TUNING.quarantine.watched_epochs,
                };
            }
            Stage::Watched { until, .. } if until <= finished => {
                self.stage = Stage::Closed;
                self.list(BTreeSet::new());
            }
            _ => {}
        }
        self.wait(cx)?;
        if self.append_at <= cx.now.elapsed {
            self.append_at = cx.now.elapsed + TUNING.quarantine.append_timeout;
            let record = ControlRecord::ScreenedBatch(self.screened.clone()).encode().into();
            cx.effects.push_back(Effect::Append { view: self.screened.view, record });
        }
        Some(self.append_at)
    }

    pub(crate) fn wait(&self, cx: &Context) -> Option<Wait> {
        let number = self.screened.number;
        (number > 0 && self.logged(cx).is_none()).then_some(Wait::Screening(number))
    }

    /// Whether an epoch must run, even without input, before the screened batch can be closed.
    pub(crate) fn needs_epoch(&self, finished: Epoch) -> bool {
        match self.stage {
            Stage::Running(epoch) | Stage::Watched { until: epoch, .. } => finished < epoch,
            Stage::Closed | Stage::Listed(..) => false,
        }
    }

    pub(crate) fn has_input(
        &self,
        cx: &Context,
        membership: &Membership,
        running_for: Duration,
    ) -> bool {
        match self.stage {
            Stage::Listed(..) => self.logged(cx).is_some(),
            _ if !self.waiting.is_empty() => true,
            Stage::Running(_) | Stage::Watched { .. } if screens_all(cx, running_for) => false,
            _ => {
                !(membership.input_reader.is_empty() && self.reads.is_empty()) || self.has_timers()
            }
        }
    }

    /// Begins a batch of reads, or keeps it for the next input if any of them needs screening.
    pub(crate) fn read(&mut self, cx: &mut Context, batch: Batch, running_for: Duration) {
        let quarantine = cx.history.log().quarantine();
        let is_suspect = |read: Request| quarantine.screened(&hash(cx, READS, &read)).is_some();
        if !(screens_all(cx, running_for)
            || quarantine.screens_some() && batch.requests().any(is_suspect))
        {
            cx.engine.read(&batch, |_| None);
        } else if self.reads.iter().map(Batch::bytes).sum::<usize>()
            < TUNING.quarantine.max_read_bytes
        {
            self.reads.push(batch);
        } else {
            cx.engine.shed_reads(&batch);
        }
    }

    /// The next epoch's input. It is empty if the input must be listed first.
    pub(crate) fn take(
        &mut self,
        cx: &mut Context,
        size: &EpochSizer,
        membership: &mut Membership,
        running_for: Duration,
    ) -> ScreenedInput {
        if !self.has_input(cx, membership, running_for) {
            return ScreenedInput::default();
        }
        let epoch = membership.epoch() + 1;
        if let Stage::Listed(listed) = &mut self.stage {
            let listed = std::mem::take(listed);
            let granted = &self.logged(cx).expect("it has been read back").requests;
            for ((at, place), _) in listed.iter().filter(|(_, it)| !granted.contains(it)) {
                self.waiting[*at].refusals.insert(*place, Refusal::SendAgain);
            }
            self.stage = Stage::Running(epoch);
        } else if self.waiting.is_empty() {
            let (reads, timers) =
                (std::mem::take(&mut self.reads), std::mem::take(&mut self.timers));
            let timers = Vec::from_iter(timers);
            let mut shares =
                vec![ScreenedInput { reads, timers, ..ScreenedInput::take(cx, size, membership) }];
            while screens_all(cx, running_for)
                && !membership.input_reader.is_empty()
                && shares.len() < TUNING.quarantine.batch_epochs
                && shares.iter().map(ScreenedInput::calls).sum::<usize>() + shares[0].calls()
                    <= TUNING.quarantine.max_group
            {
                shares.push(ScreenedInput::take(cx, size, membership));
            }
            let (listed, functions) = self.classify(cx, epoch, running_for, &mut shares);
            self.waiting = shares.into();
            if listed.is_empty() {
                return self.next_share();
            }
            self.list(listed.iter().map(|(_, request)| *request).chain(functions).collect());
            self.stage = Stage::Listed(listed);
            return ScreenedInput::default();
        }
        if !matches!(self.stage, Stage::Closed) {
            (self.stage, self.began) = (Stage::Running(epoch), (epoch, cx.now.elapsed));
        }
        self.next_share()
    }

    /// Records the input's refusals, and returns the requests that may run only in a screened
    /// batch, and the functions to list with them.
    fn classify(
        &mut self,
        cx: &Context,
        epoch: Epoch,
        running_for: Duration,
        shares: &mut [ScreenedInput],
    ) -> (Vec<(Place, RequestHash)>, BTreeSet<RequestHash>) {
        let (log, mut listed, mut functions) = (cx.history.log(), Vec::new(), BTreeSet::new());
        let (quarantine, screens_all) = (log.quarantine(), screens_all(cx, running_for));
        if !quarantine.screens_some() && !screens_all {
            return (listed, functions);
        }
        let cool_down = log.decisions().cool_down(epoch, running_for);
        let samples = quarantine.streak.sheds() && cool_down.shed_functions.contains(&None);
        let (mut candidates, mut hashes) = (Vec::new(), BTreeMap::new());
        for (at, share) in shares.iter_mut().enumerate() {
            let shards = share.input.iter().map(|(shard, batches)| (shard, &batches[..]));
            let requests =
                shards.chain([(&READS, &share.reads[..])]).flat_map(|(&shard, batches)| {
                    let requests = batches.iter().flat_map(Batch::requests).enumerate();
                    requests
                        .map(move |(index, it)| ((shard, index), hash(cx, shard, &it), Some(it)))
                });
            let timers = share.timers.iter().enumerate();
            for (place, hash, request) in
                requests.chain(timers.map(|(index, it)| ((TIMERS, index), *it, None)))
            {
                let function = request.as_ref().and_then(|it| it.action.call()).map(|call| {
                    let name = (call.entity, call.function);
                    *hashes.entry(name).or_insert_with(|| function_hash(cx, name))
                });
                let of_function =
                    function.and_then(|function| quarantine.suspect_function(&function));
                match quarantine.screened(&hash) {
                    _ if share.refusals.contains_key(&place) => {}
                    Some(suspect)
                        if quarantine.holds(suspect, waited(cx, &self.running_since, suspect)) =>
                    {
                        self.report(request.as_ref(), hash, suspect);
                        share.refusals.insert(place, Refusal::Quarantined);
                    }
                    _ if samples && cool_down.is_sampled_out(hash) => {
                        share.refusals.insert(place, Refusal::Quarantined);
                    }
                    _ if of_function.is_some_and(|it| {
                        quarantine.holds_function(it, waited(cx, &self.running_since, it))
                    }) =>
                    {
                        share.refusals.insert(place, Refusal::Quarantined);
                    }
                    None if !screens_all && of_function.is_none() => {}
                    suspect => {
                        // A known suspect's failure says nothing new about its function.
                        let function = function
                            .filter(|it| suspect.is_none() || quarantine.screened(it).is_some());
                        candidates.push((suspect.map(|it| it.group), (at, place), hash, function))
                    }
                }
            }
        }
        // The smallest groups go first. Otherwise repeats of requests that have passed, which come
        // earlier in every copy of their record, would take the room of those that have yet to run.
        candidates.sort_by_key(|(group, ..)| *group);
        let max_group = TUNING.quarantine.max_group;
        let mut suspect_room = if matches!(self.stage, Stage::Closed) { max_group } else { 0 };
        let (mut new_room, mut listed_reads) = (suspect_room, BTreeSet::new());
        let (turn, is_for_suspects) = self.next_turn(quarantine, &candidates, running_for);
        for (group, (at, place @ (shard, _)), hash, function) in candidates {
            let (room, need) = match group {
                Some(group) => (&mut suspect_room, max_group / group),
                None => (&mut new_room, 1),
            };
            let need = if listed_reads.contains(&hash) { 0 } else { need };
            let is_its_turn =
                function.map_or(!is_for_suspects, |function| turn.contains(&function));
            if let Some(left) = room.checked_sub(need).filter(|_| is_its_turn) {
                *room = left;
                functions.extend(function);
                listed_reads.extend((shard == READS).then_some(hash));
                listed.push(((at, place), hash));
            } else {
                shares[at].refusals.insert(place, Refusal::SendAgain);
            }
        }
        if !listed.is_empty() {
            self.had_suspects = is_for_suspects;
        }
        (listed, functions)
    }

    /// The functions whose requests the next batch takes, and whether those are suspects. Their
    /// batches take half of them and nothing else, and alternate with the other batches.
    fn next_turn(
        &mut self,
        quarantine: &Quarantine,
        candidates: &[Candidate],
        running_for: Duration,
    ) -> (Vec<RequestHash>, bool) {
        if running_for < self.first_turn.1 {
            return (self.first_turn.0.clone(), false);
        }
        let function_of = |&(.., function): &Candidate| function;
        let is_suspect = |function: &RequestHash| quarantine.screened(function).is_some();
        let mut functions =
            Vec::from_iter(BTreeSet::from_iter(candidates.iter().filter_map(function_of)));
        functions.sort_by_key(|function| quarantine.screened(function).map(|it| it.failed_batches));
        let (mut suspects, mut others): (Vec<_>, Vec<_>) =
            functions.into_iter().partition(is_suspect);
        let has_others =
            !candidates.iter().all(|it| function_of(it).is_some_and(|it| is_suspect(&it)));
        // Just after a recovery, the others' input may not have been read yet.
        let is_early = running_for < TUNING.quarantine.first_turn;
        if !(suspects.is_empty() || is_early || has_others && self.had_suspects) {
            suspects.truncate(suspects.len().div_ceil(2));
            return (suspects, true);
        }
        if self.screened.number == 0 && !others.is_empty() {
            // Either these commit, or the rest come first in the next view.
            others.truncate(others.len().div_ceil(2));
            self.first_turn = (others.clone(), running_for + TUNING.quarantine.first_turn);
        }
        (others, false)
    }

    fn report(&mut self, request: Option<&Request<'_>>, hash: RequestHash, suspect: &Suspect) {
        if suspect.failed_alone > 0 && self.reported.insert(hash) {
            let call = request.and_then(|request| request.action.call());
            let call = call.map(|call| format!("{}/{}/{}", call.entity, call.key, call.function));
            tracing::error!(
                id = ?request.map_or("", |request| request.id),
                call = ?call.as_deref().unwrap_or(request.map_or("a timer", |_| "a lookup")),
                failures = suspect.failed_batches,
                delay = ?suspect.hold(),
                "quarantined a request: a worker failed each time that it ran, also when it ran \
                 alone, and no function was to blame. It gets `retry` until the delay is over, and \
                 is then tried again. Look for the cause in the failed workers' logs"
            );
        }
    }

    fn list(&mut self, requests: BTreeSet<RequestHash>) {
        self.screened =
            ScreenedBatch { number: self.screened.number + 1, requests, ..self.screened };
        self.append_at = Duration::ZERO;
    }

    /// The newest screened batch, as the control log has accepted it.
    fn logged<'a>(&self, cx: &'a Context) -> Option<&'a ScreenedBatch> {
        cx.history
            .log()
            .screened(self.screened.worker)
            .filter(|it| it.number == self.screened.number)
    }
}

/// While input is suspected of killing workers, a replay does only what the state needs, and sends
/// no replies. Gateways resend the unanswered calls, which can then be screened.
pub(crate) fn silences_replay(cx: &Context) -> bool {
    screens_all(cx, Duration::ZERO) || cx.history.log().quarantine().screens_some()
}

fn hash(cx: &Context, shard: u16, request: &Request<'_>) -> RequestHash {
    match request.action.call() {
        Some(call) if shard == READS => cx.engine.read_hash(&call),
        _ => cx.engine.request_hash(request.id),
    }
}

/// Stands for a function's new requests. As with a read, it is cleared when a batch with it passes.
fn function_hash(cx: &Context, (entity, function): (&str, &str)) -> RequestHash {
    cx.engine.request_hash(&format!("{entity}/{function}")).of_read()
}

/// The time since this worker first ran after the suspect's last failure.
fn waited(
    cx: &Context,
    running_since: &BTreeMap<ViewNumber, Duration>,
    suspect: &Suspect,
) -> Duration {
    let first = running_since.range(suspect.batch_view + 1..).next();
    first.map_or(Duration::ZERO, |(_, since)| cx.now.elapsed - *since)
}

/// Whether a view that has been taking input for `running_for` still screens all of it.
fn screens_all(cx: &Context, running_for: Duration) -> bool {
    cx.history.log().quarantine().streak.screens() && running_for < cx.settings.screening
}
