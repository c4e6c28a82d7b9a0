//! Makes `as` abort the transaction if an integer does not fit its new type. No setting of the compiler does.
//!
//! Some casts drop bits on purpose. So one is left as it is if its operand is [made of bits](Casts::is_bits).
//! In doubt a cast is checked, since an abort is noticed and a wrapped amount is not.

use std::collections::BTreeMap;

use proc_macro2::{Ident, Span};
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{BinOp, Expr, ExprCast, Pat, Type};

/// The macros that do not evaluate their arguments.
const QUOTING: [&str; 3] = ["stringify", "quote", "parse_quote"];
/// A function gives bits if it has one of these names, if its name begins with one of the next, or if it has
/// one of the last as a word. So does a variable or a field whose name ends with such a word.
const SOURCES: [&str; 3] = ["finish", "to_bits", "as_ptr"];
const SOURCE_PREFIXES: [&str; 5] = ["wrapping_", "rotate_", "from_le_", "from_be_", "from_ne_"];
const SOURCE_WORDS: [&str; 3] = ["random", "hash", "digest"];
/// A method with one of these words in its name gives what its closure returns.
const MAPPINGS: [&str; 7] = ["with", "map", "fold", "reduce", "scan", "then", "else"];
/// A method whose name begins with one of these words gives its receiver's bits.
const KEEPING: &str = "as clone cloned collect copied expect filter finalize first get into iter \
    last next ok rev reverse skip swap take to unwrap";

pub(crate) fn check(body: &mut syn::Block) {
    Casts { rewrites: true, ..Casts::default() }.visit_block_mut(body);
}

#[derive(Clone, Copy, PartialEq)]
enum Content {
    Number,
    Bits,
    /// The result of a `!`.
    Inverted,
}

#[derive(Default)]
struct Casts {
    /// What each variable in scope was last given. A later one shadows an earlier.
    names: Vec<(String, Content)>,
    /// The same for parameters and fields.
    others: BTreeMap<String, Content>,
    rewrites: bool,
}

impl Casts {
    /// Whether it is random, a hash, or the result of a bitwise operator or of wrapping arithmetic.
    fn is_bits(&self, expression: &Expr) -> bool {
        match expression {
            _ if is_condition(expression) || is_constant(expression) => false,
            Expr::Binary(it) => self.gives_bits(&it.left, it.op, &it.right),
            Expr::MethodCall(it) => {
                let gives_bits =
                    |it: &Expr| matches!(it, Expr::Closure(it) if self.is_bits(&it.body));
                let name = it.method.to_string();
                let maps = name.split('_').any(|word| MAPPINGS.contains(&word));
                let keeps = KEEPING.split(' ').any(|word| name.split('_').next() == Some(word));
                is_source(&it.method)
                    || keeps && self.is_bits(&it.receiver)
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
                self.last_given(expression) == Content::Bits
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

    /// Arithmetic with any other number may give an amount, and `<<` multiplies.
    fn gives_bits(&self, left: &Expr, operator: BinOp, right: &Expr) -> bool {
        use BinOp::*;
        let has_bits = |it| self.content(it) != Content::Number;
        match operator {
            Shr(_) | BitXor(_) | BitAnd(_) | BitOr(_) => true,
            ShrAssign(_) | BitXorAssign(_) | BitAndAssign(_) | BitOrAssign(_) => true,
            Shl(_) | ShlAssign(_) | Div(_) | DivAssign(_) => has_bits(left),
            Add(_) | AddAssign(_) | Mul(_) | MulAssign(_) => match [left, right].map(has_bits) {
                [true, has_right] => has_right || is_constant(right),
                [false, has_right] => has_right && is_constant(left),
            },
            _ => false,
        }
    }

    fn content(&self, expression: &Expr) -> Content {
        match self.is_bits(expression) {
            true => Content::Bits,
            false if self.is_inverted(expression) => Content::Inverted,
            false => Content::Number,
        }
    }

    fn last_given(&self, place: &Expr) -> Content {
        let name = place.to_token_stream().to_string();
        let variable = self.names.iter().rfind(|it| it.0 == name).map(|it| &it.1);
        *variable.or(self.others.get(&name)).unwrap_or(&Content::Number)
    }

    fn give(&mut self, name: String, content: Content) {
        match self.names.iter_mut().rfind(|it| it.0 == name) {
            Some(known) => known.1 = content,
            None => _ = self.others.insert(name, content),
        }
    }

    fn in_scope(&mut self, visit: impl FnOnce(&mut Self)) {
        let outer = self.names.len();
        visit(self);
        self.names.truncate(outer);
    }

    fn ends_in_bits(&self, block: &syn::Block) -> bool {
        matches!(block.stmts.last(), Some(syn::Stmt::Expr(last, None)) if self.is_bits(last))
    }

    /// A `!` may be a condition's, unless arithmetic takes it as it is.
    fn is_inverted(&self, expression: &Expr) -> bool {
        match expression {
            Expr::Paren(it) => self.is_inverted(&it.expr),
            Expr::Path(_) | Expr::Field(_) => self.last_given(expression) == Content::Inverted,
            Expr::Unary(it) => matches!(it.op, syn::UnOp::Not(_)),
            _ => false,
        }
    }

    /// What the pattern's variables get, as far as that can be seen.
    fn parts(&self, pattern: &Pat, value: &Expr) -> Vec<(String, Content)> {
        match (pattern, value) {
            (Pat::Ident(it), _) => vec![(it.ident.to_string(), self.content(value))],
            (Pat::Reference(it), _) => self.parts(&it.pat, value),
            (Pat::Type(it), _) => self.parts(&it.pat, value),
            (Pat::Tuple(patterns), Expr::Tuple(values)) => {
                let pairs = patterns.elems.iter().zip(&values.elems);
                pairs.flat_map(|(it, value)| self.parts(it, value)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn bind(&mut self, pattern: &mut Pat, value: &Expr) {
        let parts = self.parts(pattern, value);
        self.visit_pat_mut(pattern);
        self.names.extend(parts);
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

fn is_assignment(operator: BinOp) -> bool {
    let text = operator.to_token_stream().to_string();
    text.ends_with('=') && !["==", "!=", "<=", ">="].contains(&&*text)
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
        let given = match &*expression {
            Expr::Assign(it) => Some((&it.left, self.content(&it.right))),
            Expr::Binary(it) if is_assignment(it.op) => Some((&it.left, self.content(expression))),
            _ => None,
        };
        let given = given.map(|(place, content)| (place.to_token_stream().to_string(), content));
        let rewrites = std::mem::take(&mut self.rewrites);
        // A loop may shift a variable after it has cast it.
        if rewrites && matches!(expression, Expr::ForLoop(_) | Expr::Loop(_) | Expr::While(_)) {
            self.in_scope(|casts| visit_mut::visit_expr_mut(casts, expression));
        }
        self.rewrites = rewrites && !mixes_bits(expression);
        match expression {
            Expr::Closure(_) | Expr::ForLoop(_) | Expr::If(_) | Expr::While(_) => {
                self.in_scope(|casts| visit_mut::visit_expr_mut(casts, expression));
            }
            _ => visit_mut::visit_expr_mut(self, expression),
        }
        self.rewrites = rewrites;
        given.into_iter().for_each(|(name, content)| self.give(name, content));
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
        self.visit_expr_mut(&mut call.receiver);
        for argument in &mut call.args {
            self.in_scope(|casts| match argument {
                Expr::Closure(closure) => {
                    closure.inputs.iter_mut().for_each(|it| casts.bind(it, &call.receiver));
                    casts.visit_expr_mut(&mut closure.body);
                }
                other => casts.visit_expr_mut(other),
            });
        }
    }

    fn visit_expr_for_loop_mut(&mut self, each: &mut syn::ExprForLoop) {
        self.visit_expr_mut(&mut each.expr);
        self.bind(&mut each.pat, &each.expr);
        self.visit_block_mut(&mut each.body);
    }

    fn visit_local_mut(&mut self, local: &mut syn::Local) {
        let Some(init) = &mut local.init else { return self.visit_pat_mut(&mut local.pat) };
        self.visit_local_init_mut(init);
        self.bind(&mut local.pat, &init.expr);
    }

    fn visit_pat_ident_mut(&mut self, pattern: &mut syn::PatIdent) {
        self.names.push((pattern.ident.to_string(), Content::Number));
        visit_mut::visit_pat_ident_mut(self, pattern);
    }

    fn visit_block_mut(&mut self, block: &mut syn::Block) {
        self.in_scope(|casts| visit_mut::visit_block_mut(casts, block));
    }

    fn visit_arm_mut(&mut self, arm: &mut syn::Arm) {
        self.in_scope(|casts| visit_mut::visit_arm_mut(casts, arm));
    }

    fn visit_macro_mut(&mut self, call: &mut syn::Macro) {
        let name = &call.path.segments.last().expect("a macro has a name").ident;
        if crate::value::mentions(&call.tokens, "as") && !QUOTING.iter().any(|it| name == it) {
            crate::macro_arguments::visit(call, self);
        }
    }

    /// The compiler evaluates what is in the next two, and in other items than plain functions.
    fn visit_item_mut(&mut self, item: &mut syn::Item) {
        if let syn::Item::Fn(function) = item
            && function.sig.constness.is_none()
        {
            Self { rewrites: self.rewrites, ..Self::default() }
                .visit_block_mut(&mut function.block);
        }
    }

    fn visit_type_mut(&mut self, _: &mut Type) {}

    fn visit_generic_argument_mut(&mut self, _: &mut syn::GenericArgument) {}
}
