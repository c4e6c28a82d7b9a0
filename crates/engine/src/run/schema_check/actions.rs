//! Whether a version can finish an action that another has started.

use super::meaning::{Comparison, Meaning, Versions};
use super::{SchemaCheck, StoredType, Unreadable};
use crate::model::action::{
    Given, Outcome, Record, State, continuation_arguments, split_queue_key, start_function,
};
use crate::model::key::EntityKey;
use crate::model::result_type;
use crate::model::schema_history::{argument_shapes, result_types};
use crate::run::Catalog;
use crate::{FunctionId, Shape, TypeSchema};

const REMEDY: &str = "Keep it as it was until `actions list` shows none that need it, and give the \
                      new one another name";

/// A function as the continuation that gets a result. Only its parameter's type counts, and not its name.
pub(super) struct Receiver {
    call: (FunctionId, Result<Meaning, String>),
    /// Both hold if the old build recorded nothing about them.
    took_a_result: bool,
    keeps_its_type: bool,
}

impl StoredType {
    pub(super) fn find_receivers(&mut self, old_type: &TypeSchema, versions: Versions) {
        let application = versions.application;
        let Ok(Some(entity)) = &self.reader else { return };
        let (shapes, types) = (argument_shapes(&old_type.parts), result_types(&old_type.parts));
        for (name, new) in result_type::all_of(application, entity) {
            let id = self.functions[&name].0;
            let was = shapes.as_ref().map(|it| *it.get(&*name).unwrap_or(&Shape::PLAIN));
            let is = application.arguments_shape(id);
            let renamed = was.and_then(|was| Shape::with_parameter_of(was, is));
            let old = types.as_ref().map_or(Some(&new), |it| it.get(&name));
            let subject = format!("{}.{name}", old_type.stored);
            let receiver = Receiver {
                call: (id, versions.meaning(&subject, renamed.as_deref().or(was), is)),
                took_a_result: old.is_some(),
                keeps_its_type: old.is_some_and(|old| result_type::includes(&new, old)),
            };
            self.receivers.insert(name, receiver);
        }
    }
}

impl SchemaCheck {
    /// Names the entity that started the action, since its queue means nothing to a user.
    pub(super) fn check_action(&self, queue: &EntityKey, stored: &[u8]) -> Result<(), Unreadable> {
        let Some(queues) = self.by_type.get(&queue.tag()) else {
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
            let receiver = starter.and_then(|it| it.receivers.get(function));
            let Some(receiver) = receiver.filter(|_| given == result) else { continue };
            // A runner's result counts even after its lease has run out, which leaves the action in doubt.
            let may_be_reported =
                record.is_in_doubt || matches!(record.state, State::Running { .. });
            if let Some(Outcome::Result(json)) = &record.outcome {
                if !receiver.took_a_result {
                    return Err(format!(
                        "`{function}` did not take its result before, and could misread it. {REMEDY}"
                    ));
                }
                let arguments = continuation_arguments(parameter, json);
                let what = format_args!("the arguments with its result for `{function}`");
                self.check_call(&receiver.call, what, arguments.as_bytes(), REMEDY)?;
            } else if may_be_reported
                && !(receiver.keeps_its_type && receiver.call.1.as_ref()?.keeps_every_value())
            {
                return Err(format!(
                    "an attempt may still report a result, which `{function}` could misread. {REMEDY}"
                ));
            } else if may_be_reported && let Err(problem) = &receiver.call.1.as_ref()?.rule {
                return Err(format!("an attempt may still report a result, whose type {problem}"));
            }
        }
        Ok(())
    }
}

impl Meaning {
    /// For a value that the old version has yet to send, and that therefore cannot be checked.
    fn keeps_every_value(&self) -> bool {
        match &self.values {
            Comparison::Needless => true,
            Comparison::Shapes { old, new, other_version, .. } => {
                old.is_kept_by(new) && (other_version.is_none() || !old.has_opaque_parts())
            }
            Comparison::Unrecorded { .. } => false,
        }
    }
}
