//! Gives each function a stack of its own.
//!
//! A function runs under its caller, or alone when its entity's owner checks a visit. Which of the
//! two happens depends on placement. On a shared stack, a call could therefore commit and then
//! overflow in its replay. Stacks are kept for reuse, so switching takes no system call.
//!
//! The limit is still not exact, so a replay multiplies both sizes below: see `Abort::out_of_stack`.

use std::cell::RefCell;

use corosensei::stack::{DefaultStack, Stack};
use epochwright_engine::{Scope, Stop};

/// What a function may have in use when it loads a field or makes a call.
const FUNCTION_BYTES: usize = 8 << 20;
/// Further stack for the engine, whose needs differ between a run and a check.
const ENGINE_BYTES: usize = 1 << 20;

thread_local! {
    /// Unused stacks, each with the factor that it was made for.
    static UNUSED: RefCell<Vec<(usize, DefaultStack)>> = const { RefCell::new(Vec::new()) };
}

/// The lowest address of a function's own part of its stack.
#[derive(Clone, Copy)]
pub(crate) struct Limit(usize);

impl Limit {
    /// Unwinds if the function has passed it. Catching that does not change the outcome.
    #[inline]
    pub(crate) fn check(self, scope: &mut dyn Scope) {
        let here = 0u8;
        if (&raw const here).addr() < self.0 {
            too_deep(scope);
        }
    }
}

#[cold]
fn too_deep(scope: &mut dyn Scope) -> ! {
    scope.note_out_of_stack();
    std::panic::resume_unwind(Box::new(Stop::out_of_stack()))
}

#[inline]
pub(crate) fn on_own_stack<T>(factor: usize, run: impl FnOnce(Limit) -> T) -> T {
    let mut lease =
        Lease(UNUSED.with_borrow_mut(Vec::pop).filter(|(made_for, _)| *made_for == factor));
    let (_, stack) = lease.0.get_or_insert_with(|| (factor, allocate(factor)));
    let limit = Limit(stack.base().get() - factor * FUNCTION_BYTES);
    corosensei::on_stack(stack, || run(limit))
}

#[cold]
fn allocate(factor: usize) -> DefaultStack {
    DefaultStack::new(factor * (FUNCTION_BYTES + ENGINE_BYTES)).unwrap_or_else(|error| {
        // A replay might have enough memory, so this must not become the call's outcome.
        eprintln!("cannot allocate a function's stack: {error}");
        std::process::abort()
    })
}

/// Gives the stack back, on return and on unwinding alike.
struct Lease(Option<(usize, DefaultStack)>);

impl Drop for Lease {
    #[inline]
    fn drop(&mut self) {
        if let Some(stack) = self.0.take() {
            UNUSED.with_borrow_mut(|unused| unused.push(stack));
        }
    }
}
