//! `#[value]`: a struct or an enum that can be a field, an argument or a result.

use proc_macro2::{TokenStream, TokenTree};
use quote::quote;
use syn::visit_mut::VisitMut;
use syn::{Attribute, Data, DeriveInput, Fields, Variant, parse_quote};

use crate::notes;
use crate::ordering::refuse_hash_order;

pub(crate) fn expand(item: TokenStream) -> syn::Result<TokenStream> {
    refuse_hash_order(&item)?;
    let mut item: DeriveInput = syn::parse2(item)?;
    crate::unenforced::refuse_idle_constraints(&item)?;
    ShowDefaults.visit_derive_input_mut(&mut item);
    show_variants(&mut item);
    let outlined = notes::add(&mut item);
    Ok(quote! {
        #[derive(Clone, Debug, PartialEq)]
        #[derive(::epochwright::glue::serde::Serialize, ::epochwright::glue::serde::Deserialize)]
        #[serde(crate = "::epochwright::glue::serde")]
        #[derive(::epochwright::glue::schemars::JsonSchema)]
        #[schemars(crate = "::epochwright::glue::schemars")]
        #item

        #outlined
    })
}

/// A schema leaves out a default that would not be serialized. An upgrade needs just those, because
/// stored values lack such a member.
struct ShowDefaults;

impl VisitMut for ShowDefaults {
    fn visit_field_mut(&mut self, field: &mut syn::Field) {
        let is_skipped_by =
            |path| field.attrs.iter().any(|it| has_option(it, path, "skip_serializing_if"));
        if is_skipped_by("serde") && !is_skipped_by("schemars") {
            field
                .attrs
                .push(parse_quote!(#[schemars(!skip_serializing_if, extend("x-omitted" = true))]));
        }
    }
}

/// An enum that is stored as another type, such as a number, would not show its variants.
fn show_variants(item: &mut DeriveInput) {
    let (Data::Enum(data), ident) = (&item.data, &item.ident) else { return };
    if item.generics.params.is_empty()
        && item.attrs.iter().any(|it| has_option(it, "serde", "into"))
    {
        let units = data.variants.iter().filter(|it| matches!(it.fields, Fields::Unit));
        let pairs = units.map(|Variant { ident: variant, .. }| {
            let name = variant.to_string();
            quote!([#name, #ident::#variant])
        });
        item.attrs.push(parse_quote!(#[schemars(extend("x-variants" = [#(#pairs),*]))]));
    }
}

pub(crate) fn has_option(attribute: &Attribute, path: &str, option: &str) -> bool {
    let is_it = |token| matches!(token, TokenTree::Ident(name) if name == option);
    let options = attribute.meta.require_list().ok().filter(|list| list.path.is_ident(path));
    options.is_some_and(|list| list.tokens.clone().into_iter().any(is_it))
}
