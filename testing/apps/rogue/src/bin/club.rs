//! An application with every kind of state that a store can lose or a purge can miss.

#![allow(unreachable_pub)]

use std::time::Duration;

use epochwright::{
    Application, Attempt, JobResult, Result, SortedMap, abort, action, entity, functions,
};

#[action]
async fn greet(_attempt: Attempt) -> action::Result<()> {
    Ok(())
}

#[entity]
pub struct Member {
    #[field(unique)]
    email: String,
    visits: u64,
    diary: String,
    friends: SortedMap<String, ()>,
}

#[functions]
impl Member {
    pub fn join(&mut self, email: String, friend: &str) -> u64 {
        self.email = email;
        self.friends.insert(friend, ());
        self.after(Duration::from_secs(3600)).visit();
        self.visit()
    }

    pub fn visit(&mut self) -> u64 {
        self.visits += 1;
        self.visits
    }

    /// The job gets stuck in its continuation.
    pub fn invite(&mut self) {
        self.for_each::<Member>(self.friends.all()).then(Self::invited).visit();
    }

    #[internal]
    pub fn invited(&mut self, result: JobResult) -> Result<()> {
        abort("no_room", format!("for {}", result.committed))
    }

    pub fn welcome(&mut self) {
        self.start(greet());
    }

    /// If the member leaves meanwhile, the `undo` starts work that gets stuck.
    pub fn enrol(&mut self) {
        self.start(greet().then(Self::enrolled).undo(Self::unenrol));
    }

    #[internal]
    pub fn enrolled(&mut self) {}

    #[internal]
    pub fn unenrol(&mut self) {
        self.invite();
    }

    /// The same, but the `undo` only sets a timer.
    pub fn book(&mut self) {
        self.start(greet().then(Self::enrolled).undo(Self::unbook));
    }

    #[internal]
    pub fn unbook(&mut self) {
        self.after(Duration::from_secs(3600)).visit();
    }

    pub fn scribble(&mut self, bytes: usize) {
        self.diary = format!("{:10}", self.visit()).repeat(bytes / 10);
    }

    pub fn leave(&mut self) {
        self.delete();
    }
}

fn main() -> std::process::ExitCode {
    epochwright::main!(
        application = Application::new("club").with::<Member>().with_action::<greet>()
    )
}
