//! `#[value]`: a struct or an enum that can be a field, an argument or a result.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::visit_mut::VisitMut;
use syn::{DeriveInput, parse_quote};

pub(crate) fn expand(item: TokenStream) -> syn::Result<TokenStream> {
    let mut item: DeriveInput = syn::parse2(item)?;
    crate::unenforced::refuse_idle_constraints(&item)?;
    let generics = item.generics.type_params().map(|it| &it.ident);
    let generics = generics.chain(item.generics.const_params().map(|it| &it.ident));
    let generics = generics.chain(item.generics.lifetimes().map(|it| &it.lifetime.ident));
    let generics = generics.map(ToString::to_string).chain(["Self".into()]).collect();
    OptionalSchemas { generics }.visit_derive_input_mut(&mut item);
    let indexable = crate::index::indexable(&item);
    Ok(quote! {
        #[derive(Clone, Debug, PartialEq)]
        #[derive(::epochwright::glue::serde::Serialize, ::epochwright::glue::serde::Deserialize)]
        #[derive(::epochwright::glue::schemars::JsonSchema, ::epochwright::glue::Declare)]
        #[serde(crate = "::epochwright::glue::serde")]
        #[schemars(crate = "::epochwright::glue::schemars")]
        #item
        #indexable
    })
}

/// Lets a member's type lack a JSON Schema, unless that type depends on one of these names.
struct OptionalSchemas {
    generics: Vec<String>,
}

impl VisitMut for OptionalSchemas {
    fn visit_field_mut(&mut self, field: &mut syn::Field) {
        let has_own = |it| ["with", "schema_with"].iter().any(|name| mentions(it, name));
        let with = format!("::epochwright::glue::with_schema!({})", field.ty.to_token_stream());
        // Text cannot carry a macro's `$crate`.
        if !(field.attrs.iter().any(has_own)
            || self.generics.iter().any(|name| mentions(&field.ty, name))
            || with.contains('$'))
        {
            field.attrs.push(parse_quote!(#[schemars(with = #with)]));
        }
    }
}

pub(crate) fn mentions(code: &impl ToTokens, word: &str) -> bool {
    code.to_token_stream().into_iter().any(|token| match token {
        TokenTree::Group(group) => mentions(&group.stream(), word),
        TokenTree::Ident(name) => name == word,
        _ => false,
    })
}

pub(crate) fn has_option(attribute: &syn::Attribute, path: &str, option: &str) -> bool {
    attribute.path().is_ident(path) && mentions(attribute, option)
}
