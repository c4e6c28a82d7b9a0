//! Erasing what an upgrade has left stored, for a purge.
//!
//! That is the data of dropped types and fields, and a converted field's value in an earlier type if
//! the field has been written since. No function can read or remove those.
//!
//! Their size counts towards a transaction's limits, and their bytes towards an epoch's digest, so a
//! worker may not remove them whenever it likes. The `purge` command finds them in a checkpoint, and
//! appends an [`Erasure`] to the input for each. The entity's owner applies it as that epoch ends,
//! and a replay does the same.
//!
//! An upgrade may come between the two. So the owner erases only what its own version has no use for,
//! and leaves a mark in the place of dropped data. The mark refuses a version that would take it back.

use serde::{Deserialize, Serialize};

use crate::indexes::forget_dropped;
use crate::model::action::AWAITED;
use crate::model::application::live_types;
use crate::model::index::NOTED;
use crate::model::key::{EntityKey, TypeTag};
use crate::model::row::{Row, Value, small_fields};
use crate::model::schema_history::fields;
use crate::model::stored_entity::is_data;
use crate::model::timer::TIMERS;
use crate::run::Catalog;
use crate::tuning::TUNING;
use crate::{
    Action, Application, BatchWriter, Call, FieldId, FieldSchema, GatewayId, Partition, Request,
    SchemaHistory, Secret,
};

/// The mark. No MessagePack begins with this byte.
pub(crate) const ERASED: &[u8] = &[0xc1];

/// The field whose mark stands for a dropped type's timers, and for the continuations that it awaited.
pub(crate) const ERASED_CALLS: FieldId = FieldId::named("\0erased calls");

/// Only the records of erasures name this gateway. A client can choose all else in a request.
pub(crate) const ERASER: GatewayId = GatewayId(u64::MAX);

/// Asks to erase one field of one entity. It takes only some of a sorted map's entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct Erasure {
    #[serde(with = "serde_bytes")]
    entity: Vec<u8>,
    field: FieldId,
}

/// The places where a checkpoint may hold something to erase, by type, and whether each type is live.
pub struct Leftovers(Vec<(TypeTag, Vec<Place>, bool)>);

struct Place {
    id: FieldId,
    /// The field's later IDs, or `None` if it is dropped.
    later: Option<Vec<FieldId>>,
}

impl Place {
    fn all_of(field: &FieldSchema, is_live: bool) -> impl Iterator<Item = Self> {
        let later = move |at: usize| is_live.then(|| field.ids().skip(at + 1).collect());
        field.ids().enumerate().map(move |(at, id)| Self { id, later: later(at) })
    }

    /// How many values and entries are to be erased here.
    fn count(&self, row: &Row, keeps_mark: bool) -> usize {
        let has = |id| row.large(id).is_some() || small_fields(&row.small).any(|it| it.0 == id);
        match &self.later {
            Some(later) => usize::from(has(self.id) && later.iter().any(|id| has(*id))),
            None => {
                let is_marked = keeps_mark && matches!(row.get(self.id), Value::Small(ERASED));
                usize::from(has(self.id) && !is_marked) + row.maps().len(self.id)
            }
        }
    }
}

impl Leftovers {
    /// `None` if no version has dropped or converted anything.
    pub fn of(history: &SchemaHistory) -> Option<Self> {
        let types = history.types.iter().map(|of| {
            let places =
                fields(&of.parts).flat_map(|it| Place::all_of(it, of.is_live() && it.is_live()));
            let places = places.filter(|it| it.later.as_ref().is_none_or(|ids| !ids.is_empty()));
            let own = [NOTED, TIMERS, AWAITED].into_iter().filter(|_| !of.is_live());
            let own = own.map(|id| Place { id, later: None });
            (Catalog::tag(&of.stored), Vec::from_iter(places.chain(own)), of.is_live())
        });
        let types = Vec::from_iter(types.filter(|(_, places, _)| !places.is_empty()));
        (!types.is_empty()).then_some(Self(types))
    }

    /// As if each of these types had dropped that field.
    #[cfg(feature = "testing")]
    pub(crate) fn dropped<'a>(types: impl Iterator<Item = &'a str>, id: FieldId) -> Self {
        Self(
            types.map(|name| (Catalog::tag(name), vec![Place { id, later: None }], true)).collect(),
        )
    }

    /// The records of input that erase all that these partitions hold. Each is a little work.
    pub fn erasures(&self, partitions: &[Partition]) -> Vec<Vec<u8>> {
        let (mut records, mut record, mut work) = (Vec::new(), BatchWriter::new(ERASER), 0);
        for (key, row) in partitions.iter().flat_map(Partition::rows) {
            let Some((_, places, is_live)) = self.0.iter().find(|it| it.0 == key.tag()) else {
                continue;
            };
            let keeps_marks = *is_live || key.name().is_empty();
            for (place, count) in places.iter().map(|place| (place, place.count(&row, keeps_marks)))
            {
                let at_once = TUNING.state.erased_at_once;
                for _ in 0..count.div_ceil(at_once) {
                    Erasure { entity: key.bytes().into(), field: place.id }.write(&mut record);
                    work += count.min(at_once);
                    if work >= at_once || record.bytes() >= TUNING.state.erasure_record_bytes {
                        records.push(std::mem::replace(&mut record, BatchWriter::new(ERASER)));
                        work = 0;
                    }
                }
            }
        }
        records.extend((work > 0).then_some(record));
        records.into_iter().map(BatchWriter::finish).collect()
    }
}

impl Erasure {
    /// Everything else that reads the input takes it for a request that runs nothing.
    fn write(&self, record: &mut BatchWriter) {
        let arguments = &postcard::to_stdvec(self).expect("a vector takes any write");
        let action = Action::CheckId(Call { entity: "", key: "", function: "", arguments });
        record.push(&Request { ticket: 0, id: "purge", action });
    }

    pub(crate) fn parse(request: &[u8]) -> Option<Self> {
        let request: Request = postcard::from_bytes(request).ok()?;
        let erasure: Self = postcard::from_bytes(request.action.call()?.arguments).ok()?;
        (erasure.entity.len() >= size_of::<TypeTag>()).then_some(erasure)
    }

    pub(crate) fn entity(&self, secret: &Secret) -> EntityKey {
        EntityKey::from_bytes(secret, &self.entity)
    }

    pub(crate) fn apply(&self, application: &dyn Application, secret: &Secret, to: &mut Partition) {
        let (key, id) = (self.entity(secret), self.field);
        let of = live_types(application).find(|it| Catalog::tag(&it.stored) == key.tag());
        let live = of.iter().flat_map(|of| &of.parts).filter(|field| field.is_live());
        let place = live.flat_map(|field| Place::all_of(field, true)).find(|it| it.id == id);
        let (place, old) = (place.unwrap_or(Place { id, later: None }), to.read(&key));
        if place.count(&old, of.is_some() || key.name().is_empty()) == 0
            || !is_data(id) && of.is_some()
        {
            return;
        }
        let mut new = old.clone();
        new.remove(id);
        forget_dropped(&mut new, application);
        if place.later.is_some() {
            return to.write(&key, &old, &new);
        }
        if let Some(tree) = old.maps().tree(id) {
            let entries = tree.iter().take(TUNING.state.erased_at_once);
            new.edit_maps(|maps| entries.for_each(|(entry, _)| maps.put(id, entry, None)));
        }
        to.write(&key, &old, &new);
        if id == NOTED {
            return;
        }
        // The keys of a dropped type go too. Its mark is under the empty key, which no entity has.
        let marked = if of.is_some() { key } else { EntityKey::new(secret, key.tag(), "") };
        let old = to.read(&marked);
        let mut new = old.clone();
        new.set(if is_data(id) { id } else { ERASED_CALLS }, ERASED);
        to.write(&marked, &old, &new);
    }
}
