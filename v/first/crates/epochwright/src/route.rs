//! Where a typed reference's calls go.

use std::any::TypeId;

use epochwright_engine::{Invocation, Json};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::frame::Frame;
use crate::{Entity, Error, Functions, Result};

/// Carries calls to one entity. The same typed reference serves functions and the test kit.
pub trait Route {
    /// What the caller gets for a function that returns a `T`.
    type Reply<T>;

    /// `function` is an index into `E`'s declarations.
    fn call<E: Functions, T: DeserializeOwned + 'static>(
        &self,
        function: usize,
        arguments: &[u8],
    ) -> Self::Reply<T>;
}

/// From a running function that gets the result.
pub struct Heard<'a, C> {
    pub(crate) caller: &'a C,
    pub(crate) key: &'a str,
}

/// From a running function that drops the result, and so need not wait for it.
pub struct Unheard<'a, C>(pub(crate) Heard<'a, C>);

impl<C: Entity> Heard<'_, C> {
    fn send<E: Entity>(&self, index: usize, arguments: &[u8], result_used: bool) -> Result<Json> {
        self.caller.save_fields();
        Frame::with(|frame| {
            let function = frame.application.function_id::<E>(index)?;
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

impl<C: Entity> Route for Heard<'_, C> {
    type Reply<T> = Result<T>;

    fn call<E: Functions, T: DeserializeOwned + 'static>(
        &self,
        function: usize,
        arguments: &[u8],
    ) -> Result<T> {
        let result_used = TypeId::of::<T>() != TypeId::of::<()>();
        let json = self.send::<E>(function, arguments, result_used)?;
        let result =
            if result_used { serde_json::from_slice(&json) } else { T::deserialize(Value::Null) };
        result.map_err(|error| {
            let (entity, function) = (E::NAME, E::DECLARATIONS[function].name);
            let message = format!("the result of {entity}.{function} cannot be read back: {error}");
            Error::new("unreadable_result", message)
        })
    }
}

impl<C: Entity> Route for Unheard<'_, C> {
    type Reply<T> = Result<()>;

    fn call<E: Functions, T>(&self, function: usize, arguments: &[u8]) -> Result<()> {
        self.0.send::<E>(function, arguments, false).map(drop)
    }
}
