//! Finds entries that an edited conversion would leave wrong.
//!
//! A value is converted whenever it is read, but its entry keeps the first result. An index's identity has only
//! the conversion's name, so a new body starts no build.

use super::definition::Index;
use super::query::decode_values;
use super::{upkeep, values};
use crate::model::index::NOTED;
use crate::model::key::TypeTag;
use crate::model::row::small_fields;
use crate::{Application, FieldId};

/// A version's indexes that have a field with conversions.
pub(crate) struct Converted(Vec<(TypeTag, Index)>);

impl Converted {
    pub(crate) fn of(application: &dyn Application) -> Self {
        let mut indexes = Index::all_of(application);
        indexes.retain(|it| it.fields.iter().any(|(_, ids)| ids.len() > 1));
        let tag = |index: &Index| FieldId::named(&index.stored_entity).0.to_le_bytes();
        Self(indexes.into_iter().map(|it| (tag(&it), it)).collect())
    }

    /// Takes an entity's small fields, which the application must be able to read.
    pub(crate) fn check(
        &self,
        application: &dyn Application,
        tag: TypeTag,
        small: &[u8],
    ) -> Result<(), String> {
        let field = |id: &FieldId| small_fields(small).find(|it| it.0 == *id);
        for (_, index) in self.0.iter().filter(|it| it.0 == tag) {
            let noted = field(&NOTED).and_then(|(_, note)| upkeep::noted_values(note, index.id));
            let noted = noted.and_then(|it| decode_values(index, &mut &it[..]));
            for (at, was) in noted.into_iter().flatten().enumerate() {
                let ((declared, ids), mut is) = (&index.fields[at], Vec::new());
                let Some((id, stored)) = ids[1..].iter().find_map(field) else { continue };
                upkeep::encode(application, (index, at), id, stored, &mut is)?;
                if values::decode(declared.kind, &mut &is[..]) != Some(was) {
                    return Err(format!(
                        "the conversions of `{}` give another value than the index `{}` has. Undo \
                         your edit of them, or give the index another name, which builds it anew",
                        declared.name, index.name
                    ));
                }
            }
        }
        Ok(())
    }
}
