//! `#[functions]`: declares an entity type's methods to the runtime, and writes its typed reference.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::visit_mut::VisitMut;
use syn::{Error, Expr, ImplItem, ImplItemFn, ItemImpl, ReturnType, Stmt, Type, parse_quote};

use crate::body;
use crate::signature::{Parameter, Signature, declared_or_not, is_same, last_segment};

pub(crate) fn expand(item: TokenStream) -> syn::Result<TokenStream> {
    let mut block: ItemImpl = syn::parse2(item)?;
    crate::unenforced::refuse_unclear_calls(&block)?;
    let entity = (*block.self_ty).clone();
    let (None, Some(segment)) = (&block.trait_, last_segment(&entity)) else {
        let message = "put `#[functions]` on the plain `impl` block of an `#[entity]` struct";
        return Err(Error::new_spanned(&entity, message));
    };
    let mut signatures = Vec::new();
    for item in &mut block.items {
        if let ImplItem::Fn(method) = item
            && method.sig.constness.is_none()
        {
            body::Interruptible.visit_block_mut(&mut method.block);
        }
        crate::casts::check(item)?;
        if let ImplItem::Fn(method) = item {
            let signature = Signature::take(method)?;
            body::rewrite(&mut method.block)?;
            make_aborts_final(method, signature.as_ref());
            signatures.extend(signature);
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

            // Its casts are checked.
            #[allow(clippy::cast_possible_truncation, clippy::cast_possible_wrap, clippy::cast_sign_loss)]
            #block
        };

        impl ::epochwright::Functions for #entity {
            type Ref<R> = #reference<R>;

            #[allow(clippy::arithmetic_side_effects)]
            const ARITHMETIC: ::epochwright::glue::Arithmetic = ::epochwright::glue::Arithmetic {
                package: ::core::env!("CARGO_PKG_NAME"),
                add: |__a, __b| __a + __b,
            };
            const DECLARATIONS: &'static [::epochwright::glue::Declaration] = &[#(#declarations),*];

            fn reference<R>(route: R) -> #reference<R> {
                #reference(route)
            }
        }

        #[doc = #reference_doc]
        #[derive(Clone, Copy)]
        pub struct #reference<R>(R);

        #[allow(private_bounds, private_interfaces, clippy::too_many_arguments, clippy::wrong_self_convention)]
        impl<R: ::epochwright::glue::Route> #reference<R> {
            #(#callers)*
        }
    })
}

/// Keeps a method's abort from a caller that has reached it through `self`, and could ignore it.
fn make_aborts_final(method: &mut ImplItemFn, function: Option<&Signature>) {
    let (body, output) = (&method.block, &method.sig.output);
    if function.is_some_and(|it| it.returns_result) {
        let call = quote!(::epochwright::glue::fallible_method(move || #output #body));
        method.block.stmts = vec![Stmt::Expr(Expr::Verbatim(call), None)];
    } else if function.is_some() {
        method.block.stmts.insert(0, parse_quote!(::epochwright::glue::begin_method();));
    } else if let ReturnType::Type(_, returned) = output
        && last_segment(returned)
            .is_some_and(|it| it.ident == "Result" || !crate::value::mentions(returned, "impl"))
        && method.sig.receiver().is_some()
        && method.sig.constness.is_none()
        && method.sig.asyncness.is_none()
    {
        let mut returned = returned.clone();
        InferImpls.visit_type_mut(&mut returned);
        // Only the compiler knows whether that type is another name for a `Result`.
        let call = quote!({
            use ::epochwright::glue::CannotAbort as _;
            ::epochwright::glue::Returned::<#returned>::of(move || #body).unless_aborted()
        });
        method.attrs.push(parse_quote!(#[allow(unused_imports, unused_braces)]));
        method.block.stmts = vec![Stmt::Expr(Expr::Verbatim(call), None)];
    }
}

/// An `impl Trait` cannot be named inside its function.
struct InferImpls;

impl VisitMut for InferImpls {
    fn visit_type_mut(&mut self, ty: &mut Type) {
        match ty {
            Type::ImplTrait(_) => *ty = parse_quote!(_),
            _ => syn::visit_mut::visit_type_mut(self, ty),
        }
    }
}

/// The function's declaration: from encoded arguments to the method, and from there to an encoded result.
fn declaration(entity: &Type, signature: &Signature) -> TokenStream {
    let Signature { ident, internal, read_only, marks, parameters, result, returns_result, .. } =
        signature;
    let (name, priority) = (ident.unraw().to_string(), &signature.priority);
    let names = Vec::from_iter(parameters.iter().map(Parameter::name));
    let types = parameters.iter().map(|parameter| declared_or_not(&parameter.owned()));
    let result_type = declared_or_not(result);
    let is_same = is_same(result);
    let describe = describer(signature);
    let fields = parameters.iter().map(Parameter::parsed_field);
    let passed = parameters.iter().map(Parameter::passed);
    let call = quote!(<#entity>::#ident(entity, #(#passed),*));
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

        fn __parameter_types() -> ::std::vec::Vec<::epochwright::glue::value::Type> {
            ::std::vec![#(#types),*]
        }

        static __PROOF: ::std::sync::LazyLock<::epochwright::glue::CallProof> =
            ::std::sync::LazyLock::new(|| ::epochwright::glue::CallProof::of(__parameter_types(), #result_type));

        ::epochwright::glue::Declaration {
            name: #name,
            method: || ::epochwright::action::type_of(<#entity>::#ident),
            internal: #internal,
            read_only: #read_only,
            allowed: {
                #[allow(unused_imports)]
                use ::epochwright::glue::{ANYONE, OWNER, SIGNED_IN, claim, role};
                const __MARKS: &[::epochwright::glue::Allow] = &[#(#marks),*];
                __MARKS
            },
            priority: ::epochwright::glue::Priority::#priority,
            parameters: &[#(#names),*],
            describe: #describe,
            parameter_types: __parameter_types,
            proof: &__PROOF,
            check: |json| ::epochwright::glue::parse::<__Arguments<'_>>(json).map(drop),
            run: |invocation| {
                ::epochwright::glue::run::<#entity, __Arguments<'_>, #result>(
                    invocation,
                    &__PROOF,
                    #is_same,
                    #[allow(unused_variables, unused_braces, clippy::unit_arg)]
                    |entity, arguments| #outcome,
                )
            },
        }
    }}
}

/// A closure that gives the method's documentation and its schemas.
fn describer(Signature { docs, parameters, result, .. }: &Signature) -> TokenStream {
    let lines = docs.iter().filter_map(|doc| Some(&doc.meta.require_name_value().ok()?.value));
    let schema =
        |ty: &Type| quote!((&::epochwright::glue::probe::Probe::<#ty>::NEW).schema(generator));
    let parameters = parameters.iter().map(|parameter| {
        let (name, optional) = (parameter.name(), parameter.is_optional());
        let schema = schema(&parameter.ty);
        quote!((#name, #schema, #optional))
    });
    let result = schema(result);
    quote! {
        |generator| {
            #[allow(unused_imports)]
            use ::epochwright::glue::probe::{Described as _, Undescribed as _};
            ::epochwright::glue::signature(&[#(#lines),*], &[#(#parameters),*], #result)
        }
    }
}

/// The typed reference's method of the same name.
fn caller(entity: &Type, index: usize, signature: &Signature) -> TokenStream {
    let Signature { docs, ident, parameters, result, .. } = signature;
    let idents = parameters.iter().map(|parameter| &parameter.ident);
    let (types, pushes): (Vec<_>, Vec<_>) = parameters.iter().map(Parameter::sent).unzip();
    let conversions = parameters.iter().map(Parameter::conversion);
    // Serde has no tuples of over 16 items, and by position nested pairs are the same bytes.
    let all = idents.clone().rfold(quote!(()), |rest, ident| quote!((&#ident, #rest)));
    let owned = parameters.iter().map(Parameter::owned);
    quote! {
        #(#docs)*
        pub fn #ident(&self, #(#idents: #types),*) -> R::Reply<#result>
        where
            #(R::Arguments: ::epochwright::glue::Carries<#owned>,)*
            R::Result: ::epochwright::glue::Carries<#result>,
        {
            #(#conversions)*
            let __proof = <#entity as ::epochwright::Functions>::DECLARATIONS[#index].proof;
            let mut __arguments = ::epochwright::glue::Arguments::new(__proof.arguments);
            if !(R::packs() && __arguments.pack(&#all)) {
                #(#pushes)*
            }
            match __arguments.finish() {
                ::core::result::Result::Ok(__bytes) => self.0.call::<#entity, #result>(#index, __bytes),
                ::core::result::Result::Err(__problem) => self.0.refuse::<#result>(__problem),
            }
        }
    }
}
