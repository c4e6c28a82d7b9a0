"""Paces a client's calls of one function, for a caller that makes them faster than they finish.

A call that waits for room takes little memory, and its timeout has not begun. But the open calls
may be waiting for something that it does not need. So a full room still lets a call in now and
then, and that call passes its place on once it is answered. Timeouts bound how many this adds.
"""

import asyncio
import threading
from collections import OrderedDict

MAX_IN_FLIGHT = 20_000
#: The time after which a full room lets one more call in.
_WAIT_SECONDS = 0.1


class Room:
    def __init__(self) -> None:
        self._open = 0
        self._lock = threading.Lock()
        self._answered = threading.Condition(self._lock)

    def enter(self, may_wait: bool) -> None:
        with self._lock:
            if may_wait and self._open >= MAX_IN_FLIGHT:
                self._answered.wait(_WAIT_SECONDS)
            self._open += 1

    def leave(self) -> None:
        with self._lock:
            self._open -= 1
            self._answered.notify()


class AsyncRoom:
    """Any number of tasks may wait. An extra place goes to the newest, past a stuck backlog."""

    def __init__(self) -> None:
        self._open = 0
        self._waiting = OrderedDict[asyncio.Future[bool], None]()
        self._timer: asyncio.TimerHandle | None = None

    def try_enter(self) -> bool:
        has_room = self._open < MAX_IN_FLIGHT
        self._open += has_room
        return has_room

    async def wait(self) -> bool:
        """Enters a full room. Returns whether its place is an extra one, for `leave`."""
        turn: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._waiting[turn] = None
        if not self._timer:
            self._add_a_place_later()
        try:
            return await turn
        except asyncio.CancelledError:
            if not turn.cancelled():
                self.leave(turn.result())
            raise
        finally:
            self._waiting.pop(turn, None)
            if self._timer and not self._waiting:
                self._timer.cancel()
                self._timer = None

    def leave(self, is_extra: bool) -> None:
        while self._waiting:
            turn, _ = self._waiting.popitem(last=is_extra)
            if not turn.cancelled():
                turn.set_result(is_extra)
                return
        if not is_extra:
            self._open -= 1

    def _add_a_place_later(self) -> None:
        def add() -> None:
            self._add_a_place_later()
            self.leave(is_extra=True)

        self._timer = asyncio.get_running_loop().call_later(_WAIT_SECONDS, add)
