//! A hash of the code that reads stored values, so that an upgrade notices any edit of a conversion or a `from`.
//!
//! A macro is given neither a function's body nor what its names stand for. So this reads the crate's files, and
//! takes every item that has a name which the code mentions, and so on from there. That may be too much, which
//! costs a declaration. Other crates are trusted, as libraries are.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{ImplItem, Item, UseTree};

use crate::value::mentions;

/// As `Outline::UNSEEN` in the engine. Each upgrade must then declare that the code is as it was.
const UNSEEN: &str = "unseen";
/// The result of code with one of these words depends on more than its text.
const OUTSIDE: [&str; 7] =
    ["cfg", "cfg_attr", "env", "option_env", "include", "include_str", "include_bytes"];

type Words = BTreeSet<String>;

/// For the function or the type with this path.
pub(crate) fn of(path: &impl ToTokens) -> String {
    thread_local!(static KNOWN: RefCell<BTreeMap<PathBuf, Source>> = RefCell::default());
    let Some(folder) = source_folder() else { return UNSEEN.into() };
    KNOWN.with_borrow_mut(|known| {
        let read = |folder: &PathBuf| Source::new(&items_in(folder));
        known.entry(folder).or_insert_with_key(read).hash(words(&tokens(path)))
    })
}

/// The package's `src`, or whichever of its folders has the macro's call.
fn source_folder() -> Option<PathBuf> {
    let package = Path::new(&std::env::var_os("CARGO_MANIFEST_DIR")?).canonicalize().ok()?;
    let file = proc_macro::Span::call_site().local_file()?.canonicalize().ok()?;
    let folder =
        package.join(file.parent()?.strip_prefix(&package).ok()?.iter().next().unwrap_or_default());
    Some(folder)
}

fn items_in(folder: &Path) -> Vec<Item> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let each = paths.filter(|it| !it.join("CACHEDIR.TAG").exists()).filter_map(|path| {
        match path.extension().is_some_and(|it| it == "rs") {
            true => Some(syn::parse_file(&std::fs::read_to_string(path).ok()?).ok()?.items),
            false => Some(items_in(&path)),
        }
    });
    each.flatten().collect()
}

#[derive(Default)]
struct Source {
    pieces: Vec<Piece>,
    /// How many items have each name.
    defined: BTreeMap<String, usize>,
    /// The same for modules.
    modules: BTreeMap<String, usize>,
}

/// An item, or one member of an `impl` block.
struct Piece {
    /// It counts once one of these is mentioned. Without any it needs no such mention.
    names: Words,
    /// For an `impl`: one of these must be mentioned too, unless all are of other crates.
    owners: Words,
    /// An import counts only where it may choose among several items or modules of one name. A glob has no names.
    is_import: bool,
    tokens: Vec<String>,
}

impl Source {
    fn new(items: &[Item]) -> Self {
        let mut source = Self::default();
        source.add_all(items);
        let Self { pieces, defined, modules } = &mut source;
        pieces.iter_mut().for_each(|it| it.owners.retain(|name| defined.contains_key(name)));
        let shared = defined.iter().chain(&*modules).filter(|it| *it.1 > 1);
        let shared = Words::from_iter(shared.map(|it| it.0.clone()));
        for import in pieces.iter_mut().filter(|it| it.is_import) {
            let is_glob = import.names.is_empty();
            import.names = if is_glob { shared.clone() } else { &import.names & &shared };
        }
        pieces.retain(|it| !it.is_import || !it.names.is_empty());
        source
    }

    fn add_all(&mut self, items: &[Item]) {
        for item in items {
            let name = match item {
                Item::Const(it) => &it.ident,
                Item::Enum(it) => &it.ident,
                Item::Fn(it) => &it.sig.ident,
                Item::Macro(syn::ItemMacro { ident: Some(name), .. }) => name,
                Item::Static(it) => &it.ident,
                Item::Struct(it) => &it.ident,
                Item::Type(it) => &it.ident,
                Item::Union(it) => &it.ident,
                other => {
                    self.add_other(other, items);
                    continue;
                }
            };
            self.define([name.to_string()].into(), item);
        }
    }

    fn add_other(&mut self, item: &Item, siblings: &[Item]) {
        match item {
            Item::Mod(it)
                if !it.attrs.iter().any(|it| tokens(&it.meta).concat() == "cfg(test)") =>
            {
                *self.modules.entry(it.ident.to_string()).or_default() += 1;
                it.content.iter().for_each(|(_, items)| self.add_all(items));
            }
            Item::Trait(it) => self.define(defined_in(it.to_token_stream()), it),
            Item::Impl(block) => {
                let (ty, of) = (&block.self_ty, block.trait_.as_ref().map(|it| &it.1));
                let (head, owners) = (quote!(#of for #ty), words(&tokens(&quote!(#of #ty))));
                // No conversion has an entity to call those on.
                let is_entity = block.attrs.iter().any(|it| mentions(it.path(), "functions"));
                for member in &block.items {
                    let names = match member {
                        ImplItem::Fn(it) if is_entity && it.sig.receiver().is_some() => continue,
                        // An operator or a library may call a trait's method without naming it.
                        ImplItem::Fn(it) if of.is_none() => [it.sig.ident.to_string()].into(),
                        _ => Words::new(),
                    };
                    let (owners, tokens) = (owners.clone(), tokens(&quote!(#head #member)));
                    self.pieces.push(Piece { names, owners, is_import: false, tokens });
                }
            }
            // It may define any type or constant that it is given, and all that the macro's own text does.
            Item::Macro(call) if !mentions(&call.mac.path, "main") => {
                let is_its = |it: &&Item| matches!(it, Item::Macro(it) if it.ident.as_ref() == call.mac.path.get_ident());
                let rules = siblings.iter().filter(is_its);
                let given = words(&tokens(&call.mac.tokens))
                    .into_iter()
                    .filter(|it| it.starts_with(char::is_uppercase));
                let own = defined_in(quote!(#(#rules)* #call));
                self.define(given.chain(own).collect(), call);
            }
            Item::Use(it) => self.add_import(&it.tree, TokenStream::new()),
            _ => {}
        }
    }

    fn add_import(&mut self, tree: &UseTree, path: TokenStream) {
        match tree {
            UseTree::Path(it) => {
                let step = &it.ident;
                self.add_import(&it.tree, quote!(#path #step));
            }
            UseTree::Group(it) => it.items.iter().for_each(|it| self.add_import(it, path.clone())),
            UseTree::Rename(it) if it.rename != "_" => {
                self.define([it.rename.to_string()].into(), &quote!(#path #it));
            }
            UseTree::Name(_) | UseTree::Glob(_) => {
                let tokens = tokens(&quote!(#path #tree));
                let name = tokens.iter().rfind(|it| *it != "self").filter(|it| *it != "*");
                let names = name.cloned().into_iter().collect();
                self.pieces.push(Piece { names, owners: Words::new(), is_import: true, tokens });
            }
            UseTree::Rename(_) => {}
        }
    }

    fn define(&mut self, names: Words, item: &impl ToTokens) {
        names.iter().for_each(|it| *self.defined.entry(it.clone()).or_default() += 1);
        let piece = Piece { names, owners: Words::new(), is_import: false, tokens: tokens(item) };
        self.pieces.extend((!piece.names.is_empty()).then_some(piece));
    }

    fn hash(&self, mut mentioned: Words) -> String {
        let is_defined = mentioned.iter().any(|it| self.defined.contains_key(it));
        let mut taken = BTreeSet::new();
        let is_met = |any: &Words, all: &Words| any.is_empty() || !any.is_disjoint(all);
        while let Some(piece) = self.pieces.iter().find(|it| {
            is_met(&it.names, &mentioned)
                && is_met(&it.owners, &mentioned)
                && !taken.contains(&it.tokens)
        }) {
            mentioned.extend(words(&piece.tokens));
            taken.insert(&piece.tokens);
        }
        let is_outside =
            |it: &[String]| OUTSIDE.contains(&&*it[0]) && ["!", "("].contains(&&*it[1]);
        if !is_defined || taken.iter().any(|it| it.windows(2).any(is_outside)) {
            return UNSEEN.into();
        }
        let text = Vec::from_iter(taken.iter().map(|it| it.join(" "))).join("\n");
        format!("{:x}", xxhash_rust::xxh3::xxh3_64(text.as_bytes()))
    }
}

/// Without documentation, and without what a formatter may change.
fn tokens(code: &impl ToTokens) -> Vec<String> {
    let mut all = Vec::new();
    for token in code.to_token_stream() {
        let TokenTree::Group(group) = token else {
            all.push(token.to_string());
            continue;
        };
        let mut inner = tokens(&group.stream());
        if inner.first().is_some_and(|it| it == "doc") && all.pop_if(|it| *it == "#").is_some() {
            continue;
        }
        inner.pop_if(|it| *it == ",");
        all.extend([vec!["(".into()], inner, vec![")".into()]].concat());
    }
    all
}

/// Also those in texts, since `format!` takes names from there.
fn words(tokens: &[String]) -> Words {
    let all = tokens.iter().flat_map(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_'));
    all.filter(|it| !it.is_empty()).map(Into::into).collect()
}

/// The names that follow a word which defines one, outside of any `impl`.
fn defined_in(code: TokenStream) -> Words {
    let keywords = ["const", "enum", "fn", "ref", "static", "struct", "trait", "type"];
    let (mut names, mut last, mut is_impl) = (Words::new(), String::new(), false);
    for token in code {
        match &token {
            TokenTree::Group(it) if is_impl => is_impl = it.delimiter() != Delimiter::Brace,
            TokenTree::Group(it) => names.extend(defined_in(it.stream())),
            TokenTree::Ident(it) if keywords.contains(&&*last) => names.extend([it.to_string()]),
            other => is_impl |= other.to_string() == "impl",
        }
        last = token.to_string();
    }
    names
}

#[cfg(test)]
mod tests;
