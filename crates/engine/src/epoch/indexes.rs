//! The two things that [indexes](crate::indexes) need from the engine, because no function can do them.

use crate::Epoch;
use crate::indexes::{CATALOG, Declared, Edit, Walk, is_walk};
use crate::model::extent::CopyExtent;
use crate::model::index::TAG;
use crate::model::key::EntityKey;
use crate::model::timer::{DueTimer, Timer};
use crate::state::State;

/// Makes the catalog agree with the running version, as an epoch ends. Returns how many indexes are being
/// built or dropped, if this worker has the catalog.
pub(crate) fn update_catalog(declared: &Declared, epoch: Epoch, state: &mut State) -> u64 {
    let key = EntityKey::new(&state.secret, TAG, CATALOG);
    if !state.owns(&key) {
        return 0;
    }
    let mut row = state.read(&key);
    if !declared.agrees_with(&row) {
        let old = row.clone();
        for edit in declared.edits(&old, epoch == 1) {
            match edit {
                Edit::Field(field, Some(value)) => row.set(field, &value),
                Edit::Field(field, None) => row.remove(field),
                Edit::Entry(field, key, value) => {
                    row.edit_maps(|it| it.put(field, &key, Some(&value)))
                }
            }
        }
        state.write([(&key, &old, &row)].into_iter());
    }
    Declared::unfinished(&row) as u64
}

/// If this encoded [`DueTimer`] is a step of a walk, appends its arguments. They follow from the state that the
/// last epoch left, so a replay finds the same.
pub(crate) fn supply_keys(root: &EntityKey, due: &mut Vec<u8>, state: &State) {
    let timer = (root.tag() == TAG).then(|| Timer::decode(DueTimer::decode(due).stored));
    let Some(walk) = timer.filter(is_walk).map(|timer| Walk::decode(&timer)) else { return };
    let partition = state.partition(root.hash());
    let found = (partition.id() == walk.partition).then(|| {
        let keys = partition.keys_after(walk.tag(), &walk.after, walk.limit as usize);
        keys.map(|key| (key.name().into(), partition.read(&key).value_bytes(CopyExtent::ALL)))
            .collect()
    });
    let State { placement, secret, .. } = state;
    let partition_of = |key: &str| placement.partition_of(EntityKey::new(secret, TAG, key).hash());
    due.extend(walk.supply(found, placement.owners.len() as u32, partition_of));
}
