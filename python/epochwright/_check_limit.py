"""Limits the time that the application's own code may take in a gateway's check of arguments.

A regular expression holds the interpreter's lock, and only a signal on the main thread stops it. So
such checks run there, and the gateway on other threads. A check that is stopped gives `retry`,
which is no verdict that a worker could contradict.

Each check has an allowance. Beyond that it draws on a reserve, which refills slowly. So a slow
check passes now and then, while a stream of them costs each little more than its allowance.
"""

import functools
import queue
import signal
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

from ._declaration import Function
from ._hashing import all_parts, class_of

_ALLOWANCE_SECONDS = 0.02
_ALLOWANCE_SECONDS_PER_BYTE = 0.2 / 2**20
_RESERVE_SECONDS = 2.0
#: The share of the time by which the reserve refills.
_REFILL = 0.25

_Check = Callable[[bytes], str | None]


class _TimeIsUp(BaseException):
    """It is not an `Exception`, so that no fallback in the check hides it."""


def runs_own_code(function: Function) -> bool:
    return any(
        getattr(kind, "pattern", None)
        or (hasattr(kind, "cls") and hasattr(class_of(kind), "__post_init__"))
        for kind in all_parts(function.arguments_type)
    )


def run_beside(gateway: Callable[[], NoReturn], functions: Iterable[Function]) -> NoReturn:
    """Starts the gateway, which ends the process, and does the checks of these functions for it."""
    checker = _Checker()
    for function in functions:
        function.native.limit_check(functools.partial(checker.ask, function.native.check))
    signal.signal(signal.SIGALRM, checker.interrupt)
    threading.Thread(target=gateway, daemon=True).start()
    checker.serve()


class _Checker:
    def __init__(self) -> None:
        self._questions: queue.SimpleQueue[tuple[_Check, bytes, Any]] = queue.SimpleQueue()
        self._is_checking = self._was_stopped = False

    def ask(self, check: _Check, arguments: bytes) -> str | None:
        answers: queue.SimpleQueue[tuple[str | None, bool]] = queue.SimpleQueue()
        self._questions.put((check, arguments, answers))
        problem, was_stopped = answers.get()
        if was_stopped:
            raise TimeoutError
        return problem

    def interrupt(self, *_: object) -> None:
        if self._is_checking:
            self._was_stopped = True
            raise _TimeIsUp

    def serve(self) -> NoReturn:
        reserve, ended = _RESERVE_SECONDS, time.monotonic()
        while True:
            check, arguments, answers = self._questions.get()
            began = time.monotonic()
            reserve = min(reserve + (began - ended) * _REFILL, _RESERVE_SECONDS)
            allowance = _ALLOWANCE_SECONDS + _ALLOWANCE_SECONDS_PER_BYTE * len(arguments)
            answers.put(self._run(check, arguments, allowance + reserve))
            ended = time.monotonic()
            reserve = max(reserve - max(ended - began - allowance, 0), 0)

    def _run(self, check: _Check, arguments: bytes, seconds: float) -> tuple[str | None, bool]:
        problem, self._was_stopped = None, False
        # The signal repeats, in case the code catches everything.
        signal.setitimer(signal.ITIMER_REAL, seconds, _ALLOWANCE_SECONDS)
        try:
            self._is_checking = True
            problem = check(arguments)
        except _TimeIsUp:
            pass
        finally:
            self._is_checking = False
        signal.setitimer(signal.ITIMER_REAL, 0)
        return problem, self._was_stopped
