"""The files that an application sees while it loads: those of its bundle, and per-node ones.

`open`, `stat` and the listing of folders are answered from the bundle. A file that is read in
another way, as by SQLite, only shows in an audit event. It is then hashed from the disk, so that
other data cannot pass for the bundle's. Loading may not change what it has asked about, or the next
load would have another version.
"""

import builtins
import contextlib
import errno
import glob
import hashlib
import io
import os
import shlex
import stat
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import PurePath
from typing import Any

from . import _ambient, _native
from ._bundle import Bundle, Entry
from ._owners import is_asked_by_library, is_installed, is_loading_own_code, on_the_machine
from ._settings import Settings

MAX_COPIED_BYTES = 16 << 20
#: A folder with one of these is a cluster's, a virtual environment or a cache. Listings omit it.
_MARKERS = ("up.lock", "shape.json", "pyvenv.cfg", "conda-meta", "CACHEDIR.TAG")
#: For each audit event that changes files, how many paths it begins with. Descriptors of the
#: folders that those are relative to come last.
_CHANGES = {"os.mkdir": 1, "os.remove": 1, "os.rmdir": 1, "os.rename": 2}


class Files:
    def __init__(self, bundle: Bundle, settings: Settings) -> None:
        self._bundle, self._settings, self._entries = bundle, settings, bundle.entries
        self._absent: set[str] = set()
        self._listed: set[str] = set()
        #: What it wrote without asking about it first, such as a temporary file.
        self._outputs: set[str] = set()
        self._temporary_folders: tuple[str, ...] = ()

    def install(self) -> None:
        # From Python 3.13, `Path.glob` has references of its own.
        globber = getattr(glob, "_StringGlobber", None)
        for home, name, answer in (
            (os, "stat", self._stat),
            (os, "lstat", self._stat),
            (os, "access", self._access),
            (os, "listdir", self._listdir),
            (os, "scandir", self._scandir),
            (os.path, "realpath", self._realpath),
            (io, "open", self._open),
            (io, "open_code", self._open_code),
        ):
            original = getattr(home, name)
            stand_in = _FromBundle(original, self._path_in_bundle, answer)
            for owner in (home, builtins, globber):
                if getattr(owner, name, None) == original:
                    setattr(owner, name, stand_in)
        _ambient.listen(self._hear)

    def _path_in_bundle(self, file: Any) -> str | None:
        """The absolute path, if it is for the bundle to answer about this file."""
        if _native.is_running() or not isinstance(file, str | bytes | os.PathLike):
            return None
        if not os.fspath(file) or not is_loading_own_code(self._settings.is_first_load):
            return None
        path = os.path.abspath(os.fsdecode(file))
        is_output = path in self._outputs or f"{path}/".startswith(self._temporary_folders)
        return None if is_output or is_installed(path) or self._settings.is_per_node(path) else path

    def _leads_to_it(self, path: str) -> bool:
        """The number and the names of these folders differ between machines."""
        ends = (os.path.dirname(self._bundle.main), self._bundle.folder)
        return any(PurePath(it).is_relative_to(path) for it in ends)

    def _find(self, path: str) -> Entry:
        if self._leads_to_it(path):
            return Entry(is_folder=True)
        entry = self._entries.get(path)
        if not (entry and (entry.is_folder or entry.digest)) and path not in self._absent:
            self._must_be_first_load(path)
            if not self._bundle.is_sealed and (entry := on_the_machine(_read, path)):
                self._take_in(path, entry)
        if entry is None:
            self._absent.add(path)
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
        return entry

    def _take_in(self, path: str, entry: Entry) -> None:
        self._entries[path] = entry
        if not entry.is_folder and self._settings.needs_declaring(path):
            self._settings.problems[self._settings.undeclared(path)] = None

    def _must_be_first_load(self, path: str) -> None:
        if not self._settings.is_first_load:
            _ambient.refuse_read(
                f"{path} is not in the application's bundle; import the module that reads it at "
                "the top of the application"
            )

    def _check_disk(self, path: str) -> None:
        """For a file that is about to be read from the disk."""
        kept, found = self._entries.get(path), on_the_machine(_read, path)
        if (kept and kept.digest) != (found and found.digest) and not (found and found.is_folder):
            self._must_be_first_load(path)
            self._take_in(path, found or Entry())

    def _stat(self, original: Any, path: str, file: Any, **options: Any) -> os.stat_result:
        if f"{path}/" in self._outputs:
            return original(file, **options)  # type: ignore[no-any-return]
        entry = self._find(path)
        mode = stat.S_IFDIR | 0o700 if entry.is_folder else stat.S_IFREG | 0o600
        number = int.from_bytes(hashlib.blake2b(os.fsencode(path), digest_size=7).digest())
        return os.stat_result((mode, number, 0, 1, os.getuid(), os.getgid(), entry.size, *[0] * 9))

    def _access(self, _: Any, path: str, file: Any, mode: int, **options: Any) -> bool:
        return os.path.isdir(path) if mode & os.X_OK else os.path.exists(path)

    def _realpath(self, original: Any, path: str, file: Any, strict: bool = False) -> Any:
        if strict:
            os.stat(path)
        real = self._bundle.real_paths.setdefault(path, on_the_machine(original, path))
        return os.fsencode(real) if isinstance(file, bytes) else real

    def _listdir(self, original: Any, path: str, file: Any) -> list[Any]:
        if path not in self._listed:
            self._must_be_first_load(path)
            if not stat.S_ISDIR(os.stat(path).st_mode):
                raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), path)
            self._listed.add(path)
            found = {} if self._bundle.is_sealed else on_the_machine(_list, path)
            for child in sorted(found.keys() - self._entries.keys() - self._outputs - self._absent):
                if not self._settings.is_per_node(child):
                    self._take_in(child, found[child])
        names = sorted(name for at, name in map(os.path.split, self._entries) if at == path)
        return [*map(os.fsencode, names)] if isinstance(file, bytes) else names

    def _scandir(self, original: Any, path: str, file: Any) -> "_Listing":
        names = self._listdir(original, path, file)
        entries = (self._entries[os.path.join(path, os.fsdecode(it))] for it in names)
        return _Listing([_Listed(file, *it) for it in zip(names, entries, strict=True)])

    def _open(
        self, original: Any, path: str, file: Any, mode: str = "r", *args: Any, **options: Any
    ) -> Any:
        if {*mode} <= {*"rbt"} and options.get("opener") is None:
            if (content := self._find(path).content) is not None:
                options["opener"] = lambda *_: _native.memory_file(content)
                # Its audit event is no read of the disk.
                return on_the_machine(lambda: original(file, mode, *args, **options))
        return original(file, mode, *args, **options)

    def _open_code(self, _: Any, path: str, file: Any) -> Any:
        return open(file, "rb")

    def _hear(self, event: str, args: tuple[Any, ...]) -> None:
        if event == "open" and (path := self._path_in_bundle(args[0])):
            self._hear_open(path, args[2])
        elif event == "sqlite3.connect" and args[0] != ":memory:":
            name, flags = os.fsdecode(args[0]), os.O_RDWR
            if (url := urllib.parse.urlparse(name)).scheme == "file":
                name = (
                    "" if "memory" in url.query + url.path[:8] else urllib.parse.unquote(url.path)
                )
                flags = os.O_RDONLY if "mode=ro" in url.query else flags
            if path := self._path_in_bundle(name):
                self._hear_open(path, flags)
        elif event in _CHANGES and args[-1] == -1:
            for path in filter(None, map(self._path_in_bundle, args[: _CHANGES[event]])):
                self._hear_change(path, event == "os.mkdir")
        elif event == "tempfile.mkdtemp" and (path := self._path_in_bundle(args[0])):
            self._temporary_folders += (f"{path}/",)
        elif event in ("subprocess.Popen", "os.system"):
            self._hear_program(args[0] if event == "os.system" else args[1])

    def _hear_open(self, path: str, flags: int) -> None:
        if flags & os.O_RDWR and not flags & (os.O_TRUNC | os.O_EXCL):
            self._refuse(f"it opens {path} for writing as well as reading", path)
        elif not flags & (os.O_RDWR | os.O_WRONLY):
            self._check_disk(path)
        elif not on_the_machine(os.path.isdir, path):
            self._hear_change(path, False)

    def _hear_change(self, path: str, makes_folder: bool) -> None:
        was_asked = path in self._entries or path in self._absent
        if makes_folder and path in self._absent:
            # The next load will find it.
            self._entries[path] = Entry(is_folder=True)
        elif was_asked or os.path.dirname(path) in self._listed:
            if not (makes_folder and on_the_machine(os.path.isdir, path)):
                self._refuse(
                    f"it looks at {path} and then changes it, and so its own version", path
                )
        # Only the existence of such a folder is its own doing, and not the names in it.
        self._outputs.add(f"{path}/" if makes_folder else path)

    def _hear_program(self, command: Any) -> None:
        if is_loading_own_code(self._settings.is_first_load) and not is_asked_by_library():
            words = [
                *map(os.fsdecode, command if isinstance(command, list) else ["", "-c", command])
            ]
            name = os.path.basename((shlex.split(words[2]) if words[1:2] == ["-c"] else words)[0])
            if name not in self._bundle.per_node:
                self._refuse(f"it runs the program {name}, which can read any file", name)

    def _refuse(self, what: str, name: str) -> None:
        self._must_be_first_load(name)
        self._settings.problems[self._settings.not_per_node(what, name)] = None


def _read(path: str) -> Entry | None:
    if not os.path.exists(path):
        return None
    if os.path.isdir(path):
        return Entry(is_folder=True)
    if not os.path.isfile(path) or not os.access(path, os.R_OK):
        return Entry(digest="unreadable")
    with open(path, "rb") as file:
        content = file.read() if os.path.getsize(path) <= MAX_COPIED_BYTES else None
        digest = hashlib.file_digest(file if content is None else io.BytesIO(content), "blake2b")
        return Entry(size=file.tell(), digest=digest.hexdigest(), content=content)


def _list(folder: str) -> dict[str, Entry]:
    paths = (os.path.join(folder, it) for it in os.listdir(folder))
    return {it: Entry(os.path.isdir(it)) for it in paths if not is_foreign_folder(it)}


def is_foreign_folder(path: str) -> bool:
    """Whether it only happens to lie among the application's files."""
    is_hidden = os.path.basename(path).startswith(".") and os.path.isdir(path)
    return is_hidden or any(os.path.exists(os.path.join(path, it)) for it in _MARKERS)


class _FromBundle(_ambient.StandIn):
    """For a function whose first argument is a path."""

    def __init__(
        self, original: Any, find_path: Callable[[Any], str | None], answer: Callable[..., Any]
    ) -> None:
        super().__init__(original)
        self._find_path, self._answer = find_path, answer

    def __call__(self, *args: Any, **options: Any) -> Any:
        if not args:
            args = (options.pop("file" if "file" in options else "path", "."),)
        if options.get("dir_fd") is None and (path := self._find_path(args[0])):
            return self._answer(self._original, path, *args, **options)
        return self._original(*args, **options)


class _Listed:
    """Stands in for `os.DirEntry`. A bundle has no links."""

    def __init__(self, folder: Any, name: Any, entry: Entry) -> None:
        self.name, self.path, self._entry = name, os.path.join(folder, name), entry

    def __fspath__(self) -> Any:
        return self.path

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return self._entry.is_folder

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return not self._entry.is_folder

    def is_symlink(self) -> bool:
        return False

    is_junction = is_symlink

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat(self.path)


class _Listing(contextlib.AbstractContextManager[Any], Iterator[_Listed]):
    def __init__(self, entries: list[_Listed]) -> None:
        self._entries = iter(entries)

    def __next__(self) -> _Listed:
        return next(self._entries)

    def close(self, *_: object) -> None:
        self._entries = iter(())

    __exit__ = close
