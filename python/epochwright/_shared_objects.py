"""Finds the application's global state: the mutable objects that its modules hold, at any depth.

What a library keeps in its own modules, classes and objects is not a part of that, since undoing
only some of a change there would leave it wrong. Its collections, buffers and decorators are, and
so are the objects of Python's own library.
"""

import _thread
import array
import contextvars
import decimal
import enum
import functools
import gc
import inspect
import io
import itertools
import logging
import pathlib
import random
import sys
import types
from collections import OrderedDict, abc, deque
from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from . import _ambient, _native, _owners, _pydantic, _saved
from ._hints import member_names
from ._saved import Saved, SavedNames, SavedSlots

#: A collection with more parts than this is a table. Its frozen rows are taken to be constant.
_TABLE = 200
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
    decimal.Context: _saved.SavedContext,
    _thread.LockType: _saved.SavedLock,
    _thread.RLock: _saved.SavedRecursiveLock,
}
#: These cannot change, but what they hold can.
_HOLDERS = (
    *(tuple, frozenset, property, staticmethod, classmethod, functools.partial),
    *(types.MethodType, types.BuiltinMethodType, types.MethodWrapperType, contextvars.ContextVar),
    *map(type, ({}.keys(), {}.values(), {}.items())),
)
_DECORATORS = (functools.cached_property, functools.partialmethod, functools.singledispatchmethod)
#: The objects of these packages are constant apart from caches, or are there for IO, which
#: `_ambient.py` guards.
_LEFT_ALONE = frozenset(
    """
    __future__ abc annotationlib asyncio babel concurrent contextvars ctypes dataclasses datetime
    decimal epochwright fractions frozen_importlib frozen_importlib_external functools importlib
    inspect io ipaddress json logging loguru multiprocessing operator os pathlib pydantic pytz re
    selectors sitebuiltins socket sqlite3 ssl struct structlog typing uuid weakref weakrefset
    zoneinfo
    """.split()
)
#: What the classes of these packages hold in C can be saved.
_OPEN = frozenset(("array", "builtins", "collections", "decimal", "random", "thread", "types"))
_CACHED = type(functools.cache(int))
_CELL = SavedSlots.of_class(types.CellType)
_Look = Callable[[Any, str], Iterable[Any] | None]
#: By `id`: the names of the objects whose state is out of sight in C.
_closed: dict[int, str] = {}


def refusal(*names: str) -> str:
    return (
        f"a function may not change {' or '.join(f'`{it}`' for it in names)}, which all calls "
        "share. Keep what changes in a field or a local copy, and cache with `@functools.cache`"
    )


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
            _ambient.refuse_effect(refusal(self._name))
        return getattr(self._original, name)


@functools.cache
def _closed_methods(kind: type) -> dict[str, Any]:
    """The methods of one of Python's classes whose state cannot be saved."""
    if not _is_pythons(kind) or _package(kind) in _OPEN:
        return {}
    methods = {name: it for name, it in vars(kind).items() if name[0] != "_" and name != "copy"}
    return {name: it for name, it in methods.items() if type(it) is types.MethodDescriptorType}


@functools.cache
def _guard_methods(kind: type) -> None:
    """Lets no function use a global of this class."""

    def guarded(original: Any) -> Callable[..., Any]:
        def call(instance: object, /, *args: Any, **kwargs: Any) -> Any:
            if id(instance) in _closed and _native.is_running():
                name = _closed[id(instance)]
                _ambient.refuse_effect(f"{refusal(name)}. Any use of it counts as a change")
            return original(instance, *args, **kwargs)

        return call

    for name, method in _closed_methods(kind).items():
        _native.set_class_attribute(kind, name, guarded(method))


class Search:
    """Has `watch` save each object."""

    def __init__(self, watch: Callable[[Saved], None]) -> None:
        self._watch = watch
        #: By `id`. Holding them keeps their `id`s from being reused.
        self._seen: dict[int, object] = {}
        self._modules: set[str] = set()
        self._waiting: deque[tuple[Iterable[Any], str, bool, Saved | None]] = deque()
        self._is_in_row = False
        self._looks: dict[type, _Look | None] = dict.fromkeys(_SINGLE)
        self._caches: list[tuple[_native.Cache, str]] = []
        self._locals: list[tuple[_thread._local, str]] = []
        #: The names of those that can be written, but not saved.
        self.odd_arrays: list[str] = []
        #: The names of those whose state is out of sight in C, and that no guard protects.
        self.unguarded: list[str] = []

    def has_seen(self, part: object) -> bool:
        return id(part) in self._seen

    def add_new_modules(self) -> None:
        new = {name: sys.modules.get(name) for name in sorted({*sys.modules} - self._modules)}
        self._modules.update(new)
        for name, module in new.items():
            if _is_own_module(module):
                self._add([module], name)
            else:
                # Such as `sys.modules`, which stays Python's if the application imports it.
                theirs = (it for it in [*_names_of(module).values()] if type(it) in _CONTAINERS)
                self._seen.update({id(it): it for it in theirs})
        for cache, name in self._caches if new else ():
            self._add(cache.results(), name)

    def add_this_thread(self) -> None:
        for local, name in self._locals:
            self._add([_thread._local.__getattribute__(local, "__dict__")], name)

    def add_parts(self, saved: Saved) -> None:
        if isinstance(saved, SavedNames):
            for name, part in saved.named_parts():
                self._add([part], name, saved)
        else:
            self._add(saved.parts(), saved.name, saved)

    def run(self) -> None:
        """Goes breadth first, so that each object is named after the variable nearest to it."""
        while self._waiting:
            parts, name, self._is_in_row, holder = self._waiting.popleft()
            parts = [it for it in parts if type(it) not in _SINGLE]
            self._is_in_row |= len(parts) > _TABLE
            for part in parts:
                if (kind := type(part)) not in self._looks:
                    self._looks[kind] = self._look_for(kind)
                if (look := self._looks[kind]) is _stand_in or (
                    kind is types.MethodWrapperType and _is_iterator(type(part.__self__))
                ):
                    self._guard_iterator(part, name, holder)
                elif look and not self.has_seen(part):
                    self._seen[id(part)] = part
                    if inner := look(part, name):
                        self._add(inner, name)
        self._is_in_row = False

    def _guard_iterator(self, part: Any, name: str, holder: Saved | None) -> None:
        """A stamp misses a generator's state, and a stand-in cannot be put everywhere."""
        if holder:
            holder.replace(part, _stand_in(part, name))
            self._watch(holder)
        if not self.has_seen(iterator := getattr(part, "__self__", part)):
            self._seen[id(iterator)] = iterator
            self._save(_saved.SavedIterator(iterator, name))

    def _add(self, parts: Iterable[Any], name: str, holder: Saved | None = None) -> None:
        if not _SINGLE.issuperset(map(type, parts)):
            self._waiting.append((parts, name, self._is_in_row, holder))

    def _save(self, saved: Saved) -> None:
        self._seen[id(saved.stamped())] = saved.stamped()
        self._watch(saved)
        self.add_parts(saved)

    def _look_for(self, kind: type) -> _Look | None:
        """What saves an object of this class, and returns any further parts."""
        looks: dict[Any, _Look] = {
            types.FunctionType: self._look_at_function,
            _CACHED: self._look_at_function,
            types.CellType: lambda it, name: self._save(SavedSlots(it, name, _CELL)),
            memoryview: lambda it, _: [] if "released" in repr(it) else [it.obj],
            types.MappingProxyType: _look_at_proxy,
            _native.Cache: self._look_at_cache,
            **dict.fromkeys(_HOLDERS, lambda it, _: gc.get_referents(it)),
            **dict.fromkeys(_DECORATORS, lambda it, _: [it.func]),
        }
        if kind in looks:
            return looks[kind]
        if issubclass(kind, (type, types.ModuleType)):
            return self._look_at_names
        if _is_iterator(kind):
            return _stand_in
        self._add([kind], kind.__qualname__)
        if issubclass(kind, _thread._local):
            return lambda it, name: self._locals.append((it, name))
        if kind in (decimal.Context, io.StringIO, io.BytesIO):
            return self._look_at_instances(kind)
        if _package(kind) in _LEFT_ALONE and not _is_own(kind):
            return self._look_at_buffer if _package(kind) == "ctypes" else None
        if issubclass(kind, (logging.Filterer, pathlib.PurePath)):
            return None
        is_data = issubclass(kind, (abc.Mapping, abc.Sequence, abc.Set)) or member_names(kind)
        if is_data or _is_pythons(kind) or _is_own(kind):
            return self._look_at_instances(kind)
        return self._look_at_wrapper if "__call__" in dir(kind) else self._look_at_buffer

    def _look_at_wrapper(self, instance: Any, name: str) -> Iterable[Any] | None:
        """A library's decorator may return an object in place of a function."""
        has_dict = type(instance).__dictoffset__
        held = object.__getattribute__(instance, "__dict__") if has_dict else {}
        if not _owners.has_own_code(inspect.unwrap(held.get("__wrapped__", id))):
            return None
        look = self._look_at_instances(type(instance))
        return look and look(instance, name)

    def _look_at_instances(self, kind: Any) -> _Look | None:
        container = next((it for base, it in _CONTAINERS.items() if issubclass(kind, base)), None)
        slots = SavedSlots.of_class(kind)
        has_slots = len(slots) > 1
        is_frozen = issubclass(kind, msgspec.Struct) and kind.__struct_config__.frozen
        is_frozen |= getattr(vars(kind).get("__dataclass_params__"), "frozen", False)
        is_frozen |= _pydantic.is_model(kind) and kind.model_config.get("frozen", False)
        members = [*member_names(kind), "__pydantic_private__"] if is_frozen else []
        is_holder = issubclass(kind, tuple | frozenset)
        closed_bases = [*filter(_closed_methods, kind.__mro__)]

        def look(instance: Any, name: str) -> Iterable[Any] | None:
            if is_frozen and self._is_in_row:
                others = vars(instance).values() if kind.__dictoffset__ else ()
                return [*(getattr(instance, it, None) for it in members), *others]
            if closed_bases:
                self._close(instance, name, closed_bases)
            if container:
                self._save(container(instance, name))
            if isinstance(instance, enum.Enum):
                self._save(SavedNames(instance, name))
            elif has_slots:
                self._save(SavedSlots(instance, name, slots))
            return gc.get_referents(instance) if is_holder else None

        return look if container or has_slots or is_holder or closed_bases else None

    def _close(self, instance: Any, name: str, bases: list[type]) -> None:
        """Takes an object with state that these bases keep out of sight."""
        _closed[id(instance)] = name
        for base in bases:
            _guard_methods(base)
            if "__setitem__" in vars(base):
                self.unguarded.append(name)

    def _look_at_buffer(self, instance: Any, name: str) -> None:
        """As that of a NumPy array."""
        try:
            with memoryview(instance) as view:
                may_change = view.nbytes and not view.readonly
                is_plain = view.c_contiguous and not view.format.endswith("O")
        except (TypeError, BufferError):
            return
        except ValueError:
            # NumPy offers no buffer of its times.
            may_change, is_plain = getattr(getattr(instance, "flags", 0), "writeable", 0), False
        if may_change and is_plain:
            self._save(_saved.SavedBytes(memoryview(instance).cast("B"), name))
        elif may_change:
            self.odd_arrays.append(name)

    def _look_at_names(self, owner: Any, _: str) -> Iterable[Any] | None:
        if _is_own_module(owner):
            self._save(SavedNames(owner, owner.__name__))
        if not (isinstance(owner, type) and _is_own(owner)):
            return None
        self._save(SavedNames(owner, owner.__qualname__))
        defaults = owner.__struct_defaults__ if issubclass(owner, msgspec.Struct) else ()
        return [*owner.__bases__, type(owner), *(getattr(it, "factory", None) for it in defaults)]

    def _look_at_function(self, function: Any, name: str) -> Iterable[Any]:
        cells = getattr(function, "__closure__", None) or ()
        inner = [it for it in gc.get_referents(*cells) if type(it) is types.FunctionType]
        # A library's decorator may give its wrapper the module of what it wraps.
        if not (_is_own(function) or any(map(_owners.has_own_code, [function, *inner]))):
            return inner
        self._save(SavedNames(function, name))
        author = str(getattr(function, "__globals__", {}).get("__name__", "functools"))
        if author.partition(".")[0] in _LEFT_ALONE and not _owners.has_own_code(function):
            return inner
        return [*cells, function.__defaults__, function.__kwdefaults__]

    def _look_at_cache(self, cache: _native.Cache, name: str) -> None:
        self._caches.append((cache, name := f"{name.removesuffix('.cache_clear')}(...)"))
        cache.watch_as(name)
        self._add(cache.results(), name)


class ResultSearch(Search):
    """Finds the parts of one run's cached results. Since they end with it, it leaves no guards."""

    def __init__(self, watch: Callable[[Saved], None], loaded: Search) -> None:
        super().__init__(watch)
        self._loaded = loaded

    def has_seen(self, part: object) -> bool:
        return super().has_seen(part) or self._loaded.has_seen(part)

    def add_result(self, result: object, name: str) -> None:
        self._add([result], name)
        self.run()

    def forget(self) -> None:
        vars(self).clear()

    def _guard_iterator(self, part: Any, name: str, holder: Saved | None) -> None:
        super()._guard_iterator(part, name, None)

    def _close(self, instance: Any, name: str, bases: list[type]) -> None:
        self.unguarded.append(name)

    def _look_at_cache(self, cache: _native.Cache, name: str) -> None:
        pass


def _look_at_proxy(proxy: Any, _: str) -> Iterable[Any]:
    """A dict that nothing else holds cannot be changed."""
    (behind,) = gc.get_referents(proxy)
    local: dict[Any, Any] = {}
    is_hidden = type(behind) is dict and sys.getrefcount(behind) == sys.getrefcount(local) + 1
    return [*behind, *behind.values()] if is_hidden else [behind]


def _stand_in(part: Any, name: str) -> Any:
    if type(part) is types.MethodWrapperType:
        return getattr(_SharedIterator(part.__self__, name), part.__name__)
    return _SharedIterator(part, name)


def _package(kind: type) -> str:
    package = str(getattr(kind, "__module__", "")).partition(".")[0]
    return package if package.endswith("__") else package.removeprefix("_")


def _is_pythons(kind: type) -> bool:
    return str(getattr(kind, "__module__", "")).partition(".")[0] in sys.stdlib_module_names


def _is_iterator(kind: type) -> bool:
    """Whether it is one of Python's that keeps its position in C."""
    if not _is_pythons(kind) or _package(kind) in _LEFT_ALONE or kind is itertools.repeat:
        return False
    return type(vars(kind).get("__next__")) is types.WrapperDescriptorType


def _names_of(module: object) -> dict[str, Any]:
    """This does not make a lazy module load."""
    is_module = issubclass(type(module), types.ModuleType)
    return object.__getattribute__(module, "__dict__") if is_module else {}


def _is_own_module(module: object) -> bool:
    return _owners.is_own_module(*map(_names_of(module).get, ("__name__", "__file__")))


def _is_own(defined: Any) -> bool:
    return _is_own_module(sys.modules.get(getattr(defined, "__module__", "")))
