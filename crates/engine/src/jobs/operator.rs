//! The entity that has the ID of every unfinished job, and what an operator can ask of it.
//!
//! Its functions are `list`, a read that takes a [`Listing`], and `cancel`, `pause`, `resume`, `retry` and `give_up`.
//! Those take an `id`, and return the job as it was before. `resume` may also take a `per_second`.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::JobFunction;
use super::job::unknown;
use crate::actions::layer::Layer;
use crate::actions::store::{entry, first};
use crate::{FieldId, Scope, Stop};

/// That entity's key.
pub const OPERATOR: &str = "all";
const JOBS: FieldId = FieldId::named("\0jobs");
const PAGE_JOBS: u32 = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Listing {
    /// An earlier page's `next`.
    pub after: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub jobs: Vec<ListedJob>,
    pub next: Option<String>,
}

/// A job that has not finished. Its counts may be a few epochs old.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedJob {
    pub id: String,
    pub name: Option<String>,
    /// `running`, `paused`, `cancelled` or `stuck`.
    pub state: String,
    /// What it calls, as in `order.refund`.
    pub function: String,
    /// The entity that started it.
    pub entity: String,
    pub key: String,
    /// Since 1970.
    pub started_millis: u64,
    /// The most calls that it makes in a second.
    pub per_second: Option<NonZeroU32>,
    /// The entities that it has found so far, and whether it will look for no more.
    pub found: u64,
    pub found_all: bool,
    pub committed: u64,
    pub aborted: u64,
    /// The abort of one of its calls.
    pub error: Option<String>,
    /// The abort that has made it stuck.
    pub stuck: Option<String>,
}

pub(super) fn register(scope: &mut dyn Scope, (id, exists): (String, bool)) -> Result<(), Stop> {
    scope.put_entry(JOBS, id.as_bytes(), exists.then_some(b""))
}

pub(super) fn list(layer: &Layer, scope: &mut dyn Scope, listing: Listing) -> Result<Page, Stop> {
    let low = listing.after.map_or_else(String::new, |id| id + "\0");
    let ids = first(scope, JOBS, low.as_bytes(), PAGE_JOBS)?;
    // Each is asked before any answer is used, so that they are fetched together.
    let jobs = Vec::from_iter(ids.iter().map(|(id, _)| {
        JobFunction::Describe.ask((&*layer.inner, scope), &String::from_utf8_lossy(id))
    }));
    let jobs: Vec<ListedJob> = jobs.into_iter().collect::<Result<_, _>>()?;
    Ok(Page { next: jobs.get(PAGE_JOBS as usize - 1).map(|it| it.id.clone()), jobs })
}

pub(super) fn change(
    layer: &Layer,
    scope: &mut dyn Scope,
    function: JobFunction,
    id: &str,
    arguments: &impl Serialize,
) -> Result<ListedJob, Stop> {
    entry(scope, JOBS, id)?.ok_or_else(|| unknown(id))?;
    let before = JobFunction::Describe.ask((&*layer.inner, scope), id)?;
    function.tell((&*layer.inner, scope), id, arguments).map(|()| before)
}
