//! A cluster of the application `club`.

use std::process::{Command, Output};

use serde_json::{Value, json};

use crate::rig::Rig;

pub(crate) const OPTIONS: [&str; 2] = ["--runners", "0"];

pub(crate) fn start(environment: &[(&str, &str)]) -> Rig {
    Rig::start_program(env!("CARGO_BIN_EXE_club"), 2, &OPTIONS, environment)
}

pub(crate) fn line(id: &str, key: &str, function: &str, args: Value) -> Value {
    json!({"id": id, "entity": "member", "key": key, "function": function, "args": args})
}

pub(crate) fn join(key: &str, email: &str, friend: &str) -> Value {
    line(&format!("{key} as {email}"), key, "join", json!({"email": email, "friend": friend}))
}

pub(crate) fn command(rig: &Rig, words: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_club"));
    command.args(words).arg("--dir").arg(rig.path("")).output().unwrap()
}

pub(crate) fn run(rig: &Rig, words: &[&str]) -> String {
    let output = command(rig, words);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}
