//! From the names in the log to the numbers that the engine uses.

use std::collections::BTreeMap;

use hashbrown::HashTable;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::key::{EntityKey, TypeTag};
use crate::{FieldId, Function, FunctionId};

pub(crate) struct Catalog {
    functions: Vec<(Function, TypeTag)>,
    by_name: HashTable<FunctionId>,
}

impl Catalog {
    /// Stands for a function that was in the version that logged a call, but is not in this one.
    const MISSING: FunctionId = FunctionId(u16::MAX);

    pub(crate) fn new(functions: &[Function]) -> Self {
        let mut types = BTreeMap::new();
        let mut by_name = HashTable::with_capacity(functions.len());
        let hash = |id: &FunctionId| {
            let Function { entity, name, .. } = &functions[usize::from(id.0)];
            name_hash(entity, name)
        };
        for (id, function) in (0..).map(FunctionId).zip(functions) {
            let other = types.insert(tag(&function.entity), &function.entity);
            assert!(
                other.is_none_or(|other| *other == function.entity),
                "the entity types {other:?} and {:?} have the same hash; rename one",
                function.entity
            );
            by_name.insert_unique(hash(&id), id, hash);
        }
        let functions = functions.iter().map(|f| (f.clone(), tag(&f.entity))).collect();
        Self { functions, by_name }
    }

    pub(crate) fn find(&self, entity: &str, name: &str) -> FunctionId {
        let named =
            |id: &FunctionId| self.get(*id).is_some_and(|f| f.entity == entity && f.name == name);
        self.by_name.find(name_hash(entity, name), named).copied().unwrap_or(Self::MISSING)
    }

    pub(crate) fn get(&self, id: FunctionId) -> Option<&Function> {
        self.functions.get(usize::from(id.0)).map(|(function, _)| function)
    }

    /// The entity that `function` runs on when called with `key`.
    pub(crate) fn entity(&self, function: FunctionId, key: &str) -> EntityKey {
        let tag = self.functions.get(usize::from(function.0)).map(|(_, tag)| *tag);
        EntityKey::new(tag.unwrap_or_default(), key)
    }
}

fn tag(entity: &str) -> TypeTag {
    FieldId::named(entity).0.to_le_bytes()
}

fn name_hash(entity: &str, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), xxh3_64(entity.as_bytes()))
}
