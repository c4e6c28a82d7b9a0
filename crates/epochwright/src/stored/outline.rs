//! The [`Outline`] of a Rust type, from its [declaration](super::value).

use std::any::TypeId;
use std::collections::BTreeMap;

use epochwright_engine::outline::{Facts, Link, Outline, Part};
use xxhash_rust::xxh3::xxh3_64;

use super::shape::short_name;
use super::value::{Body, Kind, MakeSample, Names, Presence, Style, Tagging, Type};

/// That of a field or a function with these links. `conversion` is the hash of the code that converts it.
pub(super) fn outline(types: Vec<(String, Type)>, conversion: Option<&str>) -> Outline {
    let mut parts = Parts::default();
    parts.add(|parts| {
        let mut links =
            BTreeMap::from_iter(types.into_iter().map(|(key, ty)| (key, parts.link(ty))));
        let code = conversion.map(|it| Facts { code: it.into(), ..Facts::default() });
        links.extend(code.map(|facts| (Outline::CONVERSION.into(), Link { to: None, facts })));
        Part { links, may_grow: true, ..Part::default() }
    });
    Outline(parts.all)
}

#[derive(Default)]
struct Parts {
    all: Vec<Part>,
    indexes: BTreeMap<TypeId, usize>,
}

impl Parts {
    fn add(&mut self, describe: impl FnOnce(&mut Self) -> Part) -> Link {
        let at = self.all.len();
        self.all.push(Part::default());
        self.all[at] = describe(self);
        Link { to: Some(at), ..Link::default() }
    }

    fn link(&mut self, ty: Type) -> Link {
        match ((ty.kind)(), self.indexes.get(&ty.id)) {
            (Kind::Pointer(content), _) => self.link(content),
            (_, Some(known)) => Link { to: Some(*known), ..Link::default() },
            (kind, None) => {
                self.indexes.insert(ty.id, self.all.len());
                self.add(|parts| parts.describe(&short_name(ty), kind))
            }
        }
    }

    fn describe(&mut self, name: &str, kind: Kind) -> Part {
        let head = name.split('<').next().unwrap_or(name);
        let mut holding = |is: &str, types: &[Type]| {
            let key = |at| if types.len() == 1 { "[]".into() } else { format!("[{at}]") };
            let links = types.iter().enumerate().map(|(at, ty)| (key(at), self.link(*ty)));
            Part { links: links.collect(), facts: facts(is.into()), ..Part::default() }
        };
        let part = match kind {
            Kind::Unit => return holding("()", &[]),
            Kind::Bool | Kind::Integer { .. } | Kind::Float { .. } | Kind::Text => {
                return holding(name, &[]);
            }
            Kind::Fixed { .. } | Kind::Opaque => return holding(name, &[]),
            Kind::Pointer(it) => return holding("another type", &[it]),
            Kind::Option(it) | Kind::List(it) | Kind::Set(it) => return holding(head, &[it]),
            Kind::Array(item, length) => return holding(&format!("[_; {length}]"), &[item]),
            Kind::Tuple(items) => return holding("tuple", &items),
            Kind::Map(key, value) => return holding(head, &[key, value]),
            Kind::Struct(body) => self.body(&body),
            Kind::Enum(variants) => {
                let is_untagged = variants.iter().any(|it| it.tagging == Tagging::Untagged);
                let links = variants.iter().enumerate().map(|(at, variant)| {
                    let order =
                        if is_untagged { format!(", tried as number {at}") } else { "".into() };
                    let is = format!("{:?}{order}{}", variant.tagging, stored_as(&variant.names));
                    let link = Link { facts: facts(is), ..self.add(|it| it.body(&variant.body)) };
                    (format!("::{}", variant.names.code), link)
                });
                let (links, facts) = (links.collect(), facts("an enum".into()));
                Part { links, facts, is_untagged, may_grow: true, ..Part::default() }
            }
            Kind::Converted(conversion) => {
                let numbers = conversion.variants.iter().map(|(name, sample)| {
                    let number = sample.and_then(|it| it().json).unwrap_or_default();
                    (format!("::{name}"), Link { to: None, facts: facts(number.to_string()) })
                });
                let source = self.add(|it| it.describe("", *conversion.source));
                let links = numbers.chain([("'s stored form".into(), source)]).collect();
                let facts = Facts { is: "converted".into(), code: conversion.code.into() };
                Part { links, facts, may_grow: true, ..Part::default() }
            }
        };
        Part { name: name.into(), ..part }
    }

    fn body(&mut self, body: &Body) -> Part {
        let links = body.members.iter().map(|member| {
            let is_optional = if member.default.is_some() { ", with a default" } else { "" };
            let is = format!("{:?}{is_optional}{}", member.presence, stored_as(&member.names));
            let facts = Facts { is, code: member.default.map(hash).unwrap_or_default() };
            (format!(".{}", member.names.code), Link { facts, ..self.link(member.ty) })
        });
        // A new member could take an entry from a flattened one.
        let is_flat = body.members.iter().any(|it| it.presence == Presence::Flattened);
        let strict = if body.denies_unknown { ", denying unknown fields" } else { "" };
        Part {
            links: links.collect(),
            facts: facts(format!("{:?} struct{strict}", body.style)),
            may_grow: !is_flat && matches!(body.style, Style::Named | Style::Tuple),
            ..Part::default()
        }
    }
}

fn facts(is: String) -> Facts {
    Facts { is, ..Facts::default() }
}

fn stored_as(Names { code, written, read }: &Names) -> String {
    match written == code && *read == [*code] {
        true => String::new(),
        false => format!(", written as {written:?} and read from {read:?}"),
    }
}

fn hash(default: MakeSample) -> String {
    format!("{:x}", xxh3_64(&default().stored.unwrap_or_default()))
}
