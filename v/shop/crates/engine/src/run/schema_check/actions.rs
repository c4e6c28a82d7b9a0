//! Whether a version can finish an action that another has started.

use super::{SchemaCheck, StoredType, Unreadable};
use crate::model::action::{
    Given, Outcome, Record, continuation_arguments, split_queue_key, start_function,
};
use crate::model::key::EntityKey;
use crate::run::Catalog;

const REMEDY: &str = "Keep it as it was until `actions list` shows none that need it, and give the \
                      new one another name";

impl SchemaCheck {
    /// Names the entity that started the action, since its queue means nothing to a user.
    pub(super) fn check_action(&self, queue: &EntityKey, stored: &[u8]) -> Result<(), Unreadable> {
        let (Some(queues), true) = (self.by_type.get(&queue.tag()), self.runs_timers) else {
            return Ok(());
        };
        let record = Record::decode(stored);
        let starter = self.by_type.get(&Catalog::tag(&record.entity));
        let name = split_queue_key(queue.name()).map_or("", |(name, _)| name);
        self.check_record(name, &record, queues, starter).map_err(|problem| Unreadable {
            entity: starter.map_or(&record.entity, |it| &it.name).clone(),
            key: record.key.clone(),
            problem: format!("its action `{name}` has not finished, and {problem}"),
        })
    }

    fn check_record(
        &self,
        name: &str,
        record: &Record,
        queues: &StoredType,
        starter: Option<&StoredType>,
    ) -> Result<(), String> {
        let action = self.application.actions().iter().position(|it| it.name == name);
        let (Some(action), Some(start)) = (action, queues.functions.get(&start_function(name)))
        else {
            return Err(format!("this version lacks that action. {REMEDY}"));
        };
        self.check_call(start, format_args!("its arguments"), record.arguments.as_bytes(), REMEDY)?;
        let result = Given::Result(action);
        for (function, given) in
            [(&record.then, result), (&record.undo, result), (&record.failed, Given::Failure)]
        {
            let Some(function) = function else { continue };
            let Some(found) = starter.and_then(|it| it.functions.get(function)) else {
                return Err(format!("this version lacks its continuation `{function}`. {REMEDY}"));
            };
            let parameter = self.application.continuation_parameter(found.0, given);
            let parameter = parameter.map_err(|problem| format!("{problem}. {REMEDY}"))?;
            if let Some(Outcome::Result(json)) = record.outcome.as_ref().filter(|_| given == result)
            {
                let arguments = continuation_arguments(parameter, json);
                let what = format_args!("the arguments with its result for `{function}`");
                self.check_call(found, what, arguments.as_bytes(), REMEDY)?;
            }
        }
        Ok(())
    }
}
