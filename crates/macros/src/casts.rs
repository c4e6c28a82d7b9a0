//! Makes `as` abort the transaction if an integer does not fit its new type. No setting of the compiler does.
//!
//! Some casts drop bits on purpose. So one is left as it is if its operand is [made of bits](Casts::is_bits).

use std::collections::BTreeSet;

use proc_macro2::{Group, Ident, Spacing, Span, TokenStream, TokenTree};
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{BinOp, Expr, ExprCast, Pat, Type};

/// The macros whose arguments are known to be expressions, between commas, colons and semicolons.
const MACROS: [&str; 8] =
    ["assert", "assert_eq", "assert_ne", "format", "json", "vec", "write", "writeln"];
/// A function gives bits if it has one of these names, if its name begins with one of the next, or if it has
/// one of the last as a word. So does a variable or a field whose name ends with such a word.
const SOURCES: [&str; 3] = ["finish", "to_bits", "as_ptr"];
const SOURCE_PREFIXES: [&str; 5] = ["wrapping_", "rotate_", "from_le_", "from_be_", "from_ne_"];
const SOURCE_WORDS: [&str; 3] = ["random", "hash", "digest"];
/// A method with one of these words in its name gives what its closure returns. One of the next gives a count.
const MAPPINGS: [&str; 7] = ["with", "map", "fold", "reduce", "scan", "then", "else"];
const COUNTS: [&str; 3] = ["count", "len", "position"];

pub(crate) fn check(body: &mut syn::Block) {
    let mut casts = Casts::default();
    casts.visit_block_mut(body);
    Casts { rewrites: true, ..casts }.visit_block_mut(body);
}

#[derive(Default)]
struct Casts {
    /// The variables and fields to which the method gives bits, as it writes them.
    bits: BTreeSet<String>,
    /// The variables that are given a `!`.
    inverted: BTreeSet<String>,
    /// A first pass only finds those, since a loop may shift a variable after it has cast it.
    rewrites: bool,
}

impl Casts {
    /// Whether it is random, a hash, or the result of a shift, of `^` or of wrapping arithmetic.
    fn is_bits(&self, expression: &Expr) -> bool {
        match expression {
            _ if is_condition(expression) => false,
            Expr::Binary(it) => match it.op {
                BinOp::Shl(_)
                | BinOp::Shr(_)
                | BinOp::BitXor(_)
                | BinOp::BitAnd(_)
                | BinOp::BitOr(_) => true,
                BinOp::Rem(_) => false,
                _ => {
                    [&it.left, &it.right].iter().any(|it| self.is_bits(it) || self.is_inverted(it))
                }
            },
            Expr::MethodCall(it) => {
                let gives_bits =
                    |it: &Expr| matches!(it, Expr::Closure(it) if self.is_bits(&it.body));
                let name = it.method.to_string();
                let maps = name.split('_').any(|word| MAPPINGS.contains(&word));
                is_source(&it.method)
                    || self.is_bits(&it.receiver) && !COUNTS.contains(&&*name)
                    || ["or", "unwrap_or", "map_or"].contains(&&*name)
                        && it.args.first().is_some_and(|it| self.is_bits(it))
                    || maps && it.args.iter().any(gives_bits)
            }
            Expr::Block(it) => self.ends_in_bits(&it.block),
            Expr::If(it) => {
                self.ends_in_bits(&it.then_branch)
                    || it.else_branch.iter().any(|(_, it)| self.is_bits(it))
            }
            Expr::Match(it) => it.arms.iter().any(|it| self.is_bits(&it.body)),
            Expr::Try(it) => self.is_bits(&it.expr),
            Expr::Array(it) => it.elems.iter().any(|it| self.is_bits(it)),
            Expr::Index(it) => self.is_bits(&it.expr),
            Expr::Reference(it) => self.is_bits(&it.expr),
            Expr::Call(it) => {
                matches!(&*it.func, Expr::Path(it) if it.path.segments.iter().any(|it| is_source(&it.ident)))
            }
            Expr::Path(_) | Expr::Field(_) => {
                let name = expression.to_token_stream().to_string();
                self.bits.contains(&name)
                    || name
                        .rsplit([' ', '_', '.'])
                        .next()
                        .is_some_and(|it| SOURCE_WORDS.contains(&it))
            }
            Expr::Cast(it) => matches!(*it.ty, Type::Ptr(_)) || self.is_bits(&it.expr),
            Expr::Group(it) => self.is_bits(&it.expr),
            Expr::Paren(it) => self.is_bits(&it.expr),
            Expr::Unary(it) => self.is_bits(&it.expr),
            _ => false,
        }
    }

    fn ends_in_bits(&self, block: &syn::Block) -> bool {
        matches!(block.stmts.last(), Some(syn::Stmt::Expr(last, None)) if self.is_bits(last))
    }

    /// A `!` may be a condition's, unless arithmetic takes it as it is.
    fn is_inverted(&self, expression: &Expr) -> bool {
        match expression {
            Expr::Paren(it) => self.is_inverted(&it.expr),
            Expr::Path(_) | Expr::Field(_) => {
                self.inverted.contains(&expression.to_token_stream().to_string())
            }
            Expr::Unary(it) => matches!(it.op, syn::UnOp::Not(_)),
            _ => false,
        }
    }

    fn bind(&mut self, pattern: &Pat, value: &Expr) {
        match (pattern, value) {
            (Pat::Ident(it), _) if self.is_bits(value) => {
                _ = self.bits.insert(it.ident.to_string())
            }
            (Pat::Ident(it), _) if self.is_inverted(value) => {
                _ = self.inverted.insert(it.ident.to_string())
            }
            (Pat::Ident(it), _) => _ = self.inverted.remove(&it.ident.to_string()),
            (Pat::Reference(it), _) => self.bind(&it.pat, value),
            (Pat::Type(it), _) => self.bind(&it.pat, value),
            (Pat::Tuple(patterns), Expr::Tuple(values)) => {
                patterns
                    .elems
                    .iter()
                    .zip(&values.elems)
                    .for_each(|(it, value)| self.bind(it, value));
            }
            _ => {}
        }
    }

    fn in_arguments(&mut self, arguments: TokenStream) -> TokenStream {
        let (mut all, mut argument, mut is_joined) = (TokenStream::new(), Vec::new(), false);
        for token in arguments {
            let punct = if let TokenTree::Punct(it) = &token { Some(it) } else { None };
            let joins =
                punct.is_some_and(|it| it.as_char() == ':' && it.spacing() == Spacing::Joint);
            let was_joined = std::mem::replace(&mut is_joined, joins);
            if punct.is_some_and(|it| ",:;".contains(it.as_char())) && !joins && !was_joined {
                all.extend([self.in_argument(std::mem::take(&mut argument)), token.into()]);
            } else {
                argument.push(token);
            }
        }
        all.extend(self.in_argument(argument));
        all
    }

    fn in_argument(&mut self, tokens: Vec<TokenTree>) -> TokenStream {
        let tokens = TokenStream::from_iter(tokens);
        if !crate::value::mentions(&tokens, "as") {
            return tokens;
        }
        if let Ok(mut expression) = syn::parse2(tokens.clone()) {
            self.visit_expr_mut(&mut expression);
            return expression.into_token_stream();
        }
        TokenStream::from_iter(tokens.into_iter().map(|token| {
            let TokenTree::Group(group) = token else { return token };
            let mut inner = Group::new(group.delimiter(), self.in_arguments(group.stream()));
            inner.set_span(group.span());
            inner.into()
        }))
    }
}

fn is_source(name: &Ident) -> bool {
    let name = name.to_string();
    SOURCES.contains(&&*name)
        || SOURCE_PREFIXES.iter().any(|it| name.starts_with(it))
        || name.split('_').any(|word| SOURCE_WORDS.contains(&word))
}

/// Whether it is a comparison, or joins one to something else.
fn is_condition(expression: &Expr) -> bool {
    use BinOp::*;
    match expression {
        Expr::Binary(it) => match it.op {
            Eq(_) | Ne(_) | Lt(_) | Le(_) | Gt(_) | Ge(_) | And(_) | Or(_) => true,
            BitAnd(_) | BitOr(_) | BitXor(_) | BitOrAssign(_) => {
                is_condition(&it.left) || is_condition(&it.right)
            }
            _ => false,
        },
        Expr::Paren(it) => is_condition(&it.expr),
        Expr::Unary(it) => is_condition(&it.expr),
        _ => false,
    }
}

/// Whether it takes its operands as bits, so that a negative one may become unsigned.
fn mixes_bits(expression: &Expr) -> bool {
    match expression {
        _ if is_condition(expression) => false,
        Expr::Binary(it) => matches!(
            it.op,
            BinOp::BitXor(_)
                | BinOp::BitXorAssign(_)
                | BinOp::BitAnd(_)
                | BinOp::BitOr(_)
                | BinOp::BitOrAssign(_)
        ),
        Expr::MethodCall(it) => it.method.to_string().starts_with("wrapping_"),
        _ => false,
    }
}

/// Whether the compiler may have to evaluate it. It then depends on no call.
fn is_constant(expression: &Expr) -> bool {
    match expression {
        Expr::Lit(_) | Expr::Const(_) => true,
        Expr::Path(it) => it
            .path
            .segments
            .last()
            .is_some_and(|it| it.ident.to_string().starts_with(char::is_uppercase)),
        Expr::Binary(it) => is_constant(&it.left) && is_constant(&it.right),
        Expr::Cast(it) => is_constant(&it.expr),
        Expr::Group(it) => is_constant(&it.expr),
        Expr::Paren(it) => is_constant(&it.expr),
        Expr::Unary(it) => is_constant(&it.expr),
        _ => false,
    }
}

/// Any plain name may be an alias.
fn may_be_integer(ty: &Type) -> bool {
    crate::signature::last_segment(ty).map_or(matches!(ty, Type::Infer(_)), |it| {
        it.arguments.is_none() && it.ident != "f32" && it.ident != "f64" && it.ident != "char"
    })
}

impl VisitMut for Casts {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        let is_checked = match expression {
            Expr::Const(_) => return,
            Expr::Repeat(it) => return self.visit_expr_mut(&mut it.expr),
            Expr::Cast(it) => {
                may_be_integer(&it.ty)
                    && !is_constant(&it.expr)
                    && !self.is_bits(&it.expr)
                    && !self.is_inverted(&it.expr)
            }
            _ => false,
        };
        if let Expr::Assign(it) = &*expression
            && self.is_inverted(&it.right)
        {
            self.inverted.insert(it.left.to_token_stream().to_string());
        }
        let mixed = match &*expression {
            Expr::Assign(it) if self.is_bits(&it.right) => Some(&*it.left),
            Expr::Binary(it)
                if matches!(
                    it.op,
                    BinOp::BitXorAssign(_) | BinOp::ShlAssign(_) | BinOp::ShrAssign(_)
                ) =>
            {
                Some(&*it.left)
            }
            _ => None,
        };
        self.bits.extend(mixed.map(|it| it.to_token_stream().to_string()));
        let rewrites = self.rewrites;
        self.rewrites &= !mixes_bits(expression);
        visit_mut::visit_expr_mut(self, expression);
        self.rewrites = rewrites;
        let (true, Expr::Cast(ExprCast { expr, as_token, ty, .. })) =
            (is_checked && self.rewrites, &*expression)
        else {
            return;
        };
        let (span, name) = (as_token.span, Ident::new("operand", Span::mixed_site()));
        let operand = if let Expr::Paren(it) = &**expr { &it.expr } else { expr };
        *expression = syn::parse_quote_spanned! {span=>
            ::epochwright::glue::checked_cast(#operand, |#name| #name as #ty)
        };
    }

    /// A closure of an iterator over bits gets bits, as a loop over one does.
    fn visit_expr_method_call_mut(&mut self, call: &mut syn::ExprMethodCall) {
        for argument in &call.args {
            if let Expr::Closure(closure) = argument {
                closure.inputs.iter().for_each(|it| self.bind(it, &call.receiver));
            }
        }
        visit_mut::visit_expr_method_call_mut(self, call);
    }

    fn visit_expr_for_loop_mut(&mut self, each: &mut syn::ExprForLoop) {
        self.bind(&each.pat, &each.expr);
        visit_mut::visit_expr_for_loop_mut(self, each);
    }

    fn visit_local_mut(&mut self, local: &mut syn::Local) {
        local.init.iter().for_each(|init| self.bind(&local.pat, &init.expr));
        visit_mut::visit_local_mut(self, local);
    }

    fn visit_macro_mut(&mut self, call: &mut syn::Macro) {
        if call.path.segments.last().is_some_and(|it| MACROS.iter().any(|name| it.ident == name)) {
            call.tokens = self.in_arguments(std::mem::take(&mut call.tokens));
        }
    }

    /// The compiler evaluates what is in the next two, and in other items than plain functions.
    fn visit_item_mut(&mut self, item: &mut syn::Item) {
        if let syn::Item::Fn(function) = item
            && function.sig.constness.is_none()
        {
            self.visit_block_mut(&mut function.block);
        }
    }

    fn visit_type_mut(&mut self, _: &mut Type) {}

    fn visit_generic_argument_mut(&mut self, _: &mut syn::GenericArgument) {}
}
