"""Tells the application's code and files from those of Python and of installed libraries."""

import functools
import os
import sys
import sysconfig
import zoneinfo
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePath
from types import FrameType
from typing import Any, TypeVar

from ._native import call_apart
from ._reference import is_call_between_entities

T = TypeVar("T")

NOT_THE_APPLICATIONS = frozenset({*sys.stdlib_module_names, "epochwright"})

_STANDARD_LIBRARY = sysconfig.get_path("stdlib")
#: Where libraries find data that was not installed with them, such as the time zones.
_SHARED_DATA = (
    *zoneinfo.TZPATH,
    *"/lib /usr/lib /usr/lib64 /usr/share /usr/local/share".split(),
    *"/etc/localtime /etc/timezone /etc/os-release /etc/ssl /etc/pki".split(),
    f"{sys.prefix}/share",
)
#: These look at the machine for their own ends, whoever calls them. A library's top level runs
#: under the first, so that is not the application's reading either.
MACHINERY = frozenset(
    """
    importlib._bootstrap importlib._bootstrap_external importlib.metadata importlib_metadata
    pkg_resources zipimport inspect linecache sysconfig mimetypes platform ctypes.util
    """.split()
)
#: An HTTP client looks for proxies with the second.
_MACHINES_FUNCTIONS = ("on_the_machine", "getproxies_environment")

_own_packages: set[str] = set()
_own_folders: set[PurePath] = set()


def claim(packages: Iterable[str] = (), folders: Iterable[str] = ()) -> None:
    """Makes these top-level packages and folders the application's, even among libraries."""
    _own_packages.update(packages)
    _own_folders.update(map(PurePath, folders))
    is_installed.cache_clear()


def packages_of(entities: Iterable[type]) -> set[str]:
    """The top-level packages that define these types and their bases."""
    tops = {base.__module__.partition(".")[0] for it in entities for base in it.__mro__}
    return tops - NOT_THE_APPLICATIONS


@functools.lru_cache(1 << 14)
def is_installed(path: str) -> bool:
    """Whether this absolute path is a part of Python or of a library."""
    return call_apart(_is_installed, PurePath(path))


def _is_installed(path: PurePath) -> bool:
    for child, folder in zip((path, *path.parents), path.parents, strict=False):
        is_site = folder.name in ("site-packages", "dist-packages")
        if child in _own_folders or (folder in _own_folders and not is_site):
            return False
        if is_site or str(folder) == _STANDARD_LIBRARY or _has_releases(str(folder)):
            return child.name.partition(".")[0] not in _own_packages
    return any(map(path.is_relative_to, _SHARED_DATA))


@functools.lru_cache(1 << 10)
def _has_releases(folder: str) -> bool:
    """As after `pip install --target`."""
    try:
        return any(name.endswith(".dist-info") for name in on_the_machine(os.listdir, folder))
    except (OSError, ValueError):
        return False


def is_own(frame: FrameType) -> bool:
    file = frame.f_globals.get("__file__") or frame.f_code.co_filename
    return is_own_module(module_of(frame), file)


def has_own_code(function: object) -> bool:
    scope = getattr(function, "__globals__", {})
    return is_own_module(scope.get("__name__"), scope.get("__file__"))


def is_own_module(name: object, file: object) -> bool:
    if (top := str(name).partition(".")[0]) in _own_packages:
        return True
    is_pythons = top in NOT_THE_APPLICATIONS or top == "__main__"
    return not is_pythons and isinstance(file, str) and not is_installed(os.path.abspath(file))


def module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def callers() -> Iterator[FrameType]:
    """This thread's frames, from the innermost."""
    frame: FrameType | None = sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def is_loading_own_code(is_first_load: bool) -> bool:
    """Whether this runs for the top level of one of the application's modules.

    During the first load, so does all that is not done for a library's, on any thread.
    """
    for frame in callers():
        if frame.f_code is for_the_application.__code__:
            return True
        if module_of(frame) in MACHINERY or frame.f_code.co_name in _MACHINES_FUNCTIONS:
            return False
        if (is_first_load or frame.f_code.co_name == "<module>") and is_own(frame):
            return True
    return is_first_load


def is_asked_by_library() -> bool:
    """Whether the innermost code, apart from Python's and the runtime's, is a library's."""
    for frame in callers():
        if is_call_between_entities(frame):
            break
        if module_of(frame).partition(".")[0] not in NOT_THE_APPLICATIONS:
            return not is_own(frame)
    return False


def for_the_application(function: Callable[..., T], *args: Any) -> T:
    """Calls a function that must see the bundle, although machinery has asked for it."""
    return function(*args)


def on_the_machine(function: Callable[..., T], *args: Any) -> T:
    """Calls a function that must see the real files and variables, and not the bundle's."""
    return function(*args)
