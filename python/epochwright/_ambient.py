"""Stops a function that reads the clock, draws a random number or does IO, and says what to use.

Opening a socket, a file or a process raises an audit event, which a hook here refuses. The clock,
random numbers and the use of something that is open already raise none, so each of those is
replaced by a guard that behaves as the original does outside functions. This catches mistakes. It
is not a sandbox: a C extension gets past it.

Anything may read a library's files. A library that reads anything else is not interrupted, since it
may be filling in a table that later calls will use. Its call aborts all the same.
"""

import concurrent.futures
import datetime
import functools
import gc
import importlib
import inspect
import io
import itertools
import os
import random
import resource
import socket
import ssl
import sys
import threading
import time
import traceback
import uuid
from collections.abc import Callable
from multiprocessing.pool import Pool
from typing import Any

import msgspec

from . import _caches, _native, _owners
from ._connection import Connection
from ._native import is_running
from ._reference import is_call_between_entities
from ._sharing import is_sealed

_CLOCK = "would differ in a replay; use self.now()"
_CLOCKS = "time monotonic perf_counter process_time thread_time clock_gettime"
#: These read the clock unless they get this many arguments.
_CONVERTERS = {"gmtime": 1, "localtime": 1, "ctime": 1, "asctime": 1, "strftime": 2}

_IO = "would happen again in every run and replay; have the client do it, and pass the result in"
#: Audit events: https://docs.python.org/3/library/audit_events.html
_IO_EVENTS = frozenset(
    """
    open mmap.__new__ sqlite3.connect builtins.input syslog.syslog tempfile.mkdtemp
    os.listdir os.scandir os.mkdir os.rmdir os.remove os.rename os.link os.symlink os.truncate
    os.chdir os.chmod os.chown os.utime os.putenv os.unsetenv
    socket.__new__ socket.bind socket.connect socket.sendto socket.sendmsg socket.getaddrinfo
    socket.getnameinfo socket.gethostbyaddr socket.gethostbyname socket.gethostname
    subprocess.Popen os.system os.exec os.fork os.forkpty os.posix_spawn os.kill os.killpg
    _thread.start_new_thread _thread.start_joinable_thread
    """.split()
)
_READING_FUNCTIONS = "stat lstat access readlink"
_IO_FUNCTIONS = "statvfs mkfifo mknod read write pread pwrite readv writev sendfile pipe"
_IO_METHODS: dict[type, str] = {
    socket.socket: "accept send sendall recv recv_into recvfrom recvfrom_into recvmsg recvmsg_into",
    ssl.SSLSocket: "send read write",
    threading.Thread: "start",
    concurrent.futures.ThreadPoolExecutor: "submit",
    concurrent.futures.ProcessPoolExecutor: "submit",
    Pool: "apply_async map map_async starmap starmap_async imap imap_unordered",
    Connection: "start",
}
_FILES = (io.TextIOWrapper, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_READING_METHODS = "read read1 readall readinto readinto1 readline readlines peek __next__ seek"
_WRITING_METHODS = "write writelines truncate"

#: Code that may do all of this: loggers, debuggers, and what fills Python's own caches.
_EXEMPT = _owners.MACHINERY | {"logging", "warnings", "bdb", "coverage.control"}
_EXEMPT_PACKAGES = ("loguru", "structlog", "zoneinfo")

#: By module. Which of them exist depends on Python's version.
_CACHING_FUNCTIONS = {"re": "_compile _compile_repl _compile_template", "_strptime": "_strptime"}

_ENVIRONMENT = "may differ between workers and in a replay; read it while the module loads"
_SEALED = "a field's `Value` cannot be changed; assign it `msgspec.structs.replace(value, ...)`"

_IsSafe = Callable[..., bool] | None
#: By the `id` of the original.
_guards: dict[int, "_Guard"] = {}


class NotDeterministic(BaseException):
    """It is not an `Exception`, so that no fallback in a library hides it."""


class StandIn:
    """A class, because a function would bind `self` where the built-in original did not."""

    def __init__(self, original: Callable[..., Any]) -> None:
        functools.update_wrapper(self, original)  # type: ignore[arg-type]
        self._original = original

    # For `os.stat in os.supports_fd` and the like.
    def __eq__(self, other: object) -> bool:
        return other is self or self._original == other

    def __hash__(self) -> int:
        return hash(self._original)


class _Guard(StandIn):
    """For a function that only reads."""

    def __init__(self, original: Callable[..., Any], problem: str, is_safe: _IsSafe = None):
        super().__init__(original)
        self._problem, self._is_safe = problem, is_safe
        _guards[id(original)] = self

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if is_running() and not (self._is_safe and self._is_safe(*args)):
            refuse_read(self._problem)
        return self._original(*args, **kwargs)


class _Effect(_Guard):
    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if is_running():
            refuse_effect(self._problem)
        return self._original(*args, **kwargs)


class _IgnoredInFunctions(_Guard):
    """For a setting of the process, which would affect only the first function to change it."""

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return None if is_running() else self._original(*args, **kwargs)


class _CrashInFunctions(_Guard):
    """For an exit that leaves no trace. It would pass for a kill, which sets no call aside."""

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return os.abort() if is_running() else self._original(*args, **kwargs)


class _NotOnStoredValues(_Guard):
    """For `force_setattr`. Its change would not be stored, and other runs may share the value."""

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        caller = sys._getframe(1)
        # Looking through a large field is slow, and a record that is being made cannot be in one.
        is_new = caller.f_code.co_name == "__post_init__" and caller.f_locals.get("self") is args[0]
        if not is_new and is_sealed(args[0]):
            _native.abort("bad_field", self._problem)
            raise TypeError(self._problem)
        return self._original(*args, **kwargs)


def is_exempt() -> bool:
    frames = itertools.takewhile(lambda it: not is_call_between_entities(it), _owners.callers())
    for frame in frames:
        name = _owners.module_of(frame)
        # A decorator's wrapper, such as that of `@logger.catch`, must not exempt what it wraps.
        is_wrapper = "<locals>" in frame.f_code.co_qualname
        if not is_wrapper and (name in _EXEMPT or name.partition(".")[0] in _EXEMPT_PACKAGES):
            return True
    return False


def refuse_effect(problem: str) -> None:
    """Aborts the transaction, even if the exception is caught, unless exempt code is running."""
    if not is_exempt():
        _native.abort("not_deterministic", problem)
        raise NotDeterministic(problem)


def refuse_read(problem: str) -> None:
    """The same, but lets a library go on if there is a call to abort. A conversion has none."""
    if not (is_running() and is_exempt()):
        if not (_native.abort("not_deterministic", problem) and _owners.is_asked_by_library()):
            raise NotDeterministic(problem)


def guard() -> None:
    """Installs the guards, also where a module has done `from time import time` already."""
    _install()
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] not in sys.stdlib_module_names or name == "random":
            members = getattr(module, "__dict__", {})
            for alias, value in list(members.items()):
                if id(value) in _guards:
                    members[alias] = _guards[id(value)]


@functools.cache
def _install() -> None:
    gc.callbacks.append(_native.note_collection)
    _set_caches_apart()
    _caches.install()
    _hide_callers()
    _guard_clock()
    _guard_randomness()
    _guard_io()
    _guard_environment()
    sys.setrecursionlimit = _IgnoredInFunctions(sys.setrecursionlimit, "")
    os._exit = _CrashInFunctions(os._exit, "")
    msgspec.structs.force_setattr = _NotOnStoredValues(msgspec.structs.force_setattr, _SEALED)
    # Under this name `pickle` finds it.
    globals()["RecursionError"] = _native.watch_recursion()


def _set_caches_apart() -> None:
    """These do far more on their first use in a process, which no function may notice."""
    # A wrapper in Python would be a frame between a module and its importer.
    bootstrap: Any = sys.modules["_frozen_importlib"]
    bootstrap._find_and_load = functools.partial(_native.import_apart, bootstrap._find_and_load)
    for module_name, names in _CACHING_FUNCTIONS.items():
        module = importlib.import_module(module_name)
        for name in vars(module).keys() & names.split():
            setattr(module, name, _apart(getattr(module, name)))


def _apart(original: Any) -> Callable[..., Any]:
    @functools.wraps(original, assigned=(*functools.WRAPPER_ASSIGNMENTS, "cache_clear"))
    def call(*args: Any, **kwargs: Any) -> Any:
        return _native.call_apart(original, *args, **kwargs)

    return call


def _hide_callers() -> None:
    """Ends a function's stack at the function, whether or not it runs under its caller."""
    walk_stack = traceback.walk_stack

    @functools.wraps(walk_stack)
    def own_stack(f: Any) -> Any:
        frames = walk_stack(f or sys._getframe(1))
        return itertools.takewhile(lambda entry: not is_call_between_entities(entry[0]), frames)

    traceback.walk_stack = own_stack


def _guard_clock() -> None:
    for name in _CLOCKS.split():
        _guard_function(time, name, _CLOCK)
        _guard_function(time, f"{name}_ns", _CLOCK)
    _guard_function(os, "times", _CLOCK)
    _guard_function(resource, "getrusage", _CLOCK)
    for name, arguments in _CONVERTERS.items():
        _guard_function(time, name, _CLOCK, functools.partial(_has_arguments, arguments))
    _guard_method(datetime.datetime, "now", _CLOCK)
    _guard_method(datetime.datetime, "utcnow", _CLOCK)
    _guard_method(datetime.date, "today", _CLOCK)


def _has_arguments(count: int, *args: object) -> bool:
    return sum(it is not None for it in args) >= count


def _guard_randomness() -> None:
    use = "would differ in a replay; use"
    for name in random.__all__:
        if not inspect.isclass(getattr(random, name)):
            _guard_function(random, name, f"{use} self.random.{name}()")
    for name in {"urandom", "getrandom"} & vars(os).keys():
        _guard_function(
            os, name, f"{use} self.random.randbytes(), or have the client pass a secret in"
        )
    _guard_function(ssl, "RAND_bytes", f"{use} self.random.randbytes()")
    for name in ("uuid1", "uuid4"):
        _guard_function(uuid, name, f"{use} uuid.UUID(int=self.random.getrandbits(128), version=4)")

    def is_seeded(_: random.Random, a: object = None, version: int = 2) -> bool:
        return a is not None

    _guard_method(random.Random, "seed", f"{use} self.random, or give it a seed", is_seeded)


def _guard_io() -> None:
    sys.addaudithook(_hook.hear)
    for name in _READING_FUNCTIONS.split():
        _guard_function(os, name, _IO, _is_of_a_library)
    for name in _IO_FUNCTIONS.split():
        _guard_function(os, name, _IO, kind=_Effect)
    for owner, names in _IO_METHODS.items():
        for name in names.split():
            _guard_method(owner, name, _IO, refuse=refuse_effect)
    for owner in _FILES:
        for name in filter(functools.partial(hasattr, owner), _READING_METHODS.split()):
            _guard_method(owner, name, _IO, _may_be_read)
        for name in _WRITING_METHODS.split():
            _guard_method(owner, name, _IO, _is_memory_or_console, refuse=refuse_effect)


def _guard_environment() -> None:
    """What libraries see of it is up to `_settings.py`."""

    def is_for_a_library(*_: object) -> bool:
        return _owners.is_asked_by_library() or _is_asked_by_python()

    for name in ("__getitem__", "__iter__", "__len__"):
        _guard_method(type(os.environ), name, _ENVIRONMENT, is_for_a_library, "os.environ")


def _is_asked_by_python() -> bool:
    tops = (_owners.module_of(it).partition(".")[0] for it in _owners.callers())
    asker = next((it for it in tops if it not in ("epochwright", "os", "collections")), "")
    return asker in sys.stdlib_module_names


def listen(listener: Callable[[str, tuple[Any, ...]], None]) -> None:
    """From now on, `listener` gets the events of IO that happens outside functions."""
    _listeners.append(listener)


def _on_event(event: str, args: tuple[Any, ...]) -> None:
    for listener in _listeners if not is_running() else [_refuse_event]:
        listener(event, args)


_listeners: list[Callable[[str, tuple[Any, ...]], None]] = []
_hook = _native.AuditHook(_IO_EVENTS, _on_event)


def _refuse_event(event: str, args: tuple[Any, ...]) -> None:
    problem = f"{event.removesuffix('.__new__')}() {_IO}"
    only_reads = event in ("os.listdir", "os.scandir", "mmap.__new__", "sqlite3.connect") or (
        event == "open" and not args[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT)
    )
    if not (only_reads and _is_of_a_library(args[0])):
        (refuse_read if only_reads and event != "sqlite3.connect" else refuse_effect)(problem)


def _is_of_a_library(file: object = None, *_: object) -> bool:
    if isinstance(file, int):
        file = _native.call_apart(os.path.realpath, f"/proc/self/fd/{file}")
    is_path = isinstance(file, str | bytes | os.PathLike)
    return is_path and _owners.is_installed(os.path.abspath(os.fsdecode(file)))  # type: ignore[arg-type]


def _may_be_read(file: object, *_: object) -> bool:
    return _is_memory_or_console(file) or _is_of_a_library(getattr(file, "name", None))


def _is_memory_or_console(file: object, *_: object) -> bool:
    return _descriptor(file) in (None, 1, 2, _descriptor(sys.stdout), _descriptor(sys.stderr))


def _descriptor(file: Any) -> int | None:
    try:
        return int(file.fileno())
    except (AttributeError, OSError, ValueError):
        return None


def _guard_function(
    module: Any, name: str, advice: str, is_safe: _IsSafe = None, kind: type[_Guard] = _Guard
) -> None:
    problem = f"{module.__name__}.{name}() {advice}"
    setattr(module, name, kind(getattr(module, name), problem, is_safe))


def _guard_method(
    owner: type,
    name: str,
    advice: str,
    is_safe: _IsSafe = None,
    title: str = "",
    refuse: Callable[[str], None] = refuse_read,
) -> None:
    original = inspect.getattr_static(owner, name)
    is_class_method = type(original).__name__ == "classmethod_descriptor"

    # `is_running` is bound early, since files are still flushed after the modules are cleared.
    running = is_running

    @functools.wraps(original)
    def guarded(*args: Any, **kwargs: Any) -> Any:
        if running() and not (is_safe and is_safe(*args, **kwargs)):
            refuse(f"{title or f'{owner.__name__}.{name}()'} {advice}")
        return original(*args, **kwargs)

    # A subclass in its place would break `type(x) is datetime`, on which codecs rely.
    _native.set_class_attribute(owner, name, classmethod(guarded) if is_class_method else guarded)
