//! Several versions of one application. The program's file name selects the version.

#![allow(unreachable_pub)]

use epochwright::application;

mod first {
    use epochwright::{entity, functions};

    #[entity]
    pub struct Counter {
        count: u64,
        note: String,
    }

    #[functions]
    impl Counter {
        pub fn add(&mut self) -> (u64, u8) {
            self.count += 1;
            (self.count, 1)
        }

        pub fn annotate(&mut self, note: String) {
            self.note = note;
        }

        pub fn retired(&self) {}

        pub fn hidden(&self) {}

        pub fn changed(&self) {}
    }
}

/// Adds a field, and breaks three functions' callers.
mod second {
    use epochwright::{entity, functions};

    #[entity]
    pub struct Counter {
        recent: u64,
        note: String,
        count: u64,
    }

    #[functions]
    impl Counter {
        pub fn add(&mut self) -> (u64, u8) {
            self.count += 1;
            self.recent += 1;
            (self.count, 2)
        }

        pub fn recent(&self) -> u64 {
            self.recent
        }

        #[internal]
        pub fn hidden(&self) {}

        pub fn changed(&self, by: u8) -> u8 {
            by
        }
    }
}

/// Cannot read a note.
mod flawed {
    use epochwright::{entity, functions};

    #[entity]
    pub struct Counter {
        count: u64,
        note: u64,
    }

    #[functions]
    impl Counter {
        pub fn add(&mut self) -> (u64, u8) {
            self.count += 1 + self.note;
            (self.count, 3)
        }
    }
}

/// Renames the note without declaring the old name.
mod forgetful {
    use epochwright::{entity, functions};

    #[entity]
    pub struct Counter {
        count: u64,
        remark: String,
    }

    #[functions]
    impl Counter {
        pub fn remark(&self) -> String {
            format!("{} {}", self.count, self.remark)
        }
    }
}

/// Drops the second version's new field, and renames and converts the note.
mod reverted {
    use epochwright::{entity, functions};

    #[entity(dropped = ["recent"])]
    pub struct Counter {
        count: u64,
        #[field(stored_as = "note", convert = [length])]
        letters: usize,
    }

    fn length(note: String) -> usize {
        note.len()
    }

    #[functions]
    impl Counter {
        pub fn add(&mut self) -> (u64, u8) {
            self.count += 1;
            (self.count, 4)
        }

        pub fn letters(&self) -> usize {
            self.letters
        }
    }
}

/// An action, for versions that need runners.
mod post {
    use epochwright::{Attempt, action, entity, functions};

    #[action]
    pub async fn frank(_attempt: Attempt) -> action::Result<String> {
        Ok(std::env::var("STAMP").unwrap_or_else(|_| "none".into()))
    }

    #[entity]
    pub struct Letter {
        stamp: Option<String>,
    }

    #[functions]
    impl Letter {
        pub fn post(&mut self) {
            self.start(frank().then(Self::franked));
        }

        #[internal]
        pub fn franked(&mut self, stamp: String) {
            self.stamp = Some(stamp);
        }

        pub fn stamp(&self) -> Option<String> {
            self.stamp.clone()
        }
    }
}

fn main() -> std::process::ExitCode {
    let program = std::env::current_exe().unwrap_or_default();
    epochwright::main!(
        application = match program.file_name().and_then(|name| name.to_str()) {
            Some("second") => application!(second::Counter),
            Some("first-post") =>
                application!(first::Counter, post::Letter; actions = [post::frank]),
            Some("second-post") =>
                application!(second::Counter, post::Letter; actions = [post::frank]),
            Some("flawed") => application!(flawed::Counter),
            Some("forgetful") => application!(forgetful::Counter),
            Some("reverted") => application!(reverted::Counter),
            Some("dying") if std::env::args().any(|word| word == "worker") => std::process::exit(1),
            Some("dying") => application!(second::Counter),
            _ => application!(first::Counter),
        }
    )
}
