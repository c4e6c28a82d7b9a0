//! Creates a project from a template: a small application that runs, and a test that passes.
//!
//! This is the program `epochwright-new`, and also `epochwright new` in the Python package.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

/// A cluster's data and its credentials must end up neither in a repository nor in an image.
const IGNORED: &str = "/data\n/credentials\n/keys\n/target\n/.venv\n**/__pycache__\n";

const RUST: [(&str, &str); 7] = [
    ("Cargo.toml", include_str!("../templates/rust/manifest.toml")),
    ("src/lib.rs", include_str!("../templates/rust/lib.rs")),
    ("src/main.rs", include_str!("../templates/rust/main.rs")),
    ("tests/wallets.rs", include_str!("../templates/rust/wallets.rs")),
    ("README.md", include_str!("../templates/rust/README.md")),
    (".gitignore", IGNORED),
    (".dockerignore", IGNORED),
];

const PYTHON: [(&str, &str); 7] = [
    ("app.py", include_str!("../templates/python/app.py")),
    ("test_app.py", include_str!("../templates/python/test_app.py")),
    ("README.md", include_str!("../templates/python/README.md")),
    ("pyproject.toml", include_str!("../templates/python/settings.toml")),
    ("requirements.txt", "epochwright~=@VERSION@\npytest\n"),
    (".gitignore", IGNORED),
    (".dockerignore", IGNORED),
];

/// Names that Cargo or Rust would refuse for a crate, or that the template itself uses.
const RESERVED: &str = "abstract alloc as async await become box break build const continue core \
    crate deps do dyn else enum epochwright examples extern false final fn for gen if impl in \
    incremental let loop macro match mod move mut override priv proc_macro pub ref return self \
    static std struct super test trait true try type typeof unsafe unsized use virtual wallets \
    where while yield";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Language {
    Rust,
    Python,
}

/// Create a project with a small application and a test
#[derive(clap::Parser)]
#[command(name = "epochwright-new", version)]
pub struct NewProject {
    /// The folder to create. Its name is the project's name
    folder: PathBuf,
    /// [default: rust for `epochwright-new`, python for `epochwright new`]
    #[arg(long)]
    language: Option<Language>,
    /// Have a Rust project take Epochwright from this git repository
    #[arg(long, value_name = "URL")]
    git: Option<String>,
}

impl NewProject {
    /// Writes the project, and prints what to do next.
    pub fn create(&self, default: Language) -> anyhow::Result<()> {
        let (files, next) = match self.language.unwrap_or(default) {
            Language::Rust => (&RUST[..], "cargo test --no-default-features\n    cargo run -- up"),
            Language::Python => (&PYTHON[..], "pytest\n    epochwright up app.py"),
        };
        let (folder, name) = (self.folder.display(), self.name()?);
        let is_taken = fs::read_dir(&self.folder).is_ok_and(|mut files| files.next().is_some());
        ensure!(!is_taken, "{folder} is not empty; choose another name");
        for (file, template) in files {
            let path = self.folder.join(file);
            let text = (template.replace("@NAME@", name))
                .replace("@CRATE@", &name.replace('-', "_"))
                .replace("@VERSION@", env!("CARGO_PKG_VERSION"))
                .replace("@SOURCE@", &source(self.git.as_deref()));
            fs::create_dir_all(path.parent().unwrap_or(&self.folder))
                .and_then(|()| fs::write(&path, text))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        println!("Created {folder}. To test it and start it:\n\n    cd {folder}\n    {next}");
        Ok(())
    }

    fn name(&self) -> anyhow::Result<&str> {
        let name = self.folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        let is_allowed = |c: char| matches!(c, 'a'..='z' | '0'..='9' | '-' | '_');
        ensure!(
            name.starts_with(|c: char| c.is_ascii_lowercase()) && name.chars().all(is_allowed),
            "a project's name starts with a letter, and has only a-z, 0-9, `-` and `_`"
        );
        let is_reserved = RESERVED.split(' ').any(|word| word == name.replace('-', "_"));
        ensure!(!is_reserved, "the name `{name}` is reserved; choose another");
        Ok(name)
    }
}

/// By default, a program that was built in a clone makes projects that use that clone.
fn source(git: Option<&str>) -> String {
    if let Some(url) = git {
        return format!("git = {url:?}");
    }
    let clone = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("epochwright");
    match clone.join("Cargo.toml").exists() {
        true => format!("path = {:?}", clone.to_string_lossy()),
        false => format!("version = {:?}", env!("CARGO_PKG_VERSION")),
    }
}

/// `cargo xtask packages` builds and runs both kinds of project.
#[cfg(test)]
mod tests {
    use super::*;

    fn create(folder: PathBuf) -> anyhow::Result<()> {
        NewProject { folder, language: None, git: None }.create(Language::Rust)
    }

    #[test]
    fn a_project_is_named_after_its_folder_and_never_overwritten() {
        let home = tempfile::tempdir().unwrap();
        let main = home.path().join("my-bank/src/main.rs");
        create(home.path().join("my-bank")).unwrap();
        assert!(fs::read_to_string(&main).unwrap().contains("my_bank::Wallet"));

        fs::write(&main, "mine").unwrap();
        assert!(create(home.path().join("my-bank")).is_err());
        assert_eq!(fs::read_to_string(main).unwrap(), "mine");
    }

    #[test]
    fn a_name_that_would_not_compile_is_refused() {
        let home = tempfile::tempdir().unwrap();
        for name in ["1st", "my bank", "test", "proc-macro", "epochwright", ".."] {
            assert!(create(home.path().join(name)).is_err(), "{name}");
        }
        assert_eq!(fs::read_dir(home.path()).unwrap().count(), 0);
    }
}
