"""Limits the time that the application's own code may take in a gateway's check of arguments.

A regular expression holds the interpreter's lock, and only a signal on the main thread stops it. So
such checks run there, and the gateway on other threads. A check that is stopped gives `retry`,
which is no verdict that a worker could contradict.

Each check has an allowance. Beyond that it draws on a reserve, which refills slowly. So a slow
check passes now and then, while a stream of them costs each little more than its allowance.
Retries would keep the reserve empty, so a stopped check runs again only once it can get more time.
"""

import functools
import queue
import signal
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

from ._collisions import huge_decimal_finder
from ._declaration import Function
from ._hashing import all_parts, class_of

_ALLOWANCE_SECONDS = 0.02
_ALLOWANCE_SECONDS_PER_BYTE = 0.2 / 2**20
_RESERVE_SECONDS = 2.0
#: The share of the time by which the reserve refills.
_REFILL = 0.25
#: A check's time is its CPU time, or this share of the wall time if it is blocked.
_SHARE_OF_WALL_TIME = 0.1
_MAX_REMEMBERED = 1024
#: Taken before they are guarded, since the signal's handler runs inside the check.
_CLOCKS = (time.monotonic, time.thread_time)

_Check = Callable[[bytes], str | None]


class _TimeIsUp(BaseException):
    """It is not an `Exception`, so that no fallback in the check hides it."""


def runs_own_code(function: Function) -> bool:
    return any(
        getattr(kind, "pattern", None) or (hasattr(kind, "cls") and _has_hook(class_of(kind)))
        for kind in all_parts(function.arguments_type)
    )


def _has_hook(cls: type) -> bool:
    """Whether decoding calls one of its methods."""
    if hasattr(cls, "__post_init__") or hasattr(cls, "__attrs_post_init__"):
        return True
    if any(it.validator for it in getattr(cls, "__attrs_attrs__", ())):
        return True
    return getattr(getattr(cls, "_missing_", None), "__module__", "enum") != "enum"


def run_beside(gateway: Callable[[], NoReturn], functions: Iterable[Function]) -> NoReturn:
    """Starts the gateway, which ends the process, and does the checks of these functions for it."""
    checker = _Checker()
    for function in functions:
        function.native.limit_check(functools.partial(checker.ask, _check_of(function)))
    signal.signal(signal.SIGALRM, checker.interrupt)
    threading.Thread(target=gateway, daemon=True).start()
    checker.serve()


def _check_of(function: Function) -> _Check:
    """No signal stops `int(Decimal("1e9999999"))`, so the application's code must not see that."""
    find_huge_decimal = huge_decimal_finder(function.arguments_type)

    def check(arguments: bytes) -> str | None:
        try:
            problem = find_huge_decimal(arguments)
        except Exception as error:
            return str(error) or repr(error)
        return problem or function.native.check(arguments)

    return check


class _Checker:
    def __init__(self) -> None:
        self._questions: queue.SimpleQueue[tuple[_Check, bytes, Any]] = queue.SimpleQueue()
        self._is_checking = self._was_stopped = False
        self._reserve, self._limit = _RESERVE_SECONDS, 0.0
        #: When the latest check began, by both clocks, and the wall time at which it ended.
        self._began, self._ended = [0.0, 0.0], _CLOCKS[0]()
        #: By the hash of arguments whose check was stopped: the reserve that they wait for.
        self._needed: dict[int, float] = {}

    def ask(self, check: _Check, arguments: bytes) -> str | None:
        answers: queue.SimpleQueue[tuple[str | None, bool]] = queue.SimpleQueue()
        self._questions.put((check, arguments, answers))
        problem, was_stopped = answers.get()
        if was_stopped:
            raise TimeoutError
        return problem

    def interrupt(self, *_: object) -> None:
        if self._is_checking and self._used() >= self._limit:
            self._was_stopped = True
            raise _TimeIsUp

    def serve(self) -> NoReturn:
        while True:
            check, arguments, answers = self._questions.get()
            answers.put(self.answer(check, arguments))

    def answer(self, check: _Check, arguments: bytes) -> tuple[str | None, bool]:
        """What is wrong with the arguments, and whether the check was stopped."""
        self._began = [clock() for clock in _CLOCKS]
        idle, self._ended = self._began[0] - self._ended, self._began[0]
        self._reserve = had = min(self._reserve + idle * _REFILL, _RESERVE_SECONDS)
        if had < self._needed.get(key := hash(arguments), 0):
            return None, True
        allowance = _ALLOWANCE_SECONDS + _ALLOWANCE_SECONDS_PER_BYTE * len(arguments)
        problem = self._run(check, arguments, allowance + had)
        self._reserve = max(had - max(self._used() - allowance, 0), 0)
        self._ended = _CLOCKS[0]()
        if self._was_stopped:
            self._needed[key] = min(2 * (allowance + had), _RESERVE_SECONDS)
            if len(self._needed) > _MAX_REMEMBERED:
                del self._needed[next(iter(self._needed))]
        return problem, self._was_stopped

    def _used(self) -> float:
        wall, cpu = (clock() - began for clock, began in zip(_CLOCKS, self._began, strict=True))
        return max(cpu, wall * _SHARE_OF_WALL_TIME)

    def _run(self, check: _Check, arguments: bytes, seconds: float) -> str | None:
        problem, self._limit, self._was_stopped = None, seconds, False
        # The signal repeats, in case time is left or the code catches everything.
        signal.setitimer(signal.ITIMER_REAL, seconds, _ALLOWANCE_SECONDS)
        try:
            self._is_checking = True
            problem = check(arguments)
        except _TimeIsUp:
            pass
        finally:
            self._is_checking = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        return problem
