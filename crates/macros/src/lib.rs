//! The attributes that turn a struct and its methods into an entity type.
//!
//! They are documented where applications find them, in the `epochwright` crate. Everything that
//! can be ordinary code lives there too; these only write the glue that needs names and types.

mod body;
mod entity;
mod fingerprint;
mod functions;
mod ordering;
mod signature;
mod value;

use proc_macro::TokenStream;

#[proc_macro_attribute]
pub fn entity(options: TokenStream, item: TokenStream) -> TokenStream {
    entity::expand(options.into(), item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}

#[proc_macro_attribute]
pub fn functions(options: TokenStream, item: TokenStream) -> TokenStream {
    syn::parse_macro_input!(options as syn::parse::Nothing);
    functions::expand(item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}

#[proc_macro_attribute]
pub fn value(options: TokenStream, item: TokenStream) -> TokenStream {
    syn::parse_macro_input!(options as syn::parse::Nothing);
    value::expand(item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}
