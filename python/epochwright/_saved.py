"""Copies of the objects that runs share, which can put each back as it was.

A copy is shallow, since each part has its own. It holds the very objects that the original held,
and compares them by identity. The methods of a subclass are never called.
"""

import _random
import contextlib
import enum
import gc
import itertools
import operator
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator
from types import CellType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any, ClassVar

from . import _native
from ._entity import Entity

#: Stands for a name that is not set.
_MISSING = object()
#: `Py_TPFLAGS_IMMUTABLETYPE`, which the classes that are written in C have.
_BUILT_IN = 1 << 8
#: By class: the attributes of its instances that Python, a library or the runtime sets.
_NOT_OWN: dict[type, Iterable[str]] = {
    object: ["__annotations__"],
    ModuleType: ["__builtins__", "__loader__", "__path__", "__spec__", "__warningregistry__"],
    enum.Enum: ["_inverted_"],
    enum.EnumType: ["_member_map_", "_value2member_map_", "_unhashable_values_"],
    type(Entity): Entity.__annotations__,
}
#: Libraries prepare a class on its first use, and keep that under names that begin so.
_PREPARED = tuple(
    """
    __abstractmethods __annotat __attrs __class_vars __dataclass __msgspec __new__ __private
    __pydantic __setattr__ __signature__ __slot __struct
    """.split()
)
_Entries = tuple[Any, ...]


class Saved:
    """Unless a subclass says otherwise, the contents are a tuple of the object's parts."""

    __slots__ = ("contents", "name", "number", "target")
    #: What a stamp must cover; see `stamp.rs`.
    part: ClassVar[str] = "body"

    def __init__(self, target: Any, name: str) -> None:
        self.target, self.name = target, name
        self.contents: Any = None
        #: That of its stamp, once it has one.
        self.number = -1

    def stamped(self) -> object:
        return self.target

    def save(self) -> None:
        self.contents = self._read()

    def parts(self) -> Iterable[Any]:
        return self.contents  # type: ignore[no-any-return]

    def replace(self, part: object, other: object) -> None:
        """Puts `other` where the target has `part`."""
        self._write(tuple(other if it is part else it for it in self._read()))

    def has_changed(self) -> bool:
        return not self._is_as_saved(self._read())

    def undo(self) -> list[str]:
        """Returns the names of what had changed."""
        if not self.has_changed():
            return []
        self._write(self.contents)
        return [self.name]

    def _read(self) -> Any:
        raise NotImplementedError

    def _write(self, contents: Any) -> None:
        raise NotImplementedError

    def _is_as_saved(self, made: Any) -> bool:
        return len(made) == len(self.contents) and all(map(operator.is_, made, self.contents))


class SavedList(Saved):
    __slots__ = ()
    part = "list"

    def _read(self) -> _Entries:
        return tuple(list.copy(self.target))

    def _write(self, contents: _Entries) -> None:
        list.__setitem__(self.target, slice(None), contents)


class SavedDeque(Saved):
    __slots__ = ()
    part = "deque"

    def _read(self) -> _Entries:
        return tuple(deque.__iter__(self.target))

    def _write(self, contents: _Entries) -> None:
        deque.clear(self.target)
        deque.extend(self.target, contents)


class SavedDict(Saved):
    """Its keys and values in turn."""

    __slots__ = ()
    part = "dict"
    _base: ClassVar[Any] = dict

    def _read(self) -> _Entries:
        return tuple(itertools.chain.from_iterable(self._base.items(self.target)))

    def _write(self, contents: _Entries) -> None:
        self._base.clear(self.target)
        for key, value in zip(contents[::2], contents[1::2], strict=True):
            self._base.__setitem__(self.target, key, value)


class SavedOrderedDict(SavedDict):
    __slots__ = ()
    part = "ordered"
    _base = OrderedDict


class _SavedState(Saved):
    """Its contents are plain data."""

    __slots__ = ()

    def parts(self) -> Iterable[Any]:
        return ()

    def replace(self, part: object, other: object) -> None:
        pass

    def _is_as_saved(self, made: Any) -> bool:
        return bool(self.contents == made)


class SavedSet(_SavedState):
    __slots__ = ()
    part = "set"

    def parts(self) -> Iterable[Any]:
        return self.contents.members  # type: ignore[no-any-return]

    def _read(self) -> _native.SetTable:
        return _native.SetTable(self.target)

    def _write(self, contents: _native.SetTable) -> None:
        contents.put_into(self.target)

    def _is_as_saved(self, made: _native.SetTable) -> bool:
        return {*map(id, made.members)} == {*map(id, self.contents.members)}

    def undo(self) -> list[str]:
        """Whether a member that came and went leaves a trace depends on its hash."""
        names = [self.name] if self.has_changed() else []
        self._write(self.contents)
        return names


class SavedBytes(_SavedState):
    """A `bytearray`, an `array`, or another buffer that can be written."""

    __slots__ = ()
    part = "buffer"

    def _read(self) -> bytes:
        return bytes(memoryview(self.target))

    def _write(self, contents: bytes) -> None:
        if memoryview(self.target).nbytes == len(contents):
            memoryview(self.target).cast("B")[:] = contents
        else:
            del self.target[:]
            getattr(self.target, "frombytes", self.target.extend)(contents)


class SavedLock(_SavedState):
    __slots__ = ()

    def _read(self) -> bool:
        return bool(self.target.locked())

    def _write(self, contents: bool) -> None:
        self.target.acquire() if contents else self.target.release()


class SavedRecursiveLock(_SavedState):
    """Whether this thread holds it."""

    __slots__ = ()

    def _read(self) -> bool:
        return bool(self.target._is_owned())

    def _write(self, contents: bool) -> None:
        self.target.acquire() if contents else self.target._release_save()


class SavedRandom(_SavedState):
    __slots__ = ()

    def _read(self) -> Any:
        return _random.Random.getstate(self.target)

    def _write(self, contents: Any) -> None:
        _random.Random.setstate(self.target, contents)


class SavedContext(_SavedState):
    """The settings and flags of a `decimal.Context`."""

    __slots__ = ()

    def _read(self) -> dict[str, Any]:
        names = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
        signals = {"traps": {**self.target.traps}, "flags": {**self.target.flags}}
        return {it: getattr(self.target, it) for it in names} | signals

    def _write(self, contents: dict[str, Any]) -> None:
        for name, value in contents.items():
            setattr(self.target, name, value)


class SavedIterator(_SavedState):
    """Nothing can put it back. But it shows its state only by changing, and each change aborts."""

    __slots__ = ()

    def _read(self) -> object:
        return object()

    def _write(self, contents: object) -> None:
        pass


class SavedSlots(Saved):
    """What an object holds without a dict: a cell's value, slots, its class and its `__dict__`."""

    __slots__ = ("_slots",)

    def __init__(self, target: Any, name: str, slots: list[Any]) -> None:
        super().__init__(target, name)
        self._slots = slots

    @staticmethod
    def of_class(kind: type) -> list[Any]:
        if kind is CellType:
            return [vars(CellType)["cell_contents"]]
        slots = [vars(object)["__class__"]]
        for base in kind.__mro__:
            for name, member in vars(base).items():
                is_of_error = issubclass(base, BaseException) and not name.startswith("__")
                if name in ("__dict__", "default_factory") or is_of_error:
                    is_slot = type(member) in (MemberDescriptorType, GetSetDescriptorType)
                else:
                    is_slot = (
                        type(member) is MemberDescriptorType and not base.__flags__ & _BUILT_IN
                    )
                if is_slot and issubclass(kind, member.__objclass__):
                    slots.append(member)
        return slots

    def _read(self) -> _Entries:
        return tuple(map(self._get, self._slots))

    def _get(self, slot: Any) -> object:
        try:
            return slot.__get__(self.target)
        except (AttributeError, ValueError):
            return _MISSING

    def _write(self, contents: _Entries) -> None:
        for slot, value in zip(self._slots, contents, strict=True):
            if self._get(slot) is value:
                continue
            slot.__delete__(self.target) if value is _MISSING else slot.__set__(self.target, value)


class SavedNames(Saved):
    """The attributes of a module, a class, a function or an enum's member."""

    __slots__ = ("_ignored", "_names")
    part = "dict"

    def __init__(self, target: Any, name: str) -> None:
        super().__init__(target, name)
        kinds = (it for it in _NOT_OWN if issubclass(type(target), it))
        self._ignored = {name for kind in kinds for name in _NOT_OWN[kind]}
        names = vars(target)
        self._names: dict[Any, Any] = names if type(names) is dict else gc.get_referents(names)[0]

    def stamped(self) -> object:
        return self._names

    def named_parts(self) -> Iterator[tuple[str, Any]]:
        for name, value in self.contents.items():
            if self._is_own(name) or name in ("__new__", "__setattr__"):
                yield (self.name if name == "__wrapped__" else f"{self.name}.{name}"), value

    def replace(self, part: object, other: object) -> None:
        self._write({name: other for name, it in self.contents.items() if it is part})

    def has_changed(self) -> bool:
        return bool(self._changed())

    def undo(self) -> list[str]:
        changed = self._changed()
        self._write({name: self.contents.get(name, _MISSING) for name in changed})
        return [f"{self.name}.{name}" for name in changed if not self._replaces_itself(name)]

    def _changed(self) -> list[Any]:
        old, new = self.contents, dict.fromkeys(self.contents, _MISSING) | self._names
        return [it for it in new if old.get(it, _MISSING) is not new[it] and self._is_own(it)]

    def _replaces_itself(self, name: Any) -> bool:
        """A class that derives from a `Protocol` looks for its `__init__` when it is first used."""
        found = getattr(self.target, name, None) if name == "__init__" else None
        return getattr(found, "__name__", None) == "_no_init_or_replace_init"

    def _is_own(self, name: Any) -> bool:
        is_prepared = isinstance(self.target, type) and f"{name}".startswith(_PREPARED)
        return name not in self._ignored and not is_prepared

    def _read(self) -> dict[Any, Any]:
        return self._names.copy()

    def _write(self, contents: dict[Any, Any]) -> None:
        for name, value in contents.items():
            if not isinstance(self.target, type):
                self._names.pop(name) if value is _MISSING else self._names.update({name: value})
            elif value is _MISSING:
                with contextlib.suppress(AttributeError):
                    type.__delattr__(self.target, name)
            else:
                type.__setattr__(self.target, name, value)
