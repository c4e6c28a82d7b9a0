"""Finds the mutable objects that the application's modules hold, at any depth.

It does not look into a library's objects, apart from plain containers. A library may keep other
parts of their state elsewhere, and undoing only some of a change would leave it wrong.
"""

import _thread
import array
import contextvars
import enum
import functools
import gc
import inspect
import itertools
import logging
import random
import sys
import types
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable
from typing import Any, cast

import msgspec

from . import _ambient, _known_classes, _native, _owners, _pydantic, _saved
from ._action import Action
from ._code import names_in, texts_in
from ._entity import Entity
from ._hints import is_record, member_names
from ._library_use import imports_in, taken_by
from ._reach import COMPUTED_IMPORTS, Reach, is_stateless, names_reached
from ._saved import Saved, SavedSlots
from ._saved_names import SavedClass, SavedNames

#: A collection with more parts than this is a table, and they are its rows.
_TABLE = 200
#: Beyond this many, a table's mutable rows are not watched, since that would slow every call.
_MAX_ROWS = 50_000
_SINGLE: frozenset[type] = frozenset((str, int, float, bool, bytes, types.NoneType, object))
_CONTAINERS: dict[type, type[Saved]] = {
    OrderedDict: _saved.SavedOrderedDict,
    dict: _saved.SavedDict,
    list: _saved.SavedList,
    set: _saved.SavedSet,
    deque: _saved.SavedDeque,
    bytearray: _saved.SavedBytes,
    array.array: _saved.SavedBytes,
    random.Random: _saved.SavedRandom,
}
#: These cannot change, but what they hold can.
_HOLDERS = (
    *(tuple, frozenset, property, staticmethod, classmethod, functools.partial),
    *(types.MethodType, types.BuiltinMethodType, types.MethodWrapperType, types.MappingProxyType),
    *map(type, ({}.keys(), {}.values(), {}.items())),
)
_DECORATORS = (functools.cached_property, functools.partialmethod, functools.singledispatchmethod)
_CACHED = type(functools.cache(int))
_CELL = SavedSlots.of_class(types.CellType)
_Look = Callable[[Any, str], Iterable[Any] | None]


class _SharedIterator:
    """Stands in for an iterator, since nothing can put one back."""

    def __init__(self, original: Any, name: str) -> None:
        self._original, self._name = original, name

    def __iter__(self) -> "_SharedIterator":
        return self

    def __next__(self) -> Any:
        return self.__getattr__("__next__")()

    def __getattr__(self, name: str) -> Any:
        if _native.is_running():
            _ambient.refuse_effect(outliving(self._name))
        return getattr(self._original, name)


def outliving(name: str) -> str:
    return f"a change to `{name}` would outlive the call, even an aborted one; use a field"


class Search:
    """Has `watch` save each object, and tells it whether that is in a table's row."""

    def __init__(self, watch: Callable[[Saved, bool], None]) -> None:
        self._watch = watch
        #: By `id`. Holding them keeps their `id`s from being reused.
        self._seen: dict[int, object] = {}
        #: Those of them that are a library's globals, and so are not watched.
        self._of_libraries: set[int] = set()
        self._modules: set[str] = set()
        self.reach = Reach()
        #: Where each object was first found, by `id`, unless it is data in a row.
        self._places: dict[int, str] = {}
        self._waiting: deque[tuple[Iterable[Any], str, bool, Saved | None]] = deque()
        self._is_in_row = False
        self._looks: dict[type, _Look | None] = dict.fromkeys(_SINGLE)
        #: The globals and attributes that the application's functions mention.
        self._mentioned: set[str] = set()
        #: Instances of its classes that have a library's base. They wait for that set.
        self._mixed: list[tuple[SavedNames, bool]] = []
        self._caches: list[tuple[_native.Cache, str]] = []
        self._locals: list[tuple[_thread._local, str]] = []

    def add_new_modules(self) -> None:
        new = {name: sys.modules.get(name) for name in sorted({*sys.modules} - self._modules)}
        self._modules.update(new)
        for name, module in new.items():
            if _is_own_module(module):
                self._add([module], name)
            else:
                # Such as `sys.modules`, which stays Python's if the application imports it.
                for it in [*_names_of(module).values()]:
                    if type(it) in _CONTAINERS and id(it) not in self._seen:
                        self._seen[id(it)] = it
                        self._of_libraries.add(id(it))
        for cache, name in self._caches if new else ():
            self._add(cache.results(), name)

    def add_this_thread(self) -> None:
        for local, name in self._locals:
            self._add([vars(local)], name)

    def has_seen(self, part: object) -> bool:
        return id(part) in self._seen

    def add_object(self, part: object, name: str) -> None:
        self._add([part], name)

    def add_parts(self, saved: Saved) -> None:
        if isinstance(saved, SavedNames):
            for name, part in saved.named_parts():
                self._add([part], name, saved)
        else:
            self._add(saved.parts(), saved.name, saved)

    def run(self) -> None:
        """Goes breadth first, so that what is near a module is among the first to be stamped."""
        while self._waiting or self._mixed:
            if not self._waiting:
                saved, self._is_in_row = self._mixed.pop()
                self._save_names(saved)
                continue
            parts, name, self._is_in_row, holder = self._waiting.popleft()
            parts = [it for it in parts if type(it) not in _SINGLE]
            self._is_in_row |= len(parts) > _TABLE
            hashing: object = parts and type(parts[0]).__hash__
            if len(parts) > _MAX_ROWS and hashing in (None, object.__hash__):
                self.reach.add_unwatched(name)
                continue
            if not self._of_libraries.isdisjoint(map(id, parts)):
                self.reach.add_unwatched(name)
            for part in {_kind_of(it): it for it in parts}.values() if self._is_in_row else parts:
                self._note_reach(part, name)
            for part in parts:
                if (kind := type(part)) not in self._looks:
                    self._looks[kind] = self._look_for(kind)
                if (look := self._looks[kind]) is _refuse or (
                    kind is types.MethodWrapperType and _is_iterator(type(part.__self__))
                ):
                    self._guard_iterator(part, name, holder)
                elif look and id(part) not in self._seen:
                    self._seen[id(part)] = part
                    if inner := look(part, name):
                        self._add(inner, name)
        self._is_in_row = False

    def _note_reach(self, part: Any, place: str) -> None:
        kind, reach = type(part), self.reach
        if _may_hide_state(cast(type, kind)):
            reach.add_unwatched(place)
        elif kind is types.WrapperDescriptorType or part is msgspec.structs.force_setattr:
            reach.leads_to(place, [part.__name__])
        if kind in (types.FunctionType, types.BuiltinFunctionType):
            # It may have been imported under another name.
            reach.leads_to(place, {part.__name__} & COMPUTED_IMPORTS)
        if kind is Action and (code := getattr(inspect.unwrap(part), "__code__", None)):
            reach.named_by_actions.update(names_in(code))
        if issubclass(kind, types.ModuleType):
            modules = [_names_of(part).get("__name__")]
        elif kind in (types.FunctionType, types.BuiltinFunctionType, _CACHED):
            modules = [part.__module__ or "builtins"]
            if kind is types.FunctionType and _has_own_code(part):
                reach.leads_to(place, names_reached(part.__code__))
                modules += imports_in(part.__code__)
            elif kind is types.FunctionType:
                # A library's decorator gives its wrapper the module of what it wraps.
                modules.append(part.__globals__.get("__name__", "builtins"))
            if _has_own_code(part) or _is_own(part):
                self._note_alias(part, place)
        else:
            bases = (part if issubclass(kind, type) else kind).__mro__
            modules = [getattr(it, "__module__", "") for it in bases]
            reach.leads_to(
                place,
                [
                    it.__name__
                    for it in bases[:-1]
                    if not is_stateless(getattr(it, "__module__", ""))
                ],
            )
            if not self._is_in_row and self._looks.get(kind, True):
                self._note_alias(part, place)
        others = (it for it in modules if not is_stateless(it))
        if not all(_is_own_module(sys.modules.get(str(it))) for it in others):
            reach.add_unwatched(place)

    def _note_alias(self, part: object, place: str) -> None:
        """What an object holds is noted only at the place where it was first found."""
        self.reach.leads_to(place, self.reach.names_of(self._places.setdefault(id(part), place)))

    def _guard_iterator(self, part: Any, name: str, holder: Saved | None) -> None:
        """A stamp misses a generator's state, and a stand-in cannot be put everywhere."""
        if holder:
            holder.replace(part, _refuse(part, name))
            self._watch(holder, self._is_in_row)
        if id(iterator := getattr(part, "__self__", part)) not in self._seen:
            self._seen[id(iterator)] = iterator
            self._save(_saved.SavedIterator(iterator, name))

    def _add(self, parts: Iterable[Any], name: str, holder: Saved | None = None) -> None:
        if not _SINGLE.issuperset(map(type, parts)):
            self._waiting.append((parts, name, self._is_in_row, holder))

    def _save(self, saved: Saved) -> None:
        self._watch(saved, self._is_in_row)
        self.add_parts(saved)

    def _look_for(self, kind: type) -> _Look | None:
        """What saves an object of this class, and returns any further parts."""
        looks: dict[Any, _Look] = {
            types.FunctionType: self._look_at_function,
            _CACHED: self._look_at_function,
            types.CellType: lambda it, name: self._save(SavedSlots(it, name, _CELL)),
            _thread.LockType: lambda it, name: self._save(_saved.SavedLock(it, name)),
            contextvars.ContextVar: lambda it, _: gc.get_referents(it),
            _native.Cache: self._look_at_cache,
            **dict.fromkeys(_HOLDERS, lambda it, _: gc.get_referents(it)),
            **dict.fromkeys(_DECORATORS, lambda it, _: [it.func]),
        }
        if kind in looks:
            return looks[kind]
        if _has_names(kind):
            return self._look_at_names
        if issubclass(kind, _thread._local):
            return lambda it, name: self._locals.append((it, name))
        if _is_iterator(kind):
            return _refuse
        self._add([kind], kind.__qualname__)
        if _is_bare_tuple(kind) or all(map(_is_plain, kind.__mro__)):
            return self._look_at_instances(kind)
        is_shared = _is_own(kind) or issubclass(kind, logging.Logger)
        return self._look_at_mixed(kind) if kind.__dictoffset__ and is_shared else None

    def _look_at_mixed(self, kind: type) -> _Look:
        """An attribute is the application's if its code mentions it, and no library's base does."""
        members = [it for base in kind.__mro__ if not _is_plain(base) for it in vars(base).items()]
        methods = (it.fget if type(it) is property else it for _, it in members)
        codes = (it.__code__ for it in methods if type(it) is types.FunctionType)
        theirs = {name for name, _ in members}.union(*map(names_in, codes))
        if issubclass(kind, logging.Logger):
            theirs -= {"disabled", "level", "propagate"}
        is_own = functools.partial(self._is_own_attribute, theirs)
        return lambda it, name: self._mixed.append((SavedNames(it, name, is_own), self._is_in_row))

    def _is_own_attribute(self, theirs: set[str], name: str) -> bool:
        return name in self._mentioned and name not in theirs

    def _look_at_instances(self, kind: Any) -> _Look | None:
        container = next((it for base, it in _CONTAINERS.items() if issubclass(kind, base)), None)
        slots = SavedSlots.of_class(kind)
        is_frozen = issubclass(kind, msgspec.Struct) and kind.__struct_config__.frozen
        has_slots = len(slots) > 1
        # A frozen one. As a table's row it is not watched, and so costs nothing.
        is_record = is_frozen or getattr(vars(kind).get("__dataclass_params__"), "frozen", False)
        is_record |= _pydantic.is_model(kind) and kind.model_config.get("frozen", False)
        members = [*member_names(kind), "__pydantic_private__"] if is_record else []
        is_holder = issubclass(kind, tuple | frozenset)

        def look(instance: Any, name: str) -> Iterable[Any] | None:
            if is_record and self._is_in_row:
                self.reach.add_frozen_rows()
                others = vars(instance).values() if kind.__dictoffset__ else ()
                return [*(getattr(instance, it, None) for it in members), *others]
            if kind is defaultdict and (self._is_in_row or len(instance) > _TABLE):
                self._save(_saved.SavedDefaults(instance, name))
            elif container:
                self._save(container(instance, name))
            if has_slots:
                self._save(SavedSlots(instance, name, slots))
            if isinstance(instance, enum.Enum):
                self._save_names(SavedNames(instance, name))
            return gc.get_referents(instance) if is_holder else None

        return look if container or has_slots or is_holder else None

    def _save_names(self, saved: SavedNames) -> None:
        self._seen[id(saved.stamped())] = saved.stamped()
        self._save(saved)

    def _look_at_names(self, owner: Any, _: str) -> Iterable[Any] | None:
        if not isinstance(owner, type):
            if _is_own_module(owner):
                self._save_names(SavedNames(owner, owner.__name__))
            elif type(owner) is types.ModuleType and is_stateless(owner.__name__):
                # It may add some of its public names only when they are first used.
                theirs = {*vars(owner), *vars(owner).get("__all__", ())}
                is_own = functools.partial(self._is_own_attribute, theirs)
                self._save_names(SavedNames(owner, owner.__name__, is_own))
        elif _is_own(owner):
            self._save_names(SavedClass(owner, owner.__qualname__, self._mentioned))
            if is_record(owner) or _pydantic.is_model(owner) or issubclass(owner, enum.Enum):
                self.reach.records.add(owner.__name__)
            if issubclass(owner, Entity):
                self.reach.functions.update(it for it in vars(owner) if not it.startswith("_"))
            defaults = owner.__struct_defaults__ if issubclass(owner, msgspec.Struct) else ()
            return [
                *owner.__bases__,
                type(owner),
                *(getattr(it, "factory", None) for it in defaults),
            ]
        return None

    def _look_at_function(self, function: Any, name: str) -> Iterable[Any]:
        cells = getattr(function, "__closure__", None) or ()
        is_own = _has_own_code(function)
        # A library's decorator gives its wrapper the module of what it wraps.
        if is_own or _is_own(function):
            self._save_names(SavedNames(function, name))
        if is_own:
            self._mentioned.update(names_in(function.__code__), texts_in(function.__code__))
            taken, may_change = taken_by(function, lambda it: _is_own_module(it) or _is_own(it))
            if may_change:
                self.reach.add_unwatched(name)
            defaults = [function.__defaults__, *(function.__kwdefaults__ or {}).values()]
            return [*cells, *defaults, *taken]
        return [it for it in gc.get_referents(*cells) if type(it) is types.FunctionType]

    def _look_at_cache(self, cache: _native.Cache, name: str) -> None:
        self._caches.append((cache, name := f"{name.removesuffix('.cache_clear')}(...)"))
        self._add(cache.results(), name)


def _refuse(part: Any, name: str) -> Any:
    if type(part) is types.MethodWrapperType:
        return getattr(_SharedIterator(part.__self__, name), part.__name__)
    return _SharedIterator(part, name)


def _kind_of(row: Any) -> int:
    """Rows of one kind lead to the same code."""
    if (kind := type(row)) is types.FunctionType:
        return id(row.__code__)
    return id(row if kind in (_CACHED, types.BuiltinFunctionType) or _has_names(kind) else kind)


def _has_names(kind: type) -> bool:
    return issubclass(kind, (type, types.ModuleType))


def _is_bare_tuple(kind: type) -> bool:
    return issubclass(kind, tuple) and not kind.__dictoffset__


def _is_iterator(kind: type) -> bool:
    is_pythons = getattr(kind, "__module__", "") in ("builtins", "itertools")
    return is_pythons and hasattr(kind, "__next__") and kind is not itertools.repeat


def _names_of(module: object) -> dict[str, Any]:
    """This does not make a lazy module load."""
    is_module = issubclass(type(module), types.ModuleType)
    return object.__getattribute__(module, "__dict__") if is_module else {}


def _is_own_module(module: object) -> bool:
    return _owners.is_own_module(*map(_names_of(module).get, ("__name__", "__file__")))


def _has_own_code(function: object) -> bool:
    scope = getattr(function, "__globals__", {})
    return _owners.is_own_module(scope.get("__name__"), scope.get("__file__"))


def _is_own(defined: Any) -> bool:
    return _is_own_module(sys.modules.get(getattr(defined, "__module__", "")))


def _is_plain(kind: type) -> bool:
    return _known_classes.is_plain(kind) or _is_own(kind)


@functools.cache
def _may_hide_state(kind: type) -> bool:
    is_known = all(_known_classes.is_known(it) or _is_own(it) for it in kind.__mro__)
    return not (is_known or _is_bare_tuple(kind) or _is_iterator(kind) or issubclass(kind, type))
