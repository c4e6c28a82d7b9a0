//! A hash of the crates that an application's functions may use, which is the same on every machine.
//!
//! A crate from a registry or from Git counts by its entry in `Cargo.lock`, and one from a path by its
//! source. Two kinds are left out. Epochwright's own would give every application a new version with
//! each release, and then no release could replay another's log. And a library cannot use a crate that
//! only its package's binaries name.
//!
//! The features of a dependency count as the manifests of those crates ask for them. Cargo may turn on more
//! for other crates in the same build, so counting those would give one source several versions.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{TokenStream, TokenTree};
use toml_edit::{DocumentMut, Item, Table, TableLike};
use xxhash_rust::xxh3::xxh3_64;

use crate::includes::Includes;
use crate::{definitions, fingerprint};

const RUNTIME: [&str; 2] = ["epochwright", "epochwright-client"];

#[derive(Default)]
pub(crate) struct Package {
    /// The lock file and the manifests.
    pub(crate) read: BTreeSet<PathBuf>,
    /// The hash of the crates, which is 0 if none counts.
    pub(crate) crates: u64,
    /// That of the [included files](Includes), and of the features that the manifests turn on.
    pub(crate) rest: u64,
    /// The package's own features that count, each with a hash for when it is off and on.
    pub(crate) features: Vec<(String, [u64; 2])>,
    pub(crate) definitions: Vec<(String, u64)>,
}

/// For the library in this folder, or for its binary of this name.
pub(crate) fn of_package(folder: &Path, binary: Option<&str>) -> Package {
    // A package that has joined a workspace may still have its earlier lock file, which Cargo ignores.
    let is_workspace =
        |it: &&Path| read(&it.join("Cargo.toml")).is_some_and(|it| it.contains_key("workspace"));
    let roots = folder.ancestors().find(is_workspace).into_iter().chain(folder.ancestors());
    let mut locks = roots.map(|it| it.join("Cargo.lock"));
    let locked = locks.find_map(|lock| by_lock(Some(&lock), folder, binary));
    locked.or_else(|| by_lock(None, folder, binary)).unwrap_or_default()
}

/// `None` if the lock file does not have the package.
fn by_lock(lock: Option<&Path>, folder: &Path, binary: Option<&str>) -> Option<Package> {
    let (locked, manifest) = (lock.and_then(read), read(&folder.join("Cargo.toml"))?);
    let packages = locked.as_ref().and_then(|it| it.get("package")?.as_array_of_tables());
    let mut walk = Walk { packages: packages.into_iter().flatten().collect(), ..Walk::default() };
    let name = manifest.get("package")?.get("name")?.as_str().filter(|it| !RUNTIME.contains(it))?;
    let own = walk.packages.iter().copied().find(|it| text(it, "name") == name && is_local(it));
    let unlocked = Table::new();
    let own = own.or(lock.is_none().then_some(&unlocked))?;

    let roots = [library_root(folder)].into_iter().chain(binary_roots(folder, &manifest, binary));
    let includes = Includes::of(folder, &Vec::from_iter(roots), &folder.join("src"));
    let features = walk.add_local(own, folder, includes, binary.is_some()).into_iter();
    let features = features.map(|it| (it.clone(), [0, 1].map(|on| hash(&format!("{it} {on}")))));
    Some(Package {
        read: walk.read.into_iter().chain(lock.map(PathBuf::from)).collect(),
        crates: walk.hashes.into_values().chain(build_script(folder)).fold(0, u64::wrapping_add),
        rest: walk.rest,
        features: features.collect(),
        definitions: definitions::hashes(walk.code),
    })
}

#[derive(Default)]
struct Walk<'a> {
    packages: Vec<&'a Table>,
    /// Where the crates from paths are, by name. The lock file does not say.
    folders: BTreeMap<String, PathBuf>,
    /// By the name, the version and the source of each crate that counts.
    hashes: BTreeMap<[&'a str; 3], u64>,
    read: BTreeSet<PathBuf>,
    rest: u64,
    code: Vec<TokenStream>,
}

impl<'a> Walk<'a> {
    fn add(&mut self, package: &'a Table) {
        let id @ [name, ..] = ["name", "version", "source"].map(|key| text(package, key));
        if RUNTIME.contains(&name) || self.hashes.contains_key(&id) {
            return;
        }
        // The source of a crate from Git has its commit.
        let hash = hash(&[&id[..], &[text(package, "checksum")]].concat().join(" "));
        let Some(folder) = self.folders.get(name).filter(|_| is_local(package)).cloned() else {
            self.hashes.insert(id, hash);
            return self.locked_for(package).into_iter().for_each(|it| self.add(it));
        };
        let root = library_root(&folder);
        let sources = root.with_file_name("");
        let code = [Some(fingerprint::of_folder(&sources)), build_script(&folder)];
        self.hashes.insert(id, code.into_iter().flatten().fold(hash, u64::wrapping_add));
        self.add_local(package, &folder, Includes::of(&folder, &[root], &sources), false);
    }

    /// Adds what a package from a path has besides its source. Returns those of its features that count.
    fn add_local(
        &mut self,
        package: &'a Table,
        folder: &Path,
        includes: Includes,
        is_binary: bool,
    ) -> BTreeSet<String> {
        self.code.extend(includes.code);
        self.rest = self.rest.wrapping_add(includes.hash);
        let (counted, optional) = self.add_dependencies_of(package, folder, is_binary);
        let manifest = read(&folder.join("Cargo.toml")).unwrap_or_default();
        let declared = entries(manifest.get("features"));
        let is_declared = |name: &String| declared.iter().any(|it| it.0 == name);
        let mut features = includes.features;
        features.retain(|it| is_declared(it) || optional.contains(it));
        let is_forwarded = |it: &str| {
            it.split_once('/').is_some_and(|(key, _)| counted.contains(key.trim_end_matches('?')))
        };
        let links = declared.iter().flat_map(|(name, all)| texts(Some(all)).map(|it| (*name, it)));
        let links = BTreeSet::from_iter(links);
        features.extend(links.iter().filter(|it| is_forwarded(it.1)).map(|it| it.0.into()));
        // A manifest may ask for one of those through another, such as `default`.
        let mut leading = BTreeSet::from_iter(features.iter().map(|it| &it[..]));
        while let Some(link) =
            links.iter().find(|it| leading.contains(it.1) && !leading.contains(it.0))
        {
            leading.insert(link.0);
        }
        for (name, other) in links.iter().filter(|it| is_forwarded(it.1) || leading.contains(it.1))
        {
            self.note_feature(&[text(package, "name"), name, other]);
        }
        features
    }

    fn note_feature(&mut self, words: &[&str]) {
        self.rest = self.rest.wrapping_add(hash(&words.join(" ")));
    }

    /// The lock file also lists what only the tests of a package from a path need, so its manifest decides.
    /// Returns the manifest's names for the dependencies that count, and for the optional ones.
    fn add_dependencies_of(
        &mut self,
        package: &'a Table,
        folder: &Path,
        is_binary: bool,
    ) -> (BTreeSet<String>, BTreeSet<String>) {
        let (mut counted, mut optional) = (BTreeSet::new(), BTreeSet::new());
        let manifests =
            folder.ancestors().filter_map(|it| Some((it, read(&it.join("Cargo.toml"))?)));
        let manifests = Vec::from_iter(manifests);
        let Some((_, own)) = manifests.first() else { return (counted, optional) };
        let targets = tables(own.get("target")).into_iter().chain([own.as_item()]);
        let lists = targets.flat_map(|it| [it.get("dependencies"), it.get("build-dependencies")]);
        let workspace = manifests.iter().find(|(_, it)| it.contains_key("workspace"));
        let (root, outermost) = workspace.unwrap_or(&manifests[0]);
        self.read.extend([folder, root].map(|it| it.join("Cargo.toml")));
        for (key, patch) in
            tables(outermost.get("patch")).into_iter().flat_map(|it| entries(Some(it)))
        {
            self.note(key, patch, root);
        }
        let unused =
            if is_binary { BTreeSet::new() } else { only_in_binaries(&folder.join("src")) };
        for (key, dependency) in lists.flat_map(entries) {
            let inherited = dependency.get("workspace").and(outermost.get("workspace"));
            let inherited = inherited.and_then(|it| it.get("dependencies")?.get(key));
            let name = match inherited {
                Some(inherited) => self.note(key, inherited, root),
                None => self.note(key, dependency, folder),
            };
            optional.extend(dependency.get("optional").map(|_| key.to_owned()));
            if unused.contains(&key.replace('-', "_")) || RUNTIME.contains(&&name[..]) {
                continue;
            }
            counted.insert(key.to_owned());
            let declarations = [Some(dependency), inherited].into_iter().flatten();
            let features = declarations.flat_map(|it| {
                let default = it.get("default-features").or(it.get("default_features"));
                let without_default = default.filter(|it| it.as_bool() == Some(false));
                texts(it.get("features")).chain(without_default.map(|_| "no default"))
            });
            for feature in BTreeSet::from_iter(features) {
                self.note_feature(&[text(package, "name"), &name, feature]);
            }
            let locked = self.locked_for(package).into_iter();
            locked.filter(|it| text(it, "name") == name).for_each(|it| self.add(it));
        }
        (counted, optional)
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
        let found = texts(package.get("dependencies")).flat_map(|dependency| {
            self.packages.iter().copied().filter(move |package| {
                let mut words = dependency.split(' ').zip(["name", "version"]);
                words.all(|(word, key)| text(package, key) == word)
            })
        });
        found.collect()
    }
}

fn hash(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

fn texts(list: Option<&Item>) -> impl Iterator<Item = &str> {
    list.and_then(Item::as_array).into_iter().flatten().filter_map(|it| it.as_str())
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

fn library_root(package: &Path) -> PathBuf {
    let manifest = read(&package.join("Cargo.toml"));
    let root = manifest.as_ref().and_then(|it| it.get("lib")?.get("path")?.as_str());
    package.join(root.unwrap_or("src/lib.rs"))
}

/// Where the root module of the binary with this name may be.
fn binary_roots(package: &Path, manifest: &Table, name: Option<&str>) -> Vec<PathBuf> {
    let Some(name) = name else { return Vec::new() };
    let tables = ["bin", "example"].map(|kind| manifest.get(kind)?.as_array_of_tables());
    let declared = tables.into_iter().flatten().flatten().find(|it| text(it, "name") == name);
    if let Some(path) = declared.and_then(|it| it.get("path")?.as_str()) {
        return vec![package.join(path)];
    }
    let places = ["src/bin", "examples"].map(|it| package.join(it));
    let places = places
        .iter()
        .flat_map(|it| [format!("{name}.rs"), format!("{name}/main.rs")].map(|file| it.join(file)));
    vec![places.into_iter().find(|it| it.exists()).unwrap_or(package.join("src/main.rs"))]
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

    const FILES: [(&str, &str); 27] = [
        (
            "Cargo.toml",
            "[workspace.dependencies]\nrules = { path = 'rules', package = 'shop-rules', features = ['strict'] }\n\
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
            "[package]\nname = 'shop'\n[dependencies]\ncli = { features = ['colours'] }\n\
             epochwright = { features = ['kafka'] }\nrules.workspace = true\n\
             [target.'cfg(unix)'.dependencies]\nmoney = { features = ['rounding'] }\n\
             [dev-dependencies]\ntester = '1'\n[[bin]]\nname = 'tool'\npath = 'tool.rs'\n\
             [features]\ndefault = ['sale']\nsale = []\nexact = ['money/precise']\n\
             cloud = ['epochwright/s3']\nslow = []",
        ),
        ("shop/Cargo.lock", "[[package]]\nname = 'shop'\nversion = 'from before the workspace'"),
        (
            "shop/src/lib.rs",
            r#"#![doc = include_str!("../README.md")] use rules::fee; mod prices; mod eu; mod us;
            #[path = "../../common/mod.rs"] mod common;
            #[cfg(all(test, feature = "slow"))] mod tests;
            const SALE: bool = cfg!(any(feature = "sale", feature = "undeclared"));"#,
        ),
        ("shop/src/prices.rs", r#"mod inner { mod old; } include!("table.in");"#),
        ("shop/src/prices/inner/old.rs", "macro_rules! of_2018 { () => { #a#b } }"),
        (
            "shop/src/table.in",
            r#"f!(include_bytes!(concat!(env!("CARGO_MANIFEST_DIR"), "/a.bin")));"#,
        ),
        ("shop/src/eu.rs", "pub(crate) const fn vat() -> u8 { 19 }"),
        ("shop/src/us.rs", "pub(crate) const fn vat() -> u8 { 7 }"),
        ("shop/a.bin", "bytes_inside"),
        ("shop/src/tests.rs", r#"include_str!("../fixture.txt");"#),
        ("shop/fixture.txt", "only tested"),
        ("shop/README.md", "only documented"),
        ("shop/schema.proto", "compiled"),
        ("shop/.git/HEAD", "branch"),
        ("shop/tool.rs", "fn outside() {}"),
        ("common/mod.rs", "mod child;"),
        ("common/child.rs", "/// Words.\nfn shared() {}"),
        ("shop/src/main.rs", "use {cli, rules};"),
        (
            "shop/build.rs",
            r#"fn generate() { f("schema.proto", "cargo:rerun-if-changed=.git/HEAD") }"#,
        ),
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
    fn hash(word: &str, is_binary: bool) -> [u64; 2] {
        let package = package(word, &format!("{word}0"), is_binary);
        [package.crates, package.rest]
    }

    fn package(word: &str, replacement: &str, is_binary: bool) -> super::Package {
        of(FILES.map(|(path, text)| (path.into(), text.replace(word, replacement))), is_binary)
    }

    fn of(files: impl IntoIterator<Item = (String, String)>, is_binary: bool) -> super::Package {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        super::of_package(&root.path().join("shop"), is_binary.then_some("tool"))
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

    #[test]
    fn covers_just_the_files_that_are_built() {
        let usual = hash("nothing", false);
        for word in ["euro", "of_2018", "bytes_inside", "shared", "compiled"] {
            assert_ne!(hash(word, false), usual, "{word}");
        }
        for word in ["only tested", "only documented", "branch", "Words", "outside"] {
            assert_eq!(hash(word, false), usual, "{word}");
        }
        let swapped =
            |path: &str| path.replace("eu.", "-").replace("us.", "eu.").replace("-", "us.");
        assert_ne!(
            of(FILES.map(|(path, text)| (swapped(path), text.into())), false).rest,
            usual[1]
        );
        assert_ne!(hash("outside", true), hash("nothing", true));
    }

    #[test]
    fn covers_just_the_features_that_functions_may_depend_on() {
        let usual = hash("nothing", false);
        for word in ["rounding", "strict", "precise"] {
            assert_ne!(hash(word, false), usual, "{word}");
        }
        for word in ["kafka", "s3", "colours"] {
            assert_eq!(hash(word, false), usual, "{word}");
        }
        let own = package("nothing", "", false).features.into_iter().map(|it| it.0);
        assert_eq!(Vec::from_iter(own), ["exact", "sale"]);
    }

    /// A known issue: see journal/bugs/W5.md.
    #[test]
    #[should_panic = "it is not covered"]
    fn covers_a_feature_that_only_another_crate_turns_on() {
        let shared = package("cli = {", "cli = { package = 'money',", false);
        let changed = package(
            "cli = { features = ['colours",
            "cli = { package = 'money', features = ['other",
            false,
        );
        assert_ne!(shared.rest, changed.rest, "it is not covered");
    }

    /// A known issue: see journal/bugs/W5.md.
    #[test]
    #[should_panic = "it is covered"]
    fn leaves_out_an_optional_dependency_that_only_another_member_turns_on() {
        let with_it = package("['digits', ", "['tester', 'digits', ", false);
        assert_eq!(with_it.crates, hash("nothing", false)[0], "it is covered");
    }

    /// A known issue: see journal/bugs/W5.md.
    #[test]
    #[should_panic = "it is not covered"]
    fn covers_what_a_build_finds_in_its_environment() {
        let with_fee = |fee: &str| {
            let code = r#"env!("FEE"); include!(concat!(env!("OUT_DIR"), "/fee.rs"));"#;
            let more = [
                ("shop/src/table.in", code.into()),
                (".cargo/config.toml", format!("[env]\nFEE = '{fee}'")),
                ("target/debug/build/shop/out/fee.rs", format!("const FEE: u8 = {fee};")),
            ];
            let files = FILES.map(|(path, text)| (path, text.into())).into_iter().chain(more);
            let package = of(files.map(|(path, text)| (path.into(), text)), false);
            [package.crates, package.rest]
        };
        assert_ne!(with_fee("1"), with_fee("2"), "it is not covered");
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
        let package = super::of_package(root.path(), Some("shop"));
        assert_eq!((package.crates, package.rest, package.read.len()), (0, 0, 2));
    }
}
