//! Refuses code that would compile, but would not do what it seems to say.

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::visit_mut::VisitMut;
use syn::{Attribute, DeriveInput, Error, Ident, ImplItem, ItemImpl};

use crate::value::has_option;

/// The methods of `Entity` whose names a type may use for its own.
const SHARED_NAMES: [&str; 5] = ["after", "at", "cancel", "delete", "emit"];
/// The options with which `schemars` describes a constraint.
const CONSTRAINTS: [&str; 13] = [
    "contains", "email", "inner", "ip", "ipv4", "ipv6", "length", "pattern", "phone", "range",
    "regex", "required", "url",
];

/// `schemars` takes the attributes of validation crates, and only copies them into the schema.
pub(crate) fn refuse_idle_constraints(item: &DeriveInput) -> syn::Result<()> {
    struct Finder(Option<Attribute>);

    impl VisitMut for Finder {
        fn visit_attribute_mut(&mut self, attribute: &mut Attribute) {
            let has =
                |name| attribute.path().is_ident(name) || has_option(attribute, "cfg_attr", name);
            if ["validate", "garde"].into_iter().any(has)
                || CONSTRAINTS.iter().any(|option| has_option(attribute, "schemars", option))
            {
                self.0.get_or_insert_with(|| attribute.clone());
            }
        }
    }

    let mut finder = Finder(None);
    if !item.attrs.iter().any(|it| has_option(it, "serde", "try_from")) {
        finder.visit_derive_input_mut(&mut item.clone());
    }
    let message = "nothing would enforce this constraint. Check it in a `TryFrom`, and give the \
                   type `#[serde(try_from = \"...\")]`, so that it holds for every decoded value";
    finder.0.map_or(Ok(()), |attribute| Err(Error::new_spanned(attribute, message)))
}

/// Where a type has its own `cancel` or the like, a reader cannot tell which `self.cancel(..)` means.
pub(crate) fn refuse_unclear_calls(block: &ItemImpl) -> syn::Result<()> {
    let mut own = block.items.iter().filter_map(|item| match item {
        ImplItem::Fn(method) => SHARED_NAMES.into_iter().find(|name| method.sig.ident == name),
        _ => None,
    });
    let Some(name) = own.find_map(|name| find_call(block.to_token_stream(), name)) else {
        return Ok(());
    };
    let message = format!(
        "this type's `{name}` hides the one that every entity has. Write \
         `Entity::{name}(self, ..)` for that one, or `Self::{name}(self, ..)` for your own"
    );
    Err(Error::new_spanned(name, message))
}

fn find_call(code: TokenStream, method: &str) -> Option<Ident> {
    let tokens = Vec::from_iter(code);
    (0..tokens.len()).find_map(|at| match &tokens[at..] {
        [
            TokenTree::Ident(this),
            TokenTree::Punct(dot),
            TokenTree::Ident(name),
            TokenTree::Group(arguments),
            ..,
        ] if this == "self" && dot.as_char() == '.' && name == method => {
            (arguments.delimiter() == proc_macro2::Delimiter::Parenthesis).then(|| name.clone())
        }
        [TokenTree::Group(group), ..] => find_call(group.stream(), method),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use quote::quote;
    use syn::parse_quote;

    use super::*;

    #[test]
    fn a_constraint_needs_a_conversion_that_checks_it() {
        for constraint in [
            quote!(#[validate(range(min = 1))]),
            quote!(#[garde(range(min = 1))]),
            quote!(#[cfg_attr(unix, validate(range(min = 1)))]),
            quote!(#[schemars(title = "Cents", range(min = 1))]),
        ] {
            let item = quote!(enum Payment { Card { #constraint cents: i64 } });
            let error = crate::value::expand(item.clone()).unwrap_err();
            assert!(error.to_string().contains("nothing would enforce"));
            let converted = parse_quote!(#[serde(try_from = "Unchecked")] #item);
            assert!(refuse_idle_constraints(&converted).is_ok());
        }
    }

    #[test]
    fn a_call_that_could_mean_either_method_is_refused() {
        let check = |body: TokenStream| {
            let block = quote!(impl Order { pub fn at(&self, _n: u64) {} fn pay(&self) { #body } });
            crate::functions::expand(block).map(drop).map_err(|error| error.to_string())
        };
        assert!(
            check(quote!(if true {
                self.at(1)
            }))
            .unwrap_err()
            .contains("`Entity::at(self")
        );
        assert_eq!(
            check(quote!(if self.at {
                Self::at(self, 1);
                self.cancel("n")
            })),
            Ok(())
        );
    }
}
