//! The [`Shape`] of a Rust type, from its [declaration](super::value).
//!
//! A shape says which member or variant reads each stored name, number and place, the default of each
//! member that a stored value may lack, and the sign of a wide integer. It has one node for each level of
//! a stored value. So a type that adds no level, such as an `Option`, a newtype or a flattened member,
//! shares the node of the type around it.

use std::any::TypeId;
use std::collections::BTreeMap;

use epochwright_engine::Shape;
use epochwright_engine::shape::{self, Form, Node, Record, Tag};

use super::outline::outline;
use super::value::{Body, Conversion, Kind, Member, Presence, Style, Tagging, Type, Variant};

/// That of one of a field's types, with its outline. `conversion` is the hash of the code that converts it.
pub fn shape(ty: Type, conversion: Option<&str>) -> String {
    let mut nodes = Nodes::default();
    nodes.index(ty);
    let is_needed = nodes.all.iter().any(has_meaning);
    outline(vec![(String::new(), ty)], conversion).after(&nodes.finish(is_needed))
}

/// The same for a function's arguments. Their own names are no reason for a shape, and what stands in
/// for a missing one is the function's affair.
pub fn arguments_shape(names: &[&str], types: Vec<Type>) -> String {
    let links = names.iter().zip(&types).map(|(name, ty)| (format!("({name})"), *ty));
    let (outline, mut nodes) = (outline(links.collect(), None), Nodes::default());
    nodes.add(|nodes, node| {
        let members = names.iter().zip(types).map(|(name, ty)| named(&[name], nodes.index(ty)));
        node.records.push(Record { members: members.collect(), ..Record::default() });
    });
    // A field is compared with its bytes, which shows what these would lose.
    let may_lose = |node: &Node| node.float_bits.is_some() || node.is_set;
    let is_needed = nodes.all[1..].iter().any(|node| has_meaning(node) || may_lose(node));
    outline.after(&nodes.finish(is_needed))
}

fn has_meaning(node: &Node) -> bool {
    node.title.is_some() || node.is_signed.is_some() || !node.positions.is_empty()
}

#[derive(Default)]
struct Nodes {
    all: Vec<Node>,
    indexes: BTreeMap<TypeId, usize>,
    /// The types that share the node which is being described.
    sharing: Vec<TypeId>,
}

impl Nodes {
    fn finish(mut self, is_needed: bool) -> String {
        if !is_needed {
            return Shape::PLAIN.into();
        }
        if self.all.iter().all(|node| node.variants.is_empty()) {
            self.all.iter_mut().for_each(|node| node.forms.clear());
        }
        self.all[0].is_declared = true;
        Shape(self.all).to_text()
    }

    fn index(&mut self, ty: Type) -> usize {
        if let Some(known) = self.indexes.get(&ty.id) {
            return *known;
        }
        self.indexes.insert(ty.id, self.all.len());
        let outer = std::mem::take(&mut self.sharing);
        let at = self.add(|nodes, node| nodes.describe(ty, node));
        self.sharing = outer;
        at
    }

    fn add(&mut self, describe: impl FnOnce(&mut Self, &mut Node)) -> usize {
        let (at, mut node) = (self.all.len(), Node::default());
        self.all.push(Node::default());
        describe(self, &mut node);
        self.all[at] = node;
        at
    }

    fn describe(&mut self, ty: Type, node: &mut Node) {
        if self.sharing.contains(&ty.id) {
            return;
        }
        let kind = (ty.kind)();
        match kind {
            _ if node.title.is_some() => {}
            Kind::Struct(_) | Kind::Enum(_) | Kind::Converted(_) | Kind::Opaque => {
                node.title = Some(short_name(ty));
            }
            Kind::Fixed { .. } => node.type_name = Some(short_name(ty)),
            _ => {}
        }
        self.sharing.push(ty.id);
        self.describe_kind(ty, kind, node);
        self.sharing.pop();
    }

    fn describe_kind(&mut self, ty: Type, kind: Kind, node: &mut Node) {
        match kind {
            Kind::Unit => node.forms.push(form("null")),
            Kind::Bool => node.forms.push(form("boolean")),
            Kind::Text => node.forms.push(form("string")),
            Kind::Integer { bits, is_signed } => {
                let count = 2.0 * (1u128 << (bits - 1 - u32::from(is_signed))) as f64;
                let min = if is_signed { -count } else { 0.0 };
                node.forms.push(Form { min: Some(min), max: Some(count - 1.0), ..form("integer") });
                node.is_signed = (bits == 128).then_some(is_signed);
            }
            Kind::Float { bits } => {
                node.forms.push(form("number"));
                node.float_bits = Some(bits);
            }
            Kind::Fixed { is_text, .. } => {
                let kind = if is_text { "string" } else { "any" };
                node.forms.push(Form { condition: Some(short_name(ty)), ..form(kind) });
            }
            Kind::Opaque => {
                node.forms.push(Form { condition: Some(short_name(ty)), ..form("any") });
                node.is_opaque = true;
            }
            Kind::Pointer(content) => self.describe(content, node),
            Kind::Option(content) => {
                node.forms.push(form("null"));
                self.describe(content, node);
            }
            Kind::List(item) | Kind::Set(item) => {
                node.forms.push(form("array"));
                (node.items, node.is_set) = (Some(self.index(item)), matches!(kind, Kind::Set(_)));
            }
            Kind::Array(item, len) => {
                node.forms.push(list_form(len, len));
                node.items = Some(self.index(item));
            }
            Kind::Tuple(parts) => {
                let parts = parts.into_iter().map(|it| ("", it));
                self.describe_body(&Body::plain(Style::Tuple, parts), node);
            }
            Kind::Map(key, value) => {
                node.forms.push(form("object"));
                (node.keys, node.values) = (Some(self.index(key)), Some(self.index(value)));
            }
            Kind::Struct(body) => {
                // MessagePack has an empty list for a unit struct.
                node.forms.extend((body.style == Style::Unit).then(|| list_form(0, 0)));
                self.describe_body(&body, node);
            }
            Kind::Enum(variants) => {
                let read = variants.iter().filter(|it| !it.names.read.is_empty());
                read.for_each(|variant| self.describe_variant(variant, node));
            }
            Kind::Converted(conversion) => self.describe_conversion(ty, conversion, node),
        }
    }

    fn describe_conversion(&mut self, ty: Type, conversion: Conversion, node: &mut Node) {
        let first = node.forms.len();
        self.describe_kind(ty, *conversion.source, node);
        for form in node.forms[first..].iter_mut().filter(|_| conversion.can_fail) {
            form.condition.get_or_insert_with(|| "try_from".into());
        }
        let is_number = node.forms[first..].iter().any(|it| it.kind == "integer");
        for (name, sample) in conversion.variants {
            match sample.and_then(|it| it().json) {
                Some(value) => node.names.push((name.into(), value)),
                // Nothing says which numbers stand for this variant.
                None => node.is_opaque |= is_number,
            }
        }
    }

    fn describe_body(&mut self, body: &Body, node: &mut Node) {
        match (body.style, body.content()) {
            (Style::Named, _) => return self.describe_record(body, node),
            (_, Some(content)) => self.describe(content, node),
            (Style::Tuple, _) => {
                node.positions = body.stored().map(|it| self.index(it.ty)).collect();
                let defaults = Vec::from_iter(body.stored().map(|it| default_of(it, node).0));
                let required = defaults.iter().filter(|it| it.is_none()).count();
                node.forms.push(list_form(required, defaults.len()));
                node.defaults = if required < defaults.len() { defaults } else { Vec::new() };
            }
            _ => node.forms.push(form("null")),
        }
        for member in body.members.iter().filter(|it| it.presence == Presence::Never) {
            let default = default_of(member, node).0;
            node.unstored.extend(default);
        }
    }

    fn describe_record(&mut self, body: &Body, node: &mut Node) {
        let with = |presence| body.members.iter().filter(move |it| it.presence == presence);
        let own = body.stored().filter(|it| it.presence != Presence::Flattened);
        let mut records = vec![Record {
            members: own.chain(with(Presence::Never)).map(|it| self.member(it, node)).collect(),
            reads_lists: with(Presence::Flattened).count() == 0,
            refuses_other_members: body.denies_unknown,
            ..Record::default()
        }];
        for member in with(Presence::Flattened) {
            let mut inner = Node::default();
            self.describe(member.ty, &mut inner);
            records = flatten(records, inner, node);
        }
        node.forms.push(form("object"));
        node.records.extend(records);
    }

    fn member(&mut self, member: &Member, owner: &mut Node) -> shape::Member {
        let names = if member.presence == Presence::Never { &[""] } else { &member.names.read[..] };
        let (default, stored_default) = default_of(member, owner);
        let default = default.or_else(|| may_be_absent(&(member.ty.kind)()).then(|| NIL.into()));
        shape::Member {
            code: Some(member.names.code).filter(|code| *code != names[0]).map(Into::into),
            is_required: default.is_none(),
            is_omitted: member.presence == Presence::Sometimes,
            default,
            stored_default,
            ..named(names, self.index(member.ty))
        }
    }

    fn describe_variant(&mut self, Variant { names, tagging, body }: &Variant, node: &mut Node) {
        let index = |nodes: &mut Self| nodes.add(|nodes, node| nodes.describe_body(body, node));
        let holding = |nodes: &mut Self, names: &[&str]| {
            let at = match (body.style, body.content()) {
                (Style::Unit, _) => return Vec::new(),
                (_, Some(content)) if body.stored().count() == 1 => nodes.index(content),
                _ => index(nodes),
            };
            vec![shape::Member { is_required: true, ..named(names, at) }]
        };
        let tagged = |key: &str| Record {
            tag: Some((key.into(), names.read[0].into())),
            tag_aliases: names.read[1..].iter().map(|it| (*it).into()).collect(),
            ..Record::default()
        };
        let key = match *tagging {
            Tagging::Untagged => {
                node.untagged.push(names.code.into());
                node.variants.push(index(self));
                node.has_all_tags = true;
                let mut inner = Node::default();
                self.describe_body(body, &mut inner);
                return merge_alternative(inner, node);
            }
            Tagging::External => {
                let members = holding(self, &names.read);
                if members.is_empty() {
                    let only = names.read.iter().map(|it| (*it).into()).collect();
                    node.forms.push(Form { only, ..form("string") });
                } else {
                    node.forms.push(form("object"));
                    node.records.push(Record { members, ..Record::default() });
                }
                None
            }
            Tagging::Adjacent { tag, content } => {
                node.records.push(Record { members: holding(self, &[content]), ..tagged(tag) });
                Some(tag)
            }
            Tagging::Internal { tag } => {
                let mut inner = Node::default();
                self.describe_body(body, &mut inner);
                let content = body.content().map(|it| self.index(it));
                let records = flatten(vec![Record { content, ..tagged(tag) }], inner, node);
                node.records.extend(records);
                Some(tag)
            }
        };
        node.forms.extend(key.map(|_| form("object")));
        let other_names = names.read.iter().filter(|_| names.read != [names.code]);
        node.tags.push(Tag {
            code: names.code.into(),
            names: other_names.map(|it| (*it).into()).collect(),
            key: key.map(Into::into),
        });
    }
}

const NIL: [u8; 1] = [0xc0];

/// The name of a type without its modules.
pub(super) fn short_name(ty: Type) -> String {
    let words = ty.name.split_inclusive(['<', '>', ',', '(', '[']);
    words.filter_map(|word| word.rsplit("::").next()).collect()
}

fn form(kind: &str) -> Form {
    Form { kind: kind.into(), ..Form::default() }
}

fn list_form(min: usize, max: usize) -> Form {
    Form { min: Some(min as f64), max: Some(max as f64), ..form("array") }
}

fn named(names: &[&str], node: usize) -> shape::Member {
    let aliases = names[1..].iter().map(|it| (*it).into()).collect();
    shape::Member { name: names[0].into(), aliases, node, ..shape::Member::default() }
}

/// Whether serde may read a missing member of this kind as `None`.
fn may_be_absent(kind: &Kind) -> bool {
    match kind {
        Kind::Option(_) | Kind::Opaque => true,
        Kind::Pointer(content) => may_be_absent(&(content.kind)()),
        Kind::Struct(body) if body.style == Style::Transparent => {
            body.content().is_some_and(|it| may_be_absent(&(it.kind)()))
        }
        Kind::Converted(conversion) => may_be_absent(&conversion.source),
        _ => false,
    }
}

/// A member's default with the parts that it has in JSON, and as it is stored if that differs. One that
/// cannot be stored cannot be compared either, which makes its `owner` opaque.
fn default_of(member: &Member, owner: &mut Node) -> (Option<Vec<u8>>, Option<Vec<u8>>) {
    let Some(sample) = member.default.map(|it| it()) else { return (None, None) };
    owner.is_opaque |= sample.stored.is_none();
    match sample.json.and_then(|json| rmp_serde::to_vec(&json).ok()) {
        Some(as_json) => (Some(as_json.clone()), sample.stored.filter(|it| *it != as_json)),
        None => (sample.stored, None),
    }
}

/// The records that result if each of `outer` also has the members of `inner`. All else that `inner` says
/// about the same map goes to `node`.
fn flatten(outer: Vec<Record>, mut inner: Node, node: &mut Node) -> Vec<Record> {
    // `None` and a unit variant add no members.
    if inner.records.is_empty() || inner.forms.iter().any(|it| it.kind != "object") {
        inner.records.push(Record::default());
    }
    // A node has room for one untagged enum and one map, and a record for one tag.
    let has_tag = |records: &[Record]| records.iter().any(|it| it.tag.is_some());
    node.is_opaque |= inner.is_opaque
        || has_tag(&outer) && has_tag(&inner.records)
        || !inner.variants.is_empty() && !node.variants.is_empty()
        || node.values.zip(inner.values).is_some_and(|(ours, its)| ours != its);
    (node.keys, node.values) = (inner.keys.or(node.keys), inner.values.or(node.values));
    node.tags.append(&mut inner.tags);
    node.unstored.append(&mut inner.unstored);
    node.untagged.append(&mut inner.untagged);
    node.variants.append(&mut inner.variants);
    let joined = |outer: &Record, inner: &Record| Record {
        tag: outer.tag.clone().or_else(|| inner.tag.clone()),
        tag_aliases: [&outer.tag_aliases[..], &inner.tag_aliases].concat(),
        members: [&outer.members[..], &inner.members].concat(),
        refuses_other_members: outer.refuses_other_members || inner.refuses_other_members,
        ..outer.clone()
    };
    outer.iter().flat_map(|outer| inner.records.iter().map(move |it| joined(outer, it))).collect()
}

/// Adds an untagged variant to the node of its enum, so that the enum can be compared with another kind
/// of type. Two untagged enums are compared variant by variant.
fn merge_alternative(mut variant: Node, node: &mut Node) {
    node.forms.append(&mut variant.forms);
    node.tags.append(&mut variant.tags);
    node.records.append(&mut variant.records);
    node.items = variant.items.or(node.items);
    (node.keys, node.values) = (variant.keys.or(node.keys), variant.values.or(node.values));
    if !variant.positions.is_empty() {
        (node.positions, node.defaults) = (variant.positions, variant.defaults);
    }
    if node.names.is_empty() {
        node.names = variant.names;
    }
}
