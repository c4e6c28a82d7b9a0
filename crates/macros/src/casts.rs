//! Makes `as` abort the transaction if an integer does not fit its new type. No setting of the compiler does.
//!
//! Every `as` in the block either gets that check, or plainly changes no integer, or is refused. So nothing here
//! asks what a number is for. `epochwright::truncate` drops bits on purpose.

use proc_macro2::{Ident, Span, TokenStream, TokenTree};
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{Error, Expr, ExprCast, Type};

use crate::value::mentions;

pub(crate) fn check(item: &mut syn::ImplItem) -> syn::Result<()> {
    let mut casts = Casts { is_constant: true, seen: 0, refusal: Ok(()) };
    casts.visit_impl_item_mut(item);
    casts.refusal
}

struct Casts {
    /// The compiler evaluates this code, and cannot call the check.
    is_constant: bool,
    /// How often the word `as` has been met in parsed code.
    seen: usize,
    refusal: syn::Result<()>,
}

impl Casts {
    fn inside(&mut self, is_constant: bool, visit: impl FnOnce(&mut Self)) {
        let outer = std::mem::replace(&mut self.is_constant, is_constant);
        visit(self);
        self.is_constant = outer;
    }

    /// The compiler refuses an array whose length was negative.
    fn visit_length(&mut self, length: &mut Expr) {
        self.inside(true, |casts| match length {
            Expr::Cast(it) if mentions(&it.ty, "usize") => casts.visit_expr_cast_mut(it),
            other => casts.visit_expr_mut(other),
        });
    }
}

/// Whether no integer can change. The operand's type may then depend on the cast's, which a check would hide.
fn is_harmless(operand: &Expr, ty: &Type) -> bool {
    match operand {
        _ if matches!(ty, Type::Ptr(_) | Type::Reference(_) | Type::BareFn(_)) => true,
        _ if matches!(ty, Type::Path(it) if it.path.is_ident("f32") || it.path.is_ident("f64")) => {
            true
        }
        Expr::Call(it) => {
            let path = it.func.to_token_stream().to_string().replace(' ', "");
            ["Box::new", "Rc::new", "Arc::new"].contains(&&*path)
        }
        // It gets the new type, and the compiler refuses it if it does not fit.
        Expr::Lit(syn::ExprLit { lit: syn::Lit::Int(it), .. }) => it.suffix().is_empty(),
        Expr::Paren(it) => is_harmless(&it.expr, ty),
        Expr::Unary(it) if !matches!(it.op, syn::UnOp::Deref(_)) => is_harmless(&it.expr, ty),
        other => matches!(other, Expr::Closure(_) | Expr::Reference(_)),
    }
}

fn count_as(tokens: TokenStream) -> usize {
    let each = tokens.into_iter().map(|token| match token {
        TokenTree::Group(group) => count_as(group.stream()),
        other => matches!(other, TokenTree::Ident(word) if word == "as").into(),
    });
    each.sum()
}

impl VisitMut for Casts {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        visit_mut::visit_expr_mut(self, expression);
        let Expr::Cast(ExprCast { expr, as_token, ty, .. }) = &*expression else { return };
        let (span, name) = (as_token.span, Ident::new("operand", Span::mixed_site()));
        *expression = match (&**expr, &**ty) {
            _ if is_harmless(expr, ty) => return,
            _ if self.is_constant => {
                let message = "this `as` could change an integer, and cannot be checked in constant \
                               code. Use `let`, or a function that is not `const`. Or declare the \
                               constant outside the `#[functions]` block";
                return self.refusal = Err(Error::new(span, message));
            }
            // A variable may hold a `&mut`, which `as _` borrows again and a call would move.
            (Expr::Path(_), Type::Infer(_)) => syn::parse_quote_spanned! {span=>
                ::epochwright::glue::compared(::epochwright::glue::whole(&#expr), #expr as _)
            },
            (operand, _) => {
                let operand = if let Expr::Paren(it) = operand { &it.expr } else { operand };
                syn::parse_quote_spanned! {span=>
                    ::epochwright::glue::checked_cast(#operand, |#name| #name as #ty)
                }
            }
        };
    }

    fn visit_macro_mut(&mut self, call: &mut syn::Macro) {
        let (all, before) = (count_as(call.tokens.clone()), self.seen);
        if all > 0 && !call.path.is_ident("stringify") {
            crate::macro_arguments::visit(call, self);
            if self.seen < before + all {
                let message = "this macro has an `as` that is in no plain expression, and cannot be \
                               checked. Cast in a `let` before it, or use `try_from`. If that `as` \
                               is no cast, move the macro outside the `#[functions]` block";
                self.refusal = Err(Error::new_spanned(&call.path, message));
            }
        }
        self.seen = before + all;
    }

    fn visit_expr_cast_mut(&mut self, cast: &mut ExprCast) {
        self.seen += 1;
        visit_mut::visit_expr_cast_mut(self, cast);
    }

    fn visit_qself_mut(&mut self, owner: &mut syn::QSelf) {
        self.seen += usize::from(owner.as_token.is_some());
        self.visit_type_mut(&mut owner.ty);
    }

    fn visit_item_fn_mut(&mut self, it: &mut syn::ItemFn) {
        self.inside(it.sig.constness.is_some(), |casts| visit_mut::visit_item_fn_mut(casts, it));
    }

    fn visit_impl_item_fn_mut(&mut self, it: &mut syn::ImplItemFn) {
        let is_constant = it.sig.constness.is_some();
        self.inside(is_constant, |casts| visit_mut::visit_impl_item_fn_mut(casts, it));
    }

    fn visit_trait_item_fn_mut(&mut self, it: &mut syn::TraitItemFn) {
        self.inside(false, |casts| visit_mut::visit_trait_item_fn_mut(casts, it));
    }

    fn visit_item_mut(&mut self, it: &mut syn::Item) {
        self.inside(true, |casts| visit_mut::visit_item_mut(casts, it));
    }

    fn visit_expr_const_mut(&mut self, it: &mut syn::ExprConst) {
        self.inside(true, |casts| casts.visit_block_mut(&mut it.block));
    }

    fn visit_generic_argument_mut(&mut self, it: &mut syn::GenericArgument) {
        self.inside(true, |casts| visit_mut::visit_generic_argument_mut(casts, it));
    }

    fn visit_expr_repeat_mut(&mut self, it: &mut syn::ExprRepeat) {
        self.visit_expr_mut(&mut it.expr);
        self.visit_length(&mut it.len);
    }

    fn visit_type_array_mut(&mut self, it: &mut syn::TypeArray) {
        self.visit_type_mut(&mut it.elem);
        self.visit_length(&mut it.len);
    }
}

#[test]
fn a_cast_that_cannot_be_checked_is_refused() {
    let refusal =
        |item: &str| check(&mut syn::parse_str(item).unwrap()).err().map(|it| it.to_string());
    for constant in [
        "const LOW: u8 = LIMIT as u8;",
        "const fn low(n: u64) -> u8 { n as u8 }",
        "fn f() { static LOW: u8 = LIMIT as u8; }",
        "fn f() -> u8 { const { LIMIT as u8 } }",
        "fn f() { g::<{ LIMIT as u8 }>() }",
        "fn f() { [0; LIMIT as u8 as usize]; }",
    ] {
        assert!(refusal(constant).unwrap().contains("constant code"), "{constant}");
    }
    for hidden in [
        "fn f() { macro_rules! low { ($n:expr) => { $n as u8 } } }",
        "fn f() { pay!(to amy n as u8) }",
        "fn f() { vec![a as u8, pay!(to amy n as u8)] }",
    ] {
        assert!(refusal(hidden).unwrap().contains("this macro"), "{hidden}");
    }
    assert_eq!(refusal("fn f() { vec![[<T as U>::N as u8; N as usize], m![a as _]] }"), None);
}
