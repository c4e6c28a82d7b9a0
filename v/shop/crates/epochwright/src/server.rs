//! An application's program, which is every node and every command of its cluster.

use std::process::ExitCode;
use std::sync::Arc;

use crate::Application;

/// What [`main!`](crate::main!) runs.
pub fn main<S: crate::Subcommands>(application: Application) -> ExitCode {
    if let Err(advice) = application.check_overflow() {
        eprintln!("error: {advice}");
        return ExitCode::FAILURE;
    }
    epochwright_node::main::<S>(Arc::new(application))
}

/// The body of an application's `main`: gives its binary every subcommand of the runtime.
///
/// Takes what [`application!`](crate::application!) does, as `main!(Wallet, Seat)`, or an [`Application`] made elsewhere, as
/// `main!(application = shop::application())`. It also sets the global allocator.
///
/// `main!(application = shop::application(), subcommands = Tools)` adds your own
/// [`Subcommands`](crate::Subcommands).
#[macro_export]
macro_rules! main {
    (application = $application:expr) => {
        $crate::main!(application = $application, subcommands = $crate::glue::NoSubcommands)
    };
    (application = $application:expr, subcommands = $subcommands:ty) => {{
        #[global_allocator]
        static ALLOCATOR: $crate::glue::Allocator = $crate::glue::Allocator;
        $crate::glue::main::<$subcommands>($application)
    }};
    ($($entity:ty),+ $(,)? $(; actions = [$($action:ty),* $(,)?])?) => {
        $crate::main!(application = $crate::application!($($entity),+ $(; actions = [$($action),*])?))
    };
}
