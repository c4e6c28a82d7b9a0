"""The hash in an application's version: that of its bundle, and of its libraries' releases.

It ignores where the application lies, and on which platform it runs.
"""

import base64
import contextlib
import functools
import hashlib
import importlib.metadata
import os
import re
import sys
import sysconfig
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from types import ModuleType
from zipimport import zipimporter

from . import _native
from ._bundle import Bundle
from ._entity import Entity
from ._owners import NOT_THE_APPLICATIONS, is_installed
from ._settings import Settings

_STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib"))
_releases_by_top = functools.cache(importlib.metadata.packages_distributions)


def fingerprint(
    bundle: Bundle,
    variables: dict[str, str],
    libraries: "Libraries",
    entities: Sequence[type[Entity]],
    machine_code: Iterable[str],
) -> str:
    parts = [f"main {bundle.module}", f"optimize {sys.flags.optimize}"]
    parts += [f"module {name} {_digest(it.code)}" for name, it in bundle.modules.items()]
    # Their folders may differ between nodes, so files of one name are told apart by their order.
    for number, (path, entry) in enumerate(bundle.entries.items()):
        is_inside = Path(path).is_relative_to(bundle.root)
        name = os.path.relpath(path, bundle.root) if is_inside else (number, Path(path).name)
        parts.append(f"file {name!r} {entry.is_folder} {entry.digest}")
    parts += [f"variable {it!r}" for it in variables.items()]
    return hash_of([*parts, *libraries.parts(), *machine_code, *defaults(entities)])


def defaults(entities: Iterable[type[Entity]]) -> Iterator[str]:
    """These differ between the loads of one bundle if they come from the clock, say."""
    for entity in entities:
        for name, field in vars(entity).items():
            if isinstance(field, _native.Field):
                yield f"{entity._name}.{name} = {field.default!r}"


class Libraries:
    """Those that loading has imported or that a function may import, and all that they require."""

    def __init__(self, imported: dict[str, ModuleType], importable: Iterable[str]) -> None:
        self._modules = {
            name: it
            for name, it in imported.items()
            if name.partition(".")[0] not in NOT_THE_APPLICATIONS
            and file_of(it).name
            and file_of(it).parent != _STANDARD_LIBRARY
        }
        self._tops = {name.partition(".")[0] for name in sys.modules} | NOT_THE_APPLICATIONS
        self._releases: dict[str, importlib.metadata.Distribution] = {}
        tops = {name.partition(".")[0] for name in (*self._modules, *importable)}
        tops -= NOT_THE_APPLICATIONS
        names = [name for top in tops for name in _releases_by_top().get(top, ()) if name]
        for name in names:
            with contextlib.suppress(importlib.metadata.PackageNotFoundError):
                release = importlib.metadata.distribution(name)
                if self._releases.setdefault(release.name, release) is release:
                    # One with a condition is for an extra, or for some platforms.
                    required = (it for it in release.requires or () if ";" not in it)
                    names += [re.split(r"[^\w.-]", it)[0] for it in required]

    def has(self, top: str) -> bool:
        if top in self._tops or top.startswith("_sysconfigdata"):
            return True
        return any(it in self._releases for it in _releases_by_top().get(top, ()))

    def parts(self) -> Iterator[str]:
        """Their releases, and each imported file that is not as released."""
        released = set()
        for name, release in self._releases.items():
            yield f"library {name} {release.version}"
            # One that was installed from a folder may change and keep its number.
            if "dir_info" not in (release.read_text("direct_url.json") or ""):
                released.update(re.findall(r",sha256=([\w-]+)", release.read_text("RECORD") or ""))
        for name, module in self._modules.items():
            if (code := _code_of(module)) and _digest(code) not in released:
                yield f"module {name} {_digest(code)}"


def shared_libraries() -> set[str]:
    """The paths of the machine code that this process has loaded."""
    with contextlib.suppress(FileNotFoundError), open("/proc/self/maps", "rb") as maps:
        return {*map(os.fsdecode, re.findall(rb"(?m)^\S+ ..x. \S+ \S+ \S+ +(/.*)", maps.read()))}
    return set()


def own_shared_libraries(paths: Iterable[str], bundle: Bundle, settings: Settings) -> Iterator[str]:
    """Not those of the system, of Python or of a library, which differ between platforms. What is
    compiled while loading lies in a temporary or a hidden folder, and differs between loads."""
    others = [
        f"{sys.prefix}/lib",
        f"{sys.base_prefix}/lib",
        "/tmp",
        os.environ.get("TMPDIR") or "/tmp",
    ]
    for path in map(Path, paths):
        is_other = any(map(path.is_relative_to, others)) and not path.is_relative_to(bundle.root)
        is_other |= "__pycache__" in path.parts or settings.needs_declaring(str(path))
        if path.is_file() and not (
            is_other or is_installed(str(path)) or settings.is_per_node(str(path))
        ):
            yield f"shared library {_digest(path.read_bytes())}"


def _code_of(module: ModuleType) -> bytes:
    file = file_of(module).absolute()
    if isinstance(loader := getattr(module, "__loader__", None), zipimporter):
        return loader.get_data(str(file_of(module)))
    # A library's compiled modules differ between platforms.
    counts = file.suffix == ".py" or not is_installed(str(file))
    return file.read_bytes() if counts and file.is_file() else b""


def _digest(content: bytes) -> str:
    """As in a wheel's `RECORD`."""
    return base64.urlsafe_b64encode(hashlib.sha256(content).digest()).decode().rstrip("=")


def hash_of(parts: list[str]) -> str:
    return hashlib.blake2b("\n".join(sorted(parts)).encode(), digest_size=8).hexdigest()


def file_of(module: ModuleType | None) -> Path:
    return Path(getattr(module, "__file__", None) or "")
