//! A hash of the crates that an application's functions may use, which is the same on every machine.
//!
//! A crate from a registry or from Git counts by its entry in `Cargo.lock`, and one from a path by its
//! source. Two kinds are left out. Epochwright's own would give every application a new version with
//! each release, and then no release could replay another's log. And a library cannot use a crate that
//! only its package's binaries name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};
use toml_edit::{DocumentMut, Item, Table, TableLike};
use xxhash_rust::xxh3::xxh3_64;

use crate::fingerprint;

const RUNTIME: [&str; 2] = ["epochwright", "epochwright-client"];

/// The `Cargo.lock` of the package in this folder, and the hash. That is 0 if no crate counts.
pub(crate) fn of_package(folder: &Path, is_binary: bool) -> Option<(PathBuf, u64)> {
    // A package that has joined a workspace may still have its earlier lock file, which Cargo ignores.
    let is_workspace =
        |it: &&Path| read(&it.join("Cargo.toml")).is_some_and(|it| it.contains_key("workspace"));
    let roots = folder.ancestors().find(is_workspace).into_iter().chain(folder.ancestors());
    roots.map(|it| it.join("Cargo.lock")).find_map(|lock| {
        let hash = by_lock(read(&lock)?.as_table(), folder, is_binary)?;
        Some((lock, hash))
    })
}

/// `None` if the lock file does not have the package.
fn by_lock(lock: &Table, folder: &Path, is_binary: bool) -> Option<u64> {
    let mut walk = Walk {
        packages: lock.get("package")?.as_array_of_tables()?.iter().collect(),
        folders: BTreeMap::new(),
        hashes: BTreeMap::new(),
    };
    let manifest = read(&folder.join("Cargo.toml"))?;
    let name = manifest.get("package")?.get("name")?.as_str().filter(|it| !RUNTIME.contains(it))?;
    let own = walk.packages.iter().find(|it| text(it, "name") == name && is_local(it))?;
    walk.add_dependencies_of(own, folder, is_binary);
    let hashes = walk.hashes.into_values().chain(build_script(folder));
    Some(hashes.fold(0, u64::wrapping_add))
}

struct Walk<'a> {
    packages: Vec<&'a Table>,
    /// Where the crates from paths are, by name. The lock file does not say.
    folders: BTreeMap<String, PathBuf>,
    /// By the name, the version and the source of each crate that counts.
    hashes: BTreeMap<[&'a str; 3], u64>,
}

impl<'a> Walk<'a> {
    fn add(&mut self, package: &'a Table) {
        let id @ [name, ..] = ["name", "version", "source"].map(|key| text(package, key));
        if RUNTIME.contains(&name) || self.hashes.contains_key(&id) {
            return;
        }
        // The source of a crate from Git has its commit.
        let hash = xxh3_64([&id[..], &[text(package, "checksum")]].concat().join(" ").as_bytes());
        let Some(folder) = self.folders.get(name).filter(|_| is_local(package)).cloned() else {
            self.hashes.insert(id, hash);
            return self.locked_for(package).into_iter().for_each(|it| self.add(it));
        };
        let code = [Some(fingerprint::of_folder(&sources(&folder))), build_script(&folder)];
        self.hashes.insert(id, code.into_iter().flatten().fold(hash, u64::wrapping_add));
        self.add_dependencies_of(package, &folder, false);
    }

    /// The lock file also lists what only the tests of a package from a path need, so its manifest decides.
    fn add_dependencies_of(&mut self, package: &'a Table, folder: &Path, is_binary: bool) {
        let manifests =
            folder.ancestors().filter_map(|it| Some((it, read(&it.join("Cargo.toml"))?)));
        let manifests = Vec::from_iter(manifests);
        let Some((_, own)) = manifests.first() else { return };
        let targets = tables(own.get("target")).into_iter().chain([own.as_item()]);
        let lists = targets.flat_map(|it| [it.get("dependencies"), it.get("build-dependencies")]);
        let workspace = manifests.iter().find(|(_, it)| it.contains_key("workspace"));
        let (root, outermost) = workspace.unwrap_or(&manifests[0]);
        for (key, patch) in
            tables(outermost.get("patch")).into_iter().flat_map(|it| entries(Some(it)))
        {
            self.note(key, patch, root);
        }
        let unused =
            if is_binary { BTreeSet::new() } else { only_in_binaries(&folder.join("src")) };
        for (key, dependency) in lists.flat_map(entries) {
            let inherited = dependency.get("workspace").and(outermost.get("workspace"));
            let name = match inherited.and_then(|it| it.get("dependencies")?.get(key)) {
                Some(inherited) => self.note(key, inherited, root),
                None => self.note(key, dependency, folder),
            };
            if !unused.contains(&key.replace('-', "_")) {
                let locked = self.locked_for(package).into_iter();
                locked.filter(|it| text(it, "name") == name).for_each(|it| self.add(it));
            }
        }
    }

    /// Notes the folder of a dependency in the manifest in `base`, and returns its package's name.
    fn note(&mut self, key: &str, dependency: &Item, base: &Path) -> String {
        let name = dependency.get("package").and_then(Item::as_str).unwrap_or(key);
        let path = dependency.get("path").and_then(Item::as_str);
        if let Some(folder) = path.and_then(|path| base.join(path).canonicalize().ok()) {
            self.folders.insert(name.into(), folder);
        }
        name.into()
    }

    /// Each dependency is given by its name, and if need be by its version and its source.
    fn locked_for(&self, package: &Table) -> Vec<&'a Table> {
        let listed = package.get("dependencies").and_then(Item::as_array).into_iter().flatten();
        let found = listed.filter_map(|it| it.as_str()).flat_map(|dependency| {
            self.packages.iter().copied().filter(move |package| {
                let mut words = dependency.split(' ').zip(["name", "version"]);
                words.all(|(word, key)| text(package, key) == word)
            })
        });
        found.collect()
    }
}

fn read(path: &Path) -> Option<DocumentMut> {
    fs::read_to_string(path).ok()?.parse().ok()
}

fn text<'a>(package: &'a Table, key: &str) -> &'a str {
    package.get(key).and_then(Item::as_str).unwrap_or_default()
}

fn is_local(package: &Table) -> bool {
    !package.contains_key("source")
}

fn entries(table: Option<&Item>) -> Vec<(&str, &Item)> {
    table.and_then(Item::as_table_like).into_iter().flat_map(TableLike::iter).collect()
}

fn tables(table: Option<&Item>) -> Vec<&Item> {
    entries(table).into_iter().map(|(_, it)| it).collect()
}

/// The folder of a library's root module.
fn sources(package: &Path) -> PathBuf {
    let manifest = read(&package.join("Cargo.toml"));
    let root = manifest.as_ref().and_then(|it| it.get("lib")?.get("path")?.as_str());
    package.join(root.unwrap_or("src/lib.rs")).with_file_name("")
}

fn build_script(package: &Path) -> Option<u64> {
    fingerprint::tokens(&package.join("build.rs")).map(fingerprint::fingerprint)
}

/// The names that the code has in `main.rs` or under `bin`, and nowhere else.
fn only_in_binaries(src: &Path) -> BTreeSet<String> {
    fn add_names(code: TokenStream, names: &mut BTreeSet<String>) {
        for token in code {
            match token {
                TokenTree::Group(group) => add_names(group.stream(), names),
                TokenTree::Ident(name) => _ = names.insert(name.to_string()),
                _ => {}
            }
        }
    }
    let [mut binaries, mut library] = Default::default();
    for (path, code) in fingerprint::files(src) {
        let is_binary = path == src.join("main.rs") || path.starts_with(src.join("bin"));
        add_names(code, if is_binary { &mut binaries } else { &mut library });
    }
    &binaries - &library
}

#[cfg(test)]
mod tests {
    use std::fs;

    const FILES: [(&str, &str); 13] = [
        (
            "Cargo.toml",
            "[workspace.dependencies]\nrules = { path = 'rules', package = 'shop-rules' }\n\
             [patch.crates-io]\npatched = { path = 'patched' }",
        ),
        (
            "Cargo.lock",
            "[[package]]\nname = 'shop'\nversion = '1'\n\
             dependencies = ['cli', 'epochwright', 'money 2', 'shop-rules', 'tester']\n\
             [[package]]\nname = 'shop-rules'\nversion = '1'\ndependencies = ['tax', 'tester']\n\
             [[package]]\nname = 'epochwright'\nversion = '0.1'\ndependencies = ['money 1']\n\
             [[package]]\nname = 'money'\nversion = '1'\nsource = 'r'\nchecksum = 'of the runtime'\n\
             [[package]]\nname = 'money'\nversion = '2'\nsource = 'r'\nchecksum = 'direct'\n\
             dependencies = ['digits', 'patched']\n\
             [[package]]\nname = 'digits'\nversion = '1'\nsource = 'r'\nchecksum = 'indirect'\n\
             [[package]]\nname = 'patched'\nversion = '1'\n\
             [[package]]\nname = 'tax'\nversion = '1'\nsource = 'git+tax#commit'\n\
             [[package]]\nname = 'cli'\nversion = '1'\nsource = 'r'\nchecksum = 'of the binary'\n\
             [[package]]\nname = 'tester'\nversion = '1'\nsource = 'r'\nchecksum = 'of the tests'",
        ),
        (
            "shop/Cargo.toml",
            "[package]\nname = 'shop'\n[dependencies]\ncli = '1'\nepochwright = '0.1'\n\
             rules.workspace = true\n[target.'cfg(unix)'.dependencies]\nmoney = '2'\n\
             [dev-dependencies]\ntester = '1'",
        ),
        ("shop/Cargo.lock", "[[package]]\nname = 'shop'\nversion = 'from before the workspace'"),
        ("shop/src/lib.rs", "use rules::fee;"),
        ("shop/src/main.rs", "use {cli, rules};"),
        ("shop/build.rs", "fn generate() {}"),
        (
            "rules/Cargo.toml",
            "[dependencies]\ntax = { git = 'tax' }\n[dev-dependencies]\ntester = '1'",
        ),
        ("rules/src/lib.rs", "/// Prose.\npub fn fee() -> u8 { 25 }"),
        ("rules/tests/all.rs", "fn tries() {}"),
        ("patched/Cargo.toml", "[lib]\npath = 'code/lib.rs'"),
        ("patched/code/lib.rs", "fn mended() { include_str!(\"rates.csv\"); }"),
        ("patched/code/rates.csv", "euro,1"),
    ];

    /// Of a new copy of the files, in which `word` has been changed.
    fn hash(word: &str, is_binary: bool) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in FILES.map(|(path, text)| (root.path().join(path), text)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text.replace(word, &format!("{word}0"))).unwrap();
        }
        super::of_package(&root.path().join("shop"), is_binary).unwrap().1
    }

    #[test]
    fn covers_just_the_crates_that_functions_may_use() {
        let usual = hash("nothing", false);
        for word in ["'direct", "indirect", "commit", "25", "mended", "generate"] {
            assert_ne!(hash(word, false), usual, "{word}");
        }
        for word in ["0.1", "of the runtime", "of the binary", "of the tests", "Prose", "tries"] {
            assert_eq!(hash(word, false), usual, "{word}");
        }
        assert_ne!(hash("of the binary", true), hash("nothing", true));
    }

    /// A known issue: see journal/bugs/W5.md.
    #[test]
    #[should_panic = "it is not covered"]
    fn covers_an_included_file() {
        assert_ne!(hash("euro", false), hash("nothing", false), "it is not covered");
    }

    /// So its version is as it was before dependencies counted.
    #[test]
    fn an_application_that_uses_only_the_runtime_has_none() {
        let root = tempfile::tempdir().unwrap();
        let lock = "[[package]]\nname = 'shop'\ndependencies = ['epochwright']\n\
                    [[package]]\nname = 'epochwright'";
        let manifest = "[package]\nname = 'shop'\n[dependencies]\nepochwright = '0.1'";
        fs::write(root.path().join("Cargo.lock"), lock).unwrap();
        fs::write(root.path().join("Cargo.toml"), manifest).unwrap();
        assert_eq!(super::of_package(root.path(), true).unwrap().1, 0);
    }
}
