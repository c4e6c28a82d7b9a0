"""Clients that make request IDs, batch and retry by themselves. See `docs/guide/clients.md`."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from concurrent.futures import Future
from datetime import timedelta
from os import PathLike
from typing import Any, Literal, Self, TypeVar, overload
from weakref import WeakKeyDictionary

import msgspec

from ._connection import Connection
from ._entity import Entity
from ._errors import Aborted, Rejected
from ._index import AsyncQuery, Query
from ._remote import Call, Remote, remote_query
from ._rooms import AsyncRoom, Room
from ._watches import AsyncWatch as AsyncWatch
from ._watches import Watch as Watch

E = TypeVar("E", bound=Entity)
T = TypeVar("T")

_LOCAL_GATEWAY = "http://127.0.0.1:7400"
#: A call's entity type and function, or `None` for all other requests.
_Lane = tuple[str, str] | None
#: What reads a call's answer, and what sends it with a ticket.
_Question = tuple[Callable[[str], Any], Callable[[int], None]]


class Problem(msgspec.Struct, frozen=True):
    code: str
    message: str


class Reply(msgspec.Struct, frozen=True):
    """A request's final reply."""

    id: str
    outcome: Literal["committed", "aborted"]
    #: Its place in the serial order.
    position: tuple[int, ...]
    result: Any = None
    error: Problem | None = None


class Event(msgspec.Struct, frozen=True):
    """Something that a committed transaction emitted."""

    #: The same for every repeat of this event. It is fit to be a request ID or an idempotency key.
    id: str
    #: Reading from here goes on with the next event.
    cursor: str
    #: The transaction's place in the serial order, and the event's number in the transaction.
    position: tuple[int, ...]
    index: int
    #: The type and the key of the entity that emitted it.
    entity: str
    key: str
    #: JSON that Python cannot decode, such as `1e999`, is given as a `msgspec.Raw`.
    value: Any


class Backlog(msgspec.Struct, frozen=True):
    """How many events a topic has after a cursor, and the cursors after and before them."""

    events: int
    end: str
    start: str = ""


class _Undecoded(msgspec.Struct):
    id: str
    outcome: str
    result: msgspec.Raw = msgspec.Raw()
    error: Problem | None = None


_read_undecoded = msgspec.json.Decoder(_Undecoded).decode
_read_reply: Callable[[str], Reply | None] = msgspec.json.Decoder(Reply | None).decode
_read_events_with_texts = msgspec.json.Decoder(list[Event]).decode
_read_backlog = msgspec.json.Decoder(Backlog).decode
_read_status = msgspec.json.Decoder(dict[str, Any]).decode


def _read_events(text: str) -> list[Event]:
    events = _read_events_with_texts(text)
    return [msgspec.structs.replace(event, value=_read_value(event.value)) for event in events]


def _read_value(text: str) -> Any:
    try:
        return msgspec.json.decode(text)
    except (msgspec.DecodeError, RecursionError):
        return msgspec.Raw(text)


def _result_reader(call: Call) -> Callable[[str], Any]:
    def read(text: str) -> Any:
        reply = _read_undecoded(text)
        if reply.error:
            kind = Aborted if reply.outcome == "aborted" else Rejected
            raise kind(reply.error.code, reply.error.message, reply.id)
        return call.decode_result(bytes(reply.result))

    return read


def _question(connection: Connection, call: Call, id: str | None, as_read: bool) -> _Question:
    entity, key, function, arguments, _, read_only, other_forms = call

    def send(ticket: int) -> None:
        target, is_read = (entity, key, function), as_read or (read_only and id is None)
        forms, trace = None if id is None else other_forms, connection.traceparent()
        connection.native.call(ticket, target, arguments, forms, id, is_read, trace)

    return _result_reader(call), send


class Client:
    """A blocking client. Threads may share one, and their calls then share batches.

    It tries a call for `timeout` seconds, before it raises `OutcomeUnknown`.
    The request IDs that it makes expire after `id_lifetime` seconds, and the cluster then forgets
    them. Without that, the cluster keeps every reply for ever.
    If `token` is a `Path`, it reads that file, and again whenever a gateway refuses the token.
    For an end user, `token` may be a function that gives a new token of theirs. It runs on the
    client's own thread, at first and whenever a gateway has refused the last one.
    For https it trusts the certificates in the file `ca`, or else the system's.
    For each call it asks `traceparent` for the W3C header of the caller's current span.
    """

    def __init__(
        self,
        gateways: str | Sequence[str] = _LOCAL_GATEWAY,
        *,
        token: str | PathLike[str] | Callable[[], str] | None = None,
        ca: str | PathLike[str] | None = None,
        timeout: float = 30,
        id_lifetime: float | timedelta | None = None,
        traceparent: Callable[[], str | None] | None = None,
    ) -> None:
        self._connection = Connection(gateways, token, ca, timeout, id_lifetime, traceparent)
        # Only `queue` needs these. Otherwise a thread has one open call at most.
        self._rooms: dict[_Lane, Room] = {}

    @overload
    def entity(self, entity: type[E], key: str, *, id: str | None = None) -> E: ...
    @overload
    def entity(self, entity: str, key: str, *, id: str | None = None) -> Any: ...
    def entity(self, entity: type[Entity] | str, key: str, *, id: str | None = None) -> Any:
        """A reference whose methods return results, or raise a `CallError`.

        Each call gets a new request ID. Give an `id` where the caller itself may be run again.
        Without one, a function that is marked `@read_only` is sent as a read.
        """
        return Remote(entity, key, lambda call: self._call(call, id))

    @overload
    def read(self, entity: type[E], key: str) -> E: ...
    @overload
    def read(self, entity: str, key: str) -> Any: ...
    def read(self, entity: type[Entity] | str, key: str) -> Any:
        """Like `entity`, but every function is sent as a read, and must change nothing."""
        return Remote(entity, key, lambda call: self._call(call, None, True))

    def watch(self, entity: type[Entity] | str, key: str) -> Any:
        """Like `read`, but its methods return a `Watch` of their results as they change."""
        return Remote(entity, key, lambda it: Watch(self._connection, it, _result_reader(it)))

    def queue(self, entity: type[Entity] | str, key: str, *, id: str | None = None) -> Any:
        """Like `entity`, but its methods return a `concurrent.futures.Future` at once."""

        def send(call: Call) -> Future[Any]:
            lane = (call.entity, call.function)
            room = self._rooms.get(lane) or self._rooms.setdefault(lane, Room())
            return self._connection.ask(*_question(self._connection, call, id, False), room=room)

        return Remote(entity, key, send)

    def index(self, index: Query | str) -> Query:
        """All of an index, such as `Order.by_show` or `"order.by_show"`. Its pages are reads."""
        return remote_query(Query, index, lambda call: self._call(call, None))

    def request(self, id: str) -> Reply | None:
        """The final reply to a request, or `None` if none with this ID has been run so far."""
        return self._connection.wait_for(_read_reply, self._connection.native.request, id)

    def events(
        self, topic: str, *, after: str | None = None, follow: bool = True
    ) -> Iterator[Event]:
        """A topic's events after a cursor, or from the oldest that is kept. Some may come twice.

        It waits for new events until the client is closed. Without `follow` it ends after those of
        the calls that were answered before it began. It raises `Rejected` with `cursor_expired` if
        events were dropped unread, and `Unavailable` if no gateway answers within the timeout.
        Without `follow` it raises `ValueError` if the client is closed before the end.
        """
        connection = self._connection
        reader = connection.native.events(topic, after, follow)
        while batch := connection.wait_for(_read_events, connection.native.next_events, reader):
            yield from batch
        connection.check_end(follow)

    def backlog(self, topic: str, *, after: str | None = None) -> Backlog:
        """What a topic holds after a cursor, or in all."""
        connection = self._connection
        return connection.wait_for(_read_backlog, connection.native.backlog, topic, after)

    def status(self) -> dict[str, Any]:
        """The body of `/v1/status`."""
        return self._connection.wait_for(_read_status, self._connection.native.status)

    def close(self) -> None:
        """Waits for the calls that are under way."""
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def _call(self, call: Call, id: str | None, as_read: bool = False) -> Any:
        return self._connection.wait_for(*_question(self._connection, call, id, as_read))


class AsyncClient:
    """`Client` for asyncio. Calls that are awaited together share batches."""

    def __init__(
        self,
        gateways: str | Sequence[str] = _LOCAL_GATEWAY,
        *,
        token: str | PathLike[str] | Callable[[], str] | None = None,
        ca: str | PathLike[str] | None = None,
        timeout: float = 30,
        id_lifetime: float | timedelta | None = None,
        traceparent: Callable[[], str | None] | None = None,
    ) -> None:
        self._connection = Connection(gateways, token, ca, timeout, id_lifetime, traceparent)
        # By event loop, since one that has closed never gives its places back.
        self._rooms = WeakKeyDictionary[asyncio.AbstractEventLoop, dict[_Lane, AsyncRoom]]()

    def entity(self, entity: type[Entity] | str, key: str, *, id: str | None = None) -> Any:
        """A reference whose methods are awaited. A call that is cancelled may still take effect."""
        return Remote(entity, key, lambda call: self._call(call, id))

    def read(self, entity: type[Entity] | str, key: str) -> Any:
        """Like `entity`, but every function is sent as a read, and must change nothing."""
        return Remote(entity, key, lambda call: self._call(call, None, True))

    def watch(self, entity: type[Entity] | str, key: str) -> Any:
        """Like `read`, but its methods return an `AsyncWatch`, for `async for`."""
        return Remote(entity, key, lambda it: AsyncWatch(self._connection, it, _result_reader(it)))

    def index(self, index: Query | str) -> AsyncQuery:
        return remote_query(AsyncQuery, index, lambda call: self._call(call, None))

    async def request(self, id: str) -> Reply | None:
        return await self._ask(_read_reply, self._connection.native.request, id)

    async def events(
        self, topic: str, *, after: str | None = None, follow: bool = True
    ) -> AsyncIterator[Event]:
        native = self._connection.native
        reader = native.events(topic, after, follow)
        while batch := await self._ask(_read_events, native.next_events, reader):
            for event in batch:
                yield event
        self._connection.check_end(follow)

    async def backlog(self, topic: str, *, after: str | None = None) -> Backlog:
        return await self._ask(_read_backlog, self._connection.native.backlog, topic, after)

    async def status(self) -> dict[str, Any]:
        return await self._ask(_read_status, self._connection.native.status)

    async def close(self) -> None:
        await asyncio.to_thread(self._connection.close)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *error: object) -> None:
        await self.close()

    async def _call(self, call: Call, id: str | None, as_read: bool = False) -> Any:
        room, connection = self._room((call.entity, call.function)), self._connection
        return await connection.ask_async(room, *_question(connection, call, id, as_read))

    async def _ask(self, read: Callable[[str], T], question: Callable[..., None], *args: Any) -> T:
        return await self._connection.ask_async(self._room(None), read, question, *args)

    def _room(self, lane: _Lane) -> AsyncRoom:
        return self._rooms.setdefault(asyncio.get_running_loop(), defaultdict(AsyncRoom))[lane]
