"""The `epochwright` command: loads an application, and runs one of the runtime's subcommands."""

import gc
import hashlib
import io
import logging
import os
import signal
import subprocess
import sys
import traceback
from pathlib import Path
from typing import NoReturn

import msgspec

from . import _check_limit, _module_state, _native, _output
from ._application import application, log
from ._bundle import Bundle
from ._declaration import declare
from ._load import LoadAgain, entity_types, load

#: So that the order of a set, and local time, are the same on every worker.
WORKER_ENVIRONMENT = {"PYTHONHASHSEED": "0", "TZ": "UTC0"}
#: Names a copy of the application's `Bundle`. `up` gives it to its nodes.
_SOURCES_OPTION = "--sources="
#: A process's ID, and the descriptor of such a copy. Both outlast the process's own restart,
#: and its helpers inherit them.
_SOURCES_VARIABLE = "EPOCHWRIGHT_OWN_SOURCES"
_NEED_AN_APPLICATION = {
    "up",
    "upgrade",
    "export",
    "import",
    "feed",
    "restore",
    "worker",
    "gateway",
    "runner",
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
    _prepare_streams(is_worker="worker" in words)
    if file:
        words.remove(file)
        again.append(str(Path(file).parent.resolve() / Path(file).name))
        given = [word for word in words if word.startswith(_SOURCES_OPTION)]
        words = [word for word in words if word not in given]
        bundle = _find_bundle(again[-1], given[0] if given else "")
        environment = dict(os.environ)
        app, version = _load(bundle, environment)
        encoded = msgspec.json.encode(bundle)
        copy = (f"{hashlib.blake2b(encoded, digest_size=8).hexdigest()}.json", encoded)
        if "worker" in words:
            os.environ.update(_keep_for_restart(encoded))
            _output.divert_logging()
        if "worker" in words or words[:1] in (["up"], ["upgrade"]):
            _module_state.keep_as_loaded()
            if obstacle := _module_state.obstacle():
                # A normal exit would wait for the application's threads.
                print(f"error: {obstacle}", file=sys.stderr, flush=True)
                os._exit(1)
        if words[:1] in (["up"], ["upgrade"]):
            _check_in_another_process(version, [sys.executable, *again, *given], environment)
    elif words and words[0] in _NEED_AN_APPLICATION and not {"-h", "--help"} & {*words}:
        sys.exit(f"error: name the application's file first: epochwright {words[0]} app.py")
    else:
        app = application([], "none")

    _prepare_process()
    # A feeder must judge arguments exactly as a gateway does.
    if words[:1] in (["gateway"], ["feed"]):
        functions = (it for entity in entity_types() for it in declare(entity).values())
        if limited := [*filter(_check_limit.runs_own_code, functions)]:
            _module_state.keep_as_loaded()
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
    wanted = dict(WORKER_ENVIRONMENT)
    if {"backup", "restore"} & {*sys.argv[1:3]}:
        # They run no function, and `--until` is a time on the operator's clock.
        del wanted["TZ"]
    if not wanted.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | wanted)


def _find_bundle(main: str, given: str) -> Bundle:
    """The one that the process has kept, or was given with this option, or else an empty one."""
    process, _, descriptor = os.environ.get(_SOURCES_VARIABLE, "").partition(":")
    if process == str(os.getpid()) or "--helper" in sys.argv and process == str(os.getppid()):
        # A worker's helpers share the descriptor, and with it the position in the file.
        with open(int(descriptor), "rb") as kept:
            encoded = os.pread(kept.fileno(), os.fstat(kept.fileno()).st_size, 0)
        return msgspec.json.decode(encoded, type=Bundle)
    if given:
        try:
            copy = Path(given.removeprefix(_SOURCES_OPTION)).read_bytes()
            if (bundle := msgspec.json.decode(copy, type=Bundle)).main == main:
                return bundle
        except (OSError, msgspec.DecodeError) as error:
            # The version is worked out from what is loaded, so other code cannot pass for it.
            print(f"warning: loading {main} itself, instead of its copy: {error}", file=sys.stderr)
    if not os.path.isfile(main):
        sys.exit(f"error: there is no file {main}")
    return Bundle(main)


def _keep_for_restart(encoded: bytes) -> dict[str, str]:
    """A worker restarts by executing its command line again, when the files may have changed."""
    os.set_inheritable(descriptor := _native.memory_file(encoded), True)
    return {_SOURCES_VARIABLE: f"{os.getpid()}:{descriptor}"}


def _load(bundle: Bundle, environment: dict[str, str]) -> tuple[_native.Application, str]:
    try:
        return load(bundle)
    except LoadAgain as request:
        again = msgspec.json.encode(request.bundle)
        os.chdir(bundle.folder)
        os.execve(sys.executable, sys.orig_argv, environment | _keep_for_restart(again))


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


class _NodeLog(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        _native.warn(self.format(record))


def _prepare_streams(is_worker: bool) -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    if is_worker:
        _output.divert_streams()


def _prepare_process() -> None:
    log.addHandler(_NodeLog())
    log.propagate = False
    # Python's own handler would wait for the main thread, which never returns to the interpreter.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    # A full collection would otherwise walk every imported module in the middle of an epoch.
    gc.freeze()
