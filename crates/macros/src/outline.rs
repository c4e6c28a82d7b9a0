//! The expression that outlines a type for upgrades. See `stored/outline.rs` in the main crate.

use proc_macro2::{TokenStream, TokenTree};
use quote::quote;
use syn::{GenericArgument, PathArguments, Type};

use crate::signature::last_segment;

/// It needs a `__generator` in scope. The standard containers are taken apart here, so that a part
/// without a schema does not hide the parts beside it.
pub(crate) fn outline(ty: &Type) -> TokenStream {
    let glue = quote!(::epochwright::glue::outline);
    let (name, parts) = match ty {
        Type::Group(group) => return outline(&group.elem),
        Type::Paren(inside) => return outline(&inside.elem),
        Type::Reference(reference) => return outline(&reference.elem),
        Type::Slice(slice) => ("Vec".into(), vec![&*slice.elem]),
        Type::Array(array) => {
            let (item, len) = (outline(&array.elem), &array.len);
            return quote!(#glue::array(#item, #len));
        }
        Type::Tuple(tuple) if !tuple.elems.is_empty() => {
            let parts = tuple.elems.iter().map(outline);
            return quote!(#glue::tuple(&[#(#parts),*]));
        }
        _ => (last_segment(ty).map_or(String::new(), |it| it.ident.to_string()), parameters(ty)),
    };
    match (&name[..], &Vec::from_iter(parts.into_iter().map(outline))[..]) {
        ("Box" | "Arc" | "Rc", [inner]) => inner.clone(),
        ("Option", [inner]) => quote!(#glue::option(#inner)),
        ("Vec" | "VecDeque", [item]) => quote!(#glue::list(#item)),
        ("BTreeSet", [item]) => quote!(#glue::set(#item)),
        ("BTreeMap", [key, value]) => quote!(#glue::map(#key, #value)),
        _ => outline_of_type(ty),
    }
}

/// The same without taking it apart.
pub(crate) fn outline_of_type(ty: &Type) -> TokenStream {
    outline_whole(&quote!(::epochwright::glue::Probe::<#ty>::NEW), !borrows(quote!(#ty)))
}

/// The same for a type that is known only by a `Probe` of it. Only an owned one can be observed.
pub(crate) fn outline_whole(probe: &TokenStream, is_owned: bool) -> TokenStream {
    let observed = match is_owned {
        true => quote!(__probe.observed(__schema, |__value| __probe.printed(__value))),
        false => quote!(__schema),
    };
    quote!(({
        #[allow(unused_imports)]
        use ::epochwright::glue::{
            Described as _, Undescribed as _, WithDebug as _, WithoutDebug as _,
            outline::{WithObservation as _, WithOutline as _, WithoutObservation as _, WithoutOutline as _},
        };
        let __probe = &#probe;
        __probe.outline(__generator, |__generator| __probe.schema(__generator), |__schema| #observed)
    }))
}

fn borrows(ty: TokenStream) -> bool {
    ty.into_iter().any(|token| match token {
        TokenTree::Group(group) => borrows(group.stream()),
        TokenTree::Punct(it) => matches!(it.as_char(), '&' | '\''),
        _ => false,
    })
}

pub(crate) fn parameters(ty: &Type) -> Vec<&Type> {
    let Some(PathArguments::AngleBracketed(all)) = last_segment(ty).map(|it| &it.arguments) else {
        return Vec::new();
    };
    let types = all.args.iter().filter_map(|argument| match argument {
        GenericArgument::Type(ty) => Some(ty),
        _ => None,
    });
    types.collect()
}
