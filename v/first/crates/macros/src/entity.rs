//! `#[entity]`: wraps each field of a struct so that it is loaded and saved on its own.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::parse::Parser;
use syn::spanned::Spanned;
use syn::{Error, Fields, ItemStruct, LitStr};

use crate::fingerprint::fingerprint;
use crate::ordering::refuse_hash_order;

pub(crate) fn expand(options: TokenStream, item: TokenStream) -> syn::Result<TokenStream> {
    let fingerprint = fingerprint(item.clone());
    let ItemStruct { attrs, vis, ident, generics, fields, .. } = syn::parse2(item)?;
    if !generics.params.is_empty() {
        let message = "an entity type cannot be generic: clients call it by one name";
        return Err(Error::new_spanned(generics, message));
    }
    if let Fields::Unnamed(_) = fields {
        return Err(Error::new_spanned(fields, "give each field a name: it is stored under it"));
    }
    fields.iter().try_for_each(|field| refuse_hash_order(&field.ty))?;
    let name = chosen_name(options)?.unwrap_or_else(|| snake_case(&ident.unraw().to_string()));

    let idents: Vec<_> = fields.iter().filter_map(|field| field.ident.as_ref()).collect();
    let names: Vec<_> = idents.iter().map(|ident| ident.unraw().to_string()).collect();
    let wrapped = fields.iter().zip(&names).map(|(field, name)| {
        let syn::Field { attrs, vis, ident, ty, .. } = field;
        quote_spanned! {ty.span()=>
            #(#attrs)*
            #vis #ident: ::epochwright::glue::Field<#ty, { ::epochwright::glue::field_id(#name) }>
        }
    });
    let collision_checks = idents.iter().zip(&names).map(|(ident, name)| {
        let message =
            format!("`{name}` is stored under the same hash as another field; rename one");
        quote_spanned! {ident.span()=>
            const _: () = assert!(!::epochwright::glue::collides(#name, &[#(#names),*]), #message);
        }
    });

    Ok(quote! {
        #(#attrs)*
        #vis struct #ident {
            #(#wrapped,)*
            __context: ::epochwright::glue::Context,
        }

        #(#collision_checks)*

        impl ::epochwright::Entity for #ident {
            const NAME: &'static str = #name;
            const FIELDS_FINGERPRINT: u64 = #fingerprint;

            fn unread() -> Self {
                Self {
                    #(#idents: ::epochwright::glue::Field::unread(&#names),)*
                    __context: ::core::default::Default::default(),
                }
            }

            fn context(&self) -> &::epochwright::glue::Context {
                &self.__context
            }

            fn save_fields(&self) {
                #(::epochwright::glue::Field::save(&self.#idents);)*
            }

            fn expire_fields(&self) {
                #(::epochwright::glue::Field::expire(&self.#idents);)*
            }
        }
    })
}

fn chosen_name(options: TokenStream) -> syn::Result<Option<String>> {
    let mut name = None;
    let parser = syn::meta::parser(|option| {
        if !option.path.is_ident("name") {
            return Err(option.error("the only option is `name = \"...\"`"));
        }
        let chosen: LitStr = option.value()?.parse()?;
        if chosen.value().is_empty() {
            return Err(Error::new(chosen.span(), "an entity type's name cannot be empty"));
        }
        name = Some(chosen.value());
        Ok(())
    });
    parser.parse2(options)?;
    Ok(name)
}

fn snake_case(name: &str) -> String {
    let mut snake = String::new();
    let mut inside_word = false;
    for letter in name.chars() {
        if letter.is_uppercase() && inside_word {
            snake.push('_');
        }
        inside_word = letter.is_lowercase() || letter.is_numeric();
        snake.extend(letter.to_lowercase());
    }
    snake
}
