//! The files that a crate is built from, found by following its modules from the root.
//!
//! Documentation and tests are left out, since a machine that only builds the crate may lack their files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fingerprint::{self, fingerprint, is_doc};

/// How the attributes begin that mark an item as one for tests.
const TESTS: [&str; 4] = ["test;", "cfg(test)", "cfg(doctest)", "cfg(all(test,"];

const KEYWORDS: [&str; 6] = ["const", "enum", "fn", "static", "struct", "type"];

pub(crate) struct Includes<'a> {
    package: &'a Path,
    /// The files that are hashed already.
    counted: BTreeSet<PathBuf>,
    visited: BTreeSet<PathBuf>,
    /// For each name of an item, the files that declare it and their hashes.
    declared: BTreeMap<String, BTreeMap<String, u64>>,
    /// Of the other files, each with the name by which the code asks for it.
    pub(crate) hash: u64,
    /// The Cargo features that the code asks about.
    pub(crate) features: BTreeSet<String>,
    /// The Rust files.
    pub(crate) code: Vec<TokenStream>,
}

impl<'a> Includes<'a> {
    /// The Rust files in the folder `counted` are only searched.
    pub(crate) fn of(package: &'a Path, roots: &[PathBuf], counted: &Path) -> Self {
        let script = package.join("build.rs");
        let counted = fingerprint::files(counted).into_iter().map(|(path, _)| path);
        let counted = counted.chain([script.clone()]).filter_map(|it| it.canonicalize().ok());
        let (visited, declared, features, code) = Default::default();
        let mut all = Self {
            package,
            counted: counted.collect(),
            visited,
            declared,
            hash: 0,
            features,
            code,
        };
        for root in roots.iter().chain([&script]) {
            all.add_module("", root, &root.with_file_name(""));
        }
        all.add_inputs(fingerprint::tokens(&script).unwrap_or_default());
        // The other hashes ignore a file's name. That matters if two files could change places.
        for files in std::mem::take(&mut all.declared).into_values().filter(|it| it.len() > 1) {
            files.iter().for_each(|(name, hash)| all.add(name, &hash.to_le_bytes()));
        }
        all
    }

    fn add(&mut self, name: &str, content: &[u8]) {
        let seed = xxh3_64_with_seed(name.as_bytes(), 0);
        self.hash = self.hash.wrapping_add(xxh3_64_with_seed(content, seed));
    }

    fn add_data(&mut self, name: &str, file: &Path) {
        if let Ok(bytes) = fs::read(file) {
            self.add(name, &bytes);
        }
    }

    /// The modules that it declares are in the folder `children`.
    fn add_module(&mut self, name: &str, file: &Path, children: &Path) {
        let Some(real) = file.canonicalize().ok().filter(|it| self.visited.insert(it.clone()))
        else {
            return;
        };
        let Some(code) = fingerprint::tokens(file) else {
            // Only an earlier edition can split it into tokens.
            let text = fs::read_to_string(file).unwrap_or_default();
            return self.add(name, text.replace('\r', "").as_bytes());
        };
        let hash = fingerprint(code.clone());
        if !self.counted.contains(&real) {
            self.add(name, &hash.to_le_bytes());
        } else if let Ok(inside) = file.strip_prefix(self.package) {
            let name = Vec::from_iter(inside.iter().map(|it| it.to_string_lossy())).join("/");
            for item in public_items(code.clone()) {
                self.declared.entry(item).or_default().insert(name.clone(), hash);
            }
        }
        self.code.push(code.clone());
        let folder = &file.with_file_name("");
        self.search(code, folder, [folder, children]);
    }

    /// An include is relative to `folder`. The `bases` are for a module with a `path`, and for any other.
    fn search(&mut self, code: TokenStream, folder: &Path, bases: [&Path; 2]) {
        use TokenTree::{Group, Ident, Punct};
        let (tokens, mut paths) = (Vec::from_iter(code), Vec::new());
        let mut rest = &tokens[..];
        while let [first, tail @ ..] = rest {
            rest = match rest {
                [Punct(mark), attribute @ Group(inside), tail @ ..]
                | [Punct(mark), Punct(_), attribute @ Group(inside), tail @ ..]
                    if mark.as_char() == '#' =>
                {
                    let text = inside.stream().to_string().replace([' ', '\n'], "");
                    if TESTS.iter().any(|it| format!("{text};").starts_with(it)) {
                        paths.clear();
                        after_item(tail)
                    } else {
                        if !is_doc(attribute) {
                            self.features.extend(options(inside.stream(), "feature"));
                            paths.extend(options(inside.stream(), "path"));
                        }
                        tail
                    }
                }
                [Ident(word), Ident(name), body, tail @ ..] if word == "mod" => {
                    let name = name.to_string().replace("r#", "");
                    let children = &bases[1].join(&name);
                    if let Group(body) = body {
                        let children =
                            &paths.pop().map_or(children.clone(), |it| bases[0].join(it));
                        self.search(body.stream(), folder, [children; 2]);
                    } else {
                        self.add_module(&name, &bases[1].join(format!("{name}.rs")), children);
                        self.add_module(&name, &children.join("mod.rs"), children);
                    }
                    for path in paths.drain(..) {
                        let file = bases[0].join(&path);
                        self.add_module(&path, &file, &file.with_file_name(""));
                    }
                    tail
                }
                [Ident(word), Punct(mark), Group(inside), tail @ ..] if mark.as_char() == '!' => {
                    let (word, arguments) = (word.to_string(), inside.stream());
                    match (&word[..], self.file_name(arguments.clone())) {
                        ("include", Some((name, base))) => {
                            let file = base.unwrap_or(folder).join(&name);
                            self.add_module(&name, &file, &file.with_file_name(""));
                        }
                        ("include_str" | "include_bytes", Some((name, base))) => {
                            self.add_data(&name, &base.unwrap_or(folder).join(&name));
                        }
                        ("cfg", _) => self.features.extend(options(arguments, "feature")),
                        _ => self.search(arguments, folder, bases),
                    }
                    tail
                }
                _ => {
                    if let Group(inside) = first {
                        self.search(inside.stream(), folder, bases);
                    }
                    tail
                }
            };
        }
    }

    /// The name that an include's arguments give, and the folder that they put before it.
    fn file_name(&self, arguments: TokenStream) -> Option<(String, Option<&'a Path>)> {
        let texts = texts(arguments.clone());
        match &texts[..] {
            [variable, rest @ ..] if variable == "CARGO_MANIFEST_DIR" => {
                Some((rest.concat().trim_start_matches('/').into(), Some(self.package)))
            }
            _ => (!arguments.to_string().contains("OUT_DIR")).then(|| (texts.concat(), None)),
        }
    }

    /// What a build script writes may have the time or a machine's paths, so the files that it names count.
    fn add_inputs(&mut self, script: TokenStream) {
        let texts = texts(script);
        let names = texts.iter().map(|it| it.rsplit("rerun-if-changed=").next().unwrap_or(it));
        let is_of_tools = |part: &str| {
            part.starts_with("Cargo.") || part.starts_with('.') && !matches!(part, "." | "..")
        };
        for name in BTreeSet::from_iter(names) {
            let is_own = Path::new(name).is_relative() && !name.split('/').any(is_of_tools);
            if is_own && !name.ends_with(".rs") {
                self.add_data(name, &self.package.join(name));
            }
        }
    }
}

fn public_items(code: TokenStream) -> Vec<String> {
    let words = code.into_iter().filter(|it| matches!(it, TokenTree::Ident(_)));
    let words = Vec::from_iter(words.map(|it| it.to_string()));
    let is_keyword = |it: &&String| KEYWORDS.contains(&&it[..]);
    let items = words
        .split(|it| it == "pub")
        .skip(1)
        .filter(|it| it.iter().take(1).any(|it| is_keyword(&it)));
    items.filter_map(|words| words.iter().find(|it| !is_keyword(it)).cloned()).collect()
}

/// What follows the first item, member or arm.
fn after_item(tokens: &[TokenTree]) -> &[TokenTree] {
    let mut is_item = false;
    let end = tokens.iter().position(|token| match token {
        TokenTree::Group(it) => it.delimiter() == Delimiter::Brace,
        TokenTree::Punct(it) => it.as_char() == ';' || it.as_char() == ',' && !is_item,
        word => {
            is_item |= ["fn", "impl", "const", "static"].contains(&&word.to_string()[..]);
            false
        }
    });
    end.map_or(&[], |end| &tokens[end + 1..])
}

fn flatten(code: TokenStream) -> Vec<TokenTree> {
    let parts = code.into_iter().flat_map(|token| match token {
        TokenTree::Group(group) => flatten(group.stream()),
        token => vec![token],
    });
    parts.collect()
}

fn text(token: &TokenTree) -> Option<String> {
    let TokenTree::Literal(literal) = token else { return None };
    let syn::Lit::Str(text) = syn::Lit::new(literal.clone()) else { return None };
    Some(text.value())
}

fn texts(code: TokenStream) -> Vec<String> {
    flatten(code).iter().filter_map(text).collect()
}

/// The text of each `key = "text"`.
fn options(code: TokenStream, key: &str) -> Vec<String> {
    let tokens = flatten(code);
    let with_key =
        tokens.windows(3).filter(|it| matches!(&it[0], TokenTree::Ident(it) if it == key));
    with_key.filter_map(|it| text(&it[2])).collect()
}
