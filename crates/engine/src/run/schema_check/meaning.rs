//! Which comparison of [shapes](crate::Shape) a stored value needs, and what to advise if it fails.

use std::fmt;

use xxhash_rust::xxh3::xxh3_64;

use crate::model::shape::{Encoded, Trust};
use crate::{Application, SchemaHistory, Shape};

/// How to tell that a value means to the new type what it meant to the old one.
pub(super) enum Meaning {
    Same,
    /// The shapes differ only in what decides among the classes of a union.
    Classes {
        old: Shape,
        new: Shape,
    },
    Compared {
        old: Shape,
        new: Shape,
        /// Earlier shapes that said more than the old one.
        former: Vec<Shape>,
        trust: Trust,
        /// Declaring this name says that values are meant to change: by edited code, or from a former shape.
        on_purpose: String,
        /// The hash of the version that took the checkpoint, unless the new one has the same types.
        other_version: Option<u64>,
        /// An inferred shape may differ from the declared one of the same type. Declaring this name
        /// overrules the comparison of just these two shapes.
        pair: Option<String>,
    },
    /// The checkpoint, which the version with this hash took, has no shape for it.
    Unrecorded {
        version: u64,
        new: Shape,
    },
}

/// Fails if an unedited conversion would make something else. It takes the old and the new shape of each
/// of a field's types, from the one that the first conversion reads.
pub(super) fn check_results(
    shapes: &[[&str; 2]],
    application: &dyn Application,
) -> Result<(), String> {
    for pair in shapes.windows(2).filter(|it| it[1][0] != it[1][1]) {
        let on_purpose = format!("meaning-{:016x}", xxh3_64(pair.concat().concat().as_bytes()));
        if application.same_types_as().contains(&on_purpose) {
            continue;
        }
        let [[old, new], [was, is]] = [pair[0], pair[1]].map(|it| it.map(Shape::parse));
        Shape::check_results([&old?, &new?], [&was?, &is?]).map_err(|problem| {
            format!(
                "needs a conversion whose results would change their meaning ({problem}). Keep the \
                 type that it makes, and make the change in a further conversion. Or, if you mean to \
                 change them, declare that with `.same_types_as(\"{on_purpose}\")` in Rust, or \
                 `__same_types_as__ = \"{on_purpose}\"` in Python"
            )
        })?;
    }
    Ok(())
}

impl Meaning {
    pub(super) fn new(
        was: Option<&str>,
        is: &str,
        former: &[&str],
        application: &dyn Application,
        history: &SchemaHistory,
    ) -> Result<Self, String> {
        Ok(match was.filter(|was| !was.is_empty()) {
            Some(was) => {
                let (old, new) = (Shape::parse(was)?, Shape::parse(is)?);
                let hash = xxh3_64([was, is].concat().as_bytes());
                let pair = old.is_inferred_unlike(&new).then(|| format!("type-{hash:016x}"));
                let is_vouched_for = pair.iter().any(|it| application.same_types_as().contains(it));
                if was == is && !old.has_opaque_parts() || is_vouched_for {
                    return Ok(Self::Same);
                }
                if old.is_same_but_for_alternatives(&new) && !old.has_opaque_parts() {
                    let are_known = old.has_alternatives() && new.has_alternatives();
                    return Ok(if are_known { Self::Classes { old, new } } else { Self::Same });
                }
                let is_return = history.has_run(application);
                let is_other = !is_return && !history.has_same_types(application);
                let other_version = history.last_version().filter(|_| is_other);
                let on_purpose = format!("meaning-{hash:016x}");
                let edited_code = is_return || application.same_types_as().contains(&on_purpose);
                let trust = Trust { is_return, opaque_parts: other_version.is_none(), edited_code };
                let former = former.iter().filter(|_| !edited_code).map(|it| Shape::parse(it));
                let former = former.collect::<Result<_, _>>()?;
                Self::Compared { old, new, former, trust, on_purpose, other_version, pair }
            }
            None if ["", Shape::PLAIN].contains(&is) => Self::Same,
            None if history.has_same_types(application) => Self::Same,
            None => {
                let version = history.last_version().unwrap_or_default();
                Self::Unrecorded { version, new: Shape::parse(is)? }
            }
        })
    }

    pub(super) fn check(
        &self,
        what: fmt::Arguments,
        value: Encoded,
        remedy: &str,
    ) -> Result<(), String> {
        match self {
            Self::Same => Ok(()),
            Self::Classes { old, new } => old
                .check_classes(new, &value.parse()?)
                .map_err(|problem| format!("{what} would be misread ({problem}). {remedy}")),
            Self::Compared { old, new, former, trust, on_purpose, other_version, pair } => {
                let changed = |problem, remedy| {
                    format!(
                        "{what} would change its meaning ({problem}). {remedy}. Or, if you mean to \
                         change it, declare that with `.same_types_as(\"{on_purpose}\")` in Rust, or \
                         `__same_types_as__ = \"{on_purpose}\"` in Python"
                    )
                };
                for former in former {
                    let checked = former.check_former(old, new, &value.parse()?);
                    checked.map_err(|it| changed(format!("by an earlier version's type, {it}"), remedy))?;
                }
                old.check(new, value, *trust).map_err(|problem| match (other_version, pair) {
                    _ if problem.starts_with(Shape::EDITED) => {
                        changed(problem, "Undo that edit, and make the change in a further conversion")
                    }
                    (Some(version), Some(_)) if problem.starts_with(Shape::OPAQUE) => format!(
                        "{what} cannot be compared ({problem}). Leave changes of stored types to a \
                         later upgrade, apart from `#[value]` and `Opaque`, and declare that with \
                         `.same_types_as(\"{version:016x}\")`"
                    ),
                    (Some(version), None) if problem.starts_with(Shape::OPAQUE) => format!(
                        "{what} cannot be compared ({problem}). If that type still reads every \
                         stored value as it did, declare that with \
                         `.same_types_as(\"{version:016x}\")`. Store a `#[value]` type in its \
                         place to spare later upgrades that"
                    ),
                    (_, Some(pair)) if !old.0.is_empty() => format!(
                        "{what} would be misread ({problem}). {remedy}. Or, if that type is as it was, \
                         declare that with one more `.same_types_as(\"{pair}\")`"
                    ),
                    _ => format!("{what} would be misread ({problem}). {remedy}"),
                })
            }
            Self::Unrecorded { version, new } => new.check_unambiguous(value).map_err(|problem| {
                format!(
                    "{what} could be misread ({problem}), since the build that stored it did not \
                     record its type. In Python, run the code unchanged on this release first. Or, if \
                     every stored type is as it was, declare that with \
                     `.same_types_as(\"{version:016x}\")` in Rust, or \
                     `__same_types_as__ = \"{version:016x}\"` in Python"
                )
            }),
        }
    }
}
