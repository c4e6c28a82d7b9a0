//! `#[action]`: turns an async function into a description of its call, and a type that declares it.
//!
//! Both have the function's name, since a type with braces and a function may share one.

use std::time::Duration;

use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::parse::Parser;
use syn::{Error, Expr, FnArg, ItemFn, LitStr, ReturnType, Type};

use crate::signature::{Parameter, inside_result};

pub(crate) fn expand(options: TokenStream, item: TokenStream) -> syn::Result<TokenStream> {
    let (options, function) = (policy(options)?, syn::parse2::<ItemFn>(item)?);
    let ItemFn { attrs, vis, sig, .. } = &function;
    let (ident, name) = (&sig.ident, sig.ident.unraw().to_string());
    if sig.asyncness.is_none() || !sig.generics.params.is_empty() {
        return Err(Error::new_spanned(ident, "an action is an `async fn` that is not generic"));
    }
    let parameters = sig.inputs.iter().map(|input| match input {
        FnArg::Typed(typed) => Ok(typed),
        FnArg::Receiver(_) => Err(Error::new_spanned(input, "an action has no `self`")),
    });
    let parameters = parameters.collect::<syn::Result<Vec<_>>>()?;
    let Some((_, parameters)) = parameters.split_first() else {
        return Err(Error::new_spanned(ident, "an action's first parameter is an `Attempt`"));
    };
    let parameters = parameters.iter().map(|it| Parameter::read(it));
    let parameters = parameters.collect::<syn::Result<Vec<_>>>()?;
    let result: &Type = match &sig.output {
        ReturnType::Type(_, returned) => inside_result(returned),
        ReturnType::Default => None,
    }
    .ok_or_else(|| Error::new_spanned(ident, "an action returns an `action::Result<T>`"))?;

    let docs = Vec::from_iter(attrs.iter().filter(|it| it.path().is_ident("doc")));
    let idents = Vec::from_iter(parameters.iter().map(|it| &it.ident));
    let owned = Vec::from_iter(parameters.iter().map(Parameter::owned));
    let (types, pushes): (Vec<_>, Vec<_>) = parameters.iter().map(Parameter::sent).unzip();
    let names = parameters.iter().map(Parameter::name);
    let conversions = parameters.iter().map(Parameter::conversion);
    let passed = parameters.iter().map(Parameter::passed);
    let glue = quote!(::epochwright::glue);
    Ok(quote! {
        #(#docs)*
        #[allow(clippy::too_many_arguments)]
        #vis fn #ident<__E: ::epochwright::Functions>(
            #(#idents: #types),*
        ) -> ::epochwright::action::Start<__E, #result> {
            #(#conversions)*
            ::epochwright::action::Start::new::<#ident>(|__arguments| { #(#pushes)* })
        }

        #[doc(hidden)]
        #[allow(non_camel_case_types)]
        #vis struct #ident {}

        impl ::epochwright::action::Action for #ident {
            const DECLARATION: &'static #glue::ActionDeclaration = &{
                #function

                #[derive(#glue::serde::Deserialize)]
                #[serde(crate = "::epochwright::glue::serde", deny_unknown_fields)]
                struct __Arguments {
                    #(#idents: #owned,)*
                }

                #[allow(clippy::needless_update)]
                const __POLICY: #glue::Policy = #glue::Policy { #(#options,)* ..#glue::Policy::DEFAULT };
                const _: () = if let ::core::result::Result::Err(problem) = __POLICY.check() {
                    ::core::panic!("{}", problem)
                };

                #glue::ActionDeclaration {
                    name: #name,
                    policy: __POLICY,
                    parameters: &[#(#names),*],
                    parameter_types: || ::std::vec![#(#glue::value::Type::of::<#owned>()),*],
                    result_type: #glue::value::Type::of::<#result>,
                    check: |json| #glue::parse::<__Arguments>(json).map(drop),
                    run: |attempt, json| {
                        #[allow(unused_variables)]
                        let arguments = #glue::parse::<__Arguments>(json)?;
                        ::core::result::Result::Ok(::std::boxed::Box::pin(async move {
                            ::epochwright::action::ending(#ident(attempt, #(#passed),*).await)
                        }))
                    },
                }
            };
        }
    })
}

/// The members of the policy that differ from the default's.
fn policy(options: TokenStream) -> syn::Result<Vec<TokenStream>> {
    let mut members = Vec::new();
    let parser = syn::meta::parser(|option| {
        let name = &option.path;
        if name.is_ident("attempts") || name.is_ident("concurrency") {
            let value: Expr = option.value()?.parse()?;
            members.push(quote!(#name: #value));
        } else if name.is_ident("timeout") || name.is_ident("backoff") {
            let text: LitStr = option.value()?.parse()?;
            let time: Duration = humantime::parse_duration(&text.value())
                .map_err(|error| Error::new(text.span(), error))?;
            let (seconds, nanos) = (time.as_secs(), time.subsec_nanos());
            members.push(quote!(#name: ::core::time::Duration::new(#seconds, #nanos)));
        } else {
            return Err(option.error(
                r#"the options are `attempts = 10`, `concurrency = 100`, `timeout = "30s"` and `backoff = "1s"`"#,
            ));
        }
        Ok(())
    });
    parser.parse2(options)?;
    Ok(members)
}
