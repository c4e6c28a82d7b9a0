//! From the names in the log to the numbers that the engine uses.

use std::collections::BTreeMap;

use hashbrown::HashTable;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::model::application::live_types;
use crate::model::key::{EntityKey, KeyHead, TypeTag};
use crate::model::request::CheckedCall;
use crate::model::timer::Timer;
use crate::{AllowHash, Application, Call, FieldId, Function, FunctionId, Secret, TypeSchema};

pub(crate) struct Catalog {
    functions: Vec<(Function, KeyHead)>,
    by_name: HashTable<FunctionId>,
    marks: Vec<AllowHash>,
    pub(crate) secret: Secret,
}

impl Catalog {
    /// Stands for a function that was in the version that logged a call, but is not in this one, or has other marks.
    pub(crate) const MISSING: FunctionId = FunctionId(u16::MAX);

    pub(crate) fn new(application: &dyn Application) -> Self {
        let functions = application.functions();
        let tag = |function: &Function| {
            let declared =
                live_types(application).find(|declared| declared.name == function.entity);
            Self::tag(declared.map_or(&function.entity, |declared| &declared.stored))
        };
        let mut types = BTreeMap::new();
        let mut by_name = HashTable::with_capacity(functions.len());
        let hash = |id: &FunctionId| {
            let Function { entity, name, .. } = &functions[usize::from(id.0)];
            name_hash(entity.as_bytes(), name.as_bytes())
        };
        for (id, function) in (0..).map(FunctionId).zip(functions) {
            let other = types.insert(tag(function), &function.entity);
            assert!(
                other.is_none_or(|other| *other == function.entity),
                "the entity types {other:?} and {:?} are stored under the same hash; rename one",
                function.entity
            );
            by_name.insert_unique(hash(&id), id, hash);
        }
        let head = |f| KeyHead { tag: tag(f), separator: application.place_by_prefix(&f.entity) };
        let marks = |id| AllowHash::of(application.allowed(FunctionId(id as u16)));
        let marks = (0..functions.len()).map(marks).collect();
        let functions = functions.iter().map(|f| (f.clone(), head(f))).collect();
        Self { functions, by_name, marks, secret: Secret::PUBLIC }
    }

    /// The function of a client's call, and its caller and arguments. The gateway that let the call in may be
    /// of another version.
    #[inline]
    pub(crate) fn find<'a>(&self, call: CheckedCall<'a>) -> (FunctionId, &'a [u8]) {
        let CheckedCall { entity, function: name, arguments, .. } = call;
        let (arguments, checked) = AllowHash::split(arguments);
        let named = |id: &FunctionId| {
            self.get(*id).is_some_and(|f| {
                f.entity.as_bytes() == entity && f.name.as_bytes() == name && !f.internal
            })
        };
        let found = self.by_name.find(name_hash(entity, name), named).copied();
        let is_open =
            |id: &FunctionId| checked.is_none_or(|it| it == self.marks[usize::from(id.0)]);
        (found.filter(is_open).unwrap_or(Self::MISSING), arguments)
    }

    /// A function as a timer names it: by its own name, and the stored name of its type.
    pub(crate) fn stored(&self, id: FunctionId) -> Option<(&str, TypeTag)> {
        self.functions.get(usize::from(id.0)).map(|(function, head)| (&function.name[..], head.tag))
    }

    /// The function that a timer of the entity `owner` calls, which may be internal. The timers of a
    /// dropped type call none, since nothing could cancel them.
    pub(crate) fn of_timer(&self, timer: &Timer, owner: &EntityKey) -> FunctionId {
        let tag = timer.tag(owner.bytes());
        if tag != owner.tag() && self.any_of(owner.tag()) == Self::MISSING {
            return Self::MISSING;
        }
        let found =
            self.functions.iter().position(|it| it.1.tag == tag && it.0.name == timer.function);
        found.map_or(Self::MISSING, |at| FunctionId(at as u16))
    }

    /// Any function of a type, unless an upgrade has dropped it.
    pub(crate) fn any_of(&self, tag: TypeTag) -> FunctionId {
        let found = self.functions.iter().position(|it| it.1.tag == tag);
        found.map_or(Self::MISSING, |at| FunctionId(at as u16))
    }

    pub(crate) fn get(&self, id: FunctionId) -> Option<&Function> {
        self.functions.get(usize::from(id.0)).map(|(function, _)| function)
    }

    pub(crate) fn tag(stored_name: &str) -> TypeTag {
        FieldId::named(stored_name).0.to_le_bytes()
    }

    pub(crate) fn head(application: &dyn Application, of: &TypeSchema) -> KeyHead {
        KeyHead { tag: Self::tag(&of.stored), separator: application.place_by_prefix(&of.name) }
    }

    /// The name of the type that has this tag, unless it has been dropped.
    pub(crate) fn type_name(application: &dyn Application, tag: TypeTag) -> Option<&str> {
        let found = live_types(application).find(|declared| Self::tag(&declared.stored) == tag);
        found.map(|declared| &*declared.name)
    }

    pub(crate) fn root_of(&self, call: &Call<'_>) -> EntityKey {
        self.entity(self.find((*call).into()).0, call.key.as_bytes())
    }

    /// The entity that `function` runs on when called with `key`, which is UTF-8.
    pub(crate) fn entity(&self, function: FunctionId, key: &[u8]) -> EntityKey {
        let head = self.functions.get(usize::from(function.0)).map(|(_, head)| *head);
        EntityKey::new(&self.secret, head.unwrap_or_default(), key)
    }
}

fn name_hash(entity: &[u8], name: &[u8]) -> u64 {
    xxh3_64_with_seed(name, xxh3_64(entity))
}
