//! Whether a version can finish a job that another has started.

use super::{SchemaCheck, StoredType, Unreadable};
use crate::model::action::Given;
use crate::model::job::{JobCall, Record, Source};
use crate::run::Catalog;

const REMEDY: &str =
    "Keep that as it was until `jobs list` no longer shows the job, or cancel the job";

impl SchemaCheck {
    /// Names the entity that started the job, since the job's own means nothing to a user.
    pub(super) fn check_job(&self, id: &str, stored: &[u8]) -> Result<(), Unreadable> {
        let record: Record = serde_json::from_slice(stored).expect("an engine stored this job");
        let starter = self.by_type.get(&Catalog::tag(&record.entity));
        let Some(starter) = starter else { return Ok(()) };
        self.check_started(&record, starter).map_err(|problem| Unreadable {
            entity: starter.name.clone(),
            key: record.key.clone(),
            problem: format!("its job `{id}` has not finished, and {problem}"),
        })
    }

    fn check_started(&self, record: &Record, starter: &StoredType) -> Result<(), String> {
        let lacks = |what: &str| format!("this version lacks {what}. {REMEDY}");
        starter.reader.clone()?.ok_or_else(|| lacks("the entity's type"))?;
        if let Some(then) = &record.then {
            let found = starter.functions.get(then);
            let (id, _) = found.ok_or_else(|| lacks(&format!("its continuation `{then}`")))?;
            let parameter = self.application.continuation_parameter(*id, Given::JobResult);
            parameter.map_err(|problem| format!("{problem}. {REMEDY}"))?;
        }
        if let Some(Source::Map { field, .. }) = &record.source
            && let Some(map) = starter.fields.get(field)
        {
            map.reader.clone()?.ok_or_else(|| lacks(&format!("its map `{}`", map.name)))?;
        }
        if let Some(Source::Index { id, name, .. }) = &record.source
            && !crate::indexes::is_declared(&*self.application, *id)
        {
            return Err(lacks(&format!("its index `{name}`, or has changed it")));
        }
        let JobCall { entity, function, arguments } = &record.call;
        let target = self.by_type.get(&Catalog::tag(entity)).filter(|_| !record.progress.is_over);
        let Some(target) = target else { return Ok(()) };
        let name = format!("`{}.{function}`", target.name);
        let found = target.functions.get(function).ok_or_else(|| lacks(&name))?;
        self.check_call(
            found,
            format_args!("its arguments for {name}"),
            arguments.as_bytes(),
            REMEDY,
        )
    }
}
