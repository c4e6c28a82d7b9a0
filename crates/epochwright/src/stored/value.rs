//! What a stored type declares about itself.
//!
//! A declaration follows the type's definition: its members and variants in their order, each with its
//! names and its own [`Type`]. It says nothing of MessagePack or of upgrades. The shape
//! and the proof of a round trip are both worked out from it.

use std::any::{Any, TypeId, type_name};

use epochwright_api::tokens::{Token, walk_as_json};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A type that can be stored: in a field, in a sorted map, or as an argument of a timer.
///
/// [`#[value]`](macro@crate::value) implements it for your own types, and this crate for those of the
/// standard library and of [some common crates](crate#cargo-features). [`Opaque`](crate::Opaque) wraps
/// any other.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be stored, because it does not declare its shape",
    label = "this type is stored",
    note = "if the type is yours, mark it `#[epochwright::value]`, which derives `Clone`, `Debug`, `PartialEq`, `Serialize`, `Deserialize` and `JsonSchema`",
    note = "for a type of bigdecimal, bytes, chrono, indexmap, jiff, rust_decimal, smallvec, time, url or uuid, turn on epochwright's Cargo feature of that name",
    note = "in the place of a `HashMap` or a `HashSet` use a `BTreeMap` or a `BTreeSet`, and in the place of a cell or a lock use its content",
    note = "wrap any other type as `epochwright::Opaque<{Self}>`, which stores the same bytes"
)]
pub trait Value: Serialize + DeserializeOwned + 'static {
    /// It runs none of the application's code, and does not call itself for the types inside.
    #[doc(hidden)]
    fn kind() -> Kind;

    /// Whether all parts are alike, also those that are not stored. A NaN is like itself.
    #[doc(hidden)]
    #[inline]
    fn is_same_value(&self, other: &Self) -> bool {
        self.is_like::<true>(other)
    }

    /// Unless `ALL`, it leaves out what the type hides on purpose: skipped members, and all that goes
    /// through a conversion or is opaque.
    #[doc(hidden)]
    fn is_like<const ALL: bool>(&self, other: &Self) -> bool;
}

/// A type by reference, so that a declaration can contain itself.
#[derive(Clone, Copy)]
pub struct Type {
    pub(crate) id: TypeId,
    pub(crate) name: &'static str,
    pub(super) kind: fn() -> Kind,
    /// The bits of the floats that it reads this JSON with, if that can be known.
    pub(crate) floats_in: fn(&str) -> Option<Vec<u64>>,
    /// False if two values of the type differ in a part that it [does not hide](Value::is_like).
    pub(super) shows_alike: fn(&dyn Any, &dyn Any) -> bool,
}

impl Type {
    pub fn of<T: Value>() -> Self {
        Self { kind: T::kind, shows_alike: shows_alike::<T>, ..Self::of_serde::<T>() }
    }

    pub(crate) fn of_serde<T: Serialize + DeserializeOwned + 'static>() -> Self {
        Self { floats_in: floats_in::<T>, ..Self::undeclared::<T>() }
    }

    pub fn of_parameter<T: Value, R>(_: &impl FnOnce(T) -> R) -> Self {
        Self::of::<T>()
    }

    pub(crate) fn undeclared<T: 'static>() -> Self {
        Self {
            id: TypeId::of::<T>(),
            name: type_name::<T>(),
            kind: || Kind::Opaque,
            floats_in: |_| None,
            shows_alike: |_, _| true,
        }
    }
}

fn shows_alike<T: Value>(a: &dyn Any, b: &dyn Any) -> bool {
    a.downcast_ref().zip(b.downcast_ref()).is_none_or(|(a, b)| T::is_like::<false>(a, b))
}

fn floats_in<T: Serialize + DeserializeOwned>(json: &str) -> Option<Vec<u64>> {
    let mut floats = Vec::new();
    let take = |token: Token| {
        if let Token::Float(bits, _) = token {
            floats.push(bits);
        }
    };
    walk_as_json(&serde_json::from_str::<T>(json).ok()?, take).ok()?;
    Some(floats)
}

pub enum Kind {
    Unit,
    Bool,
    Integer {
        bits: u32,
        is_signed: bool,
    },
    Float {
        bits: u32,
    },
    Text,
    /// A library's type with a fixed encoding and none of the application's types inside, such as a date.
    Fixed {
        /// It reads only text or bytes.
        is_text: bool,
        /// It is never stored as nil, and is known to read back all that it writes.
        is_exact: bool,
    },
    /// It is stored as its content, as a `Box` is.
    Pointer(Type),
    Option(Type),
    List(Type),
    Set(Type),
    Array(Type, usize),
    Tuple(Vec<Type>),
    Map(Type, Type),
    Struct(Body),
    Enum(Vec<Variant>),
    Converted(Conversion),
    Opaque,
}

/// The members of a struct or of a variant, in the order of the definition.
pub struct Body {
    pub style: Style,
    pub members: Vec<Member>,
    pub denies_unknown: bool,
    /// Serde writes a tag among the members. That of a struct is never read.
    pub has_tag: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Style {
    Unit,
    Newtype,
    Transparent,
    Tuple,
    Named,
}

pub struct Member {
    pub names: Names,
    pub ty: Type,
    pub presence: Presence,
    /// What it is read as if it is not stored.
    pub default: Option<MakeSample>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Presence {
    Always,
    /// It may be left out of what is written.
    Sometimes,
    /// It is never read, and so always gets its default.
    Never,
    Flattened,
}

pub struct Variant {
    pub names: Names,
    pub tagging: Tagging,
    pub body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tagging {
    External,
    Internal { tag: &'static str },
    Adjacent { tag: &'static str, content: &'static str },
    Untagged,
}

pub struct Names {
    /// What the code calls it. For a member of a tuple, that is its position.
    pub code: &'static str,
    pub written: &'static str,
    /// Its own stored name, and then its aliases.
    pub read: Vec<&'static str>,
}

/// A type with `from`, `try_from` or `into`.
pub struct Conversion {
    /// What reads the stored value.
    pub source: Box<Kind>,
    pub can_fail: bool,
    /// A hash of the application's code for that.
    pub code: &'static str,
    /// An enum's variants by their names in the code, with the value of each that has no content.
    pub variants: Vec<(&'static str, Option<MakeSample>)>,
    /// The types of its own members, which need not declare anything.
    pub parts: Vec<Type>,
}

/// It runs the application's code, such as a `Default`.
pub type MakeSample = fn() -> Sample;

/// One value that a declaration names.
pub struct Sample {
    /// Unless JSON cannot express it.
    pub(super) json: Option<serde_json::Value>,
    /// Unless its stored form would lose something.
    pub(super) stored: Option<Vec<u8>>,
}

impl Sample {
    pub fn of<T: Value>(value: &T) -> Self {
        let mut bytes = Vec::new();
        let written =
            super::write(value, &mut bytes).and_then(|()| super::read_back(value, &bytes));
        let json = serde_json::to_value(value).ok().filter(|_| super::is_finite(value));
        Self { json, stored: written.ok().map(|()| bytes) }
    }
}

impl Names {
    pub(super) fn plain(name: &'static str) -> Self {
        Self { code: name, written: name, read: vec![name] }
    }
}

impl Body {
    /// That of a definition without attributes.
    pub(super) fn plain(
        style: Style,
        members: impl IntoIterator<Item = (&'static str, Type)>,
    ) -> Self {
        let members = members.into_iter().map(|(name, ty)| Member {
            names: Names::plain(name),
            ty,
            presence: Presence::Always,
            default: None,
        });
        Self { style, members: members.collect(), denies_unknown: false, has_tag: false }
    }

    pub(super) fn stored(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|it| it.presence != Presence::Never)
    }

    /// The one member that it is stored as, if it has no form of its own.
    pub(super) fn content(&self) -> Option<Type> {
        match self.style {
            Style::Newtype => self.members.first().map(|it| it.ty),
            Style::Transparent => self.stored().next().map(|it| it.ty),
            Style::Unit | Style::Tuple | Style::Named => None,
        }
    }
}
