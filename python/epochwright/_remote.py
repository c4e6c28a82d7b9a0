"""References from outside the application, shared by the clients and the test kit."""

import functools
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import msgspec

from . import _repeats_by_name
from ._declaration import declare
from ._entity import Entity
from ._index import AsyncQuery, Query
from ._repeats import as_earlier_by_name, earlier_form, other_forms
from ._set_order import sorted_json

Q = TypeVar("Q", Query, AsyncQuery)


class Call(NamedTuple):
    entity: str
    key: str
    function: str
    arguments: bytes
    decode_result: Callable[[bytes], Any]
    read_only: bool = False
    #: See `_repeats.py`. If it returns `None`, it is called again with the OpenAPI document.
    other_forms: Callable[[str | None], list[bytes] | None] = lambda _: []


def remote_query(kind: type[Q], index: Query | str, send: Callable[[Call], Any]) -> Q:
    """An index, or a part of one, whose pages are reads. A read's key only chooses its worker."""
    if isinstance(index, str):
        name, parts = index, {}
    elif isinstance(index, Query) and (whole := index._index) is not None:
        name, parts = f"{whole._entity._name}.{whole._name}", index._parts
    else:
        raise TypeError('`index` takes an index, such as `Order.by_show` or "order.by_show"')

    def read(query: bytes) -> Any:
        return send(Call("$indexes", str(zlib.crc32(query) % 256), name, query, bytes, True))

    return kind(read, None, **parts)


class Remote:
    """Has a method for each function, which returns whatever `send` makes of the call.

    Given only the entity type's name, it takes keyword arguments and returns plain JSON values.
    """

    def __init__(self, entity: type[Entity] | str, key: str, send: Callable[[Call], Any]) -> None:
        self._entity = entity
        self._key = key
        self._send = send

    def _identity(self) -> tuple[str, str]:
        return self._entity if isinstance(self._entity, str) else self._entity._name, self._key

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Remote) and self._identity() == other._identity()

    def __hash__(self) -> int:
        return hash(self._identity())

    def __getattr__(self, name: str) -> Callable[..., Any]:
        if name.startswith("_"):
            raise AttributeError(name)
        entity, key, send = self._entity, self._key, self._send
        if isinstance(entity, str):
            return lambda **named: send(_call_by_name(entity, key, name, named))
        function = declare(entity).get(name)
        if function is None:
            raise AttributeError(f"{entity.__name__} has no function `{name}`")
        arguments, decode = function.arguments, function.decode_result

        def call(*args: Any, **named: Any) -> Any:
            json = arguments.send(*args, **named)
            earlier = earlier_form(arguments, args, named)

            def others(_: str | None) -> list[bytes]:
                return other_forms(arguments, json, earlier)

            return send(Call(entity._name, key, name, json, decode, function.read_only, others))

        return call


def _call_by_name(entity: str, key: str, function: str, arguments: dict[str, Any]) -> Call:
    json = sorted_json(arguments)
    # The caller may have changed its objects by the time that this is needed.
    short = sorted_json(arguments, as_earlier_by_name) if json.count(b"{") > 1 else json
    others = functools.partial(
        _repeats_by_name.other_forms, (entity, function), arguments, json, short
    )
    return Call(entity, key, function, json, msgspec.json.decode, False, others)
