"""Turns the native client's tickets into futures."""

import asyncio
import contextlib
import itertools
import os
import socket
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from datetime import timedelta
from typing import Any, NoReturn, TypeVar

import msgspec

from . import _native
from ._errors import OutcomeUnknown, Rejected, Unavailable
from ._rooms import AsyncRoom, Room

T = TypeVar("T")

_FAILURES = {"unknown": OutcomeUnknown, "id_expired": OutcomeUnknown, "unavailable": Unavailable}

#: Takes a request's answer, or else its error.
Settle = Callable[[Any, Exception | None], None]
#: By ticket. A request with an event loop is settled there, and any other on the delivering thread.
_Open = dict[int, tuple[Callable[[str], Any], Settle, asyncio.AbstractEventLoop | None]]


class Connection:
    def __init__(
        self,
        gateways: str | Sequence[str],
        token: str | os.PathLike[str] | Callable[[], str] | None,
        ca: str | os.PathLike[str] | None,
        timeout: float,
        id_lifetime: float | timedelta | None,
        traceparent: Callable[[], str | None] | None,
    ) -> None:
        urls = gateways.split(",") if isinstance(gateways, str) else list(gateways)
        if isinstance(id_lifetime, int | float):
            id_lifetime = timedelta(seconds=id_lifetime)
        self.native = _native.Connection(urls, token, ca, timedelta(seconds=timeout), id_lifetime)
        self.traceparent = traceparent or (lambda: None)
        self._process = os.getpid()
        self.is_closed = False
        self._tickets = itertools.count()
        self._open: _Open = {}
        # The thread does not hold `self`, so that a client that is forgotten gets closed.
        self._thread = threading.Thread(
            target=_deliver, args=(self.native, self._open), daemon=True
        )
        self._thread.start()
        weakref.finalize(self, self.native.close).atexit = False

    def ask(
        self,
        read: Callable[[str], T],
        question: Callable[..., None],
        *args: Any,
        room: Room | None = None,
    ) -> Future[T]:
        """Calls a method of `native` with a new ticket. `read` gets the JSON of its answer."""
        self._check_process()
        future: Future[T] = Future()
        # A call that was sent cannot be taken back.
        future.set_running_or_notify_cancel()
        # A future's callback runs on the one thread that could make room.
        place = room.enter(may_wait=threading.current_thread() is not self._thread) if room else 0

        def settle(answer: T, error: Exception | None) -> None:
            if room:
                room.leave(place)
            _resolve(future, answer, error)

        try:
            self.start(read, settle, None, question, args)
        except Exception:
            if room:
                room.leave(place)
            raise
        return future

    def wait_for(self, read: Callable[[str], T], question: Callable[..., None], *args: Any) -> T:
        """Means `ask(...).result()`. A bare lock costs a fraction of a future."""
        self._check_process()
        answered, outcome = threading.Lock(), list[tuple[T, Exception | None]]()

        def settle(answer: T, error: Exception | None) -> None:
            outcome.append((answer, error))
            answered.release()

        answered.acquire()
        self.start(read, settle, None, question, args)
        answered.acquire()
        answer, error = outcome.pop()
        if error is not None:
            raise error
        return answer

    async def ask_async(
        self, room: AsyncRoom, read: Callable[[str], T], question: Callable[..., None], *args: Any
    ) -> T:
        """Like `ask`. A request keeps its place until it is answered, even if it is cancelled."""
        self._check_process()
        place = room.try_enter() or await room.wait()
        loop = asyncio.get_running_loop()
        future: asyncio.Future[T] = loop.create_future()

        def settle(answer: T, error: Exception | None) -> None:
            room.leave(place)
            if not future.cancelled():
                _resolve(future, answer, error)

        try:
            self.start(read, settle, loop, question, args)
        except BaseException:
            room.leave(place)
            raise
        return await future

    def start(
        self,
        read: Callable[[str], Any],
        settle: Settle,
        loop: asyncio.AbstractEventLoop | None,
        question: Callable[..., None],
        args: tuple[Any, ...],
    ) -> None:
        ticket = next(self._tickets)
        self._open[ticket] = (read, settle, loop)
        try:
            question(ticket, *args)
        except Exception:
            del self._open[ticket]
            raise

    def _check_process(self) -> None:
        if os.getpid() != self._process:
            raise RuntimeError("a client does not survive a fork; make one in each process")

    def check_end(self, follow: bool) -> None:
        """Closing also ends a stream of events, which must not then pass for a complete one."""
        if self.is_closed and not follow:
            raise ValueError("the client was closed before the end of the events")

    def close(self) -> None:
        self.is_closed = True
        self.native.close()
        if os.getpid() == self._process:
            self._thread.join()


def _batches(native: _native.Connection) -> Iterator[list[tuple[int, bool, str]]]:
    process = os.getpid()
    with socket.socket(fileno=os.dup(native.fileno())) as wakeup:
        # Without a timeout, Python would make the native side's descriptor block too.
        wakeup.settimeout(3600)
        # Unlike a thread, a greenlet goes on after a fork, and would take its parent's wakeups.
        while os.getpid() == process and (answers := native.answers()) is not None:
            if answers:
                yield answers
            else:
                with contextlib.suppress(TimeoutError):
                    wakeup.recv(1, socket.MSG_PEEK)


def _deliver(native: _native.Connection, questions: _Open) -> None:
    """Wakes an event loop once for a batch of answers, since that costs more than a whole call."""
    for answers in _batches(native):
        by_loop = defaultdict[asyncio.AbstractEventLoop, list[Any]](list)
        for ticket, succeeded, text in answers:
            read, settle, loop = questions.pop(ticket)
            try:
                answer, error = _read(read, text) if succeeded else _fail(text), None
            except Exception as raised:
                answer, error = None, raised
            if loop:
                by_loop[loop].append((settle, answer, error))
                continue
            try:
                settle(answer, error)
            except BaseException:
                # A future runs its callbacks, and lets their `SystemExit` and the like through.
                pass
        for loop, batch in by_loop.items():
            # The loop may have been closed.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(_settle_all, batch)


def _settle_all(batch: list[tuple[Settle, Any, Exception | None]]) -> None:
    for settle, answer, error in batch:
        settle(answer, error)


def _resolve(future: Future[T] | asyncio.Future[T], answer: T, error: Exception | None) -> None:
    if error is None:
        future.set_result(answer)
    else:
        future.set_exception(error)


def _read(read: Callable[[str], T], text: str) -> T:
    """Decoding runs the application's code, which may raise what no future can carry."""
    try:
        return read(text)
    except BaseException as error:
        if isinstance(error, Exception) and not isinstance(error, StopIteration):
            raise
        problem = f"the call committed, but decoding its result raised {type(error).__name__}"
        raise msgspec.ValidationError(problem) from error


def _fail(text: str) -> NoReturn:
    failure = msgspec.json.decode(text)
    raise _FAILURES.get(failure["code"], Rejected)(**failure)
