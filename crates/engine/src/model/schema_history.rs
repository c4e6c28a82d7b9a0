//! The [schemas](super::schema) of the versions that have run, which each checkpoint records.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::application::{Application, FunctionId, is_hash_of, version_hash};
use super::result_type;
use super::schema::{Claim, FieldSchema, Named, TypeSchema};
use super::shape::Shape;

/// How many versions are remembered. Going back to an older one may need `stored_as`.
const MAX_VERSIONS: usize = 32;

/// Every type and field that may have data in a checkpoint, as the last version to have it named it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaHistory {
    pub(crate) types: Vec<TypeSchema>,
    /// Hashes of the versions that have run on this state, oldest first.
    versions: Vec<u64>,
}

impl SchemaHistory {
    /// The history after `application` has taken over. The application must have checked the schema
    /// of the whole state. A name that it neither declares nor drops then has no data, and is
    /// forgotten.
    #[must_use]
    pub fn with(&self, application: &dyn Application) -> Self {
        let version = version_hash(application.version());
        let mut types = merge(&self.types, application.schema());
        for new in types.iter_mut().filter(|new| new.is_live()) {
            let old = self.types.iter().find(|old| old.stored == new.stored);
            let old = old.map_or(&[][..], |old| &old.parts);
            let fields = merge(old, &new.parts);
            let shapes = Vec::from_iter(fields.iter().filter_map(|field| {
                let declared = field.ids().map(|id| application.shape(&new.name, id).to_owned());
                let parts = match field.is_live() {
                    true => declared.collect(),
                    false => shapes_of(old, field).to_vec(),
                };
                let (stored, claim) = (shapes_name(field), Claim::Explicit);
                let has_any = parts.iter().any(|shape| !shape.is_empty());
                has_any.then(|| Named { name: String::new(), stored, claim, parts })
            }));
            let arguments = Vec::from_iter(arguments_entry(old, &new.name, application));
            let placement = Vec::from_iter(application.place_by_prefix(&new.name).map(|it| {
                let (name, parts) = (String::new(), vec![char::from(it).into()]);
                Named { name, stored: SEPARATOR.into(), claim: Claim::Explicit, parts }
            }));
            let known = old.iter().find(|it| it.stored == RESULTS);
            let known = known.filter(|_| self.last_version() == Some(version)).cloned();
            let results = Vec::from_iter(known.or_else(|| results_entry(&new.name, application)));
            new.parts = [fields, shapes, arguments, placement, results].concat();
            new.parts.extend(declared_entry(application));
        }
        let mut versions = self.versions.clone();
        versions.retain(|other| *other != version);
        versions.push(version);
        versions.drain(..versions.len().saturating_sub(MAX_VERSIONS));
        Self { types, versions }
    }

    /// The hash of the version that took the checkpoint.
    pub fn last_version(&self) -> Option<u64> {
        self.versions.last().copied()
    }

    /// Whether the version that took the checkpoint can have actions or jobs.
    pub fn has_background_work(&self) -> bool {
        self.types.iter().any(|it| super::action::is_reserved(&it.stored))
    }

    /// Whether that version has actions.
    pub fn has_actions(&self) -> bool {
        self.types.iter().any(|it| it.stored == super::action::TYPE)
    }

    /// Whether `application` is known to have the stored types of the version that took the checkpoint.
    pub(crate) fn has_same_types(&self, application: &dyn Application) -> bool {
        let others = application.same_types_as().iter().map(String::as_str);
        self.last_version().is_some_and(|last| {
            let is_last = |it| is_hash_of(last, it) || it == format!("{last:016x}");
            others.chain([application.version()]).any(is_last)
        })
    }

    pub(crate) fn has_run(&self, application: &dyn Application) -> bool {
        self.versions.contains(&version_hash(application.version()))
    }
}

/// A field's [shapes](crate::Shape) are recorded beside it, as the parts of a field of this name, which
/// no application can have. So checkpoints from before there were shapes have the same format.
fn shapes_name(field: &FieldSchema) -> String {
    format!("\0{}", field.stored)
}

/// The name of one more such field, whose parts are the names of functions, each followed by the shape of
/// its arguments. Plain ones are left out.
const ARGUMENTS: &str = "\0\0arguments";

/// A function that has gone keeps its shape, because it may come back before its timers have run.
fn arguments_entry(
    recorded: &[FieldSchema],
    entity: &str,
    application: &dyn Application,
) -> Option<FieldSchema> {
    let own = (0..).zip(application.functions()).filter(|(_, it)| it.entity == entity);
    let own = own.map(|(id, it)| (&it.name[..], application.arguments_shape(FunctionId(id))));
    let mut shapes = argument_shapes(recorded).unwrap_or_default();
    shapes.extend(own);
    if shapes.values().any(|shape| shape.is_empty()) {
        return None;
    }
    shapes.retain(|_, shape| *shape != Shape::PLAIN);
    let parts = shapes.into_iter().flat_map(<[&str; 2]>::from).map(String::from).collect();
    Some(Named { name: String::new(), stored: ARGUMENTS.into(), claim: Claim::Explicit, parts })
}

/// By the function's name, unless the build recorded none.
pub(crate) fn argument_shapes(recorded: &[FieldSchema]) -> Option<BTreeMap<&str, &str>> {
    let parts = &recorded.iter().find(|it| it.stored == ARGUMENTS)?.parts;
    Some(parts.as_chunks().0.iter().map(|[name, shape]| (&name[..], &shape[..])).collect())
}

/// One more such field, if the version [declares](Application::same_types_as) changes. Its parts are their names,
/// which also let the version before it return.
const DECLARED: &str = "\0\0declared";

fn declared_entry(application: &dyn Application) -> Option<FieldSchema> {
    let names = application.same_types_as().iter().filter(|it| it.starts_with("change-"));
    let (name, stored, parts) = (String::new(), DECLARED.into(), Vec::from_iter(names.cloned()));
    (!parts.is_empty()).then_some(Named { name, stored, claim: Claim::Explicit, parts })
}

pub(crate) fn declared_changes(recorded: &[FieldSchema]) -> &[String] {
    recorded.iter().find(|it| it.stored == DECLARED).map_or(&[], |it| &it.parts)
}

/// One more such field, if the application has actions. Its one part has the [result types](result_type), as JSON.
const RESULTS: &str = "\0\0results";

fn results_entry(entity: &str, application: &dyn Application) -> Option<FieldSchema> {
    (!application.actions().is_empty() && !super::action::is_reserved(entity)).then(|| {
        let parts = vec![serde_json::json!(result_type::all_of(application, entity)).to_string()];
        Named { name: String::new(), stored: RESULTS.into(), claim: Claim::Explicit, parts }
    })
}

/// By the function's name, unless the build recorded none.
pub(crate) fn result_types(
    recorded: &[FieldSchema],
) -> Option<BTreeMap<String, serde_json::Value>> {
    serde_json::from_str(recorded.iter().find(|it| it.stored == RESULTS)?.parts.first()?).ok()
}

/// One more such field, which a type has if it is placed by prefix. Its one part is the separator.
const SEPARATOR: &str = "\0\0separator";

pub(crate) fn separator(recorded: &[FieldSchema]) -> Option<u8> {
    recorded.iter().find(|it| it.stored == SEPARATOR)?.parts.first()?.bytes().next()
}

/// The real fields among those that are recorded for a type.
pub(crate) fn fields(recorded: &[FieldSchema]) -> impl Iterator<Item = &FieldSchema> {
    recorded.iter().filter(|field| !field.stored.starts_with('\0'))
}

/// The shape for each of a field's IDs, or none at all.
pub(crate) fn shapes_of<'a>(recorded: &'a [FieldSchema], field: &FieldSchema) -> &'a [String] {
    let name = shapes_name(field);
    recorded.iter().find(|it| it.stored == name).map_or(&[], |it| &it.parts)
}

fn merge<T: Clone>(recorded: &[Named<T>], declared: &[Named<T>]) -> Vec<Named<T>> {
    let dropped = recorded.iter().filter(|old| old.successor(declared).is_none());
    let dropped = dropped.filter(|old| old.is_dropped(declared));
    let live = declared.iter().filter(|new| new.is_live()).cloned();
    live.chain(dropped.map(|old| Named { claim: Claim::Dropped, ..old.clone() })).collect()
}
