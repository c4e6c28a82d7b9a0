"""A field that is a map in order of key, and is stored by entry.

It holds no values while a function runs: each method goes straight to the engine. A value that was
read is a copy, so a change to it would be lost. That is why only immutable values are allowed.
"""

import dataclasses
import typing
from collections.abc import Callable, Sequence
from datetime import datetime, timedelta
from typing import Any, Generic, NoReturn, TypeVar, overload

import msgspec
from msgspec import inspect as kinds

from . import _native, _schema, _stored
from ._declared import Declared
from ._entity import START_OF_TIME
from ._hashing import type_info
from ._proof import proof

K = TypeVar("K")
V = TypeVar("V")
T = TypeVar("T")

_MICROSECOND = timedelta(microseconds=1)
_PART_TYPES: dict[type, type] = {
    kinds.IntType: int,
    kinds.BoolType: bool,
    kinds.StrType: str,
    kinds.BytesType: bytes,
    kinds.DateTimeType: datetime,
}
_CODEC_ERRORS = (TypeError, ValueError, OverflowError, msgspec.MsgspecError)
#: The engine refuses this limit, as it does any over its own.
_UNBOUNDED = 2**32 - 1
_encode = _stored.encode


class SortedMap(Generic[K, V]):
    """A field for an index or a queue: a map in order of key, which may have millions of entries.

        class Board(Entity):
            scores: SortedMap[tuple[int, str], None]

    A function pays only for the entries that it reads and writes. A key is an `int`, a `str`, a
    `bool`, `bytes`, a `datetime` with a time zone, or a tuple of these. Values must be immutable.
    """

    __slots__ = ("_storage",)
    _storage: "Storage"

    @overload
    def get(self, key: K, /) -> V | None: ...
    @overload
    def get(self, key: K, default: T, /) -> V | T: ...
    def get(self, key: K, default: Any = None, /) -> Any:
        """The value of this key, or else the default."""
        storage = self._storage
        stored = storage.native.get(storage.proved_key(key) or storage.encode_key(key))
        return default if stored is None else storage.read_value(stored)

    def __getitem__(self, key: K) -> V:
        if (stored := self._look_up(key)) is None:
            raise KeyError(key)
        value: V = self._storage.read_value(stored)
        return value

    def __contains__(self, key: K) -> bool:
        return self._look_up(key) is not None

    def __setitem__(self, key: K, value: V) -> None:
        storage = self._storage
        encoded = storage.proved_key(key) or storage.encode_new_key(key)
        storage.native.put(encoded, storage.encode_value(value))

    def __delitem__(self, key: K) -> None:
        if key not in self:
            raise KeyError(key)
        self.discard(key)

    def discard(self, key: K, /) -> None:
        """Removes an entry, if there is one. Unlike `del`, it does not read it first."""
        self._storage.native.put(self._storage.encode_key(key), None)

    def clear(self) -> None:
        """Removes every entry. That costs about as much as removing each of them."""
        self._storage.native.clear()

    def __len__(self) -> int:
        return self._storage.native.count()

    def __bool__(self) -> bool:
        return bool(self._storage.native.read(b"", None, False, 1))

    def __iter__(self) -> NoReturn:
        _abort("range_too_large", "a sorted map needs a limit, as in `all().ascending(100)`")

    __reversed__ = __iter__

    def __reduce__(self) -> NoReturn:
        raise TypeError("a copy would change with the map; read it, as in `all().ascending(100)`")

    def first(self) -> tuple[K, V] | None:
        """The entry with the lowest key."""
        return next(iter(self.all().ascending(1)), None)

    def last(self) -> tuple[K, V] | None:
        """The entry with the highest key."""
        return next(iter(self.all().descending(1)), None)

    def pop_first(self) -> tuple[K, V] | None:
        """Removes the entry with the lowest key, and returns it."""
        if entry := self.first():
            self.discard(entry[0])
        return entry

    def pop_last(self) -> tuple[K, V] | None:
        """Removes the entry with the highest key, and returns it."""
        if entry := self.last():
            self.discard(entry[0])
        return entry

    def all(self) -> "Range[K, V]":
        """The range of all its entries."""
        return Range(self._storage, b"", None)

    def range(self, start: K | None = None, stop: K | None = None) -> "Range[K, V]":
        """The range of the entries whose keys are at least `start` and below `stop`."""
        low = b"" if start is None else self._storage.encode_key(start)
        return Range(self._storage, low, None if stop is None else self._storage.encode_key(stop))

    def prefix(self, *parts: object) -> "Range[K, V]":
        """The range of the entries whose keys begin with this text, or with these bytes.

        If the keys are tuples, it takes their first parts, and each must match as a whole.
        """
        return Range(self._storage, *self._storage.prefix_bounds(parts))

    def _job_source(self, entity: object) -> tuple[_native.JobSource, object]:
        return self.all()._job_source(entity)

    def _look_up(self, key: K) -> bytes | None:
        storage = self._storage
        return storage.native.get(storage.proved_key(key) or storage.encode_key(key))


@dataclasses.dataclass(frozen=True, slots=True)
class Range(Generic[K, V]):
    """The entries of a sorted map between two bounds. `ascending` and `descending` read them."""

    _storage: "Storage"
    #: Its keys are at least `_low`, and below `_high`.
    _low: bytes
    _high: bytes | None

    def after(self, key: K, /) -> "Range[K, V]":
        """Leaves out this key and all lower ones. After a page's last key comes the next page."""
        low = self._storage.encode_key(key) + b"\0"
        return Range(self._storage, max(self._low, low), self._high)

    def before(self, key: K, /) -> "Range[K, V]":
        """Leaves out this key and all higher ones."""
        high = self._storage.encode_key(key)
        return Range(
            self._storage, self._low, high if self._high is None else min(self._high, high)
        )

    def ascending(self, limit: int) -> list[tuple[K, V]]:
        """Its lowest entries, the lowest first. A limit over 10,000 aborts: `range_too_large`."""
        return self._read(False, limit)

    def descending(self, limit: int) -> list[tuple[K, V]]:
        """Its highest entries, the highest first. The limit is as for `ascending`."""
        return self._read(True, limit)

    def __bool__(self) -> bool:
        return bool(self._storage.native.read(self._low, self._high, False, 1))

    def __iter__(self) -> NoReturn:
        _abort("range_too_large", "a range needs a limit, as in `ascending(100)`")

    def _job_source(self, entity: object) -> tuple[_native.JobSource, object]:
        storage = self._storage
        if storage._parts[-1] is not str:
            raise TypeError(f"a job needs keys that are or end in a `str`, unlike `{storage.name}`")
        return storage.native.job_source(self._low, self._high), entity

    def _read(self, is_descending: bool, limit: int | None) -> list[tuple[K, V]]:
        storage = self._storage
        limit = limit if limit is not None and 0 <= limit < _UNBOUNDED else _UNBOUNDED
        entries = storage.native.read(self._low, self._high, is_descending, limit)
        return [(storage.read_key(key), storage.read_value(value)) for key, value in entries]


class Storage:
    """Where one map's entries are, and how they are encoded.

    A stored value begins with the number of the field's conversions that it has been through.
    """

    def __init__(
        self,
        where: str,
        instance: object,
        schema: dict[str, Any],
        types: tuple[Declared, Declared],
        check_stored: Callable[[bytes, Any], None],
        convert: Sequence[_schema.Conversion],
    ) -> None:
        self.name = schema["name"]
        self._key_type, self.value_type = types[0], types[1].hint
        key = _bare(type_info(self._key_type.hint))
        self._is_tuple = isinstance(key, kinds.TupleType)
        parts = [*map(_bare, key.item_types)] if isinstance(key, kinds.TupleType) else [key]
        if not parts or any(type(part) not in _PART_TYPES for part in parts):
            raise TypeError(
                f"{where}: a key is an int, a str, a bool, bytes, a datetime, or a tuple of these"
            )
        self._parts = [_PART_TYPES[type(part)] for part in parts]
        #: Encodes a key that needs neither a check nor a conversion, and otherwise gives `None`.
        self.proved_key = proof(types[0].hint, _native.encode_key, bool(types[0].check)).encode
        self._codec = _stored.Codec(self.value_type, types[1].check)
        self._decode = self._codec.decode
        self._converters = [_schema.converter(convert[n:], _encode) for n in range(len(convert))]
        self._check_stored = check_stored
        self.shapes = _schema.shapes(self.value_type, convert, self._parts)
        self._version = bytes([len(convert)])
        self.native = _native.MapField(
            msgspec.json.encode(schema),
            instance,
            self._decode_key,
            self._check_entry,
            self._decode_entry,
        )

    def new_map(self) -> SortedMap[Any, Any]:
        made: SortedMap[Any, Any] = SortedMap()
        made._storage = self
        return made

    def encode_key(self, key: Any) -> bytes:
        if not self._is_tuple:
            return self.encode_prefix((key,))
        if not isinstance(key, tuple) or len(key) != len(self._parts):
            self._refuse(f"a key is a tuple of {len(self._parts)} parts")
        return self.encode_prefix(key)

    def encode_new_key(self, key: Any) -> bytes:
        """A time is read back in UTC, where it may be outside the years that a `datetime` has."""
        encoded = self.encode_key(key)
        if self._key_type.is_constrained or datetime in self._parts:
            try:
                self._check_key(encoded)
            except _CODEC_ERRORS as error:
                self._refuse(error)
        return encoded

    def prefix_bounds(self, parts: tuple[Any, ...]) -> tuple[bytes, bytes]:
        low = self.encode_prefix(parts)
        if self._is_tuple or not parts:
            # No part begins with this byte.
            return low, low + b"\xff"
        if self._parts[0] not in (str, bytes):
            raise TypeError(f"`{self.name}.prefix` needs str, bytes or tuple keys; use `range`")
        # The last byte only ends the text. The first says what kind it is, and is never 0xff.
        stem = low[:-1].rstrip(b"\xff")
        return low[:-1], stem[:-1] + bytes([stem[-1] + 1])

    def encode_prefix(self, parts: tuple[Any, ...]) -> bytes:
        if len(parts) > len(self._parts):
            self._refuse(f"a key has only {len(self._parts)} parts")
        try:
            return _native.encode_key(tuple(map(_stored_part, self._parts, parts)))
        except _CODEC_ERRORS as error:
            self._refuse(error)

    def encode_value(self, value: Any) -> bytes:
        try:
            # A value that would not read back as it is must stop this call, and no later one.
            encoded = self._codec.proof.encode(value) or self._codec.store(value)[0]
        except _CODEC_ERRORS as error:
            self._refuse(error)
        return self._version + encoded

    def read_key(self, stored: bytes) -> Any:
        try:
            return self._decode_key(stored)
        except _CODEC_ERRORS as error:
            self._unreadable(error)

    def read_value(self, stored: bytes) -> Any:
        try:
            return self._decode(self._convert(stored, False))
        except _CODEC_ERRORS as error:
            self._unreadable(error)

    def _decode_entry(self, key: bytes, value: bytes) -> tuple[Any, Any]:
        return self._decode_key(key), self._decode(self._convert(value, False))

    def _decode_key(self, stored: bytes) -> Any:
        pairs = zip(self._parts, _native.decode_key(stored), strict=True)
        parts = tuple(_read_part(kind, part) for kind, part in pairs)
        return parts if self._is_tuple else parts[0]

    def _convert(self, stored: bytes, check_parts: bool) -> bytes:
        if stored[0] > len(self._converters):
            raise ValueError("a later version has converted it")
        if stored[0] == len(self._converters):
            return stored[1:]
        return self._converters[stored[0]](stored[1:], check_parts)

    def _check_key(self, stored: bytes) -> None:
        key = self._decode_key(stored)
        if self._key_type.is_constrained and self._key_type.enforce(key) != key:
            raise ValueError("a validator would change the key")

    def _check_entry(self, key: bytes, value: bytes) -> None:
        self._check_key(key)
        converted = self._convert(value, True)
        self._check_stored(converted, self._decode(converted))

    def _refuse(self, problem: object) -> NoReturn:
        _abort("bad_field", f"the field `{self.name}` cannot hold this: {problem}")

    def _unreadable(self, problem: object) -> NoReturn:
        _abort(
            "unreadable_state",
            f"the stored field `{self.name}` does not fit its type in this version of the "
            f"application ({problem}); restore the old type, or give the field a conversion",
        )


def _bare(kind: kinds.Type) -> kinds.Type:
    return kind.type if isinstance(kind, kinds.Metadata) else kind


def _stored_part(kind: type, part: Any) -> Any:
    if not isinstance(part, kind):
        raise TypeError(f"expected `{kind.__name__}` in a key, got `{type(part).__name__}`")
    if isinstance(part, datetime):
        return (part - START_OF_TIME) // _MICROSECOND
    return int(typing.cast(int, part)) if kind is int else part


def _read_part(kind: type, part: Any) -> Any:
    if type(part) is not (int if kind is datetime else kind):
        raise TypeError(f"expected `{kind.__name__}` in a key, got `{type(part).__name__}`")
    return START_OF_TIME + typing.cast(int, part) * _MICROSECOND if kind is datetime else part


def _abort(code: str, message: str) -> NoReturn:
    _native.abort(code, message)
    raise _native.Aborting(code)
