//! The entity that keeps one job, and leads it from its start to its continuation.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use super::JobFunction::{self, Close, Finish, Halt, Hand, Register, Step, Watch};
use super::functions::text_field;
use super::lane::{Handed, LaneReport, lane_key, lane_of};
use super::source::{self, Found};
use super::{JobResult, ListedJob, OPERATOR};
use crate::actions::continuation::{self, Runs};
use crate::actions::layer::{Layer, json, read};
use crate::actions::store::entry;
use crate::model::action::{Given, continuation_arguments};
use crate::model::job::{BROKEN, Counts, Progress, RECORD, Record};
use crate::{Scope, Stop};

/// In microseconds: the pause after a step that had nothing to read, and that between two watches.
const IDLE_STEP_GAP: u64 = 5_000;
const WATCH_GAP: u64 = 1_000_000;

pub(super) struct Job<'a> {
    pub(super) layer: &'a Layer,
    pub(super) scope: &'a mut dyn Scope,
    pub(super) id: &'a str,
    pub(super) record: Record,
}

pub(super) fn unknown(id: &str) -> Stop {
    Stop::abort("unknown_job", format!("there is no job `{id}`; it may have finished"))
}

impl<'a> Job<'a> {
    pub(super) fn load(
        layer: &'a Layer,
        scope: &'a mut dyn Scope,
        id: &'a str,
    ) -> Result<Self, Stop> {
        let record = read(&entry(scope, RECORD, "")?.ok_or_else(|| unknown(id))?)?;
        Ok(Self { layer, scope, id, record })
    }

    fn save(&mut self) -> Result<(), Stop> {
        self.scope.put_entry(RECORD, b"", Some(&json(&self.record)))
    }

    fn schedule(&mut self, function: JobFunction, delay: u64) -> Result<(), Stop> {
        function.schedule((&*self.layer.inner, self.scope), self.id, delay)
    }

    fn tell_lanes(&mut self, function: JobFunction) -> Result<(), Stop> {
        self.record.progress.lanes.iter().try_for_each(|lane| {
            function.tell((&*self.layer.inner, self.scope), &lane_key(self.id, *lane), &())
        })
    }

    pub(super) fn create(mut self) -> Result<(), Stop> {
        self.resume()?;
        Register.tell((&*self.layer.inner, self.scope), OPERATOR, &(self.id, true))
    }

    /// Saves the job, and sets the timers that its state calls for.
    fn resume(&mut self) -> Result<(), Stop> {
        self.scope.write(BROKEN, b"");
        self.save()?;
        if self.record.progress.is_over {
            return self.schedule(Finish, 0);
        }
        self.schedule(Step, 0)?;
        self.schedule(Watch, WATCH_GAP)
    }

    pub(super) fn step(mut self) -> Result<(), Stop> {
        // The page's size follows from the last step's counts. So every run of this step reads the same
        // entries, and can ask for them together with the lanes.
        let Progress { found, counts, pace, .. } = &self.record.progress;
        let now = self.scope.now();
        let limit = pace.next_page(found.saturating_sub(counts.done())).min(pace.allowance(now));
        let page = source::read(self.layer, self.scope, (self.id, &self.record), limit);
        let mut by_lane = self.count()?;
        let mut gap = IDLE_STEP_GAP;
        if let Some(Found { keys, rest, bytes }) = page? {
            (self.record.source, gap) = (rest, 0);
            self.record.progress.pace.note_page(keys.len(), bytes);
            self.record.progress.pace.spend(keys.len(), now);
            keys.into_iter().for_each(|key| by_lane.entry(lane_of(&key)).or_default().push(key));
        }
        let Record { call, progress, source, .. } = &mut self.record;
        for (lane, keys) in by_lane {
            let call = progress.lanes.insert(lane).then(|| call.clone());
            let handed = Handed { call, first: progress.found, keys };
            progress.found += handed.keys.len() as u64;
            Hand.tell((&*self.layer.inner, self.scope), &lane_key(self.id, lane), &handed)?;
        }
        progress.pace.note_done(progress.counts.done(), now);
        if source.is_some() {
            gap = gap.max(progress.pace.rest(now));
        }
        progress.failed_steps = 0;
        if progress.is_cancelled || source.is_none() && progress.counts.done() == progress.found {
            progress.is_over = true;
            self.tell_lanes(Close)?;
            return self.resume();
        }
        self.save()?;
        self.schedule(Step, gap)
    }

    /// Adds up the lanes' counts. Returns the lanes that must be handed something, to get them going again.
    fn count(&mut self) -> Result<BTreeMap<u8, Vec<String>>, Stop> {
        let Progress { lanes, counts, is_cancelled, .. } = &mut self.record.progress;
        // Each is asked before any answer is used, so that they are fetched together.
        let reports = Vec::from_iter(lanes.iter().map(|lane| {
            JobFunction::Counts.ask((&*self.layer.inner, self.scope), &lane_key(self.id, *lane))
        }));
        let (mut sum, mut broken) = (Counts::default(), BTreeMap::new());
        for (lane, report) in lanes.iter().zip(reports) {
            let LaneReport(committed, aborted, repeated, error, is_broken) = report?;
            sum.committed += committed;
            sum.aborted += aborted;
            sum.repeated += repeated;
            sum.error = sum.error.or(error);
            broken.extend((is_broken && !*is_cancelled).then(|| (*lane, Vec::new())));
        }
        *counts = sum;
        Ok(broken)
    }

    pub(super) fn watch(mut self) -> Result<(), Stop> {
        if self.record.progress.is_over {
            return Ok(());
        }
        if text_field(self.scope, BROKEN)?.is_none() {
            return self.schedule(Watch, WATCH_GAP);
        }
        let progress = &mut self.record.progress;
        progress.failed_steps += 1;
        progress.pace.note_failure();
        if progress.is_stuck_if_broken() { self.save() } else { self.resume() }
    }

    pub(super) fn finish(self) -> Result<(), Stop> {
        let Record { entity, then, progress, .. } = &self.record;
        let Some(then) = then else { return self.remove(None) };
        let function = self.layer.function(entity, then)?;
        let parameter = self.layer.inner.continuation_parameter(function, Given::JobResult);
        let parameter = parameter.map_err(|problem| Stop::abort("bad_continuation", problem))?;
        let Counts { committed, aborted, .. } = progress.counts;
        let (id, cancelled) = (self.id.into(), progress.is_cancelled);
        let result = serde_json::json!(JobResult { id, committed, aborted, cancelled });
        let arguments = continuation_arguments(parameter, &result.to_string());
        self.remove(Some((function, &arguments)))
    }

    fn remove(self, then: Option<(crate::FunctionId, &str)>) -> Result<(), Stop> {
        let Self { layer, scope, id, record: Record { entity, key, .. } } = self;
        scope.delete();
        Register.tell((&*layer.inner, scope), OPERATOR, &(id, false))?;
        let (function, runs, arguments) = match then {
            Some((function, arguments)) => (function, Runs::IfNotDeleted, arguments),
            None => (layer.function(&entity, source::READ_KEYS)?, Runs::Never, ""),
        };
        continuation::call(scope, (function, &key), (id, runs), arguments)
    }

    /// No call of the job runs after this transaction. Those before it in the same epoch are counted when
    /// that closes, so the last step, which is in a later epoch, gets the final counts.
    pub(super) fn cancel(mut self) -> Result<(), Stop> {
        (self.record.source, self.record.progress.is_cancelled) = (None, true);
        if self.record.progress.is_over {
            return self.save();
        }
        self.record.progress.failed_steps = 0;
        self.tell_lanes(Halt)?;
        self.resume()
    }

    /// The keys that it has read already are still called.
    pub(super) fn pause(mut self) -> Result<(), Stop> {
        self.record.progress.pace.is_paused = true;
        self.save()
    }

    /// Ends a pause, and replaces the rate if one is given.
    pub(super) fn go_on(mut self, per_second: Option<NonZeroU32>) -> Result<(), Stop> {
        let pace = &mut self.record.progress.pace;
        (pace.is_paused, pace.per_second) = (false, per_second.or(pace.per_second));
        self.save()?;
        // Otherwise the watch or an operator sets that timer.
        if !self.record.progress.is_over && text_field(self.scope, BROKEN)?.is_none() {
            self.schedule(Step, 0)?;
        }
        Ok(())
    }

    /// Why it is stuck, if it is.
    fn stuck(&mut self) -> Result<Option<String>, Stop> {
        Ok(text_field(self.scope, BROKEN)?.filter(|_| self.record.progress.is_stuck_if_broken()))
    }

    fn check_stuck(&mut self) -> Result<(), Stop> {
        let message = || format!("the job `{}` is not stuck; to stop it, cancel it", self.id);
        let refusal = Stop::abort("not_stuck", message());
        self.stuck()?.map(drop).ok_or(refusal)
    }

    pub(super) fn retry(mut self) -> Result<(), Stop> {
        self.check_stuck()?;
        self.record.progress.failed_steps = 0;
        self.resume()
    }

    pub(super) fn give_up(mut self) -> Result<(), Stop> {
        self.check_stuck()?;
        if !self.record.progress.is_over {
            self.tell_lanes(Halt)?;
            self.tell_lanes(Close)?;
        }
        self.remove(None)
    }

    pub(super) fn describe(mut self) -> Result<ListedJob, Stop> {
        let stuck = self.stuck()?;
        let Record { name, started, entity, key, call, source, progress, .. } = self.record;
        let Progress { found, counts, is_cancelled, pace, .. } = progress;
        let state = match pace.is_paused && source.is_some() {
            _ if is_cancelled => "cancelled",
            true => "paused",
            false => "running",
        };
        Ok(ListedJob {
            id: self.id.into(),
            name,
            state: if stuck.is_some() { "stuck" } else { state }.into(),
            function: format!("{}.{}", self.layer.type_name(&call.entity), call.function),
            entity: self.layer.type_name(&entity).into(),
            key,
            started_millis: started / 1000,
            per_second: pace.per_second,
            found: found - counts.repeated,
            found_all: source.is_none(),
            committed: counts.committed,
            aborted: counts.aborted,
            error: counts.error,
            stuck,
        })
    }
}
