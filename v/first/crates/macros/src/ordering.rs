//! Refuses the collections whose order differs from one process to the next.

use proc_macro2::TokenTree;
use quote::ToTokens;

/// Goes by name, so it does not see through an alias. Running calls twice catches the rest.
pub(crate) fn refuse_hash_order(ty: &impl ToTokens) -> syn::Result<()> {
    for token in ty.to_token_stream() {
        match token {
            TokenTree::Group(group) => refuse_hash_order(&group.stream())?,
            TokenTree::Ident(name) if name == "HashMap" || name == "HashSet" => {
                let ordered = name.to_string().replace("Hash", "BTree");
                let message = format!(
                    "a `{name}` iterates in a different order in every process, so a replay \
                     would not repeat the first run; use a `{ordered}`"
                );
                return Err(syn::Error::new(name.span(), message));
            }
            _ => {}
        }
    }
    Ok(())
}
