"""Paces a client's calls of one function, for a caller that makes them faster than they finish.

A call that waits for room takes little memory, and its timeout has not begun. But the open calls
may be waiting for something that it does not need. So a full room still lets a call in now and
then, and that call passes its place on once it is answered. If it is the first to be answered,
the open calls are stuck and not merely slow, and no longer count. Timeouts bound their number.
"""

import asyncio
import threading
from collections import OrderedDict
from typing import NamedTuple

MAX_IN_FLIGHT = 20_000
#: The time after which a full room lets one more call in.
_WAIT_SECONDS = 0.1


class Room:
    """A call's place is the number of calls that entered before it."""

    def __init__(self) -> None:
        self._open = self._entered = 0
        #: Calls with lower places no longer count.
        self._first = 0
        #: The place of the first call that entered after a wait in vain, until any call leaves.
        self._probe: int | None = None
        self._lock = threading.Lock()
        self._answered = threading.Condition(self._lock)

    def enter(self, may_wait: bool) -> int:
        with self._lock:
            if may_wait and self._open >= MAX_IN_FLIGHT:
                if not self._answered.wait(_WAIT_SECONDS) and self._probe is None:
                    self._probe = self._entered
            self._open += 1
            self._entered += 1
            return self._entered - 1

    def leave(self, place: int) -> None:
        with self._lock:
            if place >= self._first:
                probe, self._probe = self._probe, None
                if probe is not None and place >= probe:
                    self._first, self._open = probe, self._entered - probe
                self._open -= 1
                self._answered.notify()


class Place(NamedTuple):
    is_extra: bool
    #: How often the room had given up on its open calls.
    generation: int


class AsyncRoom:
    """Any number of tasks may wait. An extra place goes to the newest, past a stuck backlog."""

    def __init__(self) -> None:
        self._open = self._generation = 0
        #: No ordinary call has left in the timer's present period, nor in the one before.
        self._is_silent = self._was_silent = False
        self._waiting = OrderedDict[asyncio.Future[Place], None]()
        self._timer: asyncio.TimerHandle | None = None

    def try_enter(self) -> Place | None:
        if self._open >= MAX_IN_FLIGHT:
            return None
        self._open += 1
        return Place(False, self._generation)

    async def wait(self) -> Place:
        """Enters a full room."""
        turn: asyncio.Future[Place] = asyncio.get_running_loop().create_future()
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

    def leave(self, place: Place) -> None:
        if place.generation != self._generation:
            return
        if not place.is_extra:
            self._is_silent = self._was_silent = False
            self._open -= not self._hand_over(place)
        elif self._was_silent:
            self._open, self._generation = 0, self._generation + 1
            self._is_silent = self._was_silent = False
            while self._open < MAX_IN_FLIGHT and self._hand_over(Place(False, self._generation)):
                self._open += 1
        else:
            self._hand_over(place)

    def _hand_over(self, place: Place) -> bool:
        while self._waiting:
            turn, _ = self._waiting.popitem(last=place.is_extra)
            if not turn.cancelled():
                turn.set_result(place)
                return True
        return False

    def _add_a_place_later(self) -> None:
        def add() -> None:
            self._was_silent = self._is_silent
            self._add_a_place_later()
            self._hand_over(Place(True, self._generation))

        self._is_silent = True
        self._timer = asyncio.get_running_loop().call_later(_WAIT_SECONDS, add)
