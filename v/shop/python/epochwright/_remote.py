"""References from outside the application, shared by the clients and the test kit."""

import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from ._declaration import declare, to_json
from ._entity import Entity
from ._index import Index
from ._json import as_arguments
from ._set_order import with_sorted_sets


class Call(NamedTuple):
    entity: str
    key: str
    function: str
    arguments: bytes
    decode_result: Callable[[bytes], Any]
    read_only: bool = False


def _sorted_json(arguments: Any) -> bytes:
    return to_json(with_sorted_sets(arguments), as_arguments)


def query_call(index: Index | str, query: bytes) -> Call:
    """The read that a query of an index is. Its key only chooses the worker that runs it."""
    name = index if isinstance(index, str) else f"{index._entity._name}.{index._name}"
    return Call("$indexes", str(zlib.crc32(query) % 256), name, query, bytes, read_only=True)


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
            return lambda **named: send(
                Call(entity, key, name, _sorted_json(named), msgspec.json.decode)
            )
        function = declare(entity).get(name)
        if function is None:
            raise AttributeError(f"{entity.__name__} has no function `{name}`")
        decode = function.decode_result

        def encode(*args: Any, **named: Any) -> bytes:
            text = function.encode_arguments(*args, **named)
            if text.find(b"[") < 0:
                return text
            return _sorted_json(function.arguments_type(*args, **named))

        return lambda *args, **named: send(
            Call(entity._name, key, name, encode(*args, **named), decode, function.read_only)
        )
