"""Turns the native client's tickets into futures."""

import contextlib
import itertools
import os
import socket
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from datetime import timedelta
from typing import Any, NoReturn, TypeVar

import msgspec

from . import _native
from ._errors import OutcomeUnknown, Rejected, Unavailable
from ._rooms import Room

T = TypeVar("T")

_FAILURES = {"unknown": OutcomeUnknown, "id_expired": OutcomeUnknown, "unavailable": Unavailable}

_Open = dict[int, tuple[Future[Any], Callable[[str], Any], Room | None]]


class Connection:
    def __init__(
        self,
        gateways: str | Sequence[str],
        token: str | None,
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
        self._is_closed = False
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
        if os.getpid() != self._process:
            raise RuntimeError("a client does not survive a fork; make one in each process")
        future: Future[T] = Future()
        # A call that was sent cannot be taken back.
        future.set_running_or_notify_cancel()
        if room:
            # A future's callback runs on the one thread that could make room.
            room.enter(may_wait=threading.current_thread() is not self._thread)
        ticket = next(self._tickets)
        self._open[ticket] = (future, read, room)
        try:
            question(ticket, *args)
        except Exception:
            del self._open[ticket]
            if room:
                room.leave()
            raise
        return future

    def check_end(self, follow: bool) -> None:
        """Closing also ends a stream of events, which must not then pass for a complete one."""
        if self._is_closed and not follow:
            raise ValueError("the client was closed before the end of the events")

    def close(self) -> None:
        self._is_closed = True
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
    for answers in _batches(native):
        for ticket, succeeded, text in answers:
            future, read, room = questions.pop(ticket)
            if room:
                room.leave()
            # A future runs its callbacks, and lets their `SystemExit` and the like through.
            with contextlib.suppress(BaseException):
                try:
                    answer = _read(read, text) if succeeded else _fail(text)
                except Exception as error:
                    future.set_exception(error)
                else:
                    future.set_result(answer)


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
