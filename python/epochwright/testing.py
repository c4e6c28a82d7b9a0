"""Runs an application on the real engine, inside a unit test, with no servers.

    def test_a_room_is_booked_once():
        kit = Kit(Room)
        kit.entity(Room, "1").book("ada")
        with pytest.raises(Aborted, match="taken"):
            kit.entity(Room, "1").book("bo")

Every call is run twice here, and in two other processes. The test fails if the runs differ.
"""

import functools
from collections.abc import Iterator, Mapping
from datetime import datetime, timedelta
from types import ModuleType
from typing import Any, TypeVar, overload

import msgspec

from . import _caches, _native
from ._action import Action, actions_beside
from ._application import application, is_entity_type
from ._entity import START_OF_TIME, Entity
from ._errors import Aborted, Rejected
from ._index import Query
from ._kit_actions import OpenAttempt as OpenAttempt
from ._remote import Call, Remote, remote_query
from ._replica import Replicas
from .client import Event, _read_events

E = TypeVar("E", bound=Entity)
#: The subject, if any, and the claims of one of the public. `None` is the cluster's own token.
_Identity = tuple[str | None, bytes] | None

# A `Kit` is made only after the application has been imported.
_caches.install()


class Visitor:
    """A client of a `Kit`. One of the public gets `forbidden` where a gateway would give it.

    Unlike a gateway, a kit shows it the text of an exception.
    """

    def __init__(self, cluster: "_Cluster", identity: _Identity) -> None:
        self._cluster, self._identity = cluster, identity

    @overload
    def entity(self, entity: type[E], key: str) -> E: ...
    @overload
    def entity(self, entity: str, key: str) -> Any: ...
    def entity(self, entity: type[Entity] | str, key: str) -> Any:
        """A reference whose methods return results, or raise `Aborted` or `Rejected`."""
        return Remote(
            entity, key, lambda call: Queued(self._cluster, call, self._identity).result()
        )

    def queue(self, entity: type[Entity] | str, key: str) -> Any:
        """A reference whose methods return a `Queued`.

        Once any outcome is asked for, all that are waiting run concurrently.
        """
        return Remote(entity, key, lambda call: Queued(self._cluster, call, self._identity))

    def watch(self, entity: type[Entity] | str, key: str) -> Any:
        """A reference whose methods return a `Watch`. They must change nothing."""
        return Remote(entity, key, lambda call: Watch(self._cluster, call, self._identity))


class Kit(Visitor):
    """An empty cluster in memory, and a client of it. It takes entity types, or modules of them.

    It has the actions that are given, and those of the types' own packages and modules.
    To `compare_processes`, two others import the types' modules, without the test's mocks.
    """

    def __init__(
        self,
        *entities: type[Entity] | Action[Any, Any] | ModuleType,
        workers: int = 3,
        compare_processes: bool = True,
    ) -> None:
        types = [found for it in entities if not isinstance(it, Action) for found in _types_in(it)]
        given = {it.__name__: it for it in entities if isinstance(it, Action)}
        actions = [
            *given.values(),
            *(it for it in actions_beside(types) if it.__name__ not in given),
        ]
        self._actions = {it.__name__: it for it in actions}
        super().__init__(_Cluster(types, actions, workers, compare_processes), None)

    def user(self, subject: str, claims: Mapping[str, object] | None = None) -> Visitor:
        """A client whose token has this subject, and claims such as `{"roles": ["staff"]}`."""
        return Visitor(self._cluster, (subject, msgspec.json.encode(claims)))

    def anonymous(self) -> Visitor:
        """A client without a token."""
        return Visitor(self._cluster, (None, b"null"))

    def index(self, index: Query | str) -> Query:
        """All of an index, as a client reads it."""
        return remote_query(Query, index, lambda call: Queued(self._cluster, call).result())

    def events(self, topic: str) -> list[Event]:
        """Every event of a topic so far, once each, in order of position and index."""
        return self._cluster.events(topic)

    def now(self) -> datetime:
        """What functions get from `self.now()`: 1970 at first, and only `advance` moves it."""
        return START_OF_TIME + timedelta(microseconds=self._cluster.advance(0))

    def advance(self, by: timedelta) -> None:
        """Moves the time forward, and runs the timers that fall due, each at its own time."""
        self._cluster.advance(by // timedelta(microseconds=1))

    def attempts(self) -> list[OpenAttempt]:
        """Begins the attempts that are due, for the test to end. No action runs by itself.

        After an attempt that failed, `advance` past its backoff to get the next.
        """
        end = functools.partial(functools.partial, self._cluster.operate, "end_attempt")
        return [
            OpenAttempt(self._actions[it["action"]], it["attempt"], end(msgspec.json.encode(it)))
            for it in msgspec.json.decode(self._cluster.operate("claim_attempts"))
        ]

    def run_actions(self) -> None:
        """Runs the actions themselves, one by one, until no attempt is due."""
        while due := self.attempts():
            for attempt in due:
                attempt.run()

    def actions(self) -> list[dict[str, Any]]:
        """The actions that have not finished, as an operator sees them."""
        return msgspec.json.decode(self._cluster.operate("list_actions"), type=list[dict[str, Any]])

    def retry_action(self, id: str) -> None:
        """Does what an operator's `actions retry` does."""
        if abort := self._cluster.operate("change_action", "retry", id):
            raise Aborted(*abort)

    def give_up_action(self, id: str) -> None:
        """Does what an operator's `actions give-up` does."""
        if abort := self._cluster.operate("change_action", "give_up", id):
            raise Aborted(*abort)

    def run_jobs(self) -> None:
        """Advances the time until each job has finished, is paused or is stuck."""
        self._cluster.operate("run_jobs")

    def jobs(self) -> list[dict[str, Any]]:
        """The jobs that have not finished, as an operator sees them."""
        return msgspec.json.decode(self._cluster.operate("list_jobs"), type=list[dict[str, Any]])

    def cancel_job(self, id: str) -> None:
        """Does what an operator's `jobs cancel` does."""
        if abort := self._cluster.operate("change_job", "cancel", id):
            raise Aborted(*abort)

    def pause_job(self, id: str) -> None:
        """Does what an operator's `jobs pause` does."""
        if abort := self._cluster.operate("change_job", "pause", id):
            raise Aborted(*abort)

    def resume_job(self, id: str) -> None:
        """Does what an operator's `jobs resume` does."""
        if abort := self._cluster.operate("change_job", "resume", id):
            raise Aborted(*abort)

    def retry_job(self, id: str) -> None:
        """Does what an operator's `jobs retry` does."""
        if abort := self._cluster.operate("change_job", "retry", id):
            raise Aborted(*abort)

    def give_up_job(self, id: str) -> None:
        """Does what an operator's `jobs give-up` does."""
        if abort := self._cluster.operate("change_job", "give_up", id):
            raise Aborted(*abort)


class _Cluster:
    """The cluster in this process, kept in step with its replicas."""

    def __init__(
        self,
        types: list[type[Entity]],
        actions: list[Action[Any, Any]],
        workers: int,
        compare_processes: bool,
    ) -> None:
        self._native = _native.MemoryCluster(application(types, "test", actions=actions), workers)
        self._replicas = Replicas(types, actions, workers) if compare_processes else None
        #: The functions of the calls that have not run yet, by ticket.
        self._waiting: dict[int, str] = {}

    def submit(self, call: Call, identity: _Identity, as_read: bool) -> int:
        parts = (call.entity, call.key, call.function, call.arguments, identity, as_read)
        ticket = self._native.submit(*parts)
        if isinstance(ticket, tuple):
            raise Rejected(*ticket)
        if self._replicas:
            self._replicas.record("submit", *parts)
            self._waiting[ticket] = f"{call.entity}.{call.function}"
        return ticket

    def finish(self, ticket: int) -> tuple[tuple[int, int], bytes | tuple[str, str]]:
        __tracebackhide__ = True
        finished = self._native.finish(ticket)
        if self._replicas and ticket in self._waiting:
            functions, self._waiting = sorted({*self._waiting.values()}), {}
            self._replicas.record("finish", ticket)
            self._replicas.compare(" or ".join(functions))
        return finished

    def operate(self, method: str, *args: Any) -> Any:
        """Calls one of the cluster's methods for actions and jobs."""
        __tracebackhide__ = True
        answer = getattr(self._native, method)(*args)
        if self._replicas:
            self._replicas.record(method, *args)
            self._replicas.compare(
                " or ".join([*sorted({*self._waiting.values()}), "a job or a continuation"])
            )
        return answer

    def events(self, topic: str) -> list[Event]:
        return _read_events(self._native.events(topic))

    def advance(self, by: int) -> int:
        __tracebackhide__ = True
        now = self._native.advance(by)
        if self._replicas:
            self._replicas.record("advance", by)
            self._replicas.compare(" or ".join([*sorted({*self._waiting.values()}), "a timer"]))
        return now


class Queued:
    """A call that was sent, and may not have run yet."""

    def __init__(
        self, cluster: _Cluster, call: Call, identity: _Identity = None, as_read: bool = False
    ) -> None:
        self._cluster = cluster
        self._call = call
        self._ticket = cluster.submit(call, identity, as_read)

    def result(self) -> Any:
        """Returns the function's result, or raises `Aborted`."""
        __tracebackhide__ = True
        _, outcome = self._cluster.finish(self._ticket)
        if isinstance(outcome, tuple):
            raise (Rejected if outcome[0] == "not_read_only" else Aborted)(*outcome)
        return self._call.decode_result(outcome)

    def exception(self) -> Aborted | None:
        _, outcome = self._cluster.finish(self._ticket)
        return Aborted(*outcome) if isinstance(outcome, tuple) else None

    def position(self) -> tuple[int, ...]:
        """Its place in the serial order."""
        return self._cluster.finish(self._ticket)[0]


class Watch:
    """A function's present result, and then each newer one that differs.

    It never waits: it stops while nothing has changed, and may be iterated again later.
    """

    def __init__(self, cluster: _Cluster, call: Call, identity: _Identity) -> None:
        self._cluster = cluster
        self._read = functools.partial(Queued, cluster, call, identity, as_read=True)
        self._last: bytes | tuple[str, str] | None = None

    def __iter__(self) -> "Watch":
        return self

    def __next__(self) -> Any:
        __tracebackhide__ = True
        read = self._read()
        _, outcome = self._cluster.finish(read._ticket)
        if outcome == self._last:
            raise StopIteration
        self._last = outcome
        return read.result()


def _types_in(given: type[Entity] | ModuleType) -> Iterator[type[Entity]]:
    if isinstance(given, ModuleType):
        yield from filter(is_entity_type, vars(given).values())
    else:
        yield given
