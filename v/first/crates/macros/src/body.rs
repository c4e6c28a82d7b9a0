//! The changes made to a method's body, so that its author can write plain Rust.
//!
//! | written | compiled | why |
//! |---|---|---|
//! | `self.f` | `(*self.f)` | the field is loaded on first use, and saved only if changed |
//! | `self.f = v` | `(*self.f.overwrite()) = v` | the old value is not loaded at all |
//! | `self.now()` | `self.__context.now()` | `self.log.push(self.now())` borrows two fields |
//! | `self.entity(k).f()?;` | `self.entity_unheard(k).f()?;` | nobody waits for the result |
//!
//! The first three work on tokens, not syntax, so that they reach inside `format!` and its like.

use proc_macro2::{Delimiter, Group, Ident, Spacing, Span, TokenStream, TokenTree};
use quote::{ToTokens, quote_spanned};
use syn::visit_mut::{self, VisitMut};
use syn::{Block, Expr, Stmt};

/// The methods of `Entity` that need none of the entity's fields.
pub(crate) const CONTEXT_METHODS: [&str; 3] = ["key", "now", "random"];

pub(crate) fn rewrite(body: &mut Block) -> syn::Result<()> {
    DroppedResults.visit_block_mut(body);
    *body = syn::parse2(rewrite_members(body.to_token_stream()))?;
    Ok(())
}

struct DroppedResults;

impl VisitMut for DroppedResults {
    fn visit_stmt_mut(&mut self, statement: &mut Stmt) {
        if let Stmt::Expr(Expr::Try(tried), Some(_semicolon)) = statement
            && let Expr::MethodCall(call) = &mut *tried.expr
            && let Expr::MethodCall(reference) = &mut *call.receiver
            && reference.method == "entity"
            && matches!(&*reference.receiver, Expr::Path(path) if path.path.is_ident("self"))
        {
            reference.method = Ident::new("entity_unheard", reference.method.span());
        }
        visit_mut::visit_stmt_mut(self, statement);
    }
}

fn rewrite_members(code: TokenStream) -> TokenStream {
    let tokens: Vec<TokenTree> = code.into_iter().collect();
    let mut rewritten = TokenStream::new();
    let mut at = 0;
    while at < tokens.len() {
        match &tokens[at..] {
            [TokenTree::Ident(this), TokenTree::Punct(dot), TokenTree::Ident(name), after @ ..]
                if this == "self" && dot.as_char() == '.' =>
            {
                rewritten.extend(member(&tokens[..at], this, name, after));
                at += 3;
            }
            [TokenTree::Group(group), ..] => {
                let mut inner = Group::new(group.delimiter(), rewrite_members(group.stream()));
                inner.set_span(group.span());
                inner.to_tokens(&mut rewritten);
                at += 1;
            }
            _ => {
                tokens[at].to_tokens(&mut rewritten);
                at += 1;
            }
        }
    }
    rewritten
}

fn member(before: &[TokenTree], this: &Ident, name: &Ident, after: &[TokenTree]) -> TokenStream {
    // Errors point at the author's code, and lints about needless `(*...)` stay silent.
    let span = Span::call_site().located_at(name.span());
    let called = starts_with(after, "::")
        || matches!(after, [TokenTree::Group(g), ..] if g.delimiter() == Delimiter::Parenthesis);
    let assigned = starts_with(after, "=")
        && !starts_with(after, "==")
        && !starts_with(after, "=>")
        && !matches!(before.last(), Some(TokenTree::Punct(p)) if p.as_char() == '*');
    if called && CONTEXT_METHODS.iter().any(|method| name == method) {
        quote_spanned!(span=> #this.__context.#name)
    } else if called {
        quote_spanned!(name.span()=> #this.#name)
    } else if assigned {
        quote_spanned!(span=> (*::epochwright::glue::Field::overwrite(&mut #this.#name)))
    } else {
        quote_spanned!(span=> (*#this.#name))
    }
}

fn starts_with(tokens: &[TokenTree], operator: &str) -> bool {
    operator.chars().enumerate().all(|(i, expected)| {
        matches!(tokens.get(i), Some(TokenTree::Punct(p)) if p.as_char() == expected
            && (i + 1 == operator.len() || p.spacing() == Spacing::Joint))
    })
}
