//! Where a typed reference's calls go.

use std::any::TypeId;

use epochwright_engine::{Invocation, Json, Stop};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::error::unwind;
use crate::frame::Frame;
use crate::{Entity, Error, Functions, Result, results};

/// Delivers calls to one entity. The same typed reference serves functions and the test kit.
pub trait Route {
    /// What the caller gets for a function that returns a `T`.
    type Reply<T>;
    /// What it [asks](Carries) of the types of the arguments.
    type Arguments;
    /// The same for the result.
    type Result;

    /// Whether arguments may be packed on it.
    fn packs() -> bool {
        false
    }

    /// `function` is an index into `E`'s declarations.
    fn call<E: Functions, T: DeserializeOwned + 'static>(
        &self,
        function: usize,
        arguments: &[u8],
    ) -> Self::Reply<T>;

    /// Answers a call from outside a function, whose arguments JSON would change.
    fn refuse<T: 'static>(&self, problem: String) -> Self::Reply<T> {
        panic!("{problem}")
    }
}

/// A way of passing values that can pass a `T`.
#[diagnostic::on_unimplemented(
    message = "`{T}` cannot pass from one function to another, because nothing shows whether it arrives whole",
    note = "derive `PartialEq` for it, or mark it `#[epochwright::value]`"
)]
pub trait Carries<T> {}

/// Between a client and a function, where the JSON is the value.
pub struct Unchecked;
/// Between functions, where it may have to be read back and compared.
pub struct Compared;
/// In a timer, which may outlive this version.
pub struct Kept;

impl<T> Carries<T> for Unchecked {}
#[diagnostic::do_not_recommend]
impl<T: PartialEq> Carries<T> for Compared {}
impl<T: crate::Value> Carries<T> for Kept {}

/// The route of a call from a running function that uses the result.
pub struct ResultUsed<'a, C> {
    pub(crate) caller: &'a C,
    pub(crate) key: &'a str,
}

/// The route of a call from a running function that drops the result, and so need not wait for it.
pub struct ResultDropped<'a, C>(pub(crate) ResultUsed<'a, C>);

impl<C: Entity> ResultUsed<'_, C> {
    fn send<E: Entity>(&self, index: usize, arguments: &[u8], result_used: bool) -> Result<Json> {
        self.caller.save_fields();
        Frame::with(|frame| {
            let function = frame.application.function_id::<E>(index);
            let revision = frame.scope.revision();
            let invocation = Invocation { function, key: self.key, arguments, result_used };
            let result = frame.scope.call(invocation);
            if frame.scope.revision() != revision {
                self.caller.expire_fields();
            }
            result.map_err(Error)
        })
    }
}

impl<C: Entity> Route for ResultUsed<'_, C> {
    type Reply<T> = Result<T>;
    type Arguments = Compared;
    type Result = Compared;

    #[inline]
    fn packs() -> bool {
        Frame::with(|frame| !frame.scope.passes_only_json())
    }

    fn call<E: Functions, T: DeserializeOwned + 'static>(
        &self,
        function: usize,
        arguments: &[u8],
    ) -> Result<T> {
        let result_used = TypeId::of::<T>() != TypeId::of::<()>();
        let bytes = self.send::<E>(function, arguments, result_used)?;
        let result = match result_used {
            true => results::read(&bytes),
            false => T::deserialize(Value::Null).map_err(|error| error.to_string()),
        };
        Ok(result.unwrap_or_else(|error| {
            let (entity, function) = (E::NAME, E::DECLARATIONS[function].name);
            let message = format!("the result of {entity}.{function} cannot be read back: {error}");
            unwind(Stop::abort("unreadable_result", message))
        }))
    }
}

impl<C: Entity> Route for ResultDropped<'_, C> {
    type Reply<T> = Result<()>;
    type Arguments = Compared;
    type Result = Unchecked;

    #[inline]
    fn packs() -> bool {
        ResultUsed::<C>::packs()
    }

    fn call<E: Functions, T>(&self, function: usize, arguments: &[u8]) -> Result<()> {
        self.0.send::<E>(function, arguments, false).map(drop)
    }
}
