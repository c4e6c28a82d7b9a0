//! The changes made to a method's body, so that its author can write plain Rust.
//!
//! | written | compiled | why |
//! |---|---|---|
//! | `self.f` | `(*self.f)` | the field is loaded on first use, and saved only if changed |
//! | `self.f = v` | `(*self.f.overwrite()) = v` | the old value is not loaded at all |
//! | `self.f += n`, `-=` | first `Addition(&self.f, &n).add_unread()` | an integer is not loaded either |
//! | `self.now()` | `self.__context.now()` | `self.log.push(self.now())` borrows two fields |
//! | `self.delete()` | `Self::delete(self)` | the type's own method of that name always wins |
//! | `self.entity(k).f()?;` | `self.entity_dropping_result(k).f()?;` | nobody waits for the result |
//! | `self.emit(t, e)` | first `Event(&e).read_back()` | only here is it known whether `e` can be read |
//! | `n as T` | `checked_cast(n, ..)` | [an integer must not wrap](crate::casts) |
//!
//! The first two, the fourth and the fifth work on tokens, not syntax, so that they reach inside `format!` and
//! its like.

use proc_macro2::{Delimiter, Group, Ident, Spacing, Span, TokenStream, TokenTree};
use quote::{ToTokens, quote_spanned};
use syn::visit_mut::{self, VisitMut};
use syn::{
    BinOp, Block, Expr, ExprBinary, ExprClosure, ExprForLoop, ExprLoop, ExprWhile, Member, Stmt,
    parse_quote,
};

/// The methods of `Entity` that need none of the entity's fields.
pub(crate) const CONTEXT_METHODS: [&str; 3] = ["key", "now", "random"];

/// The methods of `Entity` that take `&mut self`, and whose names a type may use for its own. A
/// method call would prefer them to an own method that takes `&self`.
const SHADOWED_METHODS: [&str; 1] = ["delete"];

pub(crate) fn rewrite(body: &mut Block) -> syn::Result<()> {
    DroppedResults.visit_block_mut(body);
    Events.visit_block_mut(body);
    Additions.visit_block_mut(body);
    *body = syn::parse2(rewrite_members(body.to_token_stream()))?;
    Ok(())
}

/// Lets the runtime stop each loop, and each iterator that calls a closure.
pub(crate) struct Interruptible;

impl VisitMut for Interruptible {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        let check: Stmt = parse_quote!(::epochwright::glue::check_interrupt(););
        match expression {
            Expr::Const(_) => return,
            Expr::Loop(ExprLoop { body, .. })
            | Expr::While(ExprWhile { body, .. })
            | Expr::ForLoop(ExprForLoop { body, .. }) => body.stmts.insert(0, check),
            Expr::Closure(ExprClosure { body, .. }) => match &mut **body {
                Expr::Block(body) => body.block.stmts.insert(0, check),
                body => {
                    let mut block: syn::ExprBlock = parse_quote!({ #check });
                    block.block.stmts.push(Stmt::Expr(body.clone(), None));
                    *body = block.into();
                }
            },
            _ => {}
        }
        visit_mut::visit_expr_mut(self, expression);
    }

    /// An assertion would show the check in its message, and an unknown macro might not take it.
    fn visit_macro_mut(&mut self, call: &mut syn::Macro) {
        let name = &call.path.segments.last().expect("a macro has a name").ident;
        if ["format", "json", "vec", "write", "writeln"].iter().any(|it| name == it) {
            crate::macro_arguments::visit(call, self);
        }
    }

    /// Any other item may be evaluated by the compiler.
    fn visit_item_mut(&mut self, item: &mut syn::Item) {
        if let syn::Item::Fn(function) = item
            && function.sig.constness.is_none()
        {
            self.visit_block_mut(&mut function.block);
        }
    }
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
            reference.method = Ident::new("entity_dropping_result", reference.method.span());
        }
        visit_mut::visit_stmt_mut(self, statement);
    }
}

struct Events;

impl VisitMut for Events {
    fn visit_expr_method_call_mut(&mut self, call: &mut syn::ExprMethodCall) {
        visit_mut::visit_expr_method_call_mut(self, call);
        let is_own = matches!(&*call.receiver, Expr::Path(path) if path.path.is_ident("self"));
        if is_own && call.method == "emit" && call.args.len() == 2 {
            let (span, event) = (Span::mixed_site().located_at(call.method.span()), &call.args[1]);
            call.args[1] = syn::parse_quote_spanned! {span=>
                match (#event,) {
                    (event,) => {
                        #[allow(unused_imports)]
                        use ::epochwright::glue::event::{Borrowed as _, Readable as _, Unreadable as _};
                        (&&&::epochwright::glue::event::Event(&event)).read_back();
                        event
                    }
                }
            };
        }
    }
}

struct Additions;

impl VisitMut for Additions {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        visit_mut::visit_expr_mut(self, expression);
        let Expr::Binary(ExprBinary { attrs, left, op, right }) = expression else { return };
        let (Expr::Field(field), BinOp::AddAssign(_) | BinOp::SubAssign(_)) = (&**left, &op) else {
            return;
        };
        let (Expr::Path(this), Member::Named(name)) = (&*field.base, &field.member) else { return };
        if !this.path.is_ident("self") || !attrs.is_empty() {
            return;
        }
        // The plain operator stays, so that the author's types, errors and overflow checks apply.
        let span = Span::mixed_site().located_at(name.span());
        let subtracts = matches!(op, BinOp::SubAssign(_));
        *expression = Expr::Verbatim(quote_spanned! {span=>
            match (#right,) {
                (amount,) => {
                    #[allow(unused_imports)]
                    use ::epochwright::glue::{OfIntegers as _, OfOthers as _};
                    if !(&::epochwright::glue::Addition(&(#this).#name, &amount)).add_unread(#subtracts) {
                        #left #op amount
                    }
                }
            }
        });
    }
}

fn rewrite_members(code: TokenStream) -> TokenStream {
    let tokens: Vec<TokenTree> = code.into_iter().collect();
    let mut rewritten = TokenStream::new();
    let mut at = 0;
    while at < tokens.len() {
        match &tokens[at..] {
            [
                TokenTree::Ident(this),
                TokenTree::Punct(dot),
                TokenTree::Ident(name),
                TokenTree::Group(group),
                ..,
            ] if this == "self"
                && dot.as_char() == '.'
                && group.delimiter() == Delimiter::Parenthesis
                && SHADOWED_METHODS.iter().any(|method| name == method) =>
            {
                let arguments = rewrite_members(group.stream());
                rewritten.extend(quote_spanned!(name.span()=> Self::#name(#this, #arguments)));
                at += 4;
            }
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

#[test]
fn loops_in_macros_and_inner_functions_can_be_interrupted() {
    let checks = |mut body: Block| {
        Interruptible.visit_block_mut(&mut body);
        body.to_token_stream().to_string().matches("check_interrupt").count()
    };
    assert_eq!(checks(parse_quote!({ vec![(0..).find(|it| *it == end); 2] })), 1);
    assert_eq!(checks(parse_quote!({ json!({"a": [(0..).find(|it| *it == end)]}) })), 1);
    assert_eq!(checks(parse_quote!({ format!("{}", all.fold(0, |a, b| a + b)) })), 1);
    assert_eq!(
        checks(syn::parse_str("{ fn a() { loop {} } const fn b() { loop {} } }").unwrap()),
        1
    );
    assert_eq!(checks(parse_quote!({ assert!(all.any(|it| it)) })), 0);
}
