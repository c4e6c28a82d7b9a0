//! `#[value]`: a struct or an enum that can be a field, an argument or a result.

use proc_macro2::{TokenStream, TokenTree};
use quote::quote;
use syn::visit_mut::VisitMut;
use syn::{Attribute, DeriveInput, parse_quote};

use crate::ordering::refuse_hash_order;

pub(crate) fn expand(item: TokenStream) -> syn::Result<TokenStream> {
    refuse_hash_order(&item)?;
    let mut item: DeriveInput = syn::parse2(item)?;
    ShowDefaults.visit_derive_input_mut(&mut item);
    Ok(quote! {
        #[derive(Clone, Debug, PartialEq)]
        #[derive(::epochwright::glue::serde::Serialize, ::epochwright::glue::serde::Deserialize)]
        #[serde(crate = "::epochwright::glue::serde")]
        #[derive(::epochwright::glue::schemars::JsonSchema)]
        #[schemars(crate = "::epochwright::glue::schemars")]
        #item
    })
}

/// A schema leaves out a default that would not be serialized. An upgrade needs just those, because
/// stored values lack such a member.
struct ShowDefaults;

impl VisitMut for ShowDefaults {
    fn visit_field_mut(&mut self, field: &mut syn::Field) {
        let is_skipped_by = |path| field.attrs.iter().any(|it| has_skip(it, path));
        if is_skipped_by("serde") && !is_skipped_by("schemars") {
            field.attrs.push(parse_quote!(#[schemars(!skip_serializing_if)]));
        }
    }
}

fn has_skip(attribute: &Attribute, path: &str) -> bool {
    let is_skip = |token| matches!(token, TokenTree::Ident(name) if name == "skip_serializing_if");
    let options = attribute.meta.require_list().ok().filter(|list| list.path.is_ident(path));
    options.is_some_and(|list| list.tokens.clone().into_iter().any(is_skip))
}
