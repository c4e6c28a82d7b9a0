//! The rule for upgrades: a stored type may gain members, and any other change must be declared.
//!
//! An outline has all that decides how a type reads a value. Two outlines are compared as they are, with no
//! model of a decoder and no look at the values. So what differs is a change, whether or not it would do harm.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// A type and all the types inside it, which refer to each other by their index. The first part stands for the
/// field or the function. It has a link for the value and one for its conversion, or one for each parameter.
#[derive(Default, Serialize, Deserialize)]
pub struct Outline(pub Vec<Part>);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Part {
    /// What the code calls a record or an enum.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub name: String,
    #[serde(flatten)]
    pub facts: Facts,
    /// A further link leaves every stored value as it was.
    pub may_grow: bool,
    /// It is a union whose decoder tries the alternatives. Any change inside may then pass a value to another.
    pub is_untagged: bool,
    /// It is a union that may also read a value without a tag, as another type has stored it.
    pub takes_untagged: bool,
    /// Its members, variants, items or alternatives.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub links: BTreeMap<String, Link>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Link {
    pub to: Option<usize>,
    #[serde(flatten)]
    pub facts: Facts,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Facts {
    /// In words for the application's author.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub is: String,
    /// A hash of the code, the constraints and the defaults that take part in reading it.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub code: String,
}

#[derive(Default)]
pub(crate) struct Changes {
    /// Each in words, and with the hash of the code that it replaces.
    pub(crate) all: BTreeSet<(String, String)>,
    /// Where one of them is in a union without tags.
    pub(crate) untagged: Option<String>,
    /// Where both outlines have [unseen](Outline::UNSEEN) code.
    pub(crate) unseen: Option<String>,
}

impl Outline {
    /// The hash of code whose source could not be found.
    pub const UNSEEN: &str = "unseen";
    /// The link to the conversion that reads a value of this type.
    pub const CONVERSION: &str = "'s conversion";

    /// It is the second line of a [shape's](super::Shape) text, unless an earlier release made that.
    pub(crate) fn parse(shape: &str) -> Result<Option<Self>, String> {
        let parsed = shape.lines().nth(1).map(serde_json::from_str).transpose();
        parsed.map_err(|error| format!("it cannot be compared: {error}"))
    }

    /// The text of a shape with this outline.
    pub fn after(&self, shape: &str) -> String {
        format!("{shape}\n{}", super::short_json(self))
    }

    /// How `new` differs, apart from the members that it has gained. `subject` names the first part.
    pub(crate) fn changes(&self, new: &Self, subject: &str) -> Changes {
        let converts = |it: &Self| it.0[0].links.contains_key(Self::CONVERSION);
        let (mut changes, mut seen) = (Changes::default(), BTreeSet::new());
        // A new conversion declares the change. But it must take a true copy of a union that tries its
        // alternatives, whose types then need other names.
        let names_count = converts(self) || !converts(new);
        let has_union = self.0.iter().chain(&new.0).any(|it| it.is_untagged || it.takes_untagged);
        if !(names_count || has_union) {
            return changes;
        }
        let mut open = vec![(0, 0, subject.to_owned(), None)];
        while let Some((was, is, place, union)) = open.pop() {
            let (pair, was, is) = ((was, is), &self.0[was], &new.0[is]);
            let lacks_tags =
                was.is_untagged || is.is_untagged || is.takes_untagged && !was.takes_untagged;
            let union = union.or(lacks_tags.then(|| place.clone()));
            if was.facts.is != is.facts.is || names_count && was.name != is.name {
                changes.add(&place, format!("was {was}, and is now {is}"), &union);
                // A type that has a new name may have changed inside as well.
                if was.facts.is != is.facts.is {
                    continue;
                }
            }
            if !seen.insert((pair, union.is_some())) {
                continue;
            }
            let place = if was.name.is_empty() { &place } else { &was.name };
            changes.compare_code(place, &was.facts, &is.facts);
            for (key, old) in &was.links {
                let place = format!("{place}{key}");
                let Some(link) = is.links.get(key) else {
                    changes.add(&place, "is gone".into(), &union);
                    continue;
                };
                if old.facts.is != link.facts.is || old.to.is_some() != link.to.is_some() {
                    let [was, is] = [old, link].map(|it| &it.facts);
                    changes.add(&place, format!("was {was}, and is now {is}"), &union);
                }
                changes.compare_code(&place, &old.facts, &link.facts);
                open.extend(old.to.zip(link.to).map(|(was, is)| (was, is, place, union.clone())));
            }
            for key in is.links.keys().filter(|it| !was.links.contains_key(*it)) {
                if !(was.may_grow && is.may_grow) || union.is_some() {
                    changes.add(&format!("{place}{key}"), "is new".into(), &union);
                }
            }
        }
        changes
    }

    /// Gives a function's only parameter the name that it has in `new`.
    pub(super) fn take_parameter_of(&mut self, new: &Self) {
        let links = &mut self.0[0].links;
        if let ([name], 1) = (&Vec::from_iter(new.0[0].links.keys())[..], links.len()) {
            *links = links.pop_first().map(|(_, it)| ((*name).clone(), it)).into_iter().collect();
        }
    }
}

impl Changes {
    fn add(&mut self, place: &str, change: String, union: &Option<String>) {
        self.all.insert((format!("`{place}` {change}"), String::new()));
        self.untagged = self.untagged.take().or(union.clone());
    }

    /// A new compiler or library may change a hash. So that can be declared even in a union without tags.
    fn compare_code(&mut self, place: &str, old: &Facts, new: &Facts) {
        if old.code != new.code {
            let change = format!("`{place}` has other code, constraints or defaults");
            self.all.insert((change, old.code.clone()));
        } else if old.code == Outline::UNSEEN {
            self.unseen = Some(place.into());
        }
    }
}

impl std::fmt::Display for Part {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match &self.name[..] {
            "" => write!(out, "`{}`", self.facts),
            name => write!(out, "`{name}` ({})", self.facts),
        }
    }
}

impl std::fmt::Display for Facts {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(if self.is.is_empty() { "plain" } else { &self.is })
    }
}
