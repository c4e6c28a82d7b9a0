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

#[cfg(test)]
mod tests {
    use proc_macro2::TokenStream;

    fn refusal(expand: impl Fn(TokenStream) -> syn::Result<TokenStream>, code: &str) -> String {
        expand(code.parse().unwrap()).expect_err(code).to_string()
    }

    #[test]
    fn a_bad_struct_is_refused_with_advice() {
        for (code, advice) in [
            ("struct A { f: Vec<(u8, HashMap<u8, u8>)> }", "use a `BTreeMap`"),
            ("struct A { f: std::collections::HashSet<u8> }", "use a `BTreeSet`"),
            ("struct A(u8);", "give each field a name"),
            ("struct A<T> { f: T }", "cannot be generic"),
        ] {
            let message = refusal(|item| crate::entity::expand(TokenStream::new(), item), code);
            assert!(message.contains(advice), "{code}: {message}");
        }
        assert!(refusal(crate::value::expand, "enum V { A(HashSet<u8>) }").contains("BTreeSet"));
    }

    #[test]
    fn a_bad_function_is_refused_with_advice() {
        for (method, advice) in [
            ("pub async fn f(&self)", "remove `async`"),
            ("pub fn f(&self, a: &HashSet<u8>)", "use a `BTreeSet`"),
            ("pub fn f(&self) -> Result<HashMap<u8, u8>>", "use a `BTreeMap`"),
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
