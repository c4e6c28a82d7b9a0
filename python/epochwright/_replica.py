"""Repeats what a test kit does in two other processes, and compares them.

A second run in the same process cannot show what is stable within a process, such as an address.
The test's own process is not one of the two, since it has another hash seed than a worker, and may
have mocks. Both are started once, as a worker is, and serve every kit. Each reads a list of
commands at a time, and answers with the digest of the kit's state and replies. One of them
refuses changes to global state, as a worker does.
"""

import atexit
import contextlib
import functools
import itertools
import os
import pickle
import subprocess
import sys
import threading
import warnings
import weakref
from typing import Any

from . import _ambient, _module_state, _native
from ._application import application
from ._cli import WORKER_ENVIRONMENT
from ._entity import Entity

#: The name of a method of `MemoryCluster`, and its arguments.
Command = tuple[str, tuple[Any, ...]]
#: A digest, or why the entity types could not be loaded, or why their calls failed.
Answer = int | ImportError | AssertionError

_lock = threading.Lock()
_kit_ids = itertools.count()
#: Kits that the replicas can forget.
_closed: list[int] = []


class Replicas:
    """One kit's copies."""

    def __init__(self, entities: list[type[Entity]], actions: list[Any], workers: int) -> None:
        self._id = next(_kit_ids)
        self._commands: list[Command] = []
        self._is_working = True
        weakref.finalize(self, _closed.append, self._id)
        try:
            if any(entity.__module__ == "__main__" for entity in entities):
                raise pickle.PicklingError("importing `__main__` would run it again")
            self.record("open", sys.path, pickle.dumps((entities, actions)), workers)
        except (pickle.PicklingError, AttributeError) as error:
            self._give_up(error)

    def record(self, method: str, *args: Any) -> None:
        if self._is_working:
            self._commands.append((method, args))

    def compare(self, what: str) -> None:
        """Runs the commands so far, and fails the test unless both get the same from them."""
        __tracebackhide__ = True
        if not self._is_working:
            return
        commands, self._commands = self._commands, []
        with _lock:
            closed = [_closed.pop() for _ in range(len(_closed))]
            try:
                first, second = _ask(pickle.dumps((closed, self._id, commands)))
            except (OSError, EOFError):
                first = second = AssertionError(f"one of them died while it ran {what}")
        for answer in (first, second):
            if isinstance(answer, ImportError):
                return self._give_up(answer)
            if isinstance(answer, AssertionError):
                self._is_working = False
                raise AssertionError(f"in the kit's other processes, {answer}")
        if first != second:
            raise AssertionError(
                f"{what} is not deterministic: its runs in two processes differed. Look in it, and "
                "in what it calls, for a change to global state, id(), hash(), the repr of an "
                "object, or a set that holds None, a NaN or objects that compare by identity."
            )

    def _give_up(self, reason: object) -> None:
        self._is_working = False
        warnings.warn(
            f"the kit cannot compare runs in other processes ({reason}); define the entity types "
            "at the top of an importable module, or pass `compare_processes=False`",
            stacklevel=2,
        )


def _ask(request: bytes) -> list[Answer]:
    processes = _processes(os.getpid())
    try:
        for process in processes:
            process.stdin.write(request)
            process.stdin.flush()
        return [pickle.load(process.stdout) for process in processes]
    except BaseException:
        # An answer may still be on its way, and would be taken for that of the next request.
        _processes.cache_clear()
        _stop(os.getpid(), processes)
        raise


@functools.cache
def _processes(parent: int) -> list[Any]:
    command = [sys.executable, "-P", "-c", f"import {__name__}; {__name__}.serve()"]
    pipe, environment = subprocess.PIPE, os.environ | WORKER_ENVIRONMENT
    processes = [
        subprocess.Popen(
            [*command, role], stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, env=environment
        )
        for role in ("worker", "plain")
    ]
    atexit.register(_stop, parent, processes)
    return processes


def _stop(parent: int, processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes if parent == os.getpid() else ():
        with contextlib.suppress(OSError), process:
            process.kill()


def serve() -> None:
    # What the application prints must not end up among the answers.
    answers = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    _ambient.guard()
    clusters: dict[int, _native.MemoryCluster] = {}
    while sys.stdin.buffer.peek(1):  # type: ignore[union-attr]
        closed, kit, commands = pickle.load(sys.stdin.buffer)
        for other in closed:
            clusters.pop(other, None)
        answer: Answer
        try:
            for method, args in commands:
                if method == "open":
                    sys.path[:], pickled, workers = args
                    entities, actions = pickle.loads(pickled)
                    app = application(entities, "test", actions=actions)
                    if sys.argv[1] == "worker":
                        _module_state.keep_as_loaded()
                    clusters[kit] = _native.MemoryCluster(app, workers)
                else:
                    getattr(clusters[kit], method)(*args)
            answer = clusters[kit].digest()
        except Exception as error:
            answer = AssertionError(str(error)) if kit in clusters else ImportError(repr(error))
        if problem := _module_state.keeper().last_problem:
            answer, _module_state.keeper().last_problem = AssertionError(problem), None
        pickle.dump(answer, answers)
        answers.flush()
