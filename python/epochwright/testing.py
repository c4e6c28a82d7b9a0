"""Runs an application on the real engine, inside a unit test, with no servers.

    def test_a_room_is_booked_once():
        kit = Kit(Room)
        kit.entity(Room, "1").book("ada")
        with pytest.raises(Aborted, match="taken"):
            kit.entity(Room, "1").book("bo")

Every call is run twice, and the test fails if the two runs differ.
"""

from collections.abc import Iterator
from datetime import datetime, timedelta
from types import ModuleType
from typing import Any, TypeVar, overload

from . import _native
from ._application import application, is_entity_type
from ._entity import START_OF_TIME, Entity
from ._errors import Aborted, Rejected
from ._remote import Call, Remote

E = TypeVar("E", bound=Entity)


class Kit:
    """An empty cluster in memory, and a client of it. It takes entity types, or modules of them."""

    def __init__(self, *entities: type[Entity] | ModuleType, workers: int = 3) -> None:
        app = application((found for given in entities for found in _types_in(given)), "test")
        self._cluster = _native.MemoryCluster(app, workers)

    @overload
    def entity(self, entity: type[E], key: str) -> E: ...
    @overload
    def entity(self, entity: str, key: str) -> Any: ...
    def entity(self, entity: type[Entity] | str, key: str) -> Any:
        """A reference whose methods return results, or raise `Aborted` or `Rejected`."""
        return Remote(entity, key, lambda call: Queued(self._cluster, call).result())

    def queue(self, entity: type[Entity] | str, key: str) -> Any:
        """A reference whose methods return a `Queued`.

        Once any outcome is asked for, all that are waiting run concurrently.
        """
        return Remote(entity, key, lambda call: Queued(self._cluster, call))

    def now(self) -> datetime:
        """What functions get from `self.now()`: 1970 at first, and only `advance` moves it."""
        return START_OF_TIME + timedelta(microseconds=self._cluster.advance(0))

    def advance(self, by: timedelta) -> None:
        self._cluster.advance(by // timedelta(microseconds=1))


class Queued:
    """A call that was sent, and may not have run yet."""

    def __init__(self, cluster: _native.MemoryCluster, call: Call) -> None:
        ticket = cluster.submit(call.entity, call.key, call.function, call.arguments)
        if isinstance(ticket, tuple):
            raise Rejected(*ticket)
        self._cluster = cluster
        self._call = call
        self._ticket = ticket

    def result(self) -> Any:
        """Returns the function's result, or raises `Aborted`."""
        __tracebackhide__ = True
        _, outcome = self._cluster.finish(self._ticket)
        if isinstance(outcome, tuple):
            raise Aborted(*outcome)
        return self._call.decode_result(outcome)

    def exception(self) -> Aborted | None:
        _, outcome = self._cluster.finish(self._ticket)
        return Aborted(*outcome) if isinstance(outcome, tuple) else None

    def position(self) -> tuple[int, ...]:
        """Its place in the serial order."""
        return self._cluster.finish(self._ticket)[0]


def _types_in(given: type[Entity] | ModuleType) -> Iterator[type[Entity]]:
    if isinstance(given, ModuleType):
        yield from filter(is_entity_type, vars(given).values())
    else:
        yield given
