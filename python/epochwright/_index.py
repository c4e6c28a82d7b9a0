"""Indexes, and the queries that read them. `docs/guide/indexes.md` describes both.

The engine keeps an index and runs its queries. This module only describes them to it, as JSON.
"""

from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any, Generic, NoReturn, Self, TypeVar

import msgspec
from msgspec import inspect as kinds

from . import _native
from ._declared import Declared
from ._hashing import type_info
from ._json import to_json

if TYPE_CHECKING:
    from ._entity import Entity

R = TypeVar("R")

_KINDS: dict[type, str] = {
    kinds.IntType: "Integer",
    kinds.FloatType: "Float",
    kinds.BoolType: "Boolean",
    kinds.StrType: "Text",
    kinds.DateType: "Date",
    kinds.UUIDType: "Uuid",
    kinds.DateTimeType: "Time",
    int: "Integer",
    str: "Text",
}


class Entry(msgspec.Struct, frozen=True):
    """One entity in an index."""

    key: str
    #: The values of the index's fields, as JSON has them. So a time is a string.
    values: tuple[str | int | float | bool | None, ...]


class Page(msgspec.Struct, frozen=True):
    """Some entries of an index, in the order that was asked for."""

    entries: tuple[Entry, ...]
    #: Where the next page begins, if there are more entries.
    next: str | None

    def __bool__(self) -> bool:
        return bool(self.entries)

    def keys(self) -> list[str]:
        """The keys of its entities."""
        return [entry.key for entry in self.entries]


_read_page = msgspec.json.Decoder(Page).decode


class _Selection(Generic[R]):
    """A part of an index. An entry's parts are its fields' values, and then its entity's key."""

    def __init__(self, read: Callable[[bytes], R], index: "Index | None", **parts: Any) -> None:
        self._read, self._index, self._parts = read, index, parts

    def prefix(self, *values: object) -> Self:
        """Keeps the entries whose first fields have these values."""
        return self._with(prefix=(*self._parts.get("prefix", ()), *values))

    def range(self, start: object = None, stop: object = None) -> Self:
        """Keeps those whose part after the prefix is at least `start` and below `stop`."""
        return self._bounded("start", start)._bounded("stop", stop)

    def starts_with(self, text: str) -> Self:
        """Keeps those whose part after the prefix begins with this text."""
        return self._bounded("starts_with", text)

    def after(self, next: str | None, /) -> Self:
        """Goes on from the `next` of an earlier page. With `None` it begins at the start."""
        return self._with(after=next)

    def __iter__(self) -> NoReturn:
        raise TypeError("a query needs a limit, as in `ascending(100).entries`")

    def _bounded(self, part: str, bound: object) -> Self:
        """Only the index knows which of two bounds is the tighter, so a second one is refused."""
        if bound is None:
            return self._with()
        if self._parts.get(part, bound) is not bound and self._parts[part] != bound:
            raise TypeError(f"this query has a `{part}` already; give only one")
        return self._with(**{part: bound})

    def _with(self, **parts: Any) -> Self:
        kind: Any = Query if isinstance(self, Query) else type(self)
        narrower: Self = kind(self._read, self._index, **self._parts | parts)
        return narrower

    def _ask(self, **parts: Any) -> R:
        return self._read(self._json(**parts))

    def _json(self, **parts: Any) -> bytes:
        query = self._parts | parts
        for value in (*query.get("prefix", ()), query.get("start"), query.get("stop")):
            # JSON would turn it into null.
            if isinstance(value, float) and value - value != 0:
                raise ValueError("a query's numbers must be finite")
        return to_json(query)


class Query(_Selection[bytes]):
    """A part of an index. `get`, `ascending` and `descending` read it."""

    def get(self, *values: object) -> str | None:
        """The key of the one entity that has these values. If several do: `not_unique`."""
        return next(iter(_read_page(self.prefix(*values)._ask(single=True)).keys()), None)

    def ascending(self, limit: int) -> Page:
        """Its lowest entries, the lowest first. The limit is 1 to 1,000."""
        return _read_page(self._ask(limit=limit))

    def descending(self, limit: int) -> Page:
        """Its highest entries, the highest first."""
        return _read_page(self._ask(limit=limit, descending=True))

    def __bool__(self) -> bool:
        """Whether it has any entry. Outside a function, a type's index is only a declaration."""
        return (self._index is not None and not _native.is_running()) or bool(self.ascending(1))

    def _job_source(self, of: object) -> tuple[_native.JobSource, "type[Entity]"]:
        if self._index is None:
            raise TypeError("a job takes a part of an index, such as `Order.by_show.prefix(show)`")
        entity, name = self._index._entity, self._index._name
        if of not in (None, entity):
            raise TypeError(f"`{name}` lists entities of the type {entity.__name__}")
        return _native.index_source(entity._name, name, self._json()), entity


class AsyncQuery(_Selection[Awaitable[bytes]]):
    """`Query` for asyncio."""

    def __bool__(self) -> NoReturn:
        raise TypeError("to see whether a query has entries, write `await query.ascending(1)`")

    async def get(self, *values: object) -> str | None:
        return next(iter(_read_page(await self.prefix(*values)._ask(single=True)).keys()), None)

    async def ascending(self, limit: int) -> Page:
        return _read_page(await self._ask(limit=limit))

    async def descending(self, limit: int) -> Page:
        return _read_page(await self._ask(limit=limit, descending=True))


class Index(Query):
    """Orders a type's entities by some of their fields, and then by key.

        class Order(Entity):
            show: str = ""
            paid_at: datetime | None = None
            by_show = Index("show", "paid_at")

    A function reads it as in `Order.by_show.prefix("hamlet").ascending(100)`. If it is `unique`, a
    call that would give two entities the same values aborts with `duplicate`.
    """

    _entity: "type[Entity]"
    _name: str

    def __init__(self, *fields: str, unique: bool = False) -> None:
        super().__init__(self._read_in_function, self)
        self._fields, self._unique = fields, unique

    def __set_name__(self, entity: "type[Entity]", name: str) -> None:
        self._entity, self._name = entity, name

    def _read_in_function(self, query: bytes) -> bytes:
        if not _native.is_running():
            name = f"{self._entity.__name__}.{self._name}"
            raise RuntimeError(f"outside a function, write `client.index({name})`")
        return _native.read_index(self._entity._name, self._name, query)

    def _declare(self, hints: dict[str, Any]) -> dict[str, Any]:
        """What the engine needs to know. The type's fields have been declared."""
        where, fields = f"{self._entity.__name__}.{self._name}", []
        for name in self._fields:
            field = vars(self._entity).get(name) if isinstance(name, str) else None
            if not isinstance(field, _native.Field):
                raise TypeError(f"{where}: {name!r} is not the name of a plain field")
            found = _kinds_of(type_info(Declared(where, hints[name]).hint))
            if len(found) != 1 or None in found:
                raise TypeError(
                    f"{where}: `{name}` cannot be indexed. An indexed field is a str, an int, a "
                    "float, a bool, a datetime, a date, a UUID, an enum or a Literal, "
                    "and may be None"
                )
            fields.append({"name": name, "kind": found.pop(), "default": [*field.default]})
        entity, name = self._entity._name, self._name
        declared = {"entity": entity, "name": name, "is_unique": self._unique, "fields": fields}
        _native.check_index(to_json(declared))
        return declared


def _kinds_of(kind: kinds.Type) -> set[str | None]:
    """It has `None` for values that have no order in an index."""
    match kind:
        case kinds.Metadata(type=part):
            return _kinds_of(part)
        case kinds.UnionType(types=parts):
            return {found for part in parts for found in _kinds_of(part)}
        case kinds.NoneType():
            return set()
        case kinds.LiteralType(values=values):
            return {_KINDS.get(type(value)) for value in values if value is not None}
        case kinds.EnumType(cls=members):
            return {_KINDS.get(type(member.value)) for member in members}
    return {_KINDS.get(type(kind))}
