"""The `epochwright` command: loads an application, and runs one of the runtime's subcommands."""

import gc
import hashlib
import importlib
import io
import logging
import os
import signal
import subprocess
import sys
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import msgspec

from . import _ambient, _arithmetic, _check_limit, _native, _output
from ._application import application, is_entity_type, log
from ._declaration import declare
from ._entity import Entity
from ._environment import Environment
from ._fingerprint import fingerprints
from ._influence import Influence
from ._sources import Sources

#: So that the order of a set, and local time, are the same on every worker.
WORKER_ENVIRONMENT = {"PYTHONHASHSEED": "0", "TZ": "UTC0"}
#: Names a copy of the application's `Sources`. `up` gives it to its nodes.
_SOURCES_OPTION = "--sources="
#: A worker's process ID, and the descriptor of such a copy. Both outlast the worker's own restart.
_SOURCES_VARIABLE = "EPOCHWRIGHT_OWN_SOURCES"
#: Set for a process that loads the application a second time.
_RELOADED_VARIABLE = "EPOCHWRIGHT_RELOADED"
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
    copy = None
    if file:
        words.remove(file)
        again.append(os.path.abspath(file))
        given = [word for word in words if word.startswith(_SOURCES_OPTION)]
        words = [word for word in words if word not in given]
        sources = _find_sources(again[-1], given[0] if given else "")
        is_first_load = not os.environ.pop(_RELOADED_VARIABLE, "") and not sources.is_complete
        environment, folder = dict(os.environ), os.open(".", os.O_PATH)
        with sources.where_it_first_loaded():
            app, version, may_have_filled_a_cache = _load(sources)
        if is_first_load and may_have_filled_a_cache:
            os.chdir(folder)
            os.execve(sys.executable, sys.orig_argv, environment | {_RELOADED_VARIABLE: "1"})
        os.close(folder)
        encoded = msgspec.json.encode(sources)
        copy = (f"{hashlib.blake2b(encoded, digest_size=8).hexdigest()}.json", encoded)
        if "worker" in words:
            _keep_for_restart(encoded)
        if words[:1] in (["up"], ["upgrade"]):
            _check_in_another_process(version, [sys.executable, *again, *given], environment)
    elif words and words[0] in _NEED_AN_APPLICATION and not {"-h", "--help"} & {*words}:
        sys.exit(f"error: name the application's file first: epochwright {words[0]} app.py")
    else:
        app = application([], "none")

    _prepare_process()
    if "worker" in words:
        _output.divert()
    if words[:1] == ["gateway"]:
        entities = filter(is_entity_type, _subclasses(Entity))
        functions = (it for entity in entities for it in declare(entity).values())
        if limited := [*filter(_check_limit.runs_own_code, functions)]:
            _check_limit.limit(limited)

    succeeded = False
    try:
        succeeded = _native.main(app, ["epochwright", *words], sys.executable, again, copy)
        sys.stdout.flush()
    except BaseException:
        traceback.print_exc()
    finally:
        # The runtime's threads may still be in the interpreter, so it must not be finalized.
        os._exit(0 if succeeded else 1)


def _fix_environment() -> None:
    """Executes itself again, since the interpreter reads these variables only when it starts."""
    is_seed_ignored = sys.flags.hash_randomization and os.environ.get("PYTHONHASHSEED") == "0"
    if sys.flags.ignore_environment or is_seed_ignored:
        sys.exit("error: run python without -E, -I and -R, so that PYTHONHASHSEED can take effect")
    if not WORKER_ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | WORKER_ENVIRONMENT)


def _find_sources(main: str, given: str) -> Sources:
    """Those that the process was given with this option, or else none yet."""
    process, _, descriptor = os.environ.get(_SOURCES_VARIABLE, "").partition(":")
    if process == str(os.getpid()):
        with open(int(descriptor), "rb") as kept:
            kept.seek(0)
            return msgspec.json.decode(kept.read(), type=Sources)
    if given:
        try:
            copy = Path(given.removeprefix(_SOURCES_OPTION)).read_bytes()
            if (sources := msgspec.json.decode(copy, type=Sources)).main == main:
                return sources
        except (OSError, msgspec.DecodeError) as error:
            # The version is worked out from what is loaded, so other code cannot pass for it.
            print(f"warning: loading {main} itself, instead of its copy: {error}", file=sys.stderr)
    if not os.path.isfile(main):
        sys.exit(f"error: there is no file {main}")
    return Sources(main)


def _keep_for_restart(encoded: bytes) -> None:
    """A worker restarts by executing its command line again, when the files may have changed."""
    descriptor = os.memfd_create("sources", flags=0)
    with open(descriptor, "wb", closefd=False) as kept:
        kept.write(encoded)
    os.environ[_SOURCES_VARIABLE] = f"{os.getpid()}:{descriptor}"


def _load(sources: Sources) -> tuple[_native.Application, str, bool]:
    """Imports the file as a module, with its folder first on the path, as `python FILE` has it.

    Also returns its version, and whether loading may have filled a cache that is missing from that.
    """
    file = Path(sources.main)
    sys.path.insert(0, str(file.parent))
    sources.install()
    _ambient.guard()
    before = set(sys.modules)
    environment = Environment(sources.environment, sources.modules)
    with sources.keeping_files() as data, environment.watching():
        module = importlib.import_module(file.stem)
        if getattr(module, "__file__", None) != sources.main:
            sys.exit(f"error: Python already has a module named `{file.stem}`; rename {file.name}")
        entities = [entity for entity in _subclasses(Entity) if is_entity_type(entity)]
        if not entities:
            sys.exit(f"error: {file} neither defines nor imports a subclass of epochwright.Entity")

        sources.complete(entities)
    influence = Influence(sources, entities)
    matters = influence.reaches_functions
    _ambient.own_modules.update(sources.modules)
    variables, setters = environment.finish(matters, *influence.words())
    read = [*variables, *data.finish(sources.packages, matters, setters)]
    read += [f"decimal {it}" for it in _arithmetic.changes().items()]
    imported = [module for name, module in sys.modules.copy().items() if name not in before]
    release = getattr(module, "__version__", "0")
    version, early_version = (
        f"{release}+{sys.implementation.cache_tag}.{code}"
        for code in fingerprints(sources, read, imported, entities)
    )
    same_types_as = [early_version, getattr(module, "__same_types_as__", "")]
    dropped = getattr(module, "__dropped__", ())
    app = application(entities, version, dropped, same_types_as)
    return app, version, data.may_have_filled_a_cache(matters)


def _check_in_another_process(
    version: str, command: list[str], environment: dict[str, str]
) -> None:
    """Workers would refuse each other too, but could not say why."""
    other = subprocess.run(
        [*command, "version"], capture_output=True, stdin=subprocess.DEVNULL, env=environment
    )
    if other.returncode == 0 and version.encode() not in other.stdout:
        sys.exit(
            "error: a field's default differs from one process to the next, as `datetime.now()` or "
            "`uuid4()` would. Give it a fixed default such as None, and set it in a function. "
            "Or else a file that the application reads while it loads has just changed"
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
