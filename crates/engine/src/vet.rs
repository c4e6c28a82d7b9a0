//! Whether one version of an application can read what another has stored.

use std::collections::BTreeMap;

use crate::run::Catalog;
use crate::{Application, Partition};

/// A stored value that does not fit its field.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this version of the application cannot read the stored entity `{entity}/{key}`: {problem}. \
     Give the field its old type back, and the new type a field of another name"
)]
pub struct Unreadable {
    pub entity: String,
    pub key: String,
    pub problem: String,
}

/// Decodes every field of a partition that was loaded whole. Types and fields that the application
/// no longer has are passed over, and stay stored.
pub fn vet(application: &dyn Application, partition: &Partition) -> Result<(), Unreadable> {
    let names = application.functions().iter().map(|function| function.entity.as_str());
    let types = BTreeMap::from_iter(names.map(|name| (Catalog::tag(name), name)));
    for (key, row) in partition.rows() {
        let Some(&entity) = types.get(&key.tag()) else { continue };
        for (field, value) in row.fields() {
            application.check_field(entity, field, value).map_err(|problem| Unreadable {
                entity: entity.into(),
                key: key.name().into(),
                problem,
            })?;
        }
    }
    Ok(())
}
