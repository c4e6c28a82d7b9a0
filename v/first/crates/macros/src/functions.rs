//! `#[functions]`: declares an entity type's methods to the runtime, and writes its typed reference.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Error, ImplItem, ItemImpl, Type};

use crate::body;
use crate::fingerprint::fingerprint;
use crate::signature::{Parameter, Signature, last_segment};

pub(crate) fn expand(item: TokenStream) -> syn::Result<TokenStream> {
    let fingerprint = fingerprint(item.clone());
    let mut block: ItemImpl = syn::parse2(item)?;
    let entity = (*block.self_ty).clone();
    let (None, Some(segment)) = (&block.trait_, last_segment(&entity)) else {
        let message = "put `#[functions]` on the plain `impl` block of an `#[entity]` struct";
        return Err(Error::new_spanned(&entity, message));
    };
    let mut signatures = Vec::new();
    for item in &mut block.items {
        if let ImplItem::Fn(method) = item {
            signatures.extend(Signature::take(method)?);
            body::rewrite(&mut method.block)?;
        }
    }

    let reference = format_ident!("{}Ref", segment.ident);
    let reference_doc = format!("A typed reference to one `{}`.", segment.ident);
    let declarations = signatures.iter().map(|signature| declaration(&entity, signature));
    let callers = signatures.iter().enumerate().map(|(i, signature)| caller(&entity, i, signature));
    Ok(quote! {
        const _: () = {
            #[allow(unused_imports)]
            use ::epochwright::Entity as _;

            #block
        };

        impl ::epochwright::Functions for #entity {
            type Ref<R> = #reference<R>;

            const FUNCTIONS_FINGERPRINT: u64 = #fingerprint;
            const DECLARATIONS: &'static [::epochwright::glue::Declaration] = &[#(#declarations),*];

            fn reference<R>(route: R) -> #reference<R> {
                #reference(route)
            }
        }

        #[doc = #reference_doc]
        #[derive(Clone, Copy)]
        pub struct #reference<R>(R);

        #[allow(private_interfaces, clippy::too_many_arguments, clippy::wrong_self_convention)]
        impl<R: ::epochwright::glue::Route> #reference<R> {
            #(#callers)*
        }
    })
}

/// The way in: from JSON arguments to the method, and from its result to JSON.
fn declaration(entity: &Type, signature: &Signature) -> TokenStream {
    let Signature { ident, internal, parameters, result, returns_result, .. } = signature;
    let name = ident.unraw().to_string();
    let names = parameters.iter().map(Parameter::name);
    let fields = parameters.iter().map(Parameter::parsed_field);
    let passed = parameters.iter().map(Parameter::passed);
    let call = quote!(entity.#ident(#(#passed),*));
    let outcome = if *returns_result { call } else { quote!(::epochwright::Result::Ok(#call)) };
    let outcome = quote_spanned!(result.span()=> { #outcome });
    quote! {{
        #[derive(::epochwright::glue::serde::Deserialize)]
        #[serde(crate = "::epochwright::glue::serde", deny_unknown_fields)]
        struct __Arguments<'json> {
            #(#fields,)*
            #[serde(skip)]
            __json: ::core::marker::PhantomData<&'json ()>,
        }

        ::epochwright::glue::Declaration {
            name: #name,
            internal: #internal,
            parameters: &[#(#names),*],
            check: |json| ::epochwright::glue::parse::<__Arguments<'_>>(json).map(drop),
            run: |invocation| {
                ::epochwright::glue::run::<#entity, __Arguments<'_>, #result>(
                    invocation,
                    #[allow(unused_variables, unused_braces, clippy::unit_arg)]
                    |entity, arguments| #outcome,
                )
            },
        }
    }}
}

/// The way out: the typed reference's method of the same name.
fn caller(entity: &Type, index: usize, signature: &Signature) -> TokenStream {
    let Signature { docs, ident, parameters, result, .. } = signature;
    let idents = parameters.iter().map(|parameter| &parameter.ident);
    let labels = parameters.iter().map(|parameter| format!("\"{}\":", parameter.name()));
    let (types, values): (Vec<_>, Vec<_>) = parameters.iter().map(Parameter::sent).unzip();
    quote! {
        #(#docs)*
        pub fn #ident(&self, #(#idents: #types),*) -> R::Reply<#result> {
            let mut __arguments = ::epochwright::glue::Arguments::default();
            #(__arguments.push(#labels, &#values);)*
            self.0.call::<#entity, #result>(#index, __arguments.finish())
        }
    }
}
