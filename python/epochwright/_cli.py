"""The `epochwright` command: loads an application, and runs one of the runtime's subcommands."""

import gc
import importlib
import io
import logging
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

from . import _ambient, _native, _output
from ._application import application, is_entity_type, log
from ._entity import Entity
from ._fingerprint import fingerprint

#: So that the order of a set, and local time, are the same on every worker.
WORKER_ENVIRONMENT = {"PYTHONHASHSEED": "0", "TZ": "UTC0"}
_NEED_AN_APPLICATION = {
    "up",
    "upgrade",
    "export",
    "restore",
    "worker",
    "gateway",
    "openapi",
    "version",
}


def main() -> NoReturn:
    _fix_environment()
    words = sys.argv[1:]
    # `up app.py` is for people. `app.py up` lets a cluster add any subcommand to one prefix.
    file = next((word for word in words[:2] if word.endswith(".py")), None)
    again = ["-P", "-m", "epochwright"]
    if file:
        words.remove(file)
        again.append(os.path.abspath(file))
        app, version = _load(Path(again[-1]))
        if words[:1] in (["up"], ["upgrade"]):
            _check_in_another_process(version, [sys.executable, *again])
    elif words and words[0] in _NEED_AN_APPLICATION and not {"-h", "--help"} & {*words}:
        sys.exit(f"error: name the application's file first: epochwright {words[0]} app.py")
    else:
        app = application([], "none")

    _prepare_process()
    if "worker" in words:
        _output.divert()
    succeeded = _native.main(app, ["epochwright", *words], sys.executable, again)
    sys.stdout.flush()
    # The runtime's threads may still be inside the interpreter, so it must not be finalized.
    os._exit(0 if succeeded else 1)


def _fix_environment() -> None:
    """Executes itself again, since the interpreter reads these variables only when it starts."""
    is_seed_ignored = sys.flags.hash_randomization and os.environ.get("PYTHONHASHSEED") == "0"
    if sys.flags.ignore_environment or is_seed_ignored:
        sys.exit("error: run python without -E, -I and -R, so that PYTHONHASHSEED can take effect")
    if not WORKER_ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | WORKER_ENVIRONMENT)


def _load(file: Path) -> tuple[_native.Application, str]:
    """Imports the file as a module, with its folder first on the path, as `python FILE` has it."""
    if not file.is_file():
        sys.exit(f"error: there is no file {file}")
    sys.path.insert(0, str(file.parent))
    _ambient.guard()
    before = set(sys.modules)
    module = importlib.import_module(file.stem)
    if not file.samefile(getattr(module, "__file__", None) or os.devnull):
        sys.exit(f"error: Python already has a module named `{file.stem}`; rename {file.name}")
    entities = [entity for entity in _subclasses(Entity) if is_entity_type(entity)]
    if not entities:
        sys.exit(f"error: {file} neither defines nor imports a subclass of epochwright.Entity")

    imported = [module for name, module in sys.modules.items() if name not in before]
    release = getattr(module, "__version__", "0")
    code = fingerprint(file.parent, imported, entities)
    version = f"{release}+{sys.implementation.cache_tag}.{code}"
    return application(entities, version, getattr(module, "__dropped__", ())), version


def _check_in_another_process(version: str, command: list[str]) -> None:
    """Workers would refuse each other too, but could not say why."""
    other = subprocess.run([*command, "version"], capture_output=True, stdin=subprocess.DEVNULL)
    if other.returncode == 0 and version.encode() not in other.stdout:
        sys.exit(
            "error: a field's default differs from one process to the next, as `datetime.now()` or "
            "`uuid4()` would. Give it a fixed default such as None, and set it in a function"
        )


def _subclasses(base: type[Entity]) -> Iterator[type[Entity]]:
    for entity in base.__subclasses__():
        yield entity
        yield from _subclasses(entity)


class _NodeLog(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        _native.warn(self.format(record))


def _prepare_process() -> None:
    log.addHandler(_NodeLog())
    log.propagate = False
    # Python's own handler would wait for the main thread, which never returns to the interpreter.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    # A full collection would otherwise walk every imported module in the middle of an epoch.
    gc.freeze()
