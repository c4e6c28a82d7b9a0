//! The declaration that `#[value]` gives a type. `stored/value.rs` in the main crate has its parts.
//!
//! Serde's own parser reads the attributes, so the declaration has the names that serde uses. An attribute
//! whose meaning a declaration cannot hold is refused, and so is any that serde may gain.

use proc_macro2::{Ident, Span, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use serde_derive_internals::attr::{Default, TagType};
use serde_derive_internals::{Ctxt, Derive, ast};
use syn::spanned::Spanned;
use syn::visit_mut::VisitMut;
use syn::{DeriveInput, parse_quote};

use crate::signature::{declared_or_not, is_same};
use crate::value::mentions;

const UNDERSTOOD: &str = "alias borrow bound content crate default deny_unknown_fields expecting \
    flatten from into other rename rename_all rename_all_fields skip skip_deserializing \
    skip_serializing skip_serializing_if tag transparent try_from untagged";

pub(crate) fn expand(tokens: TokenStream) -> syn::Result<TokenStream> {
    let mut item: DeriveInput = syn::parse2(tokens.clone())?;
    let mut refusal = Refusal(Ok(()));
    refusal.visit_derive_input_mut(&mut item);
    refusal.0?;
    let (errors, private) = (Ctxt::new(), Ident::new("private", Span::call_site()));
    let parsed = serde_syn::parse2(tokens).ok();
    let serde = parsed
        .as_ref()
        .and_then(|it| ast::Container::from_ast(&errors, it, Derive::Deserialize, &private));
    // Serde's own macro reports the errors.
    let Some(serde) = errors.check().ok().and(serde) else { return Ok(TokenStream::new()) };

    let source = serde.attrs.type_from().or(serde.attrs.type_try_from());
    let kind = match source.or(serde.attrs.type_into()) {
        Some(_) => conversion(&serde),
        None => own_kind(&serde),
    };
    let comparison = comparison(&serde, source.is_some());
    let hides_all = source.or(serde.attrs.type_into()).map(|_| quote!(_ if !__ALL => true,));

    let types = Vec::from_iter(serde.data.all_fields().map(|it| it.ty).chain(source));
    let is_stored = |name: &Ident| {
        types.iter().any(|ty| mentions(ty, &name.to_string()) && !mentions(ty, "PhantomData"))
    };
    let parameters = item.generics.type_params().map(|it| it.ident.clone());
    let parameters = Vec::from_iter(parameters.filter(is_stored));
    let comparable = source.map(|_| quote!(+ ::core::cmp::PartialEq));
    let defaults = default_bounds(&serde);
    let bounds: syn::WhereClause = parse_quote! {
        where #(#parameters: ::epochwright::Value #comparable,)* #defaults
            Self: ::epochwright::glue::serde::Serialize + ::epochwright::glue::serde::de::DeserializeOwned + 'static
    };
    item.generics.make_where_clause().predicates.extend(bounds.predicates);
    let (ident, (parameters, arguments, bounds)) = (&item.ident, item.generics.split_for_impl());
    let defined = item.generics.params.is_empty().then(
        || quote! {
            #[allow(deprecated)]
            impl ::epochwright::glue::event::Defined for #ident {
                fn proof() -> ::epochwright::glue::event::Proof {
                    static __PROOF: ::std::sync::OnceLock<::epochwright::glue::event::Proof> = ::std::sync::OnceLock::new();
                    *__PROOF.get_or_init(|| ::epochwright::glue::event::Proof::of(__value::Type::of::<Self>()))
                }
            }
        }
    );
    Ok(quote! {
        const _: () = {
            use ::epochwright::glue::value as __value;

            #defined

            #[automatically_derived]
            #[allow(deprecated, unreachable_patterns)]
            impl #parameters ::epochwright::Value for #ident #arguments #bounds {
                fn kind() -> __value::Kind {
                    #kind
                }

                #[inline]
                fn is_like<const __ALL: bool>(&self, __other: &Self) -> bool {
                    match (self, __other) {
                        #hides_all
                        #comparison
                        _ => false,
                    }
                }
            }
        };
    })
}

struct Refusal(syn::Result<()>);

impl VisitMut for Refusal {
    fn visit_meta_list_mut(&mut self, list: &mut syn::MetaList) {
        let tokens = Vec::from_iter(list.tokens.clone());
        let options = tokens.split(|it| matches!(it, TokenTree::Punct(it) if it.as_char() == ','));
        let mut names = options.filter_map(<[_]>::first).filter(|_| list.path.is_ident("serde"));
        let is_understood =
            |name: &TokenTree| UNDERSTOOD.split(' ').any(|it| name.to_string() == it);
        if let Some(name) = names.find(|name| !is_understood(name)) {
            let message = format!(
                "`#[value]` cannot tell what `#[serde({name})]` stores, so an upgrade could misread \
                 it. Give that part a `#[value]` type of its own which names its stored form, as with \
                 `#[serde(into = \"String\", try_from = \"String\")]`. Or derive serde's traits without \
                 `#[value]`, and wrap the type in `epochwright::Opaque` where it is stored"
            );
            self.0 = Err(syn::Error::new(name.span(), message));
        }
    }
}

fn declared(ty: &impl ToTokens) -> TokenStream {
    quote_spanned!(ty.span()=> ::epochwright::glue::value::Type::of::<#ty>())
}

fn conversion(serde: &ast::Container) -> TokenStream {
    let (attrs, can_fail) = (&serde.attrs, serde.attrs.type_try_from().is_some());
    let source = attrs.type_from().or(attrs.type_try_from()).map(declared);
    let source = source.map_or_else(|| own_kind(serde), |it| quote!(__value::Kind::Pointer(#it)));
    let variants = match &serde.data {
        ast::Data::Enum(variants) if attrs.type_into().is_some() => &variants[..],
        _ => &[],
    };
    let variants = variants.iter().map(|ast::Variant { ident, fields, .. }| {
        let code = code_name(ident);
        let sample = sample(fields.is_empty().then(|| quote!(Self::#ident {})), &quote!(Self));
        quote!((#code, #sample))
    });
    let code = crate::code_hash::of(&serde.ident);
    let parts = serde.data.all_fields().map(|it| declared_or_not(it.ty));
    quote!(__value::Kind::Converted(__value::Conversion {
        source: ::std::boxed::Box::new(#source),
        can_fail: #can_fail,
        code: #code,
        variants: ::std::vec![#(#variants),*],
        parts: ::std::vec![#(#parts),*],
    }))
}

fn own_kind(serde: &ast::Container) -> TokenStream {
    let variants = match &serde.data {
        ast::Data::Enum(variants) => variants,
        ast::Data::Struct(style, fields) => {
            let body = body(serde, *style, fields);
            return quote!(__value::Kind::Struct(#body));
        }
    };
    let variants = variants.iter().map(|ast::Variant { ident, attrs, style, fields, .. }| {
        let tagging = match serde.attrs.tag() {
            _ if attrs.untagged() => quote!(Untagged),
            TagType::None => quote!(Untagged),
            TagType::External => quote!(External),
            TagType::Internal { tag } => quote!(Internal { tag: #tag }),
            TagType::Adjacent { tag, content } => quote!(Adjacent { tag: #tag, content: #content }),
        };
        let read = [attrs.name().deserialize_name()].into_iter().chain(attrs.aliases());
        let read = read.filter(|_| !attrs.skip_deserializing()).map(|it| &it.value[..]);
        let names = names(ident, &attrs.name().serialize_name().value, read.collect());
        let body = body(serde, *style, fields);
        quote!(__value::Variant { names: #names, tagging: __value::Tagging::#tagging, body: #body })
    });
    quote!(__value::Kind::Enum(::std::vec![#(#variants),*]))
}

fn body(serde: &ast::Container, style: ast::Style, fields: &[ast::Field]) -> TokenStream {
    let style = match style {
        _ if serde.attrs.transparent() => quote!(Transparent),
        ast::Style::Struct => quote!(Named),
        ast::Style::Tuple => quote!(Tuple),
        ast::Style::Newtype => quote!(Newtype),
        ast::Style::Unit => quote!(Unit),
    };
    let members = fields.iter().map(|field| member(serde, field));
    let denies_unknown = serde.attrs.deny_unknown_fields();
    let has_tag = matches!(serde.attrs.tag(), TagType::Internal { .. });
    quote!(__value::Body {
        style: __value::Style::#style,
        members: ::std::vec![#(#members),*],
        denies_unknown: #denies_unknown,
        has_tag: #has_tag,
    })
}

fn member(
    serde: &ast::Container,
    ast::Field { member, attrs, ty, .. }: &ast::Field,
) -> TokenStream {
    let is_left_out = serde.attrs.transparent() && !attrs.transparent();
    let presence = if attrs.skip_deserializing() || is_left_out {
        quote!(Never)
    } else if attrs.flatten() {
        quote!(Flattened)
    } else if attrs.skip_serializing() || attrs.skip_serializing_if().is_some() {
        quote!(Sometimes)
    } else {
        quote!(Always)
    };
    let default = match (attrs.default(), serde.attrs.default()) {
        (Default::Path(path), _) => Some(quote!(#path())),
        (Default::Default, _) => Some(quote!(::core::default::Default::default())),
        (_, Default::Path(path)) => Some(quote!({ let __all: Self = #path(); __all }.#member)),
        (_, Default::Default) => {
            Some(quote!(<Self as ::core::default::Default>::default().#member))
        }
        (Default::None, Default::None) => None,
    };
    let read = [attrs.name().deserialize_name()].into_iter().chain(attrs.aliases());
    let read = read.map(|it| &it.value[..]).collect();
    let names = names(member, &attrs.name().serialize_name().value, read);
    let (default, ty) = (sample(default, ty), declared(ty));
    quote!(__value::Member { names: #names, ty: #ty, presence: __value::Presence::#presence, default: #default })
}

/// What the defaults of a generic type need. Serde asks for the same.
fn default_bounds(serde: &ast::Container) -> TokenStream {
    let has_default = |it: &&ast::Field| matches!(it.attrs.default(), Default::Default);
    let types = serde.data.all_fields().filter(has_default).map(|it| it.ty.to_token_stream());
    let types =
        types.chain(matches!(serde.attrs.default(), Default::Default).then(|| quote!(Self)));
    quote!(#(#types: ::core::default::Default,)*)
}

fn sample(value: Option<TokenStream>, ty: &impl ToTokens) -> TokenStream {
    match value {
        Some(value) => quote!(::core::option::Option::Some(|| __value::Sample::of::<#ty>(&#value))),
        None => quote!(::core::option::Option::None),
    }
}

fn code_name(name: &impl ToTokens) -> String {
    name.to_token_stream().to_string().trim_start_matches("r#").into()
}

/// Serde's aliases have the first of the names that are `read` once more.
fn names(code: &impl ToTokens, written: &str, read: Vec<&str>) -> TokenStream {
    let code = code_name(code);
    let read = read.iter().take(1).chain(read.iter().filter(|it| **it != read[0]));
    quote!(__value::Names { code: #code, written: #written, read: ::std::vec![#(#read),*] })
}

/// The arms of a match on two values. The members of a type that `is_converted` may be undeclared.
fn comparison(serde: &ast::Container, is_converted: bool) -> TokenStream {
    let arm = |path: TokenStream, fields: &[ast::Field]| {
        let members = Vec::from_iter(fields.iter().map(|it| &it.member));
        let [a, b] = ["a", "b"]
            .map(|side| Vec::from_iter((0..fields.len()).map(|at| format_ident!("__{side}{at}"))));
        let all = quote!(__ALL);
        let compare = fields.iter().map(|ast::Field { ty, .. }| match is_converted {
            true => is_same(ty),
            false => quote_spanned!(ty.span()=> <#ty as ::epochwright::Value>::is_like::<#all>),
        });
        let is_hidden = fields.iter().zip(&a).map(|(ast::Field { attrs, .. }, a)| {
            let is_left_out = serde.attrs.transparent() && !attrs.transparent();
            match attrs.skip_serializing_if() {
                _ if is_left_out || attrs.skip_serializing() || attrs.skip_deserializing() => {
                    quote!(!#all ||)
                }
                Some(is_skipped) => quote!(!#all && #is_skipped(#a) ||),
                None => quote!(),
            }
        });
        quote!((#path { #(#members: #a),* }, #path { #(#members: #b),* }) => true #(&& (#is_hidden (#compare)(#a, #b)))*,)
    };
    match &serde.data {
        ast::Data::Struct(_, fields) => arm(quote!(Self), fields),
        ast::Data::Enum(variants) => variants
            .iter()
            .map(|ast::Variant { ident, fields, .. }| arm(quote!(Self::#ident), fields))
            .collect(),
    }
}
