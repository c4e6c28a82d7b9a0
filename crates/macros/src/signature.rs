//! Reads what a method's signature promises, and refuses what the runtime cannot keep.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{
    Attribute, Error, Expr, FnArg, GenericArgument, Ident, ImplItemFn, Pat, PatType, PathArguments,
    PathSegment, ReturnType, Token, Type, Visibility, parse_quote,
};

use crate::body::CONTEXT_METHODS;

/// A method that clients or other entities can call.
pub(crate) struct Signature {
    pub(crate) docs: Vec<Attribute>,
    pub(crate) ident: Ident,
    pub(crate) internal: bool,
    pub(crate) read_only: bool,
    /// Those of `#[open_to]`.
    pub(crate) marks: Vec<Expr>,
    /// A variant of the engine's `Priority`.
    pub(crate) priority: Ident,
    pub(crate) parameters: Vec<Parameter>,
    /// What it returns when it does not abort.
    pub(crate) result: Type,
    pub(crate) returns_result: bool,
}

pub(crate) struct Parameter {
    pub(crate) ident: Ident,
    pub(crate) ty: Type,
}

impl Signature {
    /// `None` for a plain helper. Removes the method's `#[internal]`, `#[read_only]`, `#[open_to]` and `#[priority]`.
    pub(crate) fn take(method: &mut ImplItemFn) -> syn::Result<Option<Self>> {
        let ImplItemFn { attrs, vis, sig, .. } = method;
        let refuse = |at: &dyn ToTokens, message: &str| Err(Error::new_spanned(at, message));
        if sig.ident == "entity" || CONTEXT_METHODS.iter().any(|taken| sig.ident == taken) {
            return refuse(&sig.ident, "every entity already has this method; choose another name");
        }
        if sig.asyncness.is_some() {
            let message = "remove `async`: a call to another entity returns its result directly, \
                           and a function can wait for nothing else";
            return refuse(&sig.asyncness, message);
        }
        let internal = attrs.extract_if(.., |a| a.path().is_ident("internal")).count() > 0;
        let read_only = attrs.extract_if(.., |a| a.path().is_ident("read_only")).count() > 0;
        if read_only && sig.receiver().is_some_and(|receiver| receiver.mutability.is_some()) {
            return refuse(&sig.receiver(), "a `#[read_only]` function takes `&self`");
        }
        let (mut marks, mut priority) = (Vec::new(), None);
        let is_for_clients =
            |it: &mut Attribute| it.path().is_ident("open_to") || it.path().is_ident("priority");
        for attribute in attrs.extract_if(.., is_for_clients) {
            if internal || !matches!(vis, Visibility::Public(_)) {
                return refuse(
                    &attribute,
                    "clients can call only a `pub` function that is not internal",
                );
            }
            if attribute.path().is_ident("open_to") {
                let parse = Punctuated::<Expr, Token![,]>::parse_separated_nonempty;
                marks.extend(attribute.parse_args_with(parse)?);
                continue;
            }
            priority = match (&*attribute.parse_args::<Ident>()?.to_string(), priority) {
                ("CRITICAL", None) => Some(parse_quote!(Critical)),
                ("BACKGROUND", None) => Some(parse_quote!(Background)),
                _ => {
                    return refuse(
                        &attribute,
                        "a function has one priority: CRITICAL or BACKGROUND",
                    );
                }
            };
        }
        if !internal && !matches!(vis, Visibility::Public(_)) {
            return Ok(None);
        }
        if !sig.generics.params.is_empty() {
            return refuse(&sig.generics, "a function cannot be generic; a helper (not `pub`) can");
        }
        if sig.receiver().is_none_or(|receiver| receiver.reference.is_none()) {
            let message = "a function takes `&self` or `&mut self`; remove `pub` from a helper";
            return refuse(&sig.ident, message);
        }
        let parameters = sig.inputs.iter().filter_map(|input| match input {
            FnArg::Receiver(_) => None,
            FnArg::Typed(typed) => Some(Parameter::read(typed)),
        });
        let returned = match &sig.output {
            ReturnType::Default => parse_quote!(()),
            ReturnType::Type(_, ty) => (**ty).clone(),
        };
        let inner = inside_result(&returned);
        let result = inner.unwrap_or(&returned).clone();
        if let Type::Reference(_) = result {
            return refuse(&result, "return an owned value: the caller may be on another machine");
        }
        Ok(Some(Self {
            docs: attrs.iter().filter(|a| a.path().is_ident("doc")).cloned().collect(),
            ident: sig.ident.clone(),
            internal,
            read_only,
            marks,
            priority: priority.unwrap_or_else(|| parse_quote!(Normal)),
            parameters: parameters.collect::<syn::Result<_>>()?,
            result,
            returns_result: inner.is_some(),
        }))
    }
}

impl Parameter {
    pub(crate) fn read(typed: &PatType) -> syn::Result<Self> {
        let Pat::Ident(pattern) = &*typed.pat else {
            let message = "give this parameter a name: clients pass arguments by name";
            return Err(Error::new_spanned(&typed.pat, message));
        };
        if matches!(&*typed.ty, Type::Reference(r) if r.mutability.is_some()) {
            let message = "a function cannot change its caller's variable; return the new value";
            return Err(Error::new_spanned(&typed.ty, message));
        }
        Ok(Self { ident: pattern.ident.clone(), ty: (*typed.ty).clone() })
    }

    pub(crate) fn name(&self) -> String {
        self.ident.unraw().to_string()
    }

    /// The type that owns such an argument.
    pub(crate) fn owned(&self) -> TokenStream {
        let Type::Reference(reference) = &self.ty else { return self.ty.to_token_stream() };
        match &*reference.elem {
            text if is_named(text, "str") => quote!(::std::string::String),
            Type::Slice(syn::TypeSlice { elem, .. }) => quote!(::std::vec::Vec<#elem>),
            owned => quote!(#owned),
        }
    }

    /// Whether a client may leave it out.
    pub(crate) fn is_optional(&self) -> bool {
        match &self.ty {
            Type::Reference(reference) => is_named(&reference.elem, "Option"),
            owned => is_named(owned, "Option"),
        }
    }

    /// The field that holds this argument once it is parsed from JSON that lives for `'json`.
    pub(crate) fn parsed_field(&self) -> TokenStream {
        let (ident, owned) = (&self.ident, self.owned());
        match &self.ty {
            // Only a string with escapes in it needs a copy.
            Type::Reference(text) if is_named(&text.elem, "str") => {
                quote!(#[serde(borrow)] #ident: ::std::borrow::Cow<'json, str>)
            }
            _ => quote!(#ident: #owned),
        }
    }

    /// Passes that field of `arguments` to the method.
    pub(crate) fn passed(&self) -> TokenStream {
        let ident = &self.ident;
        match self.ty {
            Type::Reference(_) => quote!(&arguments.#ident),
            _ => quote!(arguments.#ident),
        }
    }

    /// The statement that gives what a typed reference took the parameter's own type, if it needs one.
    pub(crate) fn conversion(&self) -> Option<TokenStream> {
        let Self { ident, ty } = self;
        is_named(ty, "Integer").then(|| quote!(let #ident: #ty = #ident.into();))
    }

    /// The type that a typed reference takes, and the statement that adds it to `__arguments`.
    pub(crate) fn sent(&self) -> (TokenStream, TokenStream) {
        let Self { ident, ty } = self;
        let label = format!("\"{}\":", self.name());
        let (written, read, value) = match ty {
            Type::Reference(reference) => match &*reference.elem {
                text if is_named(text, "str") => {
                    return (quote!(#ty), quote!(__arguments.push_text(#label, #ident);));
                }
                Type::Slice(syn::TypeSlice { elem, .. }) => {
                    (quote!([#elem]), quote!(::std::vec::Vec<#elem>), quote!(#ident))
                }
                owned => (quote!(#owned), quote!(#owned), quote!(#ident)),
            },
            _ => (quote!(#ty), quote!(#ty), quote!(&#ident)),
        };
        let is_same = is_same(&written);
        let push = quote!(__arguments.push::<#written, #read>(#label, #value, #is_same););
        let is_integer = is_named(ty, "Integer");
        (if is_integer { quote!(impl ::core::convert::Into<#ty>) } else { quote!(#ty) }, push)
    }
}

/// A closure that is false if the type can tell that two values differ.
pub(crate) fn is_same(ty: &impl ToTokens) -> TokenStream {
    quote!(|__a, __b| {
        #[allow(unused_imports)]
        use ::epochwright::glue::probe::{ByDeclaration as _, ByEquality as _, Incomparable as _};
        (&&&::epochwright::glue::probe::Probe::<#ty>::NEW).is_same(__a, __b)
    })
}

/// The `Type` of a type that need not be a `Value`.
pub(crate) fn declared_or_not(ty: &impl ToTokens) -> TokenStream {
    quote!({
        #[allow(unused_imports)]
        use ::epochwright::glue::probe::{Declared as _, OnlySerde as _, Undeclared as _};
        (&&&::epochwright::glue::probe::Probe::<#ty>::NEW).declaration()
    })
}

pub(crate) fn last_segment(ty: &Type) -> Option<&PathSegment> {
    match ty {
        Type::Path(path) => path.path.segments.last(),
        Type::Group(group) => last_segment(&group.elem),
        _ => None,
    }
}

fn is_named(ty: &Type, name: &str) -> bool {
    last_segment(ty).is_some_and(|segment| segment.ident == name)
}

pub(crate) fn inside_result(ty: &Type) -> Option<&Type> {
    let segment = last_segment(ty).filter(|segment| segment.ident == "Result")?;
    let PathArguments::AngleBracketed(generics) = &segment.arguments else { return None };
    let GenericArgument::Type(inner) = generics.args.first()? else { return None };
    Some(inner)
}
