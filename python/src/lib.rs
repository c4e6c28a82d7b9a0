//! The native half of the Python package: the engine's `Application`, over Python classes.
//!
//! Python describes each entity type once, as [`field::Field`]s and [`function::Function`]s with
//! msgspec codecs. To run a function, the engine's thread makes a [`frame::Frame`] and calls the
//! plain method. `self` holds nothing: its fields, its key and its calls all go to that frame.
//!
//! Invariants:
//!
//! - No mutable object outlives a run. A mutable field is decoded afresh for each one, and only
//!   values that cannot change are shared. A run that changes the application's modules aborts.
//! - A changed field is written before a callee uses it, and read again after a call that came
//!   back to the entity and changed it.
//! - A function inherits no recursion depth, context variables or exception from its caller, since
//!   it may also be run alone.
//! - Code that only happens to run under a function, such as a finalizer or a module's top level,
//!   cannot reach that function's frame.
//! - The first stop is kept in the frame and is the function's outcome, whatever Python catches.
//!
//! Left out: the interpreter's lock is no bottleneck to design around, because a worker has one
//! engine thread.

mod aborts;
mod action;
mod addition;
mod application;
mod cache;
mod callers;
mod choice;
mod client;
mod collisions;
mod compare;
mod events;
mod export;
mod field;
mod frame;
mod function;
mod index;
mod interpreter;
mod interrupt;
mod job;
mod kit;
mod module_state;
mod output;
mod proof;
mod reachability;
mod read_only;
mod recursion;
mod sorted_map;
mod stamp;
mod tables;
mod watch;

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::{IntoRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::process::ExitCode;

use epochwright_local::Program;
use epochwright_new::{Language, NewProject};
use epochwright_node::Subcommands;
use nix::sys::memfd::{MFdFlags, memfd_create};
use pyo3::prelude::*;

#[global_allocator]
static ALLOCATOR: epochwright_node::Allocator = epochwright_node::Allocator;

/// The subcommands that the Python package adds to the runtime's.
#[derive(clap::Subcommand)]
enum PackageCommand {
    New(NewProject),
}

impl Subcommands for PackageCommand {
    fn run(self) -> anyhow::Result<()> {
        let Self::New(project) = self;
        project.create(Language::Python)
    }
}

/// Runs a subcommand, and says whether it succeeded. `interpreter`, given `arguments`, must start
/// this application again. `sources` are the name and the bytes of a copy of its code.
#[pyfunction]
fn main(
    py: Python<'_>,
    application: &application::Application,
    command_line: Vec<OsString>,
    interpreter: String,
    arguments: Vec<String>,
    sources: Option<(String, Vec<u8>)>,
) -> bool {
    Program { path: interpreter, arguments }.set_own(sources);
    let application = application.0.clone();
    py.detach(|| epochwright_node::main_with::<PackageCommand>(application, command_line))
        == ExitCode::SUCCESS
}

/// The descriptor of a new file in memory. Some builds of Python lack `os.memfd_create`.
#[pyfunction]
fn memory_file(content: &[u8]) -> std::io::Result<RawFd> {
    let file = File::from(memfd_create("bundle", MFdFlags::MFD_CLOEXEC)?);
    file.write_all_at(content, 0)?;
    Ok(file.into_raw_fd())
}

/// Writes to the node's log.
#[pyfunction]
fn warn(text: &str) {
    tracing::warn!(target: "epochwright_python", "{text}");
}

#[pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use super::{
        aborts::{ClassBuilder, note_abort, watch_abort_classes},
        action::Action,
        addition::Additions,
        application::{Application, check_kept},
        cache::{Cache, keep_for_this_run},
        choice::Choice,
        client::Connection,
        collisions::{collides, json_entries},
        compare::Comparer,
        events::EventReader,
        field::{Field, sealed_values},
        frame::{
            Aborting, AuditHook, Pending, abort, abort_with, call_apart, caller, cancel_timer,
            delete, emit, is_running, key, note_collection, now, random,
        },
        function::Function,
        index::{check_index, index_source, read_index},
        interpreter::set_class_attribute,
        job::{JobSource, cancel_job},
        kit::MemoryCluster,
        main, memory_file,
        module_state::{import_apart, keep_modules, set_stamp, watch_result},
        output::{log, write_output},
        proof::Proof,
        read_only::call_read_only,
        recursion::{add_frames, call_with_full_limit, watch_recursion},
        sorted_map::{MapField, decode_key, encode_key},
        tables::SetTable,
        warn,
        watch::WatchReader,
    };

    #[pymodule_init]
    fn init(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        super::interpreter::find_exception_stack(module.py())?;
        super::recursion::find_counters(module.py())
    }
}
