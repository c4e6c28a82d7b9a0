//! What the source says about the types without `#[value]`, for those that an upgrade cannot observe.
//!
//! A type that only derives serde's traits has no secrets: its stored names are those in the code. A
//! member, a variant or a type with an option such as `rename` or `skip` is *customized*, and so is a type
//! that implements `Deserialize` by hand. The hash of a type covers each customized part in it, and all
//! that those name. Names are not resolved, so two items of one name count as one.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{Spacing, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Data, DeriveInput, Field, ImplItem, Item, ItemImpl, Variant};

use crate::fingerprint::fingerprint;
use crate::value::has_option;

/// With one of these, a part's type and the functions that it names decide how it is read.
const OPTIONS: [&str; 7] =
    ["deserialize_with", "flatten", "from", "skip", "skip_deserializing", "try_from", "with"];
const TRAITS: [&str; 5] = ["Default", "Deserialize", "From", "FromStr", "TryFrom"];

/// By the name of each type that can be decoded.
pub(crate) fn hashes(files: impl IntoIterator<Item = TokenStream>) -> Vec<(String, u64)> {
    let mut source = Source::default();
    for mut file in files.into_iter().filter_map(|code| syn::parse2::<syn::File>(code).ok()) {
        source.visit_file_mut(&mut file);
    }
    let (items, names) = (source.link(), Vec::from_iter(source.items.keys()));
    let index = |name: &String| names.binary_search(&name).ok();
    let hash = |name: &String| {
        let (inside, _) = reach(&items, Vec::from_iter(index(name)), true);
        let customized = inside.iter().filter_map(|at| source.customized.get(names[*at]));
        reach(&items, customized.flatten().filter_map(index).collect(), false).1
    };
    source.decoded.iter().map(|name| (name.clone(), hash(name))).collect()
}

#[derive(Default)]
struct Source {
    /// By the name that leads to each.
    items: BTreeMap<String, Vec<Definition>>,
    decoded: BTreeSet<String>,
    /// For each type, the names under which its customized parts are among the items.
    customized: BTreeMap<String, BTreeSet<String>>,
}

struct Definition {
    hash: u64,
    names: BTreeSet<String>,
    is_type: bool,
    /// It counts only together with this type.
    owner: Option<String>,
}

impl Source {
    fn add(&mut self, name: String, code: TokenStream, is_type: bool, owner: Option<String>) {
        let definition =
            Definition { hash: fingerprint(code.clone()), names: names(code), is_type, owner };
        self.items.entry(name).or_default().push(definition);
    }

    fn customize(&mut self, ty: &str, part: String) {
        self.customized.entry(ty.into()).or_default().insert(part);
    }

    fn add_type(&mut self, mut ty: DeriveInput) {
        let name = ty.ident.to_string();
        // A type that gains `Debug` is the same type.
        let derives = ty.attrs.extract_if(.., |it| it.path().is_ident("derive"));
        if names(derives.map(|it| it.to_token_stream()).collect()).contains("Deserialize") {
            self.decoded.insert(name.clone());
        }
        let parts = match &ty.data {
            Data::Struct(data) => Vec::from_iter(data.fields.iter().filter_map(customized_member)),
            Data::Enum(data) => Vec::from_iter(data.variants.iter().filter_map(customized_variant)),
            Data::Union(_) => Vec::new(),
        };
        let has_default = has_any(&ty.attrs, &["default"]);
        if has_any(&ty.attrs, &OPTIONS) || has_default && !parts.is_empty() {
            self.customize(&name, name.clone());
        }
        for part in parts {
            self.customize(&name, format!("{name} parts"));
            self.add(format!("{name} parts"), part, false, None);
        }
        self.add(name, ty.to_token_stream(), true, None);
    }

    fn add_impl(&mut self, block: &ItemImpl) {
        let syn::Type::Path(ty) = &*block.self_ty else { return };
        let last = |path: &syn::Path| path.segments.last().map(|it| it.ident.to_string());
        let Some(ty) = last(&ty.path) else { return };
        match block.trait_.as_ref().and_then(|(_, path, _)| last(path)) {
            Some(name) if TRAITS.contains(&&name[..]) => {
                if name == "Deserialize" {
                    self.decoded.insert(ty.clone());
                    self.customize(&ty, ty.clone());
                }
                self.add(ty, block.to_token_stream(), false, None);
            }
            _ => {
                for item in &block.items {
                    let name = match item {
                        ImplItem::Fn(it) => &it.sig.ident,
                        ImplItem::Const(it) => &it.ident,
                        _ => continue,
                    };
                    self.add(name.to_string(), item.to_token_stream(), false, Some(ty.clone()));
                }
            }
        }
    }

    /// Gives each definition the indexes of the names that it uses, which are far quicker to follow.
    fn link(&self) -> Vec<Vec<Linked>> {
        let indexes = BTreeMap::from_iter(self.items.keys().zip(0..));
        let index = |name: &String| indexes.get(name).copied();
        let link = |it: &Definition| Linked {
            hash: it.hash,
            is_type: it.is_type,
            names: it.names.iter().filter_map(index).collect(),
            owner: it.owner.as_ref().and_then(index),
        };
        self.items.values().map(|all| all.iter().map(link).collect()).collect()
    }
}

struct Linked {
    hash: u64,
    is_type: bool,
    names: Vec<usize>,
    owner: Option<usize>,
}

/// All the names that those in `open` lead to, and the sum of their definitions' hashes.
fn reach(items: &[Vec<Linked>], mut open: Vec<usize>, only_types: bool) -> (Vec<usize>, u64) {
    let (mut all, mut sum, mut is_reached) = (Vec::new(), 0u64, vec![false; items.len()]);
    // By the owner that has not been reached yet.
    let mut waiting = BTreeMap::<usize, Vec<&Linked>>::new();
    while let Some(name) = open.pop() {
        if std::mem::replace(&mut is_reached[name], true) {
            continue;
        }
        all.push(name);
        let own = items[name].iter().filter(|it| it.is_type || !only_types);
        for item in own.chain(waiting.remove(&name).unwrap_or_default()) {
            match item.owner.filter(|owner| !is_reached[*owner]) {
                Some(owner) => waiting.entry(owner).or_default().push(item),
                None => {
                    sum = sum.wrapping_add(item.hash);
                    open.extend_from_slice(&item.names);
                }
            }
        }
    }
    (all, sum)
}

impl VisitMut for Source {
    fn visit_item_mut(&mut self, item: &mut Item) {
        match item {
            Item::Struct(ty) => self.add_type(ty.clone().into()),
            Item::Enum(ty) => self.add_type(ty.clone().into()),
            Item::Type(alias) => {
                self.add(alias.ident.to_string(), alias.to_token_stream(), true, None)
            }
            Item::Impl(block) => self.add_impl(block),
            Item::Fn(syn::ItemFn { sig: syn::Signature { ident, .. }, .. })
            | Item::Const(syn::ItemConst { ident, .. })
            | Item::Static(syn::ItemStatic { ident, .. }) => {
                let name = ident.to_string();
                self.add(name, item.to_token_stream(), false, None);
            }
            _ => visit_mut::visit_item_mut(self, item),
        }
    }
}

fn has_any(attributes: &[Attribute], options: &[&str]) -> bool {
    attributes.iter().any(|it| options.iter().any(|option| has_option(it, "serde", option)))
}

fn customized_member(member: &Field) -> Option<TokenStream> {
    let Field { attrs, ident, ty, .. } = member;
    let ty = has_any(attrs, &OPTIONS).then_some(ty);
    (ty.is_some() || has_any(attrs, &["rename"])).then(|| quote!(#(#attrs)* #ident: #ty))
}

fn customized_variant(Variant { attrs, ident, fields, .. }: &Variant) -> Option<TokenStream> {
    let members = Vec::from_iter(fields.iter().filter_map(customized_member));
    let is_customized =
        !members.is_empty() || has_any(attrs, &OPTIONS) || has_any(attrs, &["rename"]);
    is_customized.then(|| quote!(#(#attrs)* #ident: #(#members),*))
}

/// The names that `code` uses, also in the text of an option. A member's own name is not among them.
fn names(code: TokenStream) -> BTreeSet<String> {
    let (mut all, tokens) = (BTreeSet::new(), Vec::from_iter(code));
    let is = |at: usize, char: char| matches!(tokens.get(at), Some(TokenTree::Punct(it)) if it.as_char() == char && it.spacing() == Spacing::Alone);
    for (at, token) in tokens.iter().enumerate() {
        match token {
            TokenTree::Ident(name) if name == "doc" => break,
            TokenTree::Ident(name) if !is(at + 1, ':') => _ = all.insert(name.to_string()),
            TokenTree::Group(group) => all.extend(names(group.stream())),
            TokenTree::Literal(text) if at > 0 && is(at - 1, '=') => {
                let text = text.to_string();
                all.extend(
                    text.split(|it: char| !it.is_alphanumeric() && it != '_').map(String::from),
                );
                // That is what `with` names in a module.
                all.extend(
                    (at > 1 && tokens[at - 2].to_string() == "with").then(|| "deserialize".into()),
                );
            }
            _ => {}
        }
    }
    all
}

#[cfg(test)]
mod tests {
    const CODE: &str = r#"
        #[derive(Clone, Deserialize)]
        struct Order { total: u8, lines: Lines }
        type Lines = Vec<Line>;
        mod parts {
            /// Prose about checkout.
            struct Line { #[serde(rename = "a")] row: u8, #[serde(skip, default = "Fees::usual")] fee: u8, s: Stage, quantity: u8 }
            impl Fees { fn usual() -> u8 { FEE } fn row(&self) { method } }
            const FEE: u8 = 25;
        }
        #[serde(from = "u8")]
        enum Stage { Paid, Other(u8) }
        impl From<u8> for Stage { fn from(_: u8) -> Self { numbering } }
        impl Display for Stage { fn fmt() { wording } }
        impl Line { fn usual() { namesake } }
        struct Fees;
        fn checkout() { unrelated }
    "#;

    fn hash(word: &str, replacement: &str) -> u64 {
        let hashes = super::hashes([CODE.replace(word, replacement).parse().unwrap()]);
        let [(_, hash)] = hashes[..] else { panic!("only `Order` derives it") };
        hash
    }

    #[test]
    fn covers_just_what_decides_how_a_customized_type_is_read() {
        let usual = hash("nothing", "");
        for (word, new) in [
            ("\"a\"", "\"b\""),
            ("row:", "seat:"),
            ("25", "26"),
            ("numbering", "new"),
            ("Paid", "Void"),
        ] {
            assert_ne!(hash(word, new), usual, "{word}");
        }
        for word in
            ["Clone", "total", "quantity", "Prose", "method", "wording", "namesake", "unrelated"]
        {
            assert_eq!(hash(word, "other"), usual, "{word}");
        }
        assert_eq!(hash("lines: Lines", "#[serde(default)] note: String"), 0);
    }
}
