//! `#[value]`: a struct or an enum that can be a field, an argument or a result.

use proc_macro2::TokenStream;
use quote::quote;
use syn::DeriveInput;

use crate::ordering::refuse_hash_order;

pub(crate) fn expand(item: TokenStream) -> syn::Result<TokenStream> {
    syn::parse2::<DeriveInput>(item.clone())?;
    refuse_hash_order(&item)?;
    Ok(quote! {
        #[derive(Clone, Debug, PartialEq)]
        #[derive(::epochwright::glue::serde::Serialize, ::epochwright::glue::serde::Deserialize)]
        #[serde(crate = "::epochwright::glue::serde")]
        #item
    })
}
