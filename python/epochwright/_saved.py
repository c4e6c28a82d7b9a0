"""Copies of the objects that runs share, which can put each back exactly as it was.

A copy is shallow, since each part has its own. It holds the very objects that the original held,
and compares them by identity. The methods of a subclass are never called.
"""

import _random
import itertools
import operator
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from types import CellType, GetSetDescriptorType, MemberDescriptorType
from typing import Any, ClassVar, NamedTuple

from . import _native

#: Stands for a name that is not set, and for an entry of a dict that was deleted.
MISSING = object()
#: `Py_TPFLAGS_IMMUTABLETYPE`, which the classes that are written in C have.
_BUILT_IN = 1 << 8
_Entries = tuple[Any, ...]


class Change(NamedTuple):
    """One that has been undone."""

    name: str
    redo: Callable[[], object]


def _are_same(one: _Entries, other: _Entries) -> bool:
    return len(one) == len(other) and all(map(operator.is_, one, other))


def _pairs(entries: _Entries) -> Iterator[tuple[Any, Any]]:
    return (it for it in zip(entries[::2], entries[1::2], strict=True) if it[0] is not MISSING)


class Saved:
    """Unless a subclass says otherwise, the contents are a tuple that may grow."""

    __slots__ = ("contents", "name", "number", "target")
    #: What a stamp must cover; see `stamp.rs`.
    part: ClassVar[str] = "body"
    #: It is there to give each call something else, so a function that uses it aborts.
    is_source: ClassVar[bool] = False
    #: What is added twice is then there twice.
    is_sequence: ClassVar[bool] = False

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
        """Puts `other` where the target has `part`, if that is simple."""

    def has_changed(self) -> bool:
        return not self._is_as_saved(self._read())

    def was_put_back(self) -> bool:
        """Whether it has been written, if its stamp differs and it has not changed.

        Only a dict's stamp counts writes.
        """
        return self.part == "dict"

    def present_parts(self) -> Iterable[Any]:
        """At least those that differ from the saved ones."""
        return self._read()  # type: ignore[no-any-return]

    def changed_places(self) -> list[str]:
        return [self.name] if self.has_changed() else []

    def undo(self) -> Change | None:
        saved, made = self.contents, self._read()
        if self._is_as_saved(made):
            return None
        self._write(saved)

        def redo() -> None:
            self._write(made) if self.contents is saved else self._merge(saved, made)

        return Change(self.name, redo)

    def ignore_changes(self) -> bool:
        """Stops looking at what has changed. Returns whether anything else is left."""
        return False

    def _read(self) -> Any:
        raise NotImplementedError

    def _write(self, contents: Any) -> None:
        raise NotImplementedError

    def _merge(self, earlier: Any, made: Any) -> None:
        """Makes a change to `earlier` again, after an import has changed the target too."""
        self._write(self.contents + made[len(earlier) :])

    def _is_as_saved(self, made: Any) -> bool:
        return _are_same(self.contents, made)


class SavedList(Saved):
    __slots__ = ()
    part = "list"
    is_sequence = True

    def _read(self) -> _Entries:
        return tuple(list.copy(self.target))

    def _write(self, contents: _Entries) -> None:
        list.__setitem__(self.target, slice(None), contents)

    def replace(self, part: object, other: object) -> None:
        self._write(tuple(other if it is part else it for it in self._read()))


class SavedDeque(Saved):
    __slots__ = ()
    part = "deque"
    is_sequence = True

    def undo(self) -> Change | None:
        """A loop over it may be under way, so the function gets its very items back."""
        if self._is_as_saved(made := self._read()):
            return None
        _native.swap_deques(self.target, other := deque(saved := self.contents), False)

        def redo() -> None:
            if self.contents is saved:
                _native.swap_deques(self.target, other, True)
            else:
                self._merge(saved, made)

        return Change(self.name, redo)

    def _read(self) -> _Entries:
        return tuple(deque.__iter__(self.target))

    def _write(self, contents: _Entries) -> None:
        deque.clear(self.target)
        deque.extend(self.target, contents)


class SavedOrderedDict(Saved):
    __slots__ = ()
    part = "ordered"

    def undo(self) -> Change | None:
        """A loop over it may be under way, which must not notice that it was filled again."""
        count = _native.change_count(self.target, None)
        if not (change := super().undo()):
            return None

        def redo() -> None:
            change.redo()
            _native.change_count(self.target, count)

        return change._replace(redo=redo)

    def _read(self) -> _Entries:
        return tuple(itertools.chain.from_iterable(OrderedDict.items(self.target)))

    def _write(self, contents: _Entries) -> None:
        OrderedDict.clear(self.target)
        for key, value in _pairs(contents):
            OrderedDict.__setitem__(self.target, key, value)


class SavedDict(Saved):
    """Its keys and values in turn. Each entry keeps its place, since a loop may be under way."""

    __slots__ = ()
    part = "dict"

    def save(self) -> None:
        _, self.contents = _native.entries_after(self.target, (), MISSING)
        if len(self.contents) > 2 * dict.__len__(self.target):
            # Otherwise the gaps would close when the dict grows, and could not be opened again.
            entries = dict(_pairs(self.contents))
            dict.clear(self.target)
            dict.update(self.target, entries)
            _, self.contents = _native.entries_after(self.target, (), MISSING)

    def replace(self, part: object, other: object) -> None:
        dict.update(self.target, {key: other for key, it in _pairs(self.contents) if it is part})

    def present_parts(self) -> Iterable[Any]:
        return (part for entry in _pairs(self._compare()[1]) for part in entry)

    def has_changed(self) -> bool:
        same, made = self._compare()
        return bool(made) or same < len(self.contents)

    def undo(self) -> Change | None:
        (same, made), saved = self._compare(), self.contents
        if not (lost := saved[same:]) and not made:
            return None
        self._replace_end(made, lost)

        def redo() -> None:
            if self.contents is saved:
                self._replace_end(lost, made)
            else:
                dict.update(self.target, _pairs(made))

        return Change(self.name, redo)

    def _compare(self) -> tuple[int, _Entries]:
        return _native.entries_after(self.target, self.contents, MISSING)

    def _replace_end(self, present: _Entries, wanted: _Entries) -> None:
        target, same = self.target, 0
        while same < min(len(present), len(wanted)) and present[same] is wanted[same]:
            if present[same + 1] is not wanted[same + 1]:
                dict.__setitem__(target, wanted[same], wanted[same + 1])
            same += 2
        if same == len(present) == len(wanted):
            return
        extra = sum(map(operator.is_not, present[same::2], itertools.repeat(MISSING)))
        deque(map(dict.popitem, itertools.repeat(target, extra)), maxlen=0)
        self._close_last_gaps()
        gaps = []
        for key, value in zip(wanted[same::2], wanted[same + 1 :: 2], strict=True):
            if key is MISSING:
                gaps.append(key := object())
            self._insert(key, value)
        for key in gaps:
            dict.__delitem__(target, key)

    def _insert(self, key: object, value: object) -> None:
        dict.__setitem__(self.target, key, value)

    def _close_last_gaps(self) -> None:
        if dict.__len__(self.target):
            dict.__setitem__(self.target, *dict.popitem(self.target))
        else:
            dict.clear(self.target)


class SavedDefaults(SavedDict):
    """A `defaultdict` that is a table or a row. Reading adds keys, which must cost no search."""

    __slots__ = ("_added", "_version")
    _by_id: ClassVar[dict[int, "SavedDefaults"]] = {}
    _usual_missing: ClassVar[Any] = defaultdict.__missing__

    def save(self) -> None:
        super().save()
        if not self._by_id:
            _native.set_class_attribute(defaultdict, "__missing__", self._missing)
        self._by_id[id(self.target)] = self
        self._forget_added()

    def undo(self) -> Change | None:
        change = super().undo()
        self._forget_added()
        if not change:
            return None

        def redo() -> None:
            _native.touch_stamp(self.number)
            change.redo()

        return change._replace(redo=redo)

    def ignore_changes(self) -> bool:
        self._by_id.pop(id(self.target), None)
        return False

    def _forget_added(self) -> None:
        self._added: list[Any] = []
        #: While the target has this version, it has the saved entries and then the added ones.
        self._version = _native.dict_version(self.target)

    def _is_known(self) -> bool:
        return self._version is not None and self._version == _native.dict_version(self.target)

    def _compare(self) -> tuple[int, _Entries]:
        return (len(self.contents), (*self._added,)) if self._is_known() else super()._compare()

    def _insert(self, key: object, value: object) -> None:
        _native.touch_stamp(self.number)
        is_known = key not in self.target and self._is_known()
        self.target[key] = value
        if is_known:
            self._added += key, value
            self._version = _native.dict_version(self.target)

    def _close_last_gaps(self) -> None:
        is_known = self._is_known()
        super()._close_last_gaps()
        if is_known:
            self._version = _native.dict_version(self.target)

    @staticmethod
    def _missing(target: Any, key: object, /) -> Any:
        saved = SavedDefaults._by_id.get(id(target))
        if saved is None or target.default_factory is None:
            return SavedDefaults._usual_missing(target, key)
        saved._insert(key, value := target.default_factory())
        return value


class SavedSet(Saved):
    __slots__ = ()
    part = "set"

    def parts(self) -> Iterable[Any]:
        return self.contents.members  # type: ignore[no-any-return]

    def present_parts(self) -> Iterable[Any]:
        return self._read().members

    def _read(self) -> _native.SetTable:
        return _native.SetTable(self.target)

    def _write(self, contents: _native.SetTable) -> None:
        contents.put_into(self.target)

    def _merge(self, earlier: Any, made: _native.SetTable) -> None:
        set.update(self.target, made.members)

    def _is_as_saved(self, made: _native.SetTable) -> bool:
        return made.is_like(self.contents)


class _SavedState(Saved):
    """Its contents are plain data."""

    __slots__ = ()

    def parts(self) -> Iterable[Any]:
        return ()

    present_parts = parts

    def _merge(self, earlier: Any, made: Any) -> None:
        self._write(made)

    def _is_as_saved(self, made: Any) -> bool:
        return bool(self.contents == made)


class SavedBytes(_SavedState):
    """A `bytearray` or an `array`."""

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
        if contents != self._read():
            self.target.acquire() if contents else self.target.release()


class SavedRandom(_SavedState):
    __slots__ = ()
    is_source = True

    def _read(self) -> Any:
        return _random.Random.getstate(self.target)

    def _write(self, contents: Any) -> None:
        _random.Random.setstate(self.target, contents)


class SavedIterator(_SavedState):
    """Nothing can put it back. But it shows its state only by changing, and each change aborts."""

    __slots__ = ()
    is_source = True

    def _read(self) -> object:
        return object()

    def undo(self) -> Change:
        return Change(self.name, lambda: _native.touch_stamp(self.number))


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

    def replace(self, part: object, other: object) -> None:
        self._write(tuple(other if it is part else it for it in self._read()))

    def _read(self) -> _Entries:
        return tuple(map(self._get, self._slots))

    def _get(self, slot: Any) -> object:
        try:
            return slot.__get__(self.target)
        except (AttributeError, ValueError):
            return MISSING

    def _write(self, contents: _Entries) -> None:
        for slot, value in zip(self._slots, contents, strict=True):
            if self._get(slot) is not value:
                slot.__delete__(self.target) if value is MISSING else slot.__set__(
                    self.target, value
                )

    def _merge(self, earlier: _Entries, made: _Entries) -> None:
        each = zip(earlier, made, self.contents, strict=True)
        self._write(tuple(present if new is old else new for old, new, present in each))
