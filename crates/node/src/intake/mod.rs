//! Turns records from elsewhere into calls: the rows of a file for [`import`], and Kafka's messages for [`feed`].
//!
//! Invariants:
//!
//! - A record's request ID follows from the record and from the name that the user gives the job. So any
//!   number of runs, one after another or at once, have the effect of one, and need no state outside the cluster.
//! - A call is sent only once the earlier ones of its key have final replies: see [`sender`].
//! - A record that does not commit is written down with the reason, and holds up no other.
//!
//! Request IDs are stored data. If the way to make one changes, a job that runs again repeats its calls.

mod cells;
pub(crate) mod feed;
pub(crate) mod import;
#[cfg(feature = "kafka")]
mod offsets;
mod sender;
mod table;

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::bail;
use epochwright_client::{Call, Problem};
use epochwright_engine::Application;
use serde::Deserialize;
use serde_json::value::RawValue;

/// What a request ID has before the identity that a record gives itself.
const OWN_ID: &str = "id:";

/// Which call a record stands for.
#[derive(clap::Args)]
struct Mapping {
    /// Names this job in its request IDs. Under one name, a record takes effect once
    #[arg(long, value_parser = job_name)]
    name: String,
    /// The entity type to call
    #[arg(long, value_name = "TYPE")]
    entity: Option<String>,
    /// The function whose arguments each record holds [default: each is a whole call, in JSON]
    #[arg(long, requires = "entity")]
    function: Option<String>,
    /// The column or member that has the entity's key [default: `key`, or a message's Kafka key]
    #[arg(long, value_name = "COLUMN", requires = "function")]
    key: Option<String>,
    /// A column or member that identifies the record. Records with one value take effect once
    #[arg(long, value_name = "COLUMN", requires = "function")]
    id: Option<String>,
    /// Columns or members that are no arguments
    #[arg(long, value_name = "COLUMN", value_delimiter = ',', requires = "function")]
    ignore: Vec<String>,
    /// The function's, if the application describes it.
    #[arg(skip)]
    parameters: Option<Vec<cells::Parameter>>,
}

fn job_name(name: &str) -> Result<String, &'static str> {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
    let is_valid = is_plain && (1..=40).contains(&name.len());
    is_valid.then(|| name.into()).ok_or("use 1 to 40 letters, digits, `-`, `_` and `.`")
}

/// A call that has no request ID yet.
struct Draft {
    entity: String,
    key: String,
    function: String,
    /// In canonical form, so the way in which a file spells them does not count.
    arguments: Box<RawValue>,
    /// What the record itself gives as its identity.
    id: Option<String>,
    /// Why it must not start. Commit fb3f8a36 accepted such records, so it may have run all the same.
    flaw: Option<Problem>,
}

/// A line of a batch.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WholeCall<'a> {
    id: Option<String>,
    entity: Option<String>,
    key: Option<String>,
    function: String,
    #[serde(borrow)]
    args: Option<&'a RawValue>,
}

fn bad_record(message: impl ToString) -> Problem {
    Problem { code: "bad_record".into(), message: message.to_string() }
}

fn canonical(json: &[u8]) -> Result<Box<RawValue>, Problem> {
    let text = str::from_utf8(json).map_err(|_| bad_record("it is not UTF-8 text"))?;
    // The gateway checks the real key.
    let canonical = epochwright_api::checks::canonical_arguments("key", text);
    RawValue::from_string(canonical.map_err(|it| bad_record(it.into_code_and_message().1))?)
        .map_err(bad_record)
}

impl Mapping {
    /// Fails if the options name a type or a function that the application lacks.
    fn find_parameters(&mut self, application: &dyn Application) -> anyhow::Result<()> {
        let Some(entity) = &self.entity else { return Ok(()) };
        let all = application.functions().iter().enumerate();
        let public = Vec::from_iter(all.filter(|(_, it)| it.entity == *entity && !it.internal));
        if public.is_empty() {
            bail!("there is no entity type `{entity}` with a public function");
        }
        let Some(name) = &self.function else { return Ok(()) };
        let Some((index, _)) = public.iter().find(|(_, it)| it.name == *name) else {
            let names = Vec::from_iter(public.iter().map(|(_, it)| &*it.name)).join(", ");
            bail!("`{entity}` has no public function `{name}`; it has {names}");
        };
        let description = application.describe();
        let signature = description.functions.get(*index);
        self.parameters =
            signature.map(|it| cells::parameters(&it.arguments, &description.schemas));
        Ok(())
    }

    /// `outer_key` is the key that comes with the record, as a Kafka message's does.
    fn read_json(&self, json: &[u8], outer_key: Option<&str>) -> Result<Draft, Problem> {
        let json = canonical(json)?;
        let (Some(entity), Some(function)) = (&self.entity, &self.function) else {
            let call: WholeCall = serde_json::from_str(json.get()).map_err(|error| {
                bad_record(format!("without --function, it must be a whole call: {error}"))
            })?;
            let entity = call.entity.or_else(|| self.entity.clone());
            let key = call.key.or_else(|| outer_key.map(String::from));
            return Ok(Draft {
                entity: entity.ok_or_else(|| bad_record("it has no `entity`"))?,
                key: key.ok_or_else(|| bad_record("it has no `key`"))?,
                function: call.function,
                arguments: canonical(call.args.map_or("{}", RawValue::get).as_bytes())?,
                flaw: (call.id.as_deref() == Some("")).then(|| bad_record("its `id` is empty")),
                id: call.id,
            });
        };
        let mut members: BTreeMap<Cow<str>, &RawValue> =
            serde_json::from_str(json.get()).map_err(bad_record)?;
        let text = |name: &str| {
            let value = members.get(name).map_or("", |it| it.get());
            let is_whole = value.parse::<i128>().is_ok();
            let text = serde_json::from_str(value).ok().or_else(|| is_whole.then(|| value.into()));
            text.filter(|it: &String| !it.is_empty())
                .ok_or_else(|| bad_record(format!("`{name}` must be a text or a whole number")))
        };
        let key_member = self.key.as_deref().or(outer_key.is_none().then_some("key"));
        let key = key_member.map_or_else(|| Ok(outer_key.unwrap_or_default().into()), text)?;
        let id = self.id.as_deref().map(text).transpose()?;
        let is_argument = |name: &&str| self.parameters.iter().flatten().any(|it| it.name == *name);
        let own = self.id.as_deref().into_iter().chain(key_member).filter(|it| !is_argument(it));
        for name in self.ignore.iter().map(String::as_str).chain(own) {
            members.remove(name);
        }
        let arguments = canonical(&serde_json::to_vec(&members).map_err(bad_record)?)?;
        Ok(Draft {
            entity: entity.clone(),
            key,
            function: function.clone(),
            arguments,
            id,
            flaw: None,
        })
    }
}

impl Draft {
    /// The calls of one entity share it.
    fn lane(&self) -> u64 {
        let entity = xxhash_rust::xxh3::xxh3_64(self.entity.as_bytes());
        xxhash_rust::xxh3::xxh3_64_with_seed(self.key.as_bytes(), entity)
    }

    /// What follows the job's name in its request ID, if the record has an identity of its own.
    fn own_id(&self) -> Option<String> {
        self.id.as_ref().map(|own| format!("{OWN_ID}{own}"))
    }

    /// `place` identifies the record, unless it has an identity of its own.
    fn into_call(self, job: &str, place: impl FnOnce(&Self) -> String) -> Result<Call, Problem> {
        if let Some(flaw) = self.flaw {
            return Err(flaw);
        }
        let id = format!("{job}:{}", self.own_id().unwrap_or_else(|| place(&self)));
        let call = Call::new(&self.entity, &self.key, &self.function, &self.arguments);
        Ok(call.map_err(bad_record)?.with_id(id))
    }
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}
