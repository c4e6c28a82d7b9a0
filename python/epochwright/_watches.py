"""The iterators that a client's `watch` returns."""

from collections.abc import Callable
from typing import Any, Self

from . import _native
from ._connection import Connection
from ._remote import Call
from ._rooms import AsyncRoom


class _Open:
    def __init__(self, connection: Connection, call: Call, read: Callable[[str], Any]) -> None:
        self._connection = connection
        self._read = read
        target = (call.entity, call.key, call.function)
        self._reader: _native.WatchReader | None = connection.native.watch(target, call.arguments)
        #: The last wait was cancelled or interrupted, perhaps just as its reply came.
        self._gave_up = False

    def close(self) -> None:
        """Ends the watch. So does dropping it, or closing the client."""
        reader, self._reader = self._reader, None
        if reader:
            reader.interrupt()

    def _send(self, ticket: int) -> None:
        assert self._reader
        gave_up, self._gave_up = self._gave_up, True
        self._connection.native.next_reply(ticket, self._reader, gave_up)

    def _is_over(self) -> bool:
        return self._reader is None or self._connection.is_closed

    def _result(self, reply: str, end: type[Exception]) -> Any:
        self._gave_up = False
        if reply == "null":
            raise end
        return self._read(reply)


class Watch(_Open):
    """A function's present result, and then each newer one that differs.

    A slow loop skips results. Each shows all of the client's calls that had been answered when it
    was asked for. After it has raised `Aborted` or `Unavailable`, it can be asked again.
    """

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        reply = "null" if self._is_over() else self._connection.wait_for(str, self._send)
        return self._result(reply, StopIteration)


class AsyncWatch(_Open):
    """`Watch` for asyncio. Cancelling a wait loses nothing."""

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Any:
        # In a room that it shared, a long wait would keep the place from other requests.
        ask = self._connection.ask_async
        reply = "null" if self._is_over() else await ask(AsyncRoom(), str, self._send)
        return self._result(reply, StopAsyncIteration)
