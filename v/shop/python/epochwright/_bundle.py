"""The bundle: all that an application can read. Its version is the hash of that.

A bundle has the application's modules (`_sources.py`), the files that it asks about while it loads
(`_files.py`) and its settings (`_settings.py`). It starts empty. Each question is answered from the
bundle, which first takes in what it lacks from the machine. Once the application has loaded, the
bundle is sealed, and takes in nothing more. So nothing has to guess what a function depends on.

A sealed bundle is also the copy that `up` gives to its nodes, and that a worker keeps for its own
restart. Loading it gives the same answers, whatever has happened to the files since.
"""

import contextlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec


class Source(msgspec.Struct):
    path: str
    code: bytes


class Entry(msgspec.Struct, omit_defaults=True):
    """A file or a folder. A file that was only listed has no digest."""

    is_folder: bool = False
    size: int = 0
    digest: str = ""
    #: A large file stays on the disk, and is hashed again when it is opened.
    content: bytes | None = None


class Bundle(msgspec.Struct):
    #: The path of the file that the command was given.
    main: str
    #: That file's name as a module, and the folder from which that name leads to it.
    module: str = ""
    root: str = ""
    #: By name.
    modules: dict[str, Source] = {}
    #: The top-level names that those import, also inside functions.
    importable: list[str] = []
    #: Top-level packages that are the application's own, even if they are installed.
    packages: list[str] = []
    #: By absolute path, in the order in which they were first asked about.
    entries: dict[str, Entry] = {}
    #: What `realpath` gave. Like all that says where files lie, it is not in the version.
    real_paths: dict[str, str] = {}
    #: The folder of `pyproject.toml`, and the two lists in its table `tool.epochwright`.
    project: str = ""
    settings: list[str] | None = None
    per_node: list[str] = []
    #: The declared variables. One that is `None` was set only by loading the application.
    environment: dict[str, str | None] = {}
    #: The names of the other variables that were set, so that a copy refuses the same ones.
    undeclared: list[str] = []
    #: The working directory, and the folders of `PYTHONPATH`.
    folder: str = ""
    python_path: list[str] = []
    is_sealed: bool = False

    def locate(self) -> None:
        """Notes where a new bundle loads. A file in a package is loaded as a part of it."""
        root, self.module = Path(self.main).parent, Path(self.main).stem
        while (root / "__init__.py").is_file() and root.name.isidentifier():
            root, self.module = root.parent, f"{root.name}.{self.module}"
        self.root, self.module = str(root), self.module.removesuffix(".__init__")
        self.packages = sorted({*self.packages, self.module.partition(".")[0]})
        given = filter(None, os.environ.get("PYTHONPATH", "").split(os.pathsep))
        self.python_path, self.folder = [*map(os.path.abspath, given)], os.getcwd()

    @contextlib.contextmanager
    def where_it_first_loaded(self) -> Iterator[None]:
        """A node may be started from any folder, and without its cluster's `PYTHONPATH`."""
        sys.path[:0] = [it for it in self.python_path if it not in sys.path]
        sys.path.insert(0, self.root)
        if (beside := os.path.dirname(self.main)) != self.root:
            # It comes last, so that a package's `calendar.py` does not hide Python's.
            sys.path.append(beside)
        own = os.open(".", os.O_PATH)
        with contextlib.suppress(OSError):
            os.chdir(self.folder)
        yield
        with contextlib.suppress(OSError):
            # The application may have moved to a folder of its choice.
            if os.getcwd() == self.folder:
                os.chdir(own)
        os.close(own)
