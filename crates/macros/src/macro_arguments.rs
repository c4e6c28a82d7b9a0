//! Finds the expressions among a macro's arguments, which are only tokens to the parser.

use proc_macro2::{Group, TokenStream, TokenTree};
use quote::ToTokens;
use syn::parse::discouraged::Speculative;
use syn::parse::{ParseStream, Parser};
use syn::visit_mut::VisitMut;
use syn::{Expr, Token};

pub(crate) fn visit(call: &mut syn::Macro, visitor: &mut dyn VisitMut) {
    call.tokens = rewrite(call.tokens.clone(), visitor);
}

fn rewrite(tokens: TokenStream, visitor: &mut dyn VisitMut) -> TokenStream {
    (|input: ParseStream| scan(input, visitor)).parse2(tokens.clone()).unwrap_or(tokens)
}

/// An expression may begin after a separator, the `if` of a guard, or the sigil of a log's field. It counts
/// only if a separator ends it.
fn scan(input: ParseStream, visitor: &mut dyn VisitMut) -> syn::Result<TokenStream> {
    let (mut all, mut may_begin) = (TokenStream::new(), true);
    while !input.is_empty() {
        let ahead = input.fork();
        if std::mem::take(&mut may_begin)
            && let Ok(mut expression) = ahead.parse::<Expr>()
            && is_at_separator(&ahead)
        {
            input.advance_to(&ahead);
            match &mut expression {
                // It names an argument, as in `format!`.
                Expr::Assign(it) if matches!(*it.left, Expr::Path(_)) => {
                    visitor.visit_expr_mut(&mut it.right);
                }
                other => visitor.visit_expr_mut(other),
            }
            expression.to_tokens(&mut all);
        } else if input.peek(Token![::]) {
            input.parse::<Token![::]>()?.to_tokens(&mut all);
        } else if input.peek(Token![=>]) {
            input.parse::<Token![=>]>()?.to_tokens(&mut all);
            may_begin = true;
        } else {
            let is_sigil = input.peek(Token![%]) || input.peek(Token![?]);
            may_begin = is_sigil || is_at_separator(input) || input.peek(Token![if]);
            match input.parse()? {
                TokenTree::Group(group) => {
                    let mut inner = Group::new(group.delimiter(), rewrite(group.stream(), visitor));
                    inner.set_span(group.span());
                    inner.to_tokens(&mut all);
                }
                other => other.to_tokens(&mut all),
            }
        }
    }
    Ok(all)
}

fn is_at_separator(input: ParseStream) -> bool {
    input.is_empty()
        || input.peek(Token![,])
        || input.peek(Token![;])
        || input.peek(Token![:])
        || input.peek(Token![=>])
}
