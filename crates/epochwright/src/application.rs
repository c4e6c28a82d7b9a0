//! A list of entity types, in the form that the engine runs.

use std::any::{TypeId, type_name};
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use epochwright_engine::actions::{ActionType, Attempt, Ending, Given, Task};
use epochwright_engine::indexes::IndexType;
use epochwright_engine::{
    Allow, Description, FieldId, Function, FunctionId, Invocation, Json, Priority, Scope,
    Signature, Stop, StoredEntity, TypeSchema,
};
use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::action::{self, Action, ActionDeclaration, Failure};
use crate::error::unwind;
use crate::export::FieldWriter;
use crate::frame::Frame;
use crate::overflow::{self, Arithmetic};
use crate::stored::proof::CallProof;
use crate::{
    Entity, Error, Functions, Result, arguments, executable, packed, results, stack, stored,
};

/// One function, as `#[functions]` describes it.
#[doc(hidden)]
pub struct Declaration {
    pub name: &'static str,
    /// The type of the method, by which a continuation is named.
    pub method: fn() -> TypeId,
    pub internal: bool,
    pub read_only: bool,
    pub allowed: &'static [Allow],
    pub priority: Priority,
    pub parameters: &'static [&'static str],
    pub describe: fn(&mut SchemaGenerator) -> Signature,
    pub parameter_types: fn() -> Vec<stored::value::Type>,
    pub proof: &'static LazyLock<CallProof>,
    pub check: fn(&[u8]) -> Result<(), String>,
    pub run: fn(Invocation<'_>) -> Result<Json>,
}

type FieldCheck = fn(FieldId, &[u8]) -> Result<(), String>;
type Conversion = fn(FieldId, &[u8]) -> Option<Result<Vec<u8>, String>>;
type Export = fn(&StoredEntity, &mut FieldWriter) -> Result<(), String>;
type EntryCheck = fn(FieldId, &[u8], &[u8]) -> Result<(), String>;

/// The entity types that one cluster runs. Made by [`application!`](crate::application!).
pub struct Application {
    release: String,
    /// Of the executable, and of what was declared, since one executable may make several applications.
    hash: u64,
    version: String,
    /// Each type, with the ID of its first function.
    types: Vec<(TypeId, u16)>,
    arithmetic: Vec<Arithmetic>,
    schema: Vec<TypeSchema>,
    shapes: BTreeMap<&'static str, BTreeMap<FieldId, String>>,
    field_types: BTreeMap<String, BTreeMap<String, crate::glue::FieldType>>,
    separators: BTreeMap<&'static str, u8>,
    same_types_as: Vec<String>,
    field_checks: Vec<(&'static str, FieldCheck, EntryCheck)>,
    exports: Vec<(&'static str, Export)>,
    /// These three are indexed by function ID.
    functions: Vec<Function>,
    declarations: Vec<&'static Declaration>,
    argument_shapes: Vec<String>,
    /// These two are indexed alike.
    actions: Vec<ActionType>,
    action_declarations: Vec<(TypeId, &'static ActionDeclaration)>,
    indexes: Vec<IndexType>,
    conversions: Vec<(&'static str, Conversion)>,
}

impl Application {
    /// An application with no entity types yet. `release` is the first part of its version.
    pub fn new(release: &str) -> Self {
        Self {
            release: release.into(),
            hash: 0,
            version: String::new(),
            types: Vec::new(),
            arithmetic: Vec::new(),
            schema: Vec::new(),
            shapes: BTreeMap::new(),
            field_types: BTreeMap::new(),
            separators: BTreeMap::new(),
            same_types_as: Vec::new(),
            field_checks: Vec::new(),
            exports: Vec::new(),
            functions: Vec::new(),
            declarations: Vec::new(),
            argument_shapes: Vec::new(),
            actions: Vec::new(),
            action_declarations: Vec::new(),
            indexes: Vec::new(),
            conversions: Vec::new(),
        }
        .including(executable::HASH.as_bytes())
    }

    /// Adds an entity type.
    ///
    /// # Panics
    /// If there is already a type with the same name.
    #[must_use]
    pub fn with<E: Functions>(mut self) -> Self {
        self.add_functions(E::NAME, TypeId::of::<E>(), E::DECLARATIONS);
        self.arithmetic.push(E::ARITHMETIC);
        self.declare(E::schema());
        self.separators.extend(E::PLACE_BY_PREFIX.map(|separator| (E::NAME, separator)));
        self.shapes.insert(E::NAME, E::shapes().into_iter().collect());
        self.field_checks.push((E::NAME, E::check_field, E::check_entry));
        let types = E::field_types().into_iter().map(|(name, ty)| (name.into(), ty));
        self.field_types.insert(E::NAME.into(), types.collect());
        self.exports.push((E::NAME, E::export_fields));
        self.indexes.extend(E::indexes());
        self.conversions.push((E::NAME, E::convert_field));
        self.including(TypeId::of::<E>())
    }

    /// Adds an [action](macro@crate::action).
    ///
    /// # Panics
    /// If there is already an action with the same name.
    #[must_use]
    pub fn with_action<A: Action>(mut self) -> Self {
        let ActionDeclaration { name, policy, parameters, parameter_types, .. } = *A::DECLARATION;
        assert!(self.actions.iter().all(|it| it.name != name), "two actions are named `{name}`");
        let arguments_shape = stored::arguments_shape(parameters, parameter_types());
        self.actions.push(ActionType { name: name.into(), policy, arguments_shape });
        self.action_declarations.push((TypeId::of::<A>(), A::DECLARATION));
        self.including(TypeId::of::<A>())
    }

    pub(crate) fn action_index(&self, action: TypeId) -> Option<usize> {
        self.action_declarations.iter().position(|(id, _)| *id == action)
    }

    /// The place of an index, by the names of its type and itself.
    pub(crate) fn index_number(&self, (entity, name): (&str, &str)) -> Result<usize, Stop> {
        let found = self.indexes.iter().position(|it| it.entity == entity && it.name == name);
        found.ok_or_else(|| unlisted(entity))
    }

    fn add_functions(&mut self, entity: &str, id: TypeId, declarations: &'static [Declaration]) {
        assert!(
            self.functions.iter().all(|function| function.entity != entity),
            "two entity types are named `{entity}`; list each once, or use #[entity(name = \"...\")]"
        );
        self.types.push((id, self.functions.len() as u16));
        for declaration in declarations {
            let Declaration { name, internal, .. } = *declaration;
            self.functions.push(Function { entity: entity.into(), name: name.into(), internal });
            self.declarations.push(declaration);
            let types = (declaration.parameter_types)();
            self.argument_shapes.push(stored::arguments_shape(declaration.parameters, types));
        }
        assert!(u16::try_from(self.functions.len()).is_ok(), "the limit is 65,535 functions");
    }

    /// Gives up the data of entity types that earlier versions stored under these names.
    #[must_use]
    pub fn dropped<'a>(self, types: impl IntoIterator<Item = &'a str>) -> Self {
        types.into_iter().fold(self, |mut application, stored| {
            application.declare(TypeSchema::dropped(stored));
            application.including(stored)
        })
    }

    /// Declares that a change of a stored type is meant. Or, where an upgrade cannot compare them, that every
    /// stored type is as it was in an earlier version. The upgrade that is refused without this gives the name.
    #[must_use]
    pub fn same_types_as(mut self, version: &str) -> Self {
        self.same_types_as.push(version.into());
        self.including(version)
    }

    /// Adds a type to the schema. A live type whose stored name is also dropped gets the next free
    /// stored name, whichever was declared first.
    fn declare(&mut self, declared: TypeSchema) {
        self.schema.push(declared);
        let (live, dropped): (Vec<_>, Vec<_>) = self.schema.iter_mut().partition(|it| it.is_live());
        for live in live {
            while dropped.iter().any(|dropped| dropped.stored == live.stored) {
                live.stored.push('\'');
            }
        }
    }

    /// Makes the version depend on `part`.
    fn including(mut self, part: impl Hash) -> Self {
        let mut hasher = Xxh3::with_seed(self.hash);
        part.hash(&mut hasher);
        self.hash = hasher.finish();
        let release = std::mem::take(&mut self.release);
        self.with_version(release)
    }

    /// Replaces the first part of the version, for instance with a commit hash.
    ///
    /// That part is a name for people. The hash of the executable follows it, so a changed program
    /// is another version even if its name is the same.
    #[must_use]
    pub fn with_version(mut self, version: impl Into<String>) -> Self {
        self.release = version.into();
        self.version = format!("{}+{:016x}", self.release, self.hash);
        self
    }

    /// Says what to change if a part of the program was built so that sums wrap around.
    #[doc(hidden)]
    pub fn check_overflow(&self) -> Result<(), String> {
        overflow::ensure_checked(&self.arithmetic)
    }

    /// The ID of `E`'s function with this index.
    #[inline]
    pub(crate) fn function_id<E: Entity>(&self, index: usize) -> FunctionId {
        match self.types.iter().find(|(id, _)| *id == TypeId::of::<E>()) {
            Some((_, first)) => FunctionId(first + index as u16),
            None => unwind(unlisted(type_name::<E>())),
        }
    }
}

#[cold]
fn unlisted(entity: &str) -> Stop {
    let message = format!("add `{entity}` to the entity types in `main!` or `application!`");
    Stop::abort("unlisted_entity", message)
}

impl epochwright_engine::Application for Application {
    fn version(&self) -> &str {
        &self.version
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn allowed(&self, function: FunctionId) -> &[Allow] {
        self.declarations[usize::from(function.0)].allowed
    }

    fn priority(&self, function: FunctionId) -> Priority {
        self.declarations[usize::from(function.0)].priority
    }

    fn schema(&self) -> &[TypeSchema] {
        &self.schema
    }

    fn place_by_prefix(&self, entity: &str) -> Option<u8> {
        self.separators.get(entity).copied()
    }

    fn describe(&self) -> Description {
        let mut settings = SchemaSettings::draft2020_12();
        settings.definitions_path = "/components/schemas".into();
        let mut generator = settings.into_generator();
        let describe =
            |f: &&Declaration| Signature { read_only: f.read_only, ..(f.describe)(&mut generator) };
        let functions = self.declarations.iter().map(describe).collect();
        Description {
            functions,
            schemas: generator.take_definitions(true),
            fields: self.field_types.clone(),
        }
    }

    fn check_arguments(&self, function: FunctionId, arguments: &[u8]) -> Result<(), String> {
        let declaration = self.declarations[usize::from(function.0)];
        let checked = (declaration.check)(arguments);
        checked.and_then(|()| crate::long_integers::check(declaration, arguments)).map_err(
            |problem| {
                let Function { entity, name, .. } = &self.functions[usize::from(function.0)];
                format!(
                    "{problem}; {entity}.{name} takes {{{}}}",
                    declaration.parameters.join(", ")
                )
            },
        )
    }

    fn shape(&self, entity: &str, field: FieldId) -> &str {
        self.shapes.get(entity).and_then(|shapes| shapes.get(&field)).map_or("", |shape| shape)
    }

    fn arguments_shape(&self, function: FunctionId) -> &str {
        &self.argument_shapes[usize::from(function.0)]
    }

    fn same_types_as(&self) -> &[String] {
        &self.same_types_as
    }

    fn check_field(&self, entity: &str, field: FieldId, value: &[u8]) -> Result<(), String> {
        let found = self.field_checks.iter().find(|(name, ..)| *name == entity);
        found.map_or(Ok(()), |(_, check, _)| check(field, value))
    }

    fn check_entry(
        &self,
        entity: &str,
        field: FieldId,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), String> {
        let found = self.field_checks.iter().find(|(name, ..)| *name == entity);
        found.map_or(Ok(()), |(.., check)| check(field, key, value))
    }

    fn export(&self, entity: &str, stored: &StoredEntity, out: &mut Vec<u8>) -> Result<(), String> {
        let (_, export) =
            self.exports.iter().find(|(name, _)| *name == entity).ok_or("no such type")?;
        FieldWriter::object(out, |out| export(stored, out))
    }

    fn log(&self, level: epochwright_engine::Level, text: &str) -> bool {
        Frame::if_running(|frame| frame.scope.log(level, text)).is_some()
    }

    fn interrupt(&self, _is_due: &(dyn Fn() -> bool + Sync)) {
        crate::interrupt::request();
    }

    fn indexes(&self) -> &[IndexType] {
        &self.indexes
    }

    fn convert_field(&self, entity: &str, field: FieldId, value: &[u8]) -> Result<Vec<u8>, String> {
        let found = self.conversions.iter().find(|(name, _)| *name == entity);
        found.and_then(|(_, convert)| convert(field, value)).ok_or("no such indexed field")?
    }

    fn actions(&self) -> &[ActionType] {
        &self.actions
    }

    fn check_action(&self, action: usize, arguments: &[u8]) -> Result<(), String> {
        (self.action_declarations[action].1.check)(arguments)
    }

    fn continuation_parameter(&self, id: FunctionId, given: Given) -> Result<Option<&str>, String> {
        let Declaration { parameters, parameter_types, .. } = self.declarations[usize::from(id.0)];
        let given = match given {
            Given::Result(action) => (self.action_declarations[action].1.result_type)(),
            Given::JobResult => stored::value::Type::of::<crate::JobResult>(),
            Given::Failure => stored::value::Type::of::<Failure>(),
        };
        match parameter_types()[..] {
            [] => Ok(None),
            [only] if only.id == given.id => Ok(Some(parameters[0])),
            _ => {
                let function = &self.functions[usize::from(id.0)];
                Err(format!(
                    "the continuation `{function}` must take one `{}`, or nothing",
                    given.name
                ))
            }
        }
    }

    fn perform(&self, action: usize, attempt: Attempt, expired: Task<()>) -> Task<Ending> {
        action::perform(self.action_declarations[action].1, attempt, expired)
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let run = self.declarations[usize::from(invocation.function.0)].run;
        stack::on_own_stack(scope.stack_factor(), |stack_limit| {
            let mut frame = Frame {
                application: self,
                key: invocation.key,
                scope,
                stack_limit,
                has_begun: false,
                has_clear_nulls: false,
            };
            frame.enter(|| run(invocation)).map_err(|Error(stop)| stop)
        })
    }
}

/// Runs one method on an entity whose fields are not loaded yet, and saves those that it changes.
#[inline]
pub fn run<'json, E: Entity, A: Deserialize<'json>, T: Serialize + DeserializeOwned + 'static>(
    invocation: Invocation<'json>,
    proof: &LazyLock<CallProof>,
    is_same: fn(&T, &T) -> bool,
    method: impl FnOnce(&mut E, A) -> Result<T>,
) -> Result<Json> {
    let is_packed = packed::is_packed(invocation.arguments);
    let arguments = match is_packed {
        true => packed::read(invocation.arguments),
        false => arguments::parse(invocation.arguments),
    };
    let arguments = arguments.map_err(|problem| Error::new("unreadable_arguments", problem))?;
    let mut entity = E::unread();
    let result = method(&mut entity, arguments)?;
    entity.save_fields();
    if !invocation.result_used {
        return Ok(Json::new());
    }
    results::write(&result, proof, is_same, is_packed)
}
