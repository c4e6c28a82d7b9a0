//! The attributes that turn a struct and its methods into an entity type.
//!
//! They are documented where applications find them, in the `epochwright` crate. Everything that
//! can be ordinary code lives there too; these only write the glue that needs names and types.

#![warn(missing_docs)]

mod action;
mod body;
mod casts;
mod code_hash;
mod declare;
mod entity;
mod functions;
mod index;
mod macro_arguments;
mod options;
mod signature;
mod unenforced;
mod value;

use proc_macro::TokenStream;

/// Use it as `epochwright::entity`.
#[proc_macro_attribute]
pub fn entity(options: TokenStream, item: TokenStream) -> TokenStream {
    entity::expand(options.into(), item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}

/// Use it as `epochwright::functions`.
#[proc_macro_attribute]
pub fn functions(options: TokenStream, item: TokenStream) -> TokenStream {
    syn::parse_macro_input!(options as syn::parse::Nothing);
    functions::expand(item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}

/// Use it as `epochwright::action`.
#[proc_macro_attribute]
pub fn action(options: TokenStream, item: TokenStream) -> TokenStream {
    action::expand(options.into(), item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}

/// Use it as `epochwright::value`.
#[proc_macro_attribute]
pub fn value(options: TokenStream, item: TokenStream) -> TokenStream {
    syn::parse_macro_input!(options as syn::parse::Nothing);
    value::expand(item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}

/// A part of `#[value]`. Unlike an attribute, a derived trait sees a type after `cfg` has been applied.
#[proc_macro_derive(Declare, attributes(serde))]
pub fn declare(item: TokenStream) -> TokenStream {
    declare::expand(item.into()).unwrap_or_else(|e| e.into_compile_error()).into()
}

#[cfg(test)]
mod tests {
    use proc_macro2::TokenStream;

    fn refusal(expand: impl Fn(TokenStream) -> syn::Result<TokenStream>, code: &str) -> String {
        expand(code.parse().unwrap()).expect_err(code).to_string()
    }

    #[test]
    fn a_bad_struct_is_refused_with_advice() {
        for (code, advice) in [
            ("struct A { #[field(was = 1)] f: u8 }", "the options are `unique`, `stored_as"),
            ("struct A(u8);", "give each field a name"),
            ("struct A<T> { f: T }", "cannot be generic"),
        ] {
            let message = refusal(|item| crate::entity::expand(TokenStream::new(), item), code);
            assert!(message.contains(advice), "{code}: {message}");
        }
    }

    #[test]
    fn an_attribute_that_hides_what_is_stored_is_refused_with_advice() {
        for (code, name) in [
            (r#"struct V { #[serde(default, with = "m")] a: u8 }"#, "with"),
            (r#"struct V(#[serde(deserialize_with = "f")] u8);"#, "deserialize_with"),
            (r#"enum V { #[serde(serialize_with = "f")] A(u8) }"#, "serialize_with"),
            (r#"#[serde(remote = "W")] struct V;"#, "remote"),
            ("#[serde(variant_identifier)] enum V { A }", "variant_identifier"),
            ("#[serde(newly_invented)] struct V;", "newly_invented"),
        ] {
            let message = refusal(crate::declare::expand, code);
            assert!(message.contains(&format!("serde({name})")) && message.contains("Opaque"));
        }
    }

    #[test]
    fn a_bad_function_is_refused_with_advice() {
        for (method, advice) in [
            ("pub async fn f(&self)", "remove `async`"),
            ("pub fn f<T>(&self, a: T)", "cannot be generic"),
            ("pub fn f(self)", "takes `&self` or `&mut self`"),
            ("#[internal] fn f()", "takes `&self` or `&mut self`"),
            ("pub fn f(&self, (a, b): (u8, u8))", "give this parameter a name"),
            ("pub fn f(&self, a: &mut u8)", "return the new value"),
            ("pub fn f(&self) -> Result<&str>", "return an owned value"),
            ("fn now(&self)", "choose another name"),
        ] {
            let message = refusal(crate::functions::expand, &format!("impl A {{ {method} {{}} }}"));
            assert!(message.contains(advice), "{method}: {message}");
        }
    }
}
