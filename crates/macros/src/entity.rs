//! `#[entity]`: wraps each field of a struct so that it is loaded and saved on its own.

use proc_macro2::{Ident, TokenStream};
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Error, Fields, ItemStruct};

use crate::index::Index;
use crate::options::{EntityOptions, FieldOptions, storage};
use crate::signature::last_segment;

pub(crate) fn expand(options: TokenStream, item: TokenStream) -> syn::Result<TokenStream> {
    let ItemStruct { attrs, vis, ident, generics, fields, .. } = syn::parse2(item)?;
    if !generics.params.is_empty() {
        let message = "an entity type cannot be generic: clients call it by one name";
        return Err(Error::new_spanned(generics, message));
    }
    if let Fields::Unnamed(_) = fields {
        return Err(Error::new_spanned(fields, "give each field a name: it is stored under it"));
    }
    let EntityOptions { name, stored_as, dropped, place_by_prefix, mut indexes } =
        EntityOptions::parse(options)?;
    let place_by_prefix = place_by_prefix.into_iter();
    let name = name.unwrap_or_else(|| snake_case(&ident.unraw().to_string()));
    let (stored, claim) = storage(&name, stored_as.as_deref(), &[]);

    let fields = fields.into_iter().map(|field| Field::new(field, &dropped));
    let fields = fields.collect::<syn::Result<Vec<_>>>()?;
    let unique = fields.iter().filter(|field| field.is_unique);
    indexes.extend(unique.flat_map(|field| &field.declared.ident).map(Index::of_field));
    let declared = Vec::from_iter(fields.iter().map(|field| &field.declared));
    let index_types = indexes.iter().map(|index| index.declaration(&name, &declared));
    let index_types = index_types.collect::<syn::Result<Vec<_>>>()?;
    let index_constants = indexes.iter().map(Index::constant);
    let indexed = Vec::from_iter(indexes.iter().flat_map(|index| &index.fields).map(Some));
    let indexed = fields.iter().filter(|field| indexed.contains(&field.declared.ident.as_ref()));
    let conversions = indexed.map(|Field { layout_name, ids, .. }| {
        let id = ids.last();
        quote!(Self::#layout_name.convert(const { #id }, id, value))
    });
    let idents = Vec::from_iter(fields.iter().map(|field| &field.declared.ident));
    let layouts = Vec::from_iter(fields.iter().map(|field| &field.layout_name));
    let wrappers = Vec::from_iter(fields.iter().map(|field| &field.wrapper));
    let field_checks = fields.iter().map(|field| &field.field_check);
    let entry_checks = fields.iter().map(|field| &field.entry_check);
    let exports = fields.iter().map(|field| &field.export);
    let field_types =
        fields.iter().map(|Field { name, field_type, .. }| quote!((#name, #field_type)));
    let definitions = fields.iter().map(|field| &field.layout);
    let all_ids = Vec::from_iter(fields.iter().flat_map(|field| &field.ids));
    let shapes = fields.iter().flat_map(|field| &field.shapes);
    let wrapped = fields.iter().map(|Field { declared, wrapper, .. }| {
        let syn::Field { attrs, vis, ident, ty, .. } = declared;
        quote_spanned! {ty.span()=>
            #(#attrs)*
            #vis #ident: #wrapper
        }
    });
    let collision_checks = fields.iter().map(|Field { declared, name, ids, .. }| {
        let message = format!(
            "`{name}` is stored under the same name or hash as another field; give the newer one \
             another name, or another `stored_as`"
        );
        let all_ids = quote!(&[#(#all_ids),*]);
        quote_spanned! {declared.ident.span()=>
            #(const _: () = assert!(!::epochwright::glue::collides(#ids, #all_ids), #message);)*
        }
    });

    Ok(quote! {
        #(#attrs)*
        #vis struct #ident {
            #(#wrapped,)*
            __context: ::epochwright::glue::Context,
        }

        #(#collision_checks)*

        #[allow(non_upper_case_globals)]
        impl #ident {
            #(#definitions)*
            #(#index_constants)*
        }

        impl ::epochwright::Entity for #ident {
            const NAME: &'static str = #name;
            #(const PLACE_BY_PREFIX: ::core::option::Option<u8> = ::core::option::Option::Some(#place_by_prefix);)*

            fn schema() -> ::epochwright::glue::TypeSchema {
                ::epochwright::glue::TypeSchema {
                    name: #name.into(),
                    stored: #stored.into(),
                    claim: #claim,
                    parts: ::std::vec![
                        #(Self::#layouts.schema(),)*
                        #(::epochwright::glue::FieldSchema::dropped(#dropped),)*
                    ],
                }
            }

            fn shapes() -> ::std::vec::Vec<(::epochwright::glue::FieldId, ::std::string::String)> {
                ::std::vec![#((#all_ids, #shapes)),*]
            }

            fn field_types() -> ::std::vec::Vec<(&'static str, ::epochwright::glue::FieldType)> {
                ::std::vec![#(#field_types),*]
            }

            #[allow(unused_variables)]
            fn check_field(id: ::epochwright::glue::FieldId, value: &[u8]) -> ::core::result::Result<(), ::std::string::String> {
                #(#field_checks?;)*
                ::core::result::Result::Ok(())
            }

            #[allow(unused_variables)]
            fn check_entry(id: ::epochwright::glue::FieldId, key: &[u8], value: &[u8]) -> ::core::result::Result<(), ::std::string::String> {
                #(#entry_checks?;)*
                ::core::result::Result::Ok(())
            }

            #[allow(unused_variables)]
            fn export_fields(stored: &::epochwright::glue::StoredEntity, out: &mut ::epochwright::glue::FieldWriter) -> ::core::result::Result<(), ::std::string::String> {
                #(#exports?;)*
                ::core::result::Result::Ok(())
            }

            fn indexes() -> ::std::vec::Vec<::epochwright::glue::IndexType> {
                ::std::vec![#(#index_types),*]
            }

            #[allow(unused_variables)]
            fn convert_field(id: ::epochwright::glue::FieldId, value: &[u8]) -> ::core::option::Option<::core::result::Result<::std::vec::Vec<u8>, ::std::string::String>> {
                ::core::option::Option::None #(.or_else(|| #conversions))*
            }

            fn unread() -> Self {
                Self {
                    #(#idents: <#wrappers>::unread(Self::#layouts),)*
                    __context: ::core::default::Default::default(),
                }
            }

            fn context(&self) -> &::epochwright::glue::Context {
                &self.__context
            }

            fn save_fields(&self) {
                #(<#wrappers>::save(&self.#idents);)*
            }

            fn expire_fields(&self) {
                #(<#wrappers>::expire(&self.#idents);)*
            }
        }
    })
}

struct Field {
    declared: syn::Field,
    name: String,
    is_unique: bool,
    /// The `FieldId` of each type that it has had, oldest first.
    ids: Vec<TokenStream>,
    /// The shape of each of those types.
    shapes: Vec<TokenStream>,
    /// A constant `Layout`, and its definition.
    layout_name: Ident,
    layout: TokenStream,
    /// The type that takes its place in the struct.
    wrapper: TokenStream,
    /// Its parts of `Entity::check_field` and `Entity::check_entry`.
    field_check: TokenStream,
    entry_check: TokenStream,
    /// Its part of `Entity::export_fields`.
    export: TokenStream,
    field_type: TokenStream,
}

impl Field {
    fn new(mut declared: syn::Field, dropped: &[String]) -> syn::Result<Self> {
        let FieldOptions { stored_as, convert, is_unique } = FieldOptions::take(&mut declared)?;
        let name = declared.ident.as_ref().expect("it is named").unraw().to_string();
        let (stored, claim) = storage(&name, stored_as.as_deref(), dropped);
        let last_segments = convert.iter().filter_map(|path| path.segments.last());
        let conversions = Vec::from_iter(last_segments.map(|last| last.ident.unraw().to_string()));
        let ids = Vec::from_iter((0..=convert.len()).map(|count| {
            let applied = &conversions[..count];
            quote!(::epochwright::glue::FieldId::named(#stored)#(.converted(#applied))*)
        }));
        let earlier = (0..convert.len()).rev().map(|first| {
            let (id, first, later) = (&ids[first], &convert[first], &convert[first + 1..]);
            quote!((#id, |__bytes, __parts| ::epochwright::glue::decode_whole(__bytes, __parts).map(#first)#(.map(#later))*))
        });
        let (ty, layout_name) = (&declared.ty, format_ident!("__layout_{name}"));
        let is_map = last_segment(ty).is_some_and(|segment| segment.ident == "SortedMap");
        let (value_type, wrapper, field_check, entry_check, export);
        if is_map {
            // Its entries stay under its first ID. Each says which conversions it has been through.
            let (id, parts) = (&ids[0], quote!(<#ty as ::epochwright::glue::MapType>));
            value_type = quote!(#parts::Value);
            wrapper = quote_spanned!(ty.span()=> ::epochwright::glue::MapField<#ty, { #id.0 }>);
            field_check = quote!(<#wrapper>::check_field(Self::#layout_name, id));
            entry_check = quote!(<#wrapper>::check_entry(Self::#layout_name, id, key, value));
            export = quote!(<#wrapper>::export(Self::#layout_name, stored, out));
        } else {
            let id = ids.last();
            value_type = quote!(#ty);
            wrapper = quote_spanned!(ty.span()=> ::epochwright::glue::Field<#ty, { #id.0 }>);
            field_check = quote!(Self::#layout_name.check(const { #id }, id, value));
            entry_check = quote!(Self::#layout_name.check_not_entry(id));
            export = quote!(Self::#layout_name.export(const { #id }, stored, out));
        }
        let earlier_shapes = (0..convert.len()).map(|at| {
            let (first, later) = (&convert[at], &convert[at + 1..]);
            let code = crate::code_hash::of(first);
            // Only its result may say which type a generic conversion takes.
            quote!({
                let __first = #first;
                let _: ::core::option::Option<#value_type> = ::core::option::Option::None.map(__first)#(.map(#later))*;
                let __type = ::epochwright::glue::value::Type::of_parameter(&__first);
                ::epochwright::glue::shape(__type, ::core::option::Option::Some(#code))
            })
        });
        let current =
            quote_spanned!(ty.span()=> ::epochwright::glue::value::Type::of::<#value_type>());
        let shapes = earlier_shapes
            .chain([quote!(::epochwright::glue::shape(#current, ::core::option::Option::None))])
            .collect();
        let field_type = match is_map {
            true => quote!(::epochwright::glue::FieldType::Json),
            false => quote!(::epochwright::glue::field_type(#current)),
        };
        let layout = quote! {
            const #layout_name: &'static ::epochwright::glue::Layout<#value_type> = &::epochwright::glue::Layout {
                name: #name,
                stored: #stored,
                claim: #claim,
                conversions: &[#(#conversions),*],
                earlier: &[#(#earlier),*],
                proof: {
                    static __PROOF: ::std::sync::LazyLock<::epochwright::glue::Proof> =
                        ::std::sync::LazyLock::new(|| ::epochwright::glue::Proof::of(#current));
                    &__PROOF
                },
            };
        };
        Ok(Self {
            declared,
            name,
            is_unique,
            ids,
            shapes,
            layout_name,
            layout,
            wrapper,
            field_check,
            entry_check,
            export,
            field_type,
        })
    }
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
