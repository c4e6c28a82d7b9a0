//! The indexes that `#[entity]` declares, and the enums that they can hold.

use proc_macro2::{Ident, TokenStream};
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Data, DeriveInput, Error, Field, Fields};

use crate::value::has_option;

/// As `limits::INDEXED_FIELDS`, which the engine checks again.
const MAX_FIELDS: usize = 4;

pub(crate) struct Index {
    pub(crate) name: Ident,
    pub(crate) is_unique: bool,
    pub(crate) fields: Vec<Ident>,
}

impl Index {
    /// The index of a `#[field(unique)]`.
    pub(crate) fn of_field(field: &Ident) -> Self {
        Self { name: format_ident!("by_{}", field), is_unique: true, fields: vec![field.clone()] }
    }

    pub(crate) fn constant(&self) -> TokenStream {
        let name = self.name.unraw().to_string();
        let constant = Ident::new(&name.to_uppercase(), self.name.span());
        let doc = format!("The index `{name}`.");
        quote! {
            #[doc = #doc]
            #[allow(dead_code)]
            pub const #constant: ::epochwright::Index<Self> = ::epochwright::Index::named(#name);
        }
    }

    /// Its `IndexType`.
    pub(crate) fn declaration(&self, entity: &str, all: &[&Field]) -> syn::Result<TokenStream> {
        let (name, is_unique) = (self.name.unraw().to_string(), self.is_unique);
        let least = usize::from(is_unique);
        if !(least..=MAX_FIELDS).contains(&self.fields.len()) {
            return Err(Error::new(
                self.name.span(),
                format!("give this index {least} to {MAX_FIELDS} fields"),
            ));
        }
        let fields = self.fields.iter().map(|wanted| {
            let found = all.iter().find(|field| field.ident.as_ref() == Some(wanted));
            let Field { ty, .. } =
                found.ok_or_else(|| Error::new(wanted.span(), "the struct has no such field"))?;
            let name = wanted.unraw().to_string();
            Ok(quote_spanned!(ty.span()=> ::epochwright::index::indexed_field::<#ty>(#name)))
        });
        let fields = fields.collect::<syn::Result<Vec<_>>>()?;
        Ok(quote!(::epochwright::glue::IndexType {
            entity: #entity.into(),
            name: #name.into(),
            is_unique: #is_unique,
            fields: ::std::vec![#(#fields),*],
        }))
    }
}

/// Makes a `#[value]` indexable, if it is an enum that is stored as the name of its variant.
pub(crate) fn indexable(
    DeriveInput { attrs, ident, generics, data, .. }: &DeriveInput,
) -> Option<TokenStream> {
    let Data::Enum(data) = data else { return None };
    let attributes =
        Vec::from_iter(attrs.iter().chain(data.variants.iter().flat_map(|it| &it.attrs)));
    let has_any = |options: &[&str]| {
        options.iter().any(|option| attributes.iter().any(|it| has_option(it, "serde", option)))
    };
    let kind = if has_any(&["alias", "other"]) { quote!(Alias) } else { quote!(Text) };
    let is_name = data.variants.iter().all(|it| matches!(it.fields, Fields::Unit))
        && generics.params.is_empty()
        && !has_any(&["tag", "untagged", "into"]);
    is_name.then(|| {
        quote! {
            impl ::epochwright::index::Indexable for #ident {
                const KIND: ::epochwright::glue::ValueKind = ::epochwright::glue::ValueKind::#kind;
            }
        }
    })
}
