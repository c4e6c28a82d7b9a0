//! Makes `as` abort the transaction if an integer does not fit its new type. No setting of the compiler does.
//!
//! Some casts drop bits on purpose. So one is left as it is if its operand is [made of bits](Casts::content) on
//! every path, or if it is [itself mixed into bits](Casts::visit_mixed). If only some paths give bits, the operand
//! must not be negative, which no random number is.
//! In doubt a cast is checked, since an abort is noticed and a wrapped amount is not.

use std::collections::BTreeMap;

use proc_macro2::{Ident, Span};
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{BinOp, Expr, ExprCast, Pat, Type};

use crate::value::mentions;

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
    last next ok or rev reverse skip swap take to unsigned unwrap";

pub(crate) fn check(body: &mut syn::Block) {
    Casts { rewrites: true, ..Casts::default() }.visit_block_mut(body);
}

#[derive(Clone, Copy, PartialEq)]
enum Content {
    /// A constant without a minus, as a hash often starts from, or no value at all.
    Constant,
    Number,
    Bits,
    /// The result of a `!`.
    Inverted,
    /// Bits on some paths, and a number on others.
    Either,
}

impl Content {
    /// What is known of a value that may be this or the other.
    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Constant, it) | (it, Self::Constant) => it,
            _ if self == other => self,
            _ => Self::Either,
        }
    }

    fn has_bits(self) -> bool {
        !matches!(self, Self::Constant | Self::Number)
    }
}

#[derive(Clone, Default, PartialEq)]
struct Known {
    /// What each variable in scope holds. A later one shadows an earlier.
    names: Vec<(String, Content)>,
    /// The same for parameters and fields.
    others: BTreeMap<String, Content>,
}

#[derive(Clone)]
enum Place {
    Variable(usize),
    Other(String),
}

impl Known {
    fn place(&self, expression: &Expr) -> Place {
        let name = text(expression);
        self.names.iter().rposition(|it| it.0 == name).map_or(Place::Other(name), Place::Variable)
    }

    fn get(&self, expression: &Expr) -> Content {
        match self.place(expression) {
            Place::Variable(index) => self.names[index].1,
            Place::Other(name) => *self.others.get(&name).unwrap_or(&Content::Number),
        }
    }

    /// Does nothing to a variable that has left the scope.
    fn change(&mut self, place: Place, change: impl FnOnce(Content) -> Content) {
        let content = match place {
            Place::Variable(index) => self.names.get_mut(index).map(|it| &mut it.1),
            Place::Other(name) => Some(self.others.entry(name).or_insert(Content::Number)),
        };
        if let Some(content) = content {
            *content = change(*content);
        }
    }
}

#[derive(Default)]
struct Casts {
    known: Known,
    /// Every assignment so far.
    given: Vec<(Place, Content)>,
    rewrites: bool,
}

impl Casts {
    /// Bits are random, a hash, or the result of a bitwise operator or of wrapping arithmetic.
    fn content(&self, expression: &Expr) -> Content {
        use Content::*;
        let bits_if = |has_them| if has_them { Bits } else { Number };
        match expression {
            _ if is_constant(expression) => {
                if text(expression).contains('-') {
                    Number
                } else {
                    Constant
                }
            }
            _ if diverges(expression) => Constant,
            _ if is_condition(expression) => Number,
            Expr::Binary(it) => self.result(&it.left, it.op, &it.right),
            Expr::MethodCall(it) => self.returned(it),
            // A `break` may give it another value.
            Expr::Block(it) if it.label.is_some() => self.end_of(&it.block).or(Number),
            Expr::Block(it) => self.end_of(&it.block),
            Expr::If(it) => {
                let mut then = self.inside([]);
                then.visit_expr_mut(&mut it.cond.clone());
                let other = it.else_branch.as_ref().map_or(Number, |(_, it)| self.content(it));
                then.end_of(&it.then_branch).or(other)
            }
            Expr::Match(it) => {
                let arms = it.arms.iter().map(|arm| {
                    let mut inside = self.inside([&arm.pat]);
                    inside.known.names.extend(self.parts(&arm.pat, &it.expr));
                    inside.content(&arm.body)
                });
                arms.fold(Constant, Content::or)
            }
            // Its elements can change without an assignment to it.
            Expr::Array(it) => {
                let all = it.elems.iter().map(|it| self.content(it)).fold(Constant, Content::or);
                if all.has_bits() { all } else { Number }
            }
            Expr::Call(it) if text(&it.func).ends_with("::from") && it.args.len() == 1 => {
                self.passed_on(&it.args[0])
            }
            Expr::Call(it) => bits_if(
                matches!(&*it.func, Expr::Path(it) if it.path.segments.iter().any(|it| is_source(&it.ident))),
            ),
            Expr::Path(_) | Expr::Field(_) => {
                let name = text(expression);
                let name =
                    name.strip_suffix("_code").filter(|it| it.ends_with("hash")).unwrap_or(&name);
                let mut words = name.rsplit([':', '.']).take(1).flat_map(|it| it.rsplit('_'));
                match (words.position(is_source_word), self.known.get(expression)) {
                    (Some(0), _) => Bits,
                    // It may be `hash_value`, or `random_bonus`.
                    (Some(_), known) => known.or(Bits),
                    (None, known) => known,
                }
            }
            Expr::Cast(it) if matches!(*it.ty, Type::Ptr(_)) => Bits,
            Expr::Cast(it) => self.passed_on(&it.expr),
            Expr::Group(it) => self.content(&it.expr),
            Expr::Index(it) => self.passed_on(&it.expr),
            Expr::Paren(it) => self.content(&it.expr),
            Expr::Reference(it) => self.passed_on(&it.expr),
            Expr::Try(it) => self.passed_on(&it.expr),
            Expr::Unary(it) => match self.passed_on(&it.expr) {
                _ if matches!(it.op, syn::UnOp::Neg(_)) => Number,
                Bits => Bits,
                _ if matches!(it.op, syn::UnOp::Not(_)) => Inverted,
                other => other,
            },
            _ => Number,
        }
    }

    /// A `!` may be a condition's, unless arithmetic takes it as it is.
    fn passed_on(&self, expression: &Expr) -> Content {
        match self.content(expression) {
            Content::Constant | Content::Inverted => Content::Number,
            other => other,
        }
    }

    fn returned(&self, call: &syn::ExprMethodCall) -> Content {
        if is_source(&call.method) {
            return Content::Bits;
        }
        let name = call.method.to_string();
        let has = |words: &[&str]| name.split('_').any(|word| words.contains(&word));
        let keeps = KEEPING.split(' ').any(|word| name.split('_').next() == Some(word));
        let results = call.args.iter().filter_map(|argument| match argument {
            Expr::Closure(it) => {
                let early =
                    if mentions(it, "return") { Content::Number } else { Content::Constant };
                (has(&MAPPINGS) && !has(&["err"]))
                    .then(|| self.inside(&it.inputs).passed_on(&it.body).or(early))
            }
            default => has(&["or", "fold"]).then(|| self.content(default)),
        });
        let all = results.chain(keeps.then(|| self.passed_on(&call.receiver))).reduce(Content::or);
        all.filter(|it| matches!(it, Content::Bits | Content::Either)).unwrap_or(Content::Number)
    }

    /// Arithmetic with any other number may give an amount, and `<<` multiplies.
    fn result(&self, left: &Expr, operator: BinOp, right: &Expr) -> Content {
        use BinOp::*;
        let operand = |it| match self.content(it) {
            _ if is_constant(it) && !text(it).starts_with('-') => Content::Constant,
            Content::Inverted => Content::Bits,
            Content::Constant => Content::Number,
            other => other,
        };
        let content = match operator {
            Shr(_) | BitXor(_) | BitAnd(_) | BitOr(_) => Content::Bits,
            ShrAssign(_) | BitXorAssign(_) | BitAndAssign(_) | BitOrAssign(_) => Content::Bits,
            Shl(_) | ShlAssign(_) => operand(left),
            Add(_) | AddAssign(_) | Mul(_) | MulAssign(_) | Div(_) | DivAssign(_) => {
                match [left, right].map(operand) {
                    [Content::Number, _] | [_, Content::Number] => Content::Number,
                    [left, right] => left.or(right),
                }
            }
            _ => Content::Number,
        };
        if content.has_bits() { content } else { Content::Number }
    }

    /// A copy that only looks, and in which the patterns' variables hide the outer ones.
    fn inside<'a>(&self, patterns: impl IntoIterator<Item = &'a Pat>) -> Self {
        let mut inside = Self { known: self.known.clone(), ..Self::default() };
        patterns.into_iter().for_each(|it| inside.visit_pat_mut(&mut it.clone()));
        inside
    }

    fn end_of(&self, block: &syn::Block) -> Content {
        let Some((syn::Stmt::Expr(last, _), before)) = block.stmts.split_last() else {
            return Content::Number;
        };
        let mut inside = self.inside([]);
        before.iter().for_each(|it| inside.visit_stmt_mut(&mut it.clone()));
        inside.content(last)
    }

    fn give(&mut self, target: &Expr, content: Content) {
        match target {
            Expr::Tuple(it) => it.elems.iter().for_each(|it| self.give(it, Content::Number)),
            Expr::Index(it) if self.known.get(&it.expr).has_bits() => {
                self.give(&it.expr, self.known.get(&it.expr).or(content));
            }
            _ => {
                let place = self.known.place(target);
                self.lend(target);
                self.known.change(place.clone(), |_| content);
                self.given.push((place, content));
            }
        }
    }

    /// Other code gets it, and may change its fields.
    fn lend(&mut self, owner: &Expr) {
        let prefix = format!("{}.", text(owner));
        for (name, content) in self.known.others.iter_mut().filter(|it| it.0.starts_with(&prefix)) {
            *content = content.or(Content::Number);
            self.given.push((Place::Other(name.clone()), *content));
        }
    }

    /// Visits one of several branches, which the next does not see.
    fn branch(&mut self, visit: impl FnOnce(&mut Self)) {
        let before = self.known.clone();
        visit(self);
        self.known = before;
    }

    /// Visits code of which any part may be left out. Afterwards a variable may hold what it held before, or
    /// anything that it was given there.
    fn sometimes(&mut self, visit: impl FnOnce(&mut Self)) {
        let start = self.given.len();
        self.branch(visit);
        for (place, given) in &self.given[start..] {
            self.known.change(place.clone(), |it| it.or(*given));
        }
    }

    /// The same for code that may also run again, and then finds what it has left.
    fn repeatedly(&mut self, mut visit: impl FnMut(&mut Self)) {
        let (rewrites, mut before) = (std::mem::take(&mut self.rewrites), None);
        while rewrites && before.replace(self.known.clone()).as_ref() != Some(&self.known) {
            self.sometimes(&mut visit);
        }
        self.rewrites = rewrites;
        self.sometimes(visit);
    }

    /// Visits an operand that is taken as bits. Its cast may make a negative number unsigned, also below
    /// operators that only move bits. Anything else in it, such as a call's argument, is checked as usual.
    fn visit_mixed(&mut self, operand: &mut Expr) {
        use BinOp::*;
        match operand {
            Expr::Binary(it) if matches!(it.op, Mul(_) | Shl(_) | Shr(_)) => {
                self.visit_mixed(&mut it.left);
                self.visit_mixed(&mut it.right);
            }
            Expr::MethodCall(it) if is_source(&it.method) && !mixes_bits(&it.method) => {
                self.visit_mixed(&mut it.receiver);
                it.args.iter_mut().for_each(|it| self.visit_expr_mut(it));
            }
            Expr::Call(it) if text(&it.func).ends_with("::from") => {
                it.args.iter_mut().for_each(|it| self.visit_mixed(it));
            }
            Expr::Cast(it) => self.visit_mixed(&mut it.expr),
            Expr::Group(it) => self.visit_mixed(&mut it.expr),
            Expr::Paren(it) => self.visit_mixed(&mut it.expr),
            Expr::Unary(it) => self.visit_mixed(&mut it.expr),
            other => self.visit_expr_mut(other),
        }
    }

    /// What the pattern's variables get, as far as that can be seen.
    fn parts(&self, pattern: &Pat, value: &Expr) -> Vec<(String, Content)> {
        match (pattern, value) {
            (Pat::Ident(it), _) => vec![(it.ident.to_string(), self.content(value))],
            (Pat::Reference(it), _) => self.parts(&it.pat, value),
            (Pat::Type(it), _) => self.parts(&it.pat, value),
            (Pat::TupleStruct(it), _) if it.path.is_ident("Some") || it.path.is_ident("Ok") => {
                // It may be a look-up's result, as from `prices_by_hash`.
                let parts = it.elems.iter().flat_map(|it| self.parts(it, value));
                parts.map(|(name, it)| (name, it.or(Content::Number))).collect()
            }
            (Pat::Tuple(patterns), Expr::Tuple(values)) => {
                let pairs = patterns.elems.iter().zip(&values.elems);
                pairs.flat_map(|(it, value)| self.parts(it, value)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn bind(&mut self, pattern: &mut Pat, parts: Vec<(String, Content)>) {
        self.visit_pat_mut(pattern);
        self.known.names.extend(parts);
    }
}

fn text(expression: &Expr) -> String {
    expression.to_token_stream().to_string().replace(char::is_whitespace, "")
}

fn is_source(name: &Ident) -> bool {
    let name = name.to_string();
    SOURCES.contains(&&*name)
        || SOURCE_PREFIXES.iter().any(|it| name.starts_with(it))
        || name.split('_').any(is_source_word)
}

/// Also `fxhash` and `hash64`, but not `hashtag`.
fn is_source_word(word: &str) -> bool {
    SOURCE_WORDS.iter().any(|it| word.trim_end_matches(char::is_numeric).ends_with(it))
}

fn diverges(expression: &Expr) -> bool {
    match expression {
        Expr::Macro(it) => ["panic", "unreachable"].iter().any(|name| it.mac.path.is_ident(name)),
        other => matches!(other, Expr::Break(_) | Expr::Continue(_) | Expr::Return(_)),
    }
}

/// Whether it is plainly no number. Its type may then depend on the cast's, which a check would hide.
fn is_coerced(operand: &Expr) -> bool {
    match operand {
        Expr::Call(it) => {
            mentions(&it.func, "new")
                && ["Box", "Rc", "Arc"].iter().any(|name| mentions(&it.func, name))
        }
        Expr::Paren(it) => is_coerced(&it.expr),
        other => matches!(other, Expr::Closure(_) | Expr::Reference(_)),
    }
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

/// Whether a method of this name takes its operands as bits, so that a negative one may become unsigned.
fn mixes_bits(method: &Ident) -> bool {
    method.to_string().starts_with("wrapping_")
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
        let check = match &*expression {
            Expr::Cast(it) if is_coerced(&it.expr) => None,
            Expr::Cast(it) if self.rewrites && may_be_integer(&it.ty) && !is_constant(&it.expr) => {
                match self.content(&it.expr) {
                    Content::Constant | Content::Number => Some("checked_cast"),
                    Content::Either => Some("checked_if_negative"),
                    Content::Bits | Content::Inverted => None,
                }
            }
            _ => None,
        };
        let given = match &*expression {
            Expr::Assign(it) => Some((&it.left, self.content(&it.right))),
            Expr::Binary(it) if is_assignment(it.op) => Some((&it.left, self.content(expression))),
            Expr::Reference(it) if it.mutability.is_some() => {
                Some((&it.expr, self.known.get(&it.expr).or(Content::Number)))
            }
            _ => None,
        };
        let given = given.map(|(place, content)| (place.clone(), content));
        match expression {
            Expr::Const(_) => {}
            Expr::Repeat(it) => self.visit_expr_mut(&mut it.expr),
            Expr::Closure(_) | Expr::Loop(_) | Expr::While(_) => {
                self.repeatedly(|casts| visit_mut::visit_expr_mut(casts, expression));
            }
            Expr::If(_) | Expr::Match(_) | Expr::Block(syn::ExprBlock { label: Some(_), .. }) => {
                self.sometimes(|casts| visit_mut::visit_expr_mut(casts, expression));
            }
            _ if is_condition(expression) => visit_mut::visit_expr_mut(self, expression),
            Expr::Binary(it)
                if it.op.to_token_stream().to_string().starts_with(['&', '|', '^']) =>
            {
                self.visit_mixed(&mut it.left);
                self.visit_mixed(&mut it.right);
            }
            _ => visit_mut::visit_expr_mut(self, expression),
        }
        given.into_iter().for_each(|(place, content)| self.give(&place, content));
        let (Some(check), Expr::Cast(ExprCast { expr, as_token, ty, .. })) = (check, &*expression)
        else {
            return;
        };
        let (span, name) = (as_token.span, Ident::new("operand", Span::mixed_site()));
        // A variable may hold a `&mut`, which `as _` borrows again and a call would move.
        if let ("checked_cast", Expr::Path(_), Type::Infer(_)) = (check, &**expr, &**ty) {
            *expression = syn::parse_quote_spanned! {span=>
                ::epochwright::glue::compared(::epochwright::glue::whole(&#expr), #expr as _)
            };
            return;
        }
        let check = Ident::new(check, span);
        let operand = if let Expr::Paren(it) = &**expr { &it.expr } else { expr };
        *expression = syn::parse_quote_spanned! {span=>
            ::epochwright::glue::#check(#operand, |#name| #name as #ty)
        };
    }

    /// A closure of an iterator over bits gets bits in its last parameter, as a loop over one does.
    fn visit_expr_method_call_mut(&mut self, call: &mut syn::ExprMethodCall) {
        if mixes_bits(&call.method) {
            self.visit_mixed(&mut call.receiver);
            return call.args.iter_mut().for_each(|it| self.visit_mixed(it));
        }
        let item = |argument: &Expr| match argument {
            Expr::Closure(it) => it.inputs.last().map(|it| self.parts(it, &call.receiver)),
            _ => None,
        };
        let items = Vec::from_iter(call.args.iter().map(item));
        self.visit_expr_mut(&mut call.receiver);
        for (argument, item) in call.args.iter_mut().zip(items) {
            match (argument, item) {
                (Expr::Closure(closure), Some(item)) => self.repeatedly(|casts| {
                    closure.inputs.iter_mut().for_each(|it| casts.visit_pat_mut(it));
                    casts.known.names.extend(item.clone());
                    casts.visit_expr_mut(&mut closure.body);
                }),
                (other, _) => self.visit_expr_mut(other),
            }
        }
        if matches!(*call.receiver, Expr::Path(_) | Expr::Field(_)) && !is_source(&call.method) {
            self.lend(&call.receiver);
        }
    }

    fn visit_expr_for_loop_mut(&mut self, each: &mut syn::ExprForLoop) {
        let item = self.parts(&each.pat, &each.expr);
        self.visit_expr_mut(&mut each.expr);
        self.repeatedly(|casts| {
            casts.bind(&mut each.pat, item.clone());
            casts.visit_block_mut(&mut each.body);
        });
    }

    fn visit_expr_if_mut(&mut self, choice: &mut syn::ExprIf) {
        let outer = self.known.names.len();
        self.visit_expr_mut(&mut choice.cond);
        self.branch(|casts| casts.visit_block_mut(&mut choice.then_branch));
        self.known.names.truncate(outer);
        choice.else_branch.iter_mut().for_each(|(_, it)| self.visit_expr_mut(it));
    }

    /// Its variables are not yet in scope in its value.
    fn visit_expr_let_mut(&mut self, test: &mut syn::ExprLet) {
        let parts = self.parts(&test.pat, &test.expr);
        self.visit_expr_mut(&mut test.expr);
        self.bind(&mut test.pat, parts);
    }

    fn visit_local_mut(&mut self, local: &mut syn::Local) {
        let Some(init) = &mut local.init else {
            let first = self.known.names.len();
            self.visit_pat_mut(&mut local.pat);
            return self.known.names[first..].iter_mut().for_each(|it| it.1 = Content::Constant);
        };
        let parts = self.parts(&local.pat, &init.expr);
        self.visit_expr_mut(&mut init.expr);
        init.diverge.iter_mut().for_each(|(_, it)| self.branch(|casts| casts.visit_expr_mut(it)));
        self.bind(&mut local.pat, parts);
    }

    fn visit_pat_ident_mut(&mut self, pattern: &mut syn::PatIdent) {
        self.known.names.push((pattern.ident.to_string(), Content::Number));
        visit_mut::visit_pat_ident_mut(self, pattern);
    }

    fn visit_block_mut(&mut self, block: &mut syn::Block) {
        let outer = self.known.names.len();
        visit_mut::visit_block_mut(self, block);
        self.known.names.truncate(outer);
    }

    fn visit_expr_match_mut(&mut self, choice: &mut syn::ExprMatch) {
        let parts = Vec::from_iter(choice.arms.iter().map(|it| self.parts(&it.pat, &choice.expr)));
        self.visit_expr_mut(&mut choice.expr);
        for (arm, parts) in choice.arms.iter_mut().zip(parts) {
            self.branch(|casts| {
                casts.bind(&mut arm.pat, parts);
                arm.guard.iter_mut().for_each(|(_, it)| casts.visit_expr_mut(it));
                casts.visit_expr_mut(&mut arm.body);
            });
        }
    }

    fn visit_macro_mut(&mut self, call: &mut syn::Macro) {
        let name = &call.path.segments.last().expect("a macro has a name").ident;
        if mentions(&call.tokens, "as") && !QUOTING.iter().any(|it| name == it) {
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
