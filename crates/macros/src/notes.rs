//! What `#[value]` tells an upgrade about each member and variant, beyond their JSON Schema: the name in
//! the code, every stored name that it reads, its place, its default, and the outline of its type.

use proc_macro2::{Span, TokenStream};
use quote::{ToTokens, quote};
use serde_derive_internals::attr::{Default, TagType};
use serde_derive_internals::{Ctxt, Derive, ast};
use syn::ext::IdentExt;
use syn::{Attribute, Data, DeriveInput, Fields, parse_quote};

use crate::outline::{outline, outline_of_type};
use crate::value::has_option;

/// Adds the notes to `item`, and returns its implementation of `Outlined`.
pub(crate) fn add(item: &mut DeriveInput) -> TokenStream {
    let (errors, private) = (Ctxt::new(), proc_macro2::Ident::new("private", Span::call_site()));
    let parsed = serde_syn::parse2(item.to_token_stream()).ok();
    let serde = parsed
        .as_ref()
        .and_then(|it| ast::Container::from_ast(&errors, it, Derive::Deserialize, &private));
    // Serde's own macro reports the errors.
    let serde = errors.check().ok().and(serde);
    let hides_parts = serde.as_ref().map(|serde| hides_parts(item, serde));
    let inner = serde.and_then(|serde| add_to_parts(item, &serde));
    let mut schema =
        inner.unwrap_or_else(|| quote!(__generator.subschema_for::<Self>().to_value()));
    let is_generic = !item.generics.params.is_empty();
    let glue = quote!(::epochwright::glue::outline);
    let observe = quote!(|__schema| #glue::WithObservation::observed(
        &::epochwright::glue::Probe::<Self>::NEW,
        __schema,
        |__value| ::std::format!("{__value:?}"),
    ));
    if hides_variants(item) {
        schema = quote!({
            let __observe = #observe;
            __observe(#schema)
        });
    } else if let Some(conditions) = hides_parts.filter(|it| !it.is_empty() && !is_generic) {
        schema = quote!({
            #[allow(unused_imports)]
            use #glue::{WithOutline as _, WithoutOutline as _};
            let (__schema, __observe) = (#schema, #observe);
            match [#(#conditions),*].contains(&true) {
                true => #glue::supplement(__observe(__schema)),
                false => __schema,
            }
        });
    }

    let (ident, mut generics) = (&item.ident, item.generics.clone());
    let bound = parse_quote!(Self: ::epochwright::glue::schemars::JsonSchema);
    generics.make_where_clause().predicates.push(bound);
    let (parameters, arguments, bounds) = generics.split_for_impl();
    quote! {
        #[automatically_derived]
        #[allow(deprecated)]
        impl #parameters ::epochwright::glue::outline::Outlined for #ident #arguments #bounds {
            const IS_GENERIC: bool = #is_generic;

            fn outline(__generator: &mut ::epochwright::glue::schemars::SchemaGenerator) -> ::epochwright::glue::JsonValue {
                ::epochwright::glue::outline::named::<Self>(#schema)
            }
        }
    }
}

/// An enum that is stored as another type shows only the variants that have no content.
fn hides_variants(item: &DeriveInput) -> bool {
    let Data::Enum(data) = &item.data else { return false };
    item.generics.params.is_empty()
        && item.attrs.iter().any(|it| has_option(it, "serde", "into"))
        && data.variants.iter().any(|it| !matches!(it.fields, Fields::Unit))
}

/// The conditions under which the type has a part that takes no note, so that it must be observed.
fn hides_parts(item: &DeriveInput, serde: &ast::Container) -> Vec<TokenStream> {
    let is_plain =
        |ty: &dyn ToTokens| quote!(!(&::epochwright::glue::Probe::<#ty>::NEW).is_outlined());
    let (mut conditions, attributes) = (Vec::new(), &serde.attrs);
    if let Some(stored) = attributes.type_from().or(attributes.type_try_from()) {
        return vec![is_plain(stored)];
    }
    let mut add = |fields: &Fields, serde: &[ast::Field], holds_tag: bool| {
        for (field, serde) in fields.iter().zip(serde).filter(|it| !is_conditional(&it.0.attrs)) {
            if has_own_encoding(serde) {
                conditions.push(quote!(true));
            } else if holds_tag || serde.attrs.flatten() {
                conditions.push(is_plain(&field.ty));
            }
        }
    };
    match (&item.data, &serde.data) {
        (Data::Struct(data), ast::Data::Struct(_, fields)) => add(&data.fields, fields, false),
        (Data::Enum(data), ast::Data::Enum(variants)) => {
            let has_tag = matches!(attributes.tag(), TagType::Internal { .. });
            let all = data.variants.iter().zip(variants);
            for (variant, serde) in all.filter(|it| !is_conditional(&it.0.attrs)) {
                add(
                    &variant.fields,
                    &serde.fields,
                    has_tag && matches!(serde.style, ast::Style::Newtype),
                );
            }
        }
        _ => {}
    }
    conditions
}

fn is_conditional(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|it| it.path().is_ident("cfg"))
}

/// Returns the outline of the type's one member, if the type has no schema of its own to put notes on.
fn add_to_parts(item: &mut DeriveInput, serde: &ast::Container) -> Option<TokenStream> {
    let attributes = &serde.attrs;
    let is_converted = attributes.type_from().or(attributes.type_try_from()).is_some();
    if is_converted || has_other_schema(&item.attrs) {
        return None;
    }
    // A default may need bounds that the schema's implementation lacks.
    let has_defaults = item.generics.params.is_empty();
    match (&mut item.data, &serde.data) {
        (Data::Struct(data), ast::Data::Struct(_, fields)) if attributes.transparent() => {
            let (field, serde) =
                data.fields.iter().zip(fields).find(|it| it.1.attrs.transparent())?;
            let is_prose = |it: &Attribute| it.path().is_ident("doc");
            if is_custom(field, serde) {
                return None;
            } else if !item.attrs.iter().chain(&field.attrs).any(is_prose) {
                return Some(outline(&field.ty));
            }
            add_to_members(&mut data.fields, fields, None);
        }
        (Data::Struct(data), ast::Data::Struct(_, fields)) => {
            add_to_members(&mut data.fields, fields, has_defaults.then_some(attributes.default()));
        }
        (Data::Enum(data), ast::Data::Enum(variants)) => {
            let key = match attributes.tag() {
                TagType::Internal { tag } | TagType::Adjacent { tag, .. } => quote!(#tag),
                _ => quote!(null),
            };
            let mut tags = Vec::new();
            for (variant, serde) in data.variants.iter_mut().zip(variants) {
                let is_tagged =
                    !serde.attrs.untagged() && !matches!(attributes.tag(), TagType::None);
                if is_tagged && !serde.attrs.skip_deserializing() {
                    let code = variant.ident.unraw().to_string();
                    let names = serde.attrs.aliases().iter().map(|it| &it.value);
                    tags.push(quote!({"code": #code, "names": [#(#names),*], "key": #key}));
                }
                // Such a variant's tag is a part of its member's schema, which must therefore stay.
                let holds_tag = matches!(attributes.tag(), TagType::Internal { .. })
                    && matches!(serde.style, ast::Style::Newtype);
                if !(is_tagged && holds_tag) {
                    let defaults = has_defaults.then_some(&Default::None);
                    add_to_members(&mut variant.fields, &serde.fields, defaults);
                }
            }
            item.attrs.push(note(&quote!("tags": [#(#tags),*])));
        }
        _ => {}
    }
    None
}

/// `whole` is the default of the record, unless defaults are to be left out.
fn add_to_members(fields: &mut Fields, serde: &[ast::Field], whole: Option<&Default>) {
    let default = |field, serde| whole.and_then(|whole| default_of(field, serde, whole));
    let is_unstored = |serde: &ast::Field| serde.attrs.skip_deserializing();
    let unstored = fields
        .iter()
        .zip(serde)
        .filter(|(field, serde)| is_unstored(serde) && !is_conditional(&field.attrs));
    // These have no schema, so the first member that has one takes their note.
    let mut unstored = Vec::from_iter(unstored.filter_map(|(field, serde)| {
        let (code, default) = (field.ident.as_ref()?.unraw().to_string(), default(field, serde)?);
        Some(quote!([#code, #default]))
    }));
    let defaults = Vec::from_iter(fields.iter().zip(serde).map(|(it, serde)| default(it, serde)));
    for (place, (field, serde)) in fields.iter_mut().zip(serde).enumerate() {
        if is_unstored(serde) || serde.attrs.flatten() {
            continue;
        }
        let mut parts = quote!("place": #place, "unstored": [#(#unstored),*],);
        unstored.clear();
        if let Some(code) = field.ident.as_ref().map(|it| it.unraw().to_string()) {
            let names = serde.attrs.aliases().iter().map(|it| &it.value);
            parts.extend(quote!("code": #code, "names": [#(#names),*],));
        }
        if !is_custom(field, serde) {
            let (outline, default) = (outline(&field.ty), defaults[place].iter());
            parts.extend(quote!("outline": #outline, #("default": #default,)*));
        } else if !has_own_encoding(serde) {
            let outline = outline_of_type(&field.ty);
            parts.extend(quote!("observed": (#outline.get("x-observed").cloned()),));
        }
        field.attrs.push(note(&parts));
    }
}

fn default_of(field: &syn::Field, serde: &ast::Field, whole: &Default) -> Option<TokenStream> {
    let (ty, member) = (&field.ty, &serde.member);
    let value = match (serde.attrs.default(), whole) {
        (Default::Path(path), _) => quote!(#path()),
        (Default::Default, _) => quote!(::core::default::Default::default()),
        (_, Default::Path(path)) => quote!(::core::clone::Clone::clone(&#path().#member)),
        (_, Default::Default) => {
            quote!(::core::clone::Clone::clone(&<Self as ::core::default::Default>::default().#member))
        }
        _ => return None,
    };
    Some(quote!(({
        #[allow(unused_imports)]
        use ::epochwright::glue::outline::{WithEncoding as _, WithoutEncoding as _};
        (&::epochwright::glue::Probe::<#ty>::NEW).encode_default(|| #value)
    })))
}

/// Whether it is stored in another way than its type says.
fn is_custom(field: &syn::Field, serde: &ast::Field) -> bool {
    has_own_encoding(serde) || has_other_schema(&field.attrs)
}

fn has_own_encoding(serde: &ast::Field) -> bool {
    serde.attrs.serialize_with().or(serde.attrs.deserialize_with()).is_some()
}

fn has_other_schema(attributes: &[Attribute]) -> bool {
    let has = |option| attributes.iter().any(|it| has_option(it, "schemars", option));
    has("with") || has("schema_with")
}

fn note(parts: &TokenStream) -> Attribute {
    parse_quote!(#[schemars(transform = ::epochwright::glue::note!(|__generator| {#parts}))])
}
