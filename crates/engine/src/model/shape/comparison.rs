//! Reads a stored value by two shapes, and fails where they take it for different things.

use std::collections::BTreeSet;

use rmpv::Value;

use super::nodes::{Form, Member, Node, Record, Tag};
use super::{
    Encoded, Shape, has_top_bit, includes, is_described, is_same_scalar, key_forms, member_of,
    parse_stored,
};

/// What a comparison lets pass.
#[derive(Clone, Copy)]
pub(crate) struct Trust {
    /// The new version has run before.
    pub(crate) is_return: bool,
    pub(crate) opaque_parts: bool,
}

impl Shape {
    /// Fails if a type of the shape `new` would take a value of this shape for something else.
    pub(crate) fn check(&self, new: &Self, stored: Encoded, trust: Trust) -> Result<(), String> {
        let is_arguments = matches!(stored, Encoded::Arguments(_));
        let was_inferred = self.is_inferred_unlike(new);
        if self.0.is_empty() && !is_arguments && !was_inferred {
            return Ok(());
        }
        let shapes =
            Shapes { old: self, new, trust, is_arguments, was_inferred, is_observed: false };
        shapes.check(&stored.parse()?, Some(0), Some(0))
    }

    /// The variants of an untagged enum that may have read `stored`, each with the conditions for that.
    fn readers<'a>(&'a self, node: &'a Node, stored: &Value) -> Vec<(&'a str, Vec<&'a str>)> {
        let mut readers = Vec::new();
        for (name, variant) in node.untagged.iter().zip(&node.variants) {
            let mut conditions = Vec::new();
            if self.fits(stored, Some(*variant), &mut conditions) {
                let is_certain = conditions.is_empty();
                readers.push((&name[..], conditions));
                if is_certain {
                    break;
                }
            }
        }
        readers
    }

    fn fits<'a>(&'a self, value: &Value, at: Option<usize>, unsure: &mut Vec<&'a str>) -> bool {
        let Some(node) = self.node(at).filter(|it| !it.forms.is_empty()) else { return true };
        let forms = node.forms.iter().filter(|form| form.takes(value));
        let Some(form) = forms.min_by_key(|form| form.condition.is_some()) else { return false };
        unsure.extend(form.condition.as_deref());
        let record = node.record(value);
        match value {
            Value::Array(items) => {
                (0..).zip(items).all(|(at, item)| self.fits(item, node.item(record, at), unsure))
            }
            Value::Map(entries) => {
                let is_other =
                    |key: &Value| record.is_some_and(|it| it.refuses_other_members && !it.has(key));
                (record.is_some() || node.records.is_empty())
                    && entries.iter().all(|(key, value)| {
                        !is_other(key) && self.fits(value, node.value(record, key), unsure)
                    })
            }
            _ => true,
        }
    }

    /// The outermost types with names, in or at this one.
    fn type_names(&self, index: Option<usize>) -> BTreeSet<&str> {
        let (mut names, mut seen, mut open) = (BTreeSet::new(), BTreeSet::new(), vec![index]);
        while let Some(index) = open.pop() {
            let Some(node) = self.node(index).filter(|_| seen.insert(index)) else { continue };
            match node.type_name.as_ref().or(node.title.as_ref()) {
                Some(name) => _ = names.insert(&name[..]),
                None => {
                    open.extend([node.items, node.keys, node.values]);
                    open.extend(node.positions.iter().copied().map(Some));
                }
            }
        }
        names
    }
}

#[derive(Clone, Copy)]
struct Shapes<'a> {
    old: &'a Shape,
    new: &'a Shape,
    trust: Trust,
    /// Nothing else checks that the new type uses all of those.
    is_arguments: bool,
    /// See [`Shape::is_inferred_unlike`].
    was_inferred: bool,
    /// The old shape is the [observed](Node::observed) one inside another.
    is_observed: bool,
}

impl Shapes<'_> {
    fn check(&self, stored: &Value, old: Option<usize>, new: Option<usize>) -> Result<(), String> {
        if let Some(observed) =
            self.old.node(old).map(|it| &it.observed).filter(|it| !it.0.is_empty())
        {
            Shapes { old: observed, is_observed: true, ..*self }.check(stored, Some(0), new)?;
        }
        let unknown = Node::default();
        let old =
            self.old.node(old).or((self.is_arguments || self.was_inferred).then_some(&unknown));
        let Some(old) = old else { return Ok(()) };
        let new = self.new.node(new).unwrap_or(&unknown);
        if old.hides(stored) || new.hides(stored) {
            return if self.trust.opaque_parts { Ok(()) } else { Err(Shape::OPAQUE.into()) };
        }
        self.check_parts(stored, old, new)?;
        if self.was_inferred
            && !self.trust.opaque_parts
            && let Some(gap) = old.gap(new, self.new, stored, self.is_observed)
        {
            return Err(format!("{}: the last one did not record {gap}", Shape::OPAQUE));
        }
        Ok(())
    }

    fn check_parts(&self, stored: &Value, old: &Node, new: &Node) -> Result<(), String> {
        let mut unstored = old.unstored.iter().zip(&new.unstored);
        if !stored.is_nil() && !unstored.all(|(was, is)| keeps_default(is, was)) {
            return Err("a part of it is not stored, and would change with its default".into());
        }
        old.check_reading(new, stored)?;
        if self.is_arguments {
            old.check_argument_kept(new, stored)?;
        }
        self.check_variant(stored, old, new)?;
        old.check_tags(new, stored)?;
        self.check_member_types(stored, old, new)?;
        let (was, is) = (old.record(stored), new.record(stored));
        was.zip(is).map_or(Ok(()), |(was, is)| old.check_tag(new, was, is))?;
        match stored {
            Value::Array(items) => {
                let places = old.positions.iter().zip(&new.positions);
                self.check_places(places.map(|(was, is)| [Some(*was), Some(*is)]))?;
                for at in items.len()..old.defaults.len() {
                    let Some(default) = old.default_at(None, at) else { continue };
                    let Some(node) = new.item(is, at) else { continue };
                    if !new.default_at(is, at).is_some_and(|now| includes(&now, &default)) {
                        return Err(changed_default(&at.to_string()));
                    }
                    self.check(&default, old.item(None, at), Some(node))?;
                }
            }
            Value::Map(entries) if !entries.is_empty() => {
                self.check_places([[old.keys, new.keys], [old.values, new.values]].into_iter())?;
            }
            _ => {}
        }
        was.map_or(Ok(()), |was| self.check_absent(stored, was, is))?;
        if self.is_arguments
            && let Some(part) = is.and_then(|is| old.part_passed_over(new, is, stored))
        {
            return Err(format!("its part `{part}{}", Shape::PASSED_OVER));
        }
        match stored {
            Value::Array(items) => items.iter().enumerate().try_for_each(|(at, item)| {
                let name = |record: Option<&Record>| Some(record?.at(at)?.name.clone());
                if let Some((was, is)) = was.zip(is) {
                    check_owner([was, is], [was.at(at), is.at(at)])?;
                }
                match name(was).zip(name(is)) {
                    Some((was, is)) if was != is => Err(format!(
                        "its part `{was}` is stored by position, and would be read as `{is}`"
                    )),
                    _ => self.check(item, old.item(was, at), new.item(is, at)),
                }
            }),
            Value::Map(entries) => entries.iter().try_for_each(|(key, value)| {
                key_forms(key).try_for_each(|key| self.check(&key, old.keys, new.keys))?;
                if old.is_entry(was, key) == Some(true) && new.is_entry(is, key) == Some(false) {
                    return Err(format!("the entry {key} of a map would pass to a member"));
                }
                if let (Some(was), Some(is), Some(name)) = (was, is, key.as_str()) {
                    let members = [was.named(name), is.named(name)];
                    check_owner([was, is], members)?;
                    if self.is_arguments && matches!(members, [Some(_), None]) && !value.is_nil() {
                        return Err(format!("its part `{name}{}", Shape::PASSED_OVER));
                    }
                }
                self.check(value, old.value(was, key), new.value(is, key))
            }),
            _ => old.check_member(new, stored),
        }
    }

    /// Fails if members or variants have exchanged their types, as from `Result<Row, Seat>` to
    /// `Result<Seat, Row>`.
    fn check_member_types(&self, stored: &Value, old: &Node, new: &Node) -> Result<(), String> {
        if stored.is_nil() || stored.is_str() && old.variants.is_empty() {
            return Ok(());
        }
        let mut places =
            Vec::from_iter(old.variants.iter().zip(&new.variants).map(|(a, b)| [*a, *b]));
        for was in &old.records {
            for is in new.records.iter().filter(|is| is.tag == was.tag) {
                places.extend(was.content.zip(is.content).map(<[_; 2]>::from));
                let members = was.members.iter().filter(|it| !it.name.is_empty());
                places.extend(members.filter_map(|it| Some([it.node, is.named(&it.name)?.node])));
            }
        }
        let names =
            |[was, is]: [usize; 2]| (self.old.type_names(Some(was)), self.new.type_names(Some(is)));
        let mut changes =
            Vec::from_iter(places.into_iter().map(names).filter(|(was, is)| was != is));
        // A change to a type that no other part has given up is a renaming. Only circles of changes remain.
        while let Some(at) = changes.iter().position(|(_, is)| changes.iter().all(|it| it.0 != *is))
        {
            changes.swap_remove(at);
        }
        match changes.iter().find_map(|(was, _)| was.first()) {
            Some(name) => Err(format!("`{name}` has changed its place with another type")),
            None => Ok(()),
        }
    }

    /// A variant of an untagged enum that takes more values, or fewer, may change another's.
    fn check_variant(&self, stored: &Value, old: &Node, new: &Node) -> Result<(), String> {
        let (was, is) = (self.old.readers(old, stored), self.new.readers(new, stored));
        let variants = old.untagged.iter().zip(old.variants.iter().zip(&new.variants));
        for (_, (old, new)) in variants.filter(|(name, _)| was.iter().any(|it| it.0 == *name)) {
            self.check(stored, Some(*old), Some(*new))?;
        }
        // The old type did read it, so its last candidate needs no conditions. Nor does the new one's.
        let Some(((last, _), earlier)) = was.split_last() else { return Ok(()) };
        let is_kept = is.starts_with(earlier)
            && is.get(earlier.len()).is_some_and(|(name, conditions)| {
                let are_same = *conditions == was[earlier.len()].1;
                name == last && (are_same || conditions.is_empty() || is.len() == was.len())
            });
        // An inferred shape spells its conditions otherwise, and has fewer.
        let may_be_kept = self.was_inferred && is.iter().any(|(name, _)| name == last);
        if is_kept || may_be_kept || is.is_empty() {
            return Ok(());
        }
        let other = is.iter().find(|(name, _)| name != last).unwrap_or(&is[0]).0;
        Err(format!("the variant `{last}` of an untagged enum could be read as `{other}`"))
    }

    /// Fails if a type has left its place in a tuple or in a map's entries for another.
    fn check_places(&self, places: impl Iterator<Item = [Option<usize>; 2]>) -> Result<(), String> {
        let (mut left, mut arrived) = (BTreeSet::<&str>::new(), BTreeSet::<&str>::new());
        for [was, is] in places {
            let (was, is) = (self.old.type_names(was), self.new.type_names(is));
            left.extend(was.difference(&is));
            arrived.extend(is.difference(&was));
        }
        match left.intersection(&arrived).next() {
            Some(name) => Err(format!("`{name}` has changed its place in a tuple")),
            None => Ok(()),
        }
    }

    /// A member that is not stored has been read as its default.
    fn check_absent(
        &self,
        stored: &Value,
        was: &Record,
        is: Option<&Record>,
    ) -> Result<(), String> {
        for old in was.absent(stored) {
            let (name, Some(default)) = (old.code(), old.default()) else { continue };
            let has_it = |new: &Member| {
                let mut forms = new.default.iter().chain(&new.stored_default);
                forms.any(|now| parse_stored(now).is_ok_and(|now| includes(&now, &default)))
            };
            let is_harmless = |new: &Member| was.named(&new.name).is_some() || has_it(new);
            let by_name = || is?.named(&old.name).filter(|_| !old.name.is_empty());
            let by_code = is.and_then(|is| is.in_code(name));
            let is_omitted = was.omits_defaults || old.is_omitted && is.is_some();
            let is_renamed = |new: &Member| was.named(&new.name).is_none() && has_it(new);
            let may_go = |is: &Record| {
                is.members.iter().all(is_harmless)
                    && (self.trust.is_return || is.members.iter().any(is_renamed))
            };
            match by_code.or_else(by_name) {
                Some(new) if has_it(new) => {
                    self.check(&default, Some(old.node), Some(new.node))?;
                }
                Some(_) => return Err(changed_default(name)),
                // It may only have been added, and the version from before must be able to return. If
                // it has been renamed, it must keep its default.
                None if is.is_some_and(may_go) => {}
                None if is_omitted => {
                    return Err(format!("its part `{name}`, which has its default, would be lost"));
                }
                None => {}
            }
        }
        Ok(())
    }
}

/// Fails if what is stored for one member has passed to another. As for [variants](Node::check_tags),
/// that differs from a new name for the same member.
fn check_owner([old, new]: [&Record; 2], members: [Option<&Member>; 2]) -> Result<(), String> {
    let [Some(was), Some(is)] = members.map(|it| it.map(Member::code)) else { return Ok(()) };
    if was == is {
        return Ok(());
    }
    if new.in_code(was).is_some() || old.in_code(is).is_some() {
        return Err(format!("its part `{was}` would be read as `{is}`"));
    }
    check_renamings(old.members.iter().filter(|it| !it.name.is_empty()).filter_map(|was| {
        let at = new.members.iter().position(|is| is.names().any(|it| *it == was.name))?;
        (new.members[at].code() != was.code()).then_some((was.code(), at))
    }))
}

/// Takes the renamed members or variants in their old order, each with its new place. Only that order tells
/// two renamings from two that also exchange their stored names.
fn check_renamings<'a>(renamed: impl Iterator<Item = (&'a str, usize)>) -> Result<(), String> {
    match Vec::from_iter(renamed).windows(2).find(|it| it[0].1 > it[1].1) {
        Some([(first, _), (second, _)]) => Err(format!(
            "`{first}` and `{second}` have new names and another order, so each may get the other's \
             value; reorder them in a later upgrade"
        )),
        _ => Ok(()),
    }
}

fn keeps_default(new: &[u8], old: &[u8]) -> bool {
    matches!([new, old].map(parse_stored), [Ok(new), Ok(old)] if includes(&new, &old))
}

fn changed_default(part: &str) -> String {
    format!("its part `{part}` is not stored, and would change with its default")
}

impl Node {
    fn value_of(&self, name: &str) -> Option<&serde_json::Value> {
        self.names.iter().find(|(known, _)| known == name).map(|(_, value)| value)
    }

    fn names_of<'a>(&'a self, value: &'a serde_json::Value) -> impl Iterator<Item = &'a str> {
        self.names.iter().filter(move |(_, known)| known == value).map(|(name, _)| &name[..])
    }

    /// Fails if the `new` type decides in another way what `stored` is.
    fn check_reading(&self, new: &Self, stored: &Value) -> Result<(), String> {
        let first_change = |old: &[String], new: &[String]| {
            old.iter().zip(new).find(|(old, new)| old != new).map(|(a, b)| (a.clone(), b.clone()))
        };
        if let Some((was, is)) = first_change(&self.key_parts, &new.key_parts) {
            return Err(format!("a key's `{was}` would be read as `{is}`"));
        }
        if let Some((was, is)) = first_change(&self.untagged, &new.untagged)
            && !stored.is_nil()
        {
            return Err(format!("an untagged enum has `{is}` in the place of its variant `{was}`"));
        }
        if self.is_datetime && !new.is_datetime && stored.is_str() {
            return Err("a `datetime` would be read as text".into());
        }
        match (self.is_signed, new.is_signed) {
            (Some(was), Some(is)) if was != is && has_top_bit(stored) => {
                Err("a number would change its sign".into())
            }
            (Some(_), None) if matches!(stored, Value::Binary(_)) => {
                Err("a number of 128 bits could be read as its bytes".into())
            }
            _ => Ok(()),
        }
    }

    /// Fails if the `new` type would round this argument, or merge its items.
    fn check_argument_kept(&self, new: &Self, stored: &Value) -> Result<(), String> {
        if let (Some(bits), Some(number)) = (new.float_bits, stored.as_f64())
            && self.float_bits != new.float_bits
        {
            // JSON has the shortest text for a float, so `0.1` serves both sizes.
            let short = number as f32;
            let forms = [short.into(), short.to_string().parse().unwrap_or(number)];
            let forms = if bits == 32 { forms } else { [number; 2] };
            if !forms.iter().any(|read| is_same_scalar(stored, &Value::F64(*read))) {
                return Err(format!("{stored} would be rounded"));
            }
        }
        let items = stored.as_array().filter(|_| new.is_set && !self.is_set);
        if items
            .is_some_and(|it| BTreeSet::from_iter(it.iter().map(Value::to_string)).len() < it.len())
        {
            return Err("repeated items would be lost".into());
        }
        Ok(())
    }

    /// An entry or an item that this type read, and for which the record `is` of the `new` type has no place.
    fn part_passed_over(&self, new: &Self, is: &Record, stored: &Value) -> Option<String> {
        let was = self.record(stored);
        match stored {
            // Another variant may read it.
            _ if !new.untagged.is_empty() => None,
            Value::Array(items) => {
                let beyond = usize::from(is.tag.is_some()) + is.members.len()..items.len();
                let mut read = beyond.filter(|at| was.is_none_or(|was| was.at(*at).is_some()));
                read.find(|at| !items[*at].is_nil()).map(|at| at.to_string())
            }
            Value::Map(entries) if new.values.is_none() => {
                let was_entry = |key| was.is_none() || self.is_entry(was, key) == Some(true);
                let mut read = entries.iter().filter(|(key, it)| was_entry(key) && !it.is_nil());
                read.find(|(key, _)| !is.has(key))?.0.as_str().map(Into::into)
            }
            _ => None,
        }
    }

    /// Whether `key` would be an entry of a map, and not a member. `None` if there is no such map.
    fn is_entry(&self, record: Option<&Record>, key: &Value) -> Option<bool> {
        let has_map = self.values.is_some() && self.untagged.is_empty();
        has_map.then(|| !record.is_some_and(|record| record.has(key)))
    }

    /// Fails if the name that `stored` has would select another variant of the `new` enum. A variant
    /// may be renamed: then each of its two names is in the code of only one version.
    fn check_tags(&self, new: &Self, stored: &Value) -> Result<(), String> {
        let has = |node: &Self, tag: &Tag| node.tags.iter().any(|it| it.code == tag.code);
        let all = self.tags.iter().chain(&new.tags);
        for (key, name) in all.filter_map(|tag| Some((&tag.key, tag.name_in(stored)?))) {
            let [was, is] = [self, new]
                .map(|node| node.tags.iter().find(|tag| tag.key == *key && tag.reads(name)));
            let is_moved = match (was, is) {
                (Some(was), Some(is)) => was.code != is.code && (has(new, was) || has(self, is)),
                (Some(_), None) => !new.tags.is_empty() || new.has_all_tags,
                _ => self.has_all_tags,
            };
            if is_moved {
                let [was, is] = [was, is].map(|it| it.map(|it| format!("`{}`", it.code)));
                let [was, is] = [was, is].map(|it| it.unwrap_or("another variant".into()));
                return Err(format!("the stored name `{name}` would pass from {was} to {is}"));
            }
            if was.zip(is).is_some_and(|(was, is)| was.code != is.code) {
                check_renamings(self.tags.iter().filter_map(|was| {
                    let name = was.names.first().unwrap_or(&was.code);
                    let at = new.tags.iter().position(|is| is.key == was.key && is.reads(name))?;
                    (new.tags[at].code != was.code).then_some((&was.code[..], at))
                }))?;
            }
        }
        Ok(())
    }

    /// What the member at this place of a list is read as if it is not stored.
    fn default_at(&self, record: Option<&Record>, at: usize) -> Option<Value> {
        match record {
            Some(record) => record.at(at)?.default(),
            None => parse_stored(self.defaults.get(at)?.as_ref()?).ok(),
        }
    }

    /// Fails if a stored tag has passed from one record of a union to another.
    fn check_tag(&self, new: &Self, was: &Record, is: &Record) -> Result<(), String> {
        let has = |node: &Self, title| node.records.iter().any(|it| it.title.as_ref() == title);
        match was.title.as_ref().zip(is.title.as_ref()) {
            Some((was, is)) if was != is && (has(new, Some(was)) || has(self, Some(is))) => {
                Err(format!("a stored `{was}` would be read as `{is}`. Keep its tag"))
            }
            _ => Ok(()),
        }
    }

    fn single_flags(&self) -> u64 {
        let values = self.names.iter().filter_map(|(_, value)| value.as_u64());
        values.filter(|bits| bits.count_ones() == 1).fold(0, |all, bit| all | bit)
    }

    /// Fails if `stored` is a member of this enum, and another one of the `new` enum.
    fn check_member(&self, new: &Self, stored: &Value) -> Result<(), String> {
        let bits = stored.as_u64().filter(|_| self.is_flag).unwrap_or(0);
        let is_in = |value: &serde_json::Value| {
            is_described(stored, value)
                || value.as_u64().is_some_and(|it| it != 0 && it & !bits == 0)
        };
        for (_, value) in
            self.names.iter().filter(|(_, value)| !new.names.is_empty() && is_in(value))
        {
            let name = self.names_of(value).next().expect("it has this one");
            // A name for several flags means no more than they do.
            let is_sum = |bits: u64| bits.count_ones() > 1 && bits & !self.single_flags() == 0;
            if self.is_flag && value.as_u64().is_some_and(is_sum) {
                continue;
            }
            let has_moved = new.value_of(name).is_some_and(|now| now != value);
            let is_kept = self.names_of(value).any(|name| new.value_of(name) == Some(value));
            // Text says what it means, so its member may be renamed.
            let is_renamed =
                value.is_string() && new.names_of(value).all(|name| self.value_of(name).is_none());
            if has_moved || !(is_kept || is_renamed) {
                let now =
                    new.names_of(value).next().map_or("nothing".into(), |it| format!("`{it}`"));
                return Err(format!(
                    "the stored member `{name}` of an enum would be read as {now}. Keep its name, and \
                     its value {value}"
                ));
            }
            if !is_kept {
                check_renamings(self.names.iter().filter_map(|(was, value)| {
                    let at = new.names.iter().position(|(_, it)| it == value)?;
                    new.value_of(was).is_none().then_some((&was[..], at))
                }))?;
            }
        }
        Ok(())
    }
}

impl Form {
    fn takes(&self, value: &Value) -> bool {
        let is_within =
            |it: f64| self.min.is_none_or(|min| it >= min) && self.max.is_none_or(|max| it <= max);
        let is_of_kind = match (&self.kind[..], value) {
            ("integer", Value::Integer(number)) => number.as_f64().is_some_and(is_within),
            ("array", Value::Array(items)) => is_within(items.len() as f64),
            ("number", _) => value.is_number(),
            ("any", _)
            | ("null", Value::Nil)
            | ("boolean", Value::Boolean(_))
            | ("string", Value::String(_) | Value::Binary(_))
            | ("object", Value::Map(_)) => true,
            _ => false,
        };
        is_of_kind && (self.only.is_empty() || self.only.iter().any(|it| is_described(value, it)))
    }
}

impl Tag {
    fn reads(&self, name: &str) -> bool {
        self.names.iter().any(|it| it == name) || self.names.is_empty() && self.code == name
    }

    /// The name of this variant that `stored` has, if any.
    pub(super) fn name_in<'a>(&self, stored: &'a Value) -> Option<&'a str> {
        let if_read = |name: &'a Value| name.as_str().filter(|name| self.reads(name));
        match (&self.key, stored) {
            (Some(key), _) => if_read(member_of(stored, key)?),
            (None, Value::Map(entries)) => entries.iter().find_map(|(key, _)| if_read(key)),
            (None, _) => if_read(stored),
        }
    }
}
