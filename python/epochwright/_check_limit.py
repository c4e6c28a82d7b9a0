"""Limits the time that the application's own code may take in a gateway's check of arguments.

C code may hold the interpreter's lock for any time, so such checks run in another process, the
checker. A signal stops a check that is out of time, which keeps the checker's caches. If the check
ignores that, or crashes, the checker is replaced. It is forked from a template: a copy of the
gateway from before that had threads or sockets. A check that is stopped gives `retry`, which is no
verdict that a worker could contradict.

Each check has an allowance. Beyond that it draws on a reserve, which refills slowly. So a slow
check passes now and then, while a stream of them costs each little more than its allowance.
Retries would keep the reserve empty, so a stopped check runs again only once it can get more time.

There are three checkers, so that a quick check never waits for a slow one. The first serves
the gateway's own threads, and the second those that can wait. Only the third has the reserve.
"""

import contextlib
import functools
import inspect
import marshal
import os
import select
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from types import FunctionType
from typing import NamedTuple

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
#: How long a check may go on beyond its time, before its process is ended.
_GRACE_SECONDS = 2 * _ALLOWANCE_SECONDS
_MAX_REMEMBERED = 1024
_PR_SET_PDEATHSIG = 1
#: Taken before they are guarded, since the signal's handler runs inside the check.
_CLOCKS = (time.monotonic, time.thread_time)

_Check = Callable[[bytes], str | None]


class _Answer(NamedTuple):
    #: What is wrong with the arguments, if anything.
    problem: str | None
    was_stopped: bool
    seconds: float


class _TimeIsUp(BaseException):
    """It is not an `Exception`, so that no fallback in the check hides it."""


def runs_own_code(function: Function) -> bool:
    return function.has_validators or any(
        getattr(kind, "pattern", None) or (hasattr(kind, "cls") and _has_hook(class_of(kind)))
        for kind in all_parts(function.arguments_type)
    )


def _has_hook(cls: type) -> bool:
    """Whether decoding calls one of its methods."""
    if hasattr(cls, "__post_init__") or hasattr(cls, "__attrs_post_init__"):
        return True
    if any(it.validator for it in getattr(cls, "__attrs_attrs__", ())):
        return True
    # A set or a dict calls these. Those that a decorator has generated come from no file.
    for method in (cls.__hash__, cls.__eq__):
        if isinstance(method, FunctionType) and method.__module__ != "enum":
            if not method.__code__.co_filename.startswith("<"):
                return True
    for name in getattr(cls, "__dataclass_fields__", ()):
        setter = getattr(type(inspect.getattr_static(cls, name, None)), "__set__", None)
        if isinstance(setter, FunctionType) or setter is property.__set__:
            return True
    return getattr(getattr(cls, "_missing_", None), "__module__", "enum") != "enum"


def limit(functions: Iterable[Function]) -> None:
    """Hands these functions' checks to a checker. It forks, so the gateway must start after it."""
    checks = {function.native: _check_of(function) for function in functions}
    template, reserve = _Template([*checks.values()]), _Reserve()
    brief, aside, patient = (_Checker(template, number) for number in range(3))

    def ask(index: int, arguments: bytes, can_wait: bool) -> str | None:
        answer = _Answer(None, True, 0)
        if not reserve.has_stopped(arguments):
            with (checker := aside if can_wait else brief).turns:
                if (answer := checker.run(index, arguments, _allowance(arguments))).was_stopped:
                    # A valid check may have been in the middle of filling a library's table.
                    checker.replace()
        if answer.was_stopped and can_wait:
            with patient.turns:
                answer = reserve.answer(functools.partial(patient.run, index), arguments)
            if not answer.was_stopped and answer.seconds < _allowance(arguments):
                # So it was slow only as the first in its process. This prepares the other two.
                with aside.turns:
                    aside.run(index, arguments, _RESERVE_SECONDS)
                    brief.exchange(aside)
        if answer.was_stopped:
            raise TimeoutError
        return answer.problem

    for index, function in enumerate(checks):
        function.limit_check(functools.partial(ask, index))


class _FairLock:
    """Threads get it in the order of their asking, so one batch's checks starve no other's."""

    def __init__(self) -> None:
        self._guard = threading.Lock()
        #: Each thread locks one of its own, which the next thread waits for.
        self._last = self._holders = threading.Lock()

    def __enter__(self) -> None:
        (own := threading.Lock()).acquire()
        with self._guard:
            previous, self._last = self._last, own
        previous.acquire()
        self._holders = own

    def __exit__(self, *_: object) -> None:
        self._holders.release()


def _check_of(function: Function) -> _Check:
    """`int(Decimal("1e9999999"))` would never pass, so such a number is rejected for good."""
    find_huge_decimal = huge_decimal_finder(function.arguments_type)

    def check(arguments: bytes) -> str | None:
        try:
            problem = find_huge_decimal(arguments)
        except Exception as error:
            return str(error) or repr(error)
        return problem or function.native.check(arguments)

    return check


def _allowance(arguments: bytes) -> float:
    return _ALLOWANCE_SECONDS + _ALLOWANCE_SECONDS_PER_BYTE * len(arguments)


class _Reserve:
    """Decides how much time each check gets."""

    def __init__(self) -> None:
        self._seconds, self._updated = _RESERVE_SECONDS, _CLOCKS[0]()
        #: By the hash of arguments whose check was stopped: the reserve that they wait for.
        self._needed: dict[int, float] = {}

    def has_stopped(self, arguments: bytes) -> bool:
        return hash(arguments) in self._needed

    def answer(self, run: Callable[[bytes, float], _Answer], arguments: bytes) -> _Answer:
        now = _CLOCKS[0]()
        idle, self._updated = now - self._updated, now
        self._seconds = had = min(self._seconds + idle * _REFILL, _RESERVE_SECONDS)
        if had < self._needed.get(key := hash(arguments), 0):
            return _Answer(None, True, 0)
        allowance = _allowance(arguments)
        answer = run(arguments, allowance + had)
        self._seconds = max(had - max(answer.seconds - allowance, 0), 0)
        self._updated = _CLOCKS[0]()
        self._needed.pop(key, None)
        if answer.was_stopped:
            self._needed[key] = min(2 * (allowance + had), _RESERVE_SECONDS)
            if len(self._needed) > _MAX_REMEMBERED:
                del self._needed[next(iter(self._needed))]
        return answer


class _Template:
    """The gateway's end of the process that forks the checkers."""

    def __init__(self, checks: list[_Check]) -> None:
        self._link, theirs = _socket_pair()
        _fork(functools.partial(_fork_checkers, theirs, checks), self._link)
        theirs.close()
        self._lock = threading.Lock()

    def start(self, number: int) -> tuple[int, Connection]:
        """Ends any earlier checker of this number. Returns the new one's process ID and link."""
        try:
            with self._lock:
                self._link.sendall(bytes([number]))
                process, (descriptor,), _, _ = socket.recv_fds(self._link, 32, 1)
        except (OSError, ValueError):
            print("error: cannot start a process to check arguments", file=sys.stderr)
            os._exit(1)
        return int(process), Connection(descriptor)


class _Checker:
    """The gateway's end of the process that runs the checks."""

    def __init__(self, template: _Template, number: int) -> None:
        self.turns, self._start = _FairLock(), functools.partial(template.start, number)
        self._process, self._connection = self._start()

    def run(self, index: int, arguments: bytes, seconds: float) -> _Answer:
        began = _CLOCKS[0]()
        with contextlib.suppress(OSError, EOFError):
            self._connection.send_bytes(marshal.dumps((index, arguments, seconds)))
            if self._answers_within(seconds + _GRACE_SECONDS):
                return _Answer(*marshal.loads(self._connection.recv_bytes()))
        self.replace()
        return _Answer(None, True, min(_CLOCKS[0]() - began, seconds))

    def replace(self) -> None:
        self._connection.close()
        self._process, self._connection = self._start()

    def exchange(self, other: "_Checker") -> None:
        """Swaps processes with a checker whose turn this thread has."""
        with self.turns:
            own = self._start, self._process, self._connection
            self._start, self._process = other._start, other._process
            self._connection = other._connection
            other._start, other._process, other._connection = own

    def _answers_within(self, seconds: float) -> bool:
        # The connection's own `poll` takes longer than most checks.
        (link := select.poll()).register(self._connection, select.POLLIN)
        began = None
        while not link.poll(1000 * _ALLOWANCE_SECONDS):
            now = (_CLOCKS[0](), _main_thread_seconds(self._process))
            if _used(began := began or now, now) + _ALLOWANCE_SECONDS >= seconds:
                return False
        return True


def _main_thread_seconds(process: int) -> float:
    """Its CPU time, without that of the threads that a library such as NumPy keeps spinning."""
    fields = Path(f"/proc/{process}/task/{process}/stat").read_bytes().rpartition(b")")[2].split()
    user, system = map(int, fields[11:13])
    return (user + system) / os.sysconf("SC_CLK_TCK")


def _used(began: Sequence[float], now: Sequence[float]) -> float:
    """Each has a wall time and a CPU time."""
    return max(now[1] - began[1], (now[0] - began[0]) * _SHARE_OF_WALL_TIME)


def _fork_checkers(gateway: socket.socket, checks: list[_Check]) -> None:
    """Replaces a checker whenever the gateway asks, and ends with the gateway."""
    for ignored in (signal.SIGINT, signal.SIGTERM):
        signal.signal(ignored, signal.SIG_IGN)
    # The application's own handler would reap a checker.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    checkers: dict[bytes, int] = {}
    try:
        while number := gateway.recv(1):
            if number in checkers:
                _end(checkers.pop(number))
            ours, theirs = _socket_pair()
            checkers[number] = _fork(functools.partial(_serve, ours, checks), gateway, theirs)
            with ours, theirs:
                socket.send_fds(gateway, [b"%d" % checkers[number]], [theirs.fileno()])
    finally:
        for checker in checkers.values():
            _end(checker)


def _end(child: int) -> None:
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)


def _serve(link: socket.socket, checks: list[_Check]) -> None:
    gateway, timer = Connection(link.detach()), _Timer()
    signal.signal(signal.SIGALRM, timer.interrupt)
    while True:
        index, arguments, seconds = marshal.loads(gateway.recv_bytes())
        gateway.send_bytes(marshal.dumps(tuple(timer.run(checks[index], arguments, seconds))))


def _socket_pair() -> tuple[socket.socket, socket.socket]:
    """They block, even if the application has set a default timeout."""
    for link in (pair := socket.socketpair()):
        link.setblocking(True)
    return pair


def _fork(work: Callable[[], None], *not_for_it: socket.socket) -> int:
    """The child never returns, and runs none of the application's `atexit` handlers."""
    if child := os.fork():
        return child
    try:
        for link in not_for_it:
            link.close()
        _end_with_parent()
        with contextlib.suppress(EOFError, ConnectionError):
            work()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _end_with_parent() -> None:
    """A frozen process would not notice that its socket is closed, and `up` would adopt it."""
    with contextlib.suppress(ImportError):
        import ctypes

        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


class _Timer:
    """Runs a check on a checker's main thread, where Python handles signals."""

    def __init__(self) -> None:
        self._is_checking = self._was_stopped = False
        self._limit = 0.0
        #: When the latest check began, by both clocks.
        self._began = [0.0, 0.0]

    def run(self, check: _Check, arguments: bytes, seconds: float) -> _Answer:
        problem, self._limit, self._was_stopped = None, seconds, False
        self._began = [clock() for clock in _CLOCKS]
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
        return _Answer(problem, self._was_stopped, self._used())

    def interrupt(self, *_: object) -> None:
        if self._is_checking and self._used() >= self._limit:
            self._was_stopped = True
            raise _TimeIsUp

    def _used(self) -> float:
        return _used(self._began, [clock() for clock in _CLOCKS])
