//! The built-in functions, and how an application's own functions start and cancel a job.

use std::num::NonZeroU32;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::job::Job;
use super::lane::Lane;
use super::{Listing, Source, operator};
use crate::actions::Given;
use crate::actions::layer::{Layer, json, read, stored_name};
use crate::model::action::{AWAITED, ORPHAN};
use crate::model::job::{JobCall, Pace, Progress, Record};
use crate::{
    Application, FieldId, FunctionId, Invocation, Json, Scope, Span, Stop, Stored, limits,
};

#[derive(Clone, Copy)]
pub(crate) enum JobFunction {
    // Of the operator's entity.
    List,
    Cancel,
    Retry,
    GiveUp,
    Register,
    // Of a job.
    Create,
    Step,
    Watch,
    Finish,
    Describe,
    CancelHere,
    RetryHere,
    GiveUpHere,
    // Of a lane.
    Hand,
    Fill,
    Counts,
    Halt,
    Close,
    Sweep,
    // Of the operator's entity, and of a job.
    Pause,
    Resume,
    PauseHere,
    ResumeHere,
}

/// In the order of their IDs, each with whether it is internal. They follow the application's own. Pending
/// timers hold some of these names.
pub(crate) const FUNCTIONS: [(JobFunction, &str, bool); 23] = [
    (JobFunction::List, "list", false),
    (JobFunction::Cancel, "cancel", false),
    (JobFunction::Retry, "retry", false),
    (JobFunction::GiveUp, "give_up", false),
    (JobFunction::Register, "register", true),
    (JobFunction::Create, "create", true),
    (JobFunction::Step, "step", true),
    (JobFunction::Watch, "watch", true),
    (JobFunction::Finish, "finish", true),
    (JobFunction::Describe, "describe", true),
    (JobFunction::CancelHere, "cancel_here", true),
    (JobFunction::RetryHere, "retry_here", true),
    (JobFunction::GiveUpHere, "give_up_here", true),
    (JobFunction::Hand, "hand", true),
    (JobFunction::Fill, "fill", true),
    (JobFunction::Counts, "counts", true),
    (JobFunction::Halt, "halt", true),
    (JobFunction::Close, "close", true),
    (JobFunction::Sweep, "sweep", true),
    (JobFunction::Pause, "pause", false),
    (JobFunction::Resume, "resume", false),
    (JobFunction::PauseHere, "pause_here", true),
    (JobFunction::ResumeHere, "resume_here", true),
];

/// Every job's ID is between these, and no action's is.
const IDS: [&str; 2] = ["job-", "job."];

impl JobFunction {
    /// `application` is the one inside the [`Layer`], here and below.
    fn id(self, application: &dyn Application) -> FunctionId {
        FunctionId((application.functions().len() + self as usize) as u16)
    }

    pub(super) fn tell(
        self,
        (application, scope): (&dyn Application, &mut dyn Scope),
        key: &str,
        arguments: &impl Serialize,
    ) -> Result<(), Stop> {
        let (function, arguments) = (self.id(application), &json(arguments));
        scope.call(Invocation { function, key, arguments, result_used: false }).map(drop)
    }

    pub(super) fn ask<T: DeserializeOwned>(
        self,
        (application, scope): (&dyn Application, &mut dyn Scope),
        key: &str,
    ) -> Result<T, Stop> {
        let function = self.id(application);
        read(&scope.call(Invocation { function, key, arguments: b"{}", result_used: true })?)
    }

    /// Sets the timer of this function's name, so many microseconds ahead. `key` is the running entity's.
    pub(super) fn schedule(
        self,
        (application, scope): (&dyn Application, &mut dyn Scope),
        key: &str,
        delay: u64,
    ) -> Result<(), Stop> {
        let (function, time) = (self.id(application), scope.now() + delay);
        let call = Invocation { function, key, arguments: b"{}", result_used: false };
        scope.schedule(Some(FUNCTIONS[self as usize].1), time, call)
    }
}

pub struct NewJob<'a> {
    pub source: Source,
    pub function: FunctionId,
    /// A JSON object.
    pub arguments: &'a str,
    /// A function of the starting entity, which gets the [result](super::JobResult).
    pub then: Option<FunctionId>,
    /// By this the starting entity can [cancel] it.
    pub name: Option<&'a str>,
    /// The most calls that it makes in a second.
    pub per_second: Option<u32>,
}

/// Starts a job from the running entity, which has this type and key. Returns the job's ID.
///
/// `application` is the one that was given to [`install`](crate::actions::install).
pub fn start(
    application: &dyn Application,
    scope: &mut dyn Scope,
    (entity, key): (&str, &str),
    NewJob { source, function, arguments, then, name, per_second }: NewJob,
) -> Result<String, Stop> {
    if arguments.len() > limits::JOB_BYTES {
        let (limit, bytes) = (limits::JOB_BYTES, arguments.len());
        let message = format!("the arguments of a job's call may have {limit} bytes, not {bytes}");
        return Err(Stop::abort("job_too_large", message));
    }
    name.map_or(Ok(()), check_name)?;
    let per_second = per_second.map(NonZeroU32::try_from).transpose();
    let per_second =
        per_second.map_err(|_| Stop::abort("bad_job_rate", "a job's rate must be above 0"))?;
    let parameter = then.map(|it| application.continuation_parameter(it, Given::JobResult));
    parameter.transpose().map_err(|problem| Stop::abort("bad_continuation", problem))?;
    let named = |id: FunctionId| &application.functions()[usize::from(id.0)];
    let record = Record {
        name: name.map(String::from),
        started: scope.now(),
        entity: stored_name(application, entity).into(),
        key: key.into(),
        call: JobCall {
            entity: stored_name(application, &named(function).entity).into(),
            function: named(function).name.clone(),
            arguments: arguments.into(),
        },
        then: then.map(|it| named(it).name.clone()),
        source: Some(source),
        progress: Progress { pace: Pace { per_second, ..Pace::default() }, ..Progress::default() },
    };
    let id = format!("{}{:016x}{:08x}", IDS[0], scope.random(), scope.random() as u32);
    scope.put_entry(AWAITED, id.as_bytes(), Some(name.unwrap_or_default().as_bytes()))?;
    JobFunction::Create.tell((application, scope), &id, &record).map(|()| id)
}

/// Cancels the unfinished jobs that the running entity has started under this name.
pub fn cancel(
    application: &dyn Application,
    scope: &mut dyn Scope,
    name: &str,
) -> Result<(), Stop> {
    check_name(name)?;
    let (mut low, high, limit) = (Vec::from(IDS[0]), Some(IDS[1].as_bytes()), 1000);
    loop {
        let span = Span { field: AWAITED, low: &low, high, is_descending: false, limit };
        let jobs = scope.read_entries(span)?;
        for (id, its_name) in jobs.iter() {
            low = [id, &[0]].concat();
            if its_name.strip_suffix(ORPHAN).unwrap_or(its_name) == name.as_bytes() {
                let id = String::from_utf8_lossy(id);
                JobFunction::CancelHere.tell((application, scope), &id, &())?;
            }
        }
        if jobs.len() < limit as usize {
            return Ok(());
        }
    }
}

fn check_name(name: &str) -> Result<(), Stop> {
    if (1..=limits::TIMER_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let message = format!("a job's name must be 1 to {} bytes", limits::TIMER_NAME_BYTES);
    Err(Stop::abort("bad_job_name", message))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Chosen {
    id: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Resumed {
    id: String,
    per_second: Option<NonZeroU32>,
}

pub(crate) fn check(function: JobFunction, json: &[u8]) -> serde_json::Result<()> {
    match function {
        JobFunction::List => serde_json::from_slice::<Listing>(json).map(drop),
        JobFunction::Resume => serde_json::from_slice::<Resumed>(json).map(drop),
        JobFunction::Cancel | JobFunction::Pause | JobFunction::Retry | JobFunction::GiveUp => {
            serde_json::from_slice::<Chosen>(json).map(drop)
        }
        _ => Ok(()),
    }
}

pub(crate) fn run(
    layer: &Layer,
    function: JobFunction,
    Invocation { key, arguments, .. }: Invocation<'_>,
    scope: &mut dyn Scope,
) -> Result<Json, Stop> {
    use JobFunction::*;
    let change =
        |scope, here| operator::change(layer, scope, here, &read::<Chosen>(arguments)?.id, &());
    Ok(match function {
        List => json(&operator::list(layer, scope, read(arguments)?)?),
        Cancel => json(&change(scope, CancelHere)?),
        Pause => json(&change(scope, PauseHere)?),
        Resume => {
            let Resumed { id, per_second } = read(arguments)?;
            json(&operator::change(layer, scope, ResumeHere, &id, &per_second)?)
        }
        Retry => json(&change(scope, RetryHere)?),
        GiveUp => json(&change(scope, GiveUpHere)?),
        Register => json(&operator::register(scope, read(arguments)?)?),
        Create => json(&Job { layer, scope, id: key, record: read(arguments)? }.create()?),
        Step => json(&Job::load(layer, scope, key)?.step()?),
        Watch => json(&Job::load(layer, scope, key)?.watch()?),
        Finish => json(&Job::load(layer, scope, key)?.finish()?),
        Describe => json(&Job::load(layer, scope, key)?.describe()?),
        CancelHere => json(&Job::load(layer, scope, key)?.cancel()?),
        PauseHere => json(&Job::load(layer, scope, key)?.pause()?),
        ResumeHere => json(&Job::load(layer, scope, key)?.go_on(read(arguments)?)?),
        RetryHere => json(&Job::load(layer, scope, key)?.retry()?),
        GiveUpHere => json(&Job::load(layer, scope, key)?.give_up()?),
        Hand => json(&Lane { layer, scope, key }.take(read(arguments)?)?),
        Fill => json(&Lane { layer, scope, key }.fill()?),
        Counts => json(&Lane { layer, scope, key }.counts()?),
        Halt => json(&Lane { layer, scope, key }.halt()?),
        Close => json(&Sweep.schedule((&*layer.inner, scope), key, 0)?),
        Sweep => json(&Lane { layer, scope, key }.sweep()?),
    })
}

/// A field of the running entity. It is empty if it was never written.
pub(super) fn field(scope: &mut dyn Scope, id: FieldId) -> Result<&[u8], Stop> {
    Ok(scope.read(id)?.map_or(&[], |(Stored::Small(bytes) | Stored::Large { bytes, .. })| bytes))
}

pub(super) fn text_field(scope: &mut dyn Scope, id: FieldId) -> Result<Option<String>, Stop> {
    let bytes = field(scope, id)?;
    Ok((!bytes.is_empty()).then(|| String::from_utf8_lossy(bytes).into()))
}
