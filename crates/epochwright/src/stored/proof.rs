//! What a [declaration](super::value) proves about all the values of its type.

use std::any::{Any, TypeId};
use std::collections::{BTreeMap, BTreeSet};

use epochwright_api::tokens::is_ordered_map;

use super::value::{Body, Kind, Names, Presence, Style, Tagging, Type};

#[derive(Clone, Copy)]
pub struct Proof {
    /// Every value that can be written is read back as it was, so a write need not try that.
    pub round_trips: bool,
    /// No part is unknown. An unknown one might hold a cell, so that even a reader could change it.
    pub is_fully_declared: bool,
    /// Every value that can be written arrives as it was, in JSON and by position alike,
    /// unless it has a special number. So a call need not read it back.
    pub passes: bool,
    /// Some part is a float or an [`Integer`](crate::Integer), and so may be infinite or huge.
    pub has_special_numbers: bool,
    /// Some part is read through another type, and may refuse a value.
    pub has_conversions: bool,
    /// Some part is a map that keeps the order in which it was filled.
    pub has_ordered_maps: bool,
}

/// The proofs for one function.
pub struct CallProof {
    pub arguments: Proof,
    pub result: Proof,
    /// False if two results differ in a part that their type does not hide.
    pub(crate) results_show_alike: fn(&dyn Any, &dyn Any) -> bool,
}

impl CallProof {
    pub fn of(parameters: Vec<Type>, result: Type) -> Self {
        Self {
            arguments: Proof::of_all(parameters),
            result: Proof::of(result),
            results_show_alike: result.shows_alike,
        }
    }
}

impl Proof {
    pub fn of(ty: Type) -> Self {
        Self::of_all(vec![ty])
    }

    fn of_all(mut open: Vec<Type>) -> Self {
        let round_trips = open.iter().all(|ty| round_trips(*ty, &mut BTreeMap::new()));
        let mut proof = Self {
            round_trips,
            is_fully_declared: true,
            passes: round_trips,
            has_special_numbers: false,
            has_conversions: false,
            has_ordered_maps: false,
        };
        let mut seen = BTreeSet::new();
        while let Some(ty) = open.pop() {
            let kind = (ty.kind)();
            proof.is_fully_declared &= !matches!(kind, Kind::Opaque);
            proof.passes = proof.passes && json_keeps_parts(&kind);
            proof.has_conversions |= matches!(kind, Kind::Converted(_));
            proof.has_ordered_maps |= is_ordered_map(ty.name);
            proof.has_special_numbers |=
                matches!(kind, Kind::Float { .. }) || ty.id == TypeId::of::<crate::Integer>();
            open.extend(parts(&kind).into_iter().filter(|it| seen.insert(it.id)));
        }
        proof
    }

    /// Whether it [passes](Self::passes) without a look at the value.
    #[inline]
    pub(crate) fn always_passes(self) -> bool {
        self.passes && !self.has_special_numbers
    }
}

/// Whether some part takes any JSON, and so makes a float of an integer of over 64 bits.
pub(crate) fn takes_any_json(ty: Type) -> bool {
    let (mut seen, mut open) = (BTreeSet::new(), vec![ty]);
    while let Some(ty) = open.pop() {
        if ty.name.contains("serde_json::") && !ty.name.contains("RawValue") {
            return true;
        }
        open.extend(parts(&(ty.kind)()).into_iter().filter(|it| seen.insert(it.id)));
    }
    false
}

fn round_trips(ty: Type, known: &mut BTreeMap<TypeId, bool>) -> bool {
    if let Some(answer) = known.get(&ty.id) {
        return *answer;
    }
    // A type that contains itself finds this. Its values can be nested too deeply to be read.
    known.insert(ty.id, false);
    let kind = (ty.kind)();
    let answer = keeps_parts(&kind) && parts(&kind).into_iter().all(|it| round_trips(it, known));
    known.insert(ty.id, answer);
    answer
}

fn parts(kind: &Kind) -> Vec<Type> {
    use Kind::*;
    match kind {
        Unit | Bool | Integer { .. } | Float { .. } | Text | Fixed { .. } | Opaque => Vec::new(),
        Pointer(it) | Option(it) | List(it) | Set(it) | Array(it, _) => vec![*it],
        Map(key, value) => vec![*key, *value],
        Tuple(parts) => parts.clone(),
        Struct(body) => body.members.iter().map(|it| it.ty).collect(),
        Enum(all) => all.iter().flat_map(|it| &it.body.members).map(|it| it.ty).collect(),
        Converted(conversion) => conversion.parts.clone(),
    }
}

/// Whether a value is read back as it was, provided that its parts are.
fn keeps_parts(kind: &Kind) -> bool {
    use Kind::*;
    match kind {
        Unit | Bool | Integer { .. } | Float { .. } | Text => true,
        Pointer(_) | List(_) | Set(_) | Array(..) | Tuple(_) | Map(..) => true,
        Fixed { is_exact, .. } => *is_exact,
        // `Some` adds nothing to the bytes, so `Some(None)` is read as `None`.
        Option(content) => !may_be_nil(*content, &mut BTreeSet::new()),
        Struct(body) => keeps_members(body),
        Enum(all) => {
            are_unambiguous(all.iter().map(|it| &it.names))
                && all.iter().all(|it| it.tagging == Tagging::External && keeps_members(&it.body))
        }
        Converted(_) | Opaque => false,
    }
}

fn keeps_members(body: &Body) -> bool {
    !body.has_tag
        && body.members.iter().all(|it| it.presence == Presence::Always)
        && (body.style != Style::Named || are_unambiguous(body.members.iter().map(|it| &it.names)))
}

/// Whether each written name is read by its writer, and by no other.
fn are_unambiguous<'a>(mut all: impl Iterator<Item = &'a Names>) -> bool {
    let mut taken = BTreeSet::new();
    all.all(|it| it.read.contains(&it.written) && it.read.iter().all(|name| taken.insert(name)))
}

/// For a type that round-trips.
fn may_be_nil(ty: Type, seen: &mut BTreeSet<TypeId>) -> bool {
    !seen.insert(ty.id)
        || match (ty.kind)() {
            Kind::Unit | Kind::Option(_) => true,
            Kind::Pointer(content) => may_be_nil(content, seen),
            Kind::Struct(body) => body.content().is_some_and(|it| may_be_nil(it, seen)),
            _ => false,
        }
}

/// As [`keeps_parts`], for JSON. Like the next two, it is for a type that round-trips.
fn json_keeps_parts(kind: &Kind) -> bool {
    match kind {
        // A unit struct is `null` in JSON, though not nil in MessagePack.
        Kind::Option(content) => {
            !matches!(written_as(*content), Kind::Struct(Body { style: Style::Unit, .. }))
        }
        Kind::Map(key, _) => can_be_name(*key),
        _ => true,
    }
}

/// Whether it can be a key of a JSON object.
fn can_be_name(key: Type) -> bool {
    match written_as(key) {
        Kind::Text | Kind::Integer { .. } | Kind::Fixed { is_text: true, .. } => true,
        Kind::Enum(all) => all.iter().all(|it| it.body.style == Style::Unit),
        _ => false,
    }
}

/// What is left of it without the wrappers that have no form of their own.
fn written_as(ty: Type) -> Kind {
    match (ty.kind)() {
        Kind::Pointer(content) => written_as(content),
        Kind::Struct(body) => body.content().map_or(Kind::Struct(body), written_as),
        kind => kind,
    }
}
