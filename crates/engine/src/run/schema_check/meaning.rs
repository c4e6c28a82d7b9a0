//! Whether a stored value keeps its meaning, and what to advise if that is in doubt.
//!
//! The rule is that of [outlines](Outline). A declaration lifts it, and earlier releases recorded no outlines. So
//! each value is also read by the two [shapes](Shape), which refuses what is sure to be misread.

use std::fmt;

use xxhash_rust::xxh3::xxh3_64;

use crate::model::application::version_hash;
use crate::model::shape::outline::{Changes, Outline};
use crate::model::shape::{Encoded, Trust};
use crate::{Application, SchemaHistory, Shape};

/// The version that is to take over, and those that have run.
#[derive(Clone, Copy)]
pub(super) struct Versions<'a> {
    pub(super) application: &'a dyn Application,
    pub(super) history: &'a SchemaHistory,
    /// What the last one has declared.
    pub(super) declared_last: &'a [String],
}

pub(super) struct Meaning {
    /// Why no value may be taken over, in words that follow its name.
    pub(super) rule: Result<(), String>,
    pub(super) values: Comparison,
}

pub(super) enum Comparison {
    Needless,
    Shapes {
        old: Shape,
        new: Shape,
        trust: Trust,
        /// The hash of the version that took the checkpoint, unless the new one has the same types.
        other_version: Option<u64>,
        /// Declaring this name overrules the comparison of just these two shapes. It is offered where a shape
        /// may lack a part of its type.
        pair: String,
    },
    /// The checkpoint, which the version with this hash took, has no shape for it.
    Unrecorded {
        version: u64,
        new: Shape,
    },
}

fn declare(name: &str) -> String {
    format!(
        "declare that with `.same_types_as(\"{name}\")` in Rust, or `__same_types_as__ = \
         [\"{name}\"]` in Python"
    )
}

/// It stands for just these changes, so it does no harm if it stays in the code.
fn name_of(changes: &Changes) -> String {
    let all = changes.all.iter().flat_map(|(change, code)| [&change[..], code]);
    format!("change-{:016x}", xxh3_64(String::from_iter(all).as_bytes()))
}

impl Versions<'_> {
    /// Fails unless the type `is` has only gained members, or its changes are declared.
    pub(super) fn check_rule(self, subject: &str, was: &str, is: &str) -> Result<(), String> {
        let Self { application, history, declared_last } = self;
        if history.last_version() == Some(version_hash(application.version())) {
            return Ok(());
        }
        let is_return = history.has_run(application);
        let unless_vouched_for = |problem: String| {
            if is_return || history.has_same_types(application) {
                return Ok(());
            }
            let version = format!("{:016x}", history.last_version().unwrap_or_default());
            Err(format!(
                "cannot be compared ({problem}). If that is as it was, {}",
                declare(&version)
            ))
        };
        let (Some(old), Some(new)) = (Outline::parse(was)?, Outline::parse(is)?) else {
            // These are the results of commit b852ea0f's samples, and its account of a union.
            let has = |part| was.contains(&format!("\"{part}\":"));
            if !["converted", "readings", "alternatives"].into_iter().any(has) {
                return Ok(());
            }
            return unless_vouched_for(
                "the last release recorded its conversion or its union in another way".into(),
            );
        };
        let mut changes = old.changes(&new, subject);
        // A version that returns converts the earlier values as it did.
        if is_return && changes.all.iter().all(|it| it.0.contains(Outline::CONVERSION)) {
            changes.all.clear();
        }
        let allow = |changes: &Changes, declared: &[String]| {
            changes.all.is_empty()
                || changes.untagged.is_none() && declared.contains(&name_of(changes))
        };
        if allow(&changes, application.same_types_as())
            || is_return && allow(&new.changes(&old, subject), declared_last)
        {
            return changes.unseen.map_or(Ok(()), |place| {
                unless_vouched_for(format!("the code of `{place}` cannot be seen in full"))
            });
        }
        let list = Vec::from_iter(changes.all.iter().map(|it| &it.0[..])).join("; ");
        Err(match &changes.untagged {
            Some(union) => format!(
                "has values without tags in a union at `{union}`, so nothing there may change ({list}). Keep \
                 the old types, and move to a union with tags through a conversion or a new function"
            ),
            None => format!(
                "has changed ({list}). A stored type may only gain members. Undo that, and make the \
                 change in a further conversion or a new function. Or, if the stored values are \
                 to be read in the new way, {}",
                declare(&name_of(&changes))
            ),
        })
    }

    pub(super) fn meaning(
        self,
        subject: &str,
        was: Option<&str>,
        is: &str,
    ) -> Result<Meaning, String> {
        let Self { application, history, .. } = self;
        let (version, new) = (history.last_version().unwrap_or_default(), Shape::parse(is)?);
        let Some(was) = was.filter(|was| !was.is_empty()) else {
            let is_known = new.0.is_empty() || history.has_same_types(application);
            let values = if is_known {
                Comparison::Needless
            } else {
                Comparison::Unrecorded { version, new }
            };
            return Ok(Meaning { rule: Ok(()), values });
        };
        let (old, rule) = (Shape::parse(was)?, self.check_rule(subject, was, is));
        let pair = format!("type-{:016x}", xxh3_64([was, is].concat().as_bytes()));
        let is_same = old.to_text() == new.to_text() && !old.has_opaque_parts();
        if is_same || application.same_types_as().contains(&pair) {
            return Ok(Meaning { rule, values: Comparison::Needless });
        }
        let is_return = history.has_run(application);
        let other_version = (!is_return && !history.has_same_types(application)).then_some(version);
        let trust = Trust { is_return, opaque_parts: other_version.is_none() };
        Ok(Meaning { rule, values: Comparison::Shapes { old, new, trust, other_version, pair } })
    }
}

impl Meaning {
    pub(super) const SAME: Self = Self { rule: Ok(()), values: Comparison::Needless };

    pub(super) fn check(
        &self,
        what: fmt::Arguments,
        value: Encoded,
        remedy: &str,
    ) -> Result<(), String> {
        match &self.values {
            Comparison::Needless => {}
            Comparison::Shapes { old, new, trust, other_version, pair } => {
                old.check(new, value, *trust).map_err(|problem| match other_version {
                    Some(version) if problem.starts_with(Shape::OPAQUE) && old.is_inferred_unlike(new) => format!(
                        "{what} cannot be compared ({problem}). Leave changes of stored types to a \
                         later upgrade, apart from `#[value]` and `Opaque`, and declare that with \
                         `.same_types_as(\"{version:016x}\")`"
                    ),
                    Some(version) if problem.starts_with(Shape::OPAQUE) => format!(
                        "{what} cannot be compared ({problem}). If that type still reads every \
                         stored value as it did, declare that with \
                         `.same_types_as(\"{version:016x}\")`. Store a `#[value]` type in its \
                         place to spare later upgrades that"
                    ),
                    _ if old.is_inferred_unlike(new) && !old.0.is_empty() => format!(
                        "{what} would be misread ({problem}). {remedy}. Or, if that type is as it was, \
                         declare that with one more `.same_types_as(\"{pair}\")`"
                    ),
                    _ if problem.ends_with(Shape::PASSED_OVER) => format!(
                        "{what} would be misread ({problem}). {remedy}. Or, if the new type reads \
                         that part under another name or as an extra, {}",
                        declare(pair)
                    ),
                    _ => format!("{what} would be misread ({problem}). {remedy}"),
                })?;
            }
            Comparison::Unrecorded { version, new } => new.check_unambiguous(value).map_err(|problem| {
                format!(
                    "{what} could be misread ({problem}), since the build that stored it did not \
                     record its type. In Python, run the code unchanged on this release first. Or, if \
                     every stored type is as it was, {}",
                    declare(&format!("{version:016x}"))
                )
            })?,
        }
        self.rule.as_ref().copied().map_err(|problem| format!("the type of {what} {problem}"))
    }
}
