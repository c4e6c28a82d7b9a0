//! A list of entity types, in the form that the engine runs.

use std::any::{TypeId, type_name};

use epochwright_engine::{Function, FunctionId, Invocation, Json, Scope, Stop};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::frame::Frame;
use crate::{Entity, Error, Functions, Result, SCRATCH_BYTES, abort, arguments};

/// One function, as `#[functions]` describes it.
pub struct Declaration {
    pub name: &'static str,
    pub internal: bool,
    pub parameters: &'static [&'static str],
    pub check: fn(&[u8]) -> Result<(), String>,
    pub run: fn(Invocation<'_>) -> Result<Json>,
}

/// The entity types that one cluster runs. Made by [`application!`](crate::application!).
pub struct Application {
    release: String,
    fingerprint: u64,
    version: String,
    /// Each type, with the ID of its first function.
    types: Vec<(TypeId, u16)>,
    /// These two are indexed by function ID.
    functions: Vec<Function>,
    declarations: Vec<&'static Declaration>,
}

impl Application {
    /// One with no entity types yet. `release` is the first part of its version.
    pub fn new(release: &str) -> Self {
        Self {
            release: release.into(),
            fingerprint: 0,
            version: release.into(),
            types: Vec::new(),
            functions: Vec::new(),
            declarations: Vec::new(),
        }
    }

    /// Adds an entity type, and works its source code into the version.
    ///
    /// # Panics
    /// If there is already a type with the same name.
    #[must_use]
    pub fn with<E: Functions>(mut self) -> Self {
        assert!(
            self.functions.iter().all(|function| function.entity != E::NAME),
            "two entity types are named `{}`; list each once, or use #[entity(name = \"...\")]",
            E::NAME
        );
        self.types.push((TypeId::of::<E>(), self.functions.len() as u16));
        for declaration in E::DECLARATIONS {
            let Declaration { name, internal, .. } = *declaration;
            self.functions.push(Function { entity: E::NAME.into(), name: name.into(), internal });
            self.declarations.push(declaration);
        }
        assert!(u16::try_from(self.functions.len()).is_ok(), "the limit is 65,535 functions");

        for code in [E::FIELDS_FINGERPRINT, E::FUNCTIONS_FINGERPRINT] {
            self.fingerprint = xxh3_64_with_seed(E::NAME.as_bytes(), self.fingerprint ^ code);
        }
        self.version = format!("{}+{:016x}", self.release, self.fingerprint);
        self
    }

    /// Replaces the whole version, for instance with a commit hash. Call it last.
    ///
    /// The default notices changes only inside `#[entity]` and `#[functions]` blocks.
    #[must_use]
    pub fn with_version(mut self, version: impl Into<String>) -> Self {
        self.version = version.into();
        self
    }

    /// The ID of `E`'s function with this index.
    #[inline]
    pub(crate) fn function_id<E: Entity>(&self, index: usize) -> Result<FunctionId> {
        match self.types.iter().find(|(id, _)| *id == TypeId::of::<E>()) {
            Some((_, first)) => Ok(FunctionId(first + index as u16)),
            None => unlisted(type_name::<E>()),
        }
    }
}

#[cold]
fn unlisted(entity: &str) -> Result<FunctionId> {
    let message = format!("add `{entity}` to the entity types in `main!` or `application!`");
    abort("unlisted_entity", message)
}

impl epochwright_engine::Application for Application {
    fn version(&self) -> &str {
        &self.version
    }

    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn check_arguments(&self, function: FunctionId, arguments: &[u8]) -> Result<(), String> {
        let declaration = self.declarations[usize::from(function.0)];
        (declaration.check)(arguments).map_err(|problem| {
            let Function { entity, name, .. } = &self.functions[usize::from(function.0)];
            format!("{problem}; {entity}.{name} takes {{{}}}", declaration.parameters.join(", "))
        })
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        let run = self.declarations[usize::from(invocation.function.0)].run;
        let mut frame = Frame { application: self, key: invocation.key, scope };
        frame.enter(|| run(invocation)).map_err(|Error(stop)| stop)
    }
}

/// Runs one method on an entity whose fields are not loaded yet, and saves those that it changes.
#[inline]
pub fn run<'json, E: Entity, A: Deserialize<'json>, T: Serialize>(
    invocation: Invocation<'json>,
    method: impl FnOnce(&mut E, A) -> Result<T>,
) -> Result<Json> {
    let arguments = arguments::parse(invocation.arguments)
        .map_err(|problem| Error::new("unreadable_arguments", problem))?;
    let mut entity = E::unread();
    let result = method(&mut entity, arguments)?;
    entity.save_fields();
    if !invocation.result_used {
        return Ok(Json::new());
    }
    let mut json = Vec::with_capacity(SCRATCH_BYTES);
    if let Err(error) = serde_json::to_writer(&mut json, &result) {
        panic!("the result cannot be written as JSON: {error}");
    }
    Ok(Json::from_slice(&json))
}
