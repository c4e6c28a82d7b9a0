"""A version is exactly the code that runs, whatever happens to the files meanwhile."""

import os
import py_compile
import signal
import subprocess
import sysconfig
import zipfile
from pathlib import Path

import pytest

from cluster import free_port, run, up, wait_until
from epochwright import Aborted, Client
from epochwright._owners import is_installed

APP = """
import flat, importlib
from epochwright import Entity

HANDLERS = []

class Till(Entity):
    def fees(self, name: str) -> list[str]:
        import fees
        rule = importlib.import_module(f"rules.{name}")
        return ["old", fees.FEE, rule.FEE, importlib.import_module(name).FEE]

    def handlers(self) -> list[str]:
        return HANDLERS

    def register(self) -> None:
        import plugin

    def has_extra(self) -> bool:
        try:
            import extra
        except ImportError:
            return False
        return True

    def hoard(self) -> None:
        bytearray(2**60)
"""
FILES = {
    "app.py": APP,
    "fees.py": "FEE = 'old'",
    "rules/flat.py": "FEE = 'old'",
    "flat.py": "FEE = 'old'",
    "plugin.py": "import app\napp.HANDLERS.append('plugin')",
}
ENTITY = "import epochwright\nclass Till(epochwright.Entity):\n def f(self): {}"


def write(folder: Path, files: dict[str, str]) -> None:
    for name, code in files.items():
        (folder / name).parent.mkdir(exist_ok=True, parents=True)
        (folder / name).write_text(code)


def edit(folder: Path) -> None:
    write(folder, {name: code.replace("old", "new") for name, code in FILES.items()})
    write(folder, {"extra.py": ""})


def version(main: Path) -> str:
    printed = run("version", main)
    assert printed.returncode == 0, printed.stderr
    return printed.stdout


def test_a_cluster_keeps_its_code_until_it_is_upgraded(tmp_path: Path) -> None:
    write(code := tmp_path / "code", FILES)
    with (
        up(code / "app.py", tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        till = client.entity("till", "a")
        assert till.handlers() == ["plugin"]
        edit(code)
        assert (till.fees(name="flat"), till.has_extra()) == (["old"] * 4, False)

        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.signal(name, signal.SIGKILL)
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.revive(name)
        assert (till.fees(name="flat"), till.has_extra()) == (["old"] * 4, False)

        upgraded = run("upgrade", code / "app.py", "--dir", cluster.folder)
        assert upgraded.returncode == 0, upgraded.stderr
        assert (till.fees(name="flat"), till.has_extra()) == (["new"] * 4, True)


@pytest.mark.slow
def test_a_worker_restarts_itself_with_the_code_that_it_had(tmp_path: Path) -> None:
    """This one is started from the files, as on a machine of its own."""
    write(code := tmp_path / "code", FILES)
    with (
        up(code / "app.py", tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=120) as client,
    ):
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.signal(name, signal.SIGKILL)
        line = [it for it in cluster.node("worker-0")["command"] if "--sources" not in it]
        cluster.await_death("worker-0")
        cluster.revived.append(worker := subprocess.Popen(line))
        wait_until(lambda: cluster.node("worker-0")["pid"] == worker.pid)
        till = client.entity("till", "a")
        till.handlers()
        edit(code)
        (code / "rules/flat.py").unlink()
        (code / "rules").rmdir()
        with pytest.raises(Aborted):
            till.hoard()
        assert till.fees(name="flat") == ["old"] * 4


@pytest.mark.parametrize(
    ("main", "root", "files"),
    [
        ("bank/app.py", "", {"bank/app.py": "import bank.fees\n" + ENTITY.format("pass")}),
        ("bank/app.py", "", {"bank/app.py": ENTITY.format("from bank import fees")}),
        ("app/app.py", "", {"app/app.py": ENTITY.format("import bank.fees")}),
        (
            "app.py",
            "site-packages",
            {
                "app.py": "import bank.till",
                "site-packages/bank/till.py": ENTITY.format("import bank.fees"),
            },
        ),
    ],
    ids=["own package", "own package, late", "another folder", "installed"],
)
def test_every_source_file_is_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, main: str, root: str, files: dict[str, str]
) -> None:
    write(tmp_path, files)
    write(tmp_path / root, {"bank/__init__.py": "", "bank/fees.py": "FEE = 1"})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / root))
    before = version(tmp_path / main)
    write(tmp_path / root, {"bank/test_fees.py": "", "bank/notes.txt": ""})
    assert version(tmp_path / main) == before
    write(tmp_path / root, {"bank/fees.py": "FEE = 10"})
    assert version(tmp_path / main) != before


def test_swapping_two_modules_changes_the_version(tmp_path: Path) -> None:
    write(tmp_path, {"app.py": ENTITY.format("import a, b"), "a.py": "x = 1", "b.py": "x = 2"})
    before = version(tmp_path / "app.py")
    write(tmp_path, {"a.py": "x = 2", "b.py": "x = 1"})
    assert version(tmp_path / "app.py") != before


def test_stale_bytecode_is_not_run(tmp_path: Path) -> None:
    source = "__version__ = '{}'\n" + ENTITY.format("pass")
    for release in ("old", "new"):
        (app := tmp_path / "app.py").write_text(source.format(release))
        os.utime(app, (1, 1))
        if release == "old":
            py_compile.compile(str(app))
    assert "new+" in version(app)


@pytest.mark.parametrize(
    "body",
    [
        "importlib.import_module(f'.{self.key}', package='bank')",
        "list(map(importlib.import_module, ['bank.fees']))",
    ],
)
def test_the_version_covers_what_a_computed_name_may_mean(tmp_path: Path, body: str) -> None:
    write(tmp_path, {"app.py": "import importlib\n" + ENTITY.format(body), "bank/fees.py": ""})
    first = version(tmp_path / "app.py")
    write(tmp_path, {"bank/fees.py": "FEE = 1"})
    assert (second := version(tmp_path / "app.py")) != first
    write(tmp_path, {"script.py": "import os; os._exit(1)"})
    assert version(tmp_path / "app.py") != second


BY_PATH = """
import importlib.util, pathlib, runpy
PATH = pathlib.Path(__file__).with_name("fee-table.py")
def load():
    spec = importlib.util.spec_from_file_location("table", PATH)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module
"""


@pytest.mark.parametrize("how", ["load()", "runpy.run_path(str(PATH))", "exec(PATH.read_text())"])
def test_a_file_that_is_loaded_by_its_path_is_in_the_version(tmp_path: Path, how: str) -> None:
    source = f"{BY_PATH}\n{how}\n" + ENTITY.format("pass")
    write(tmp_path, {"app.py": source, "fee-table.py": "FEE = 1"})
    before = version(tmp_path / "app.py")
    assert version(tmp_path / "app.py") == before
    write(tmp_path, {"fee-table.py": "FEE = 2"})
    assert version(tmp_path / "app.py") != before


def test_so_is_what_its_functions_import(tmp_path: Path) -> None:
    source = f"{BY_PATH}\nload()\n" + ENTITY.format("pass")
    files = {"fee-table.py": "def fee(): from bank import fees", "bank/fees.py": "import rates"}
    write(tmp_path, {"app.py": source, "rates.py": "", **files})
    before = version(tmp_path / "app.py")
    write(tmp_path, {"rates.py": "RATE = 1"})
    assert version(tmp_path / "app.py") != before


def test_a_file_that_is_only_read_need_not_be_valid(tmp_path: Path) -> None:
    source = f"{BY_PATH}\nPATH.read_text()\n" + ENTITY.format("pass")
    write(tmp_path, {"app.py": source, "fee-table.py": "FEE = $fee"})
    version(tmp_path / "app.py")


def test_a_cluster_keeps_a_file_that_was_loaded_by_its_path(tmp_path: Path) -> None:
    fees = """
with open(PATH) as file:
    exec(compile(file.read(), file.name, "exec"))
FEES = [FEE, load().FEE, runpy.run_path(str(PATH))["FEE"]]
"""
    source = BY_PATH + fees + ENTITY.format("return FEES")
    write(code := tmp_path / "code", {"app.py": source, "fee-table.py": "FEE = 'old'"})
    with (
        up(code / "app.py", tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        write(code, {"fee-table.py": "FEE = 'newer'"})
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.signal(name, signal.SIGKILL)
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.revive(name)
        assert client.entity("till", "a").f() == ["old"] * 3


@pytest.mark.parametrize(
    ("body", "is_run"),
    [("pass", False), ("main()", True), ("import user; user.f()", True)],
)
def test_loading_does_not_run_a_script_that_no_call_can_reach(
    tmp_path: Path, body: str, is_run: bool
) -> None:
    tools = "def seed(): import script\ndef main(): seed()\nif __name__ == '__main__': main()\n"
    files = {"script.py": "print('it ran')", "user.py": "def f(): import app; app.seed()\nF = f"}
    write(tmp_path, {"app.py": tools + ENTITY.format(body), **files})
    assert ("it ran" in (before := version(tmp_path / "app.py"))) == is_run
    write(tmp_path, {"script.py": "print('it ran'); x = 1"})
    assert version(tmp_path / "app.py") != before


def test_comments_count_if_the_code_can_see_them(tmp_path: Path) -> None:
    source = "import traceback\n" + ENTITY.format("return traceback.format_stack()")
    write(tmp_path, {"app.py": source})
    before = version(tmp_path / "app.py")
    write(tmp_path, {"app.py": "# This moves every line.\n" + source})
    assert version(tmp_path / "app.py") != before


def test_pythons_own_compiled_modules_are_not_the_applications() -> None:
    """They differ between machines."""
    folder = Path(sysconfig.get_path("stdlib"), "lib-dynload")
    assert is_installed(str(folder / "_csv.so"))


def test_an_application_may_have_generic_records(tmp_path: Path) -> None:
    source = """
import typing, epochwright
T = typing.TypeVar("T")
class Box(epochwright.Value, typing.Generic[T]): item: T
class Shelf(epochwright.Entity): boxes: frozenset[Box[int]] = frozenset([Box[int](1)])
"""
    write(tmp_path, {"app.py": source})
    version(tmp_path / "app.py")


READERS = [
    "open(PATH).read()",
    "PATH.read_text()",
    "pkgutil.get_data('bank', 'fee.txt').decode()",
    "(importlib.resources.files('bank') / 'fee.txt').read_text()",
]
READING = """
import importlib.resources, os, pathlib, pkgutil, sqlite3, tempfile
import bank
PATH = pathlib.Path(bank.__file__).with_name("fee.txt")
FEES = [{}]
"""


@pytest.mark.parametrize(
    "how", [*READERS[1:3], "os.open(PATH, 0)", "sqlite3.connect(f'file:{PATH}?mode=ro', uri=True)"]
)
def test_a_data_file_is_in_the_version(tmp_path: Path, how: str) -> None:
    source = READING.format(how) + ENTITY.format("return FEES")
    write(tmp_path, {"app.py": source, "bank/__init__.py": "", "bank/fee.txt": "1"})
    before = version(tmp_path / "app.py")
    write(tmp_path, {"bank/unread.txt": ""})
    assert version(tmp_path / "app.py") == before
    write(tmp_path, {"bank/fee.txt": "2"})
    assert version(tmp_path / "app.py") != before


def test_what_differs_between_processes_is_not_in_the_version(tmp_path: Path) -> None:
    noise = """
open("/proc/self/stat").read()
with open(PATH.with_name("starts"), "a") as log: log.write("started")
with tempfile.NamedTemporaryFile() as scratch: open(scratch.name).read()
"""
    source = READING.format("PATH.read_text()") + noise + ENTITY.format("return FEES, log, scratch")
    write(tmp_path, {"app.py": source, "bank/__init__.py": "", "bank/fee.txt": ""})
    assert version(tmp_path / "app.py") == version(tmp_path / "app.py")


def test_libraries_and_the_data_of_an_installed_application_are_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    release = "Metadata-Version: 2.1\nName: rates\nVersion: {}\n"
    till = "import rates, loose\nFEE = open(__file__ + '.txt').read()\n"
    till += ENTITY.format("return FEE")
    write(tmp_path, {"app.py": "import bank.till"})
    write(site := tmp_path / "site-packages", {"bank/till.py": till, "rates.py": ""})
    write(site, {"rates.dist-info/top_level.txt": "rates"})
    monkeypatch.setenv("PYTHONPATH", str(site))
    changing = {"rates.dist-info/METADATA": release, "loose.py": "{}", "bank/till.py.txt": "{}"}
    write(site, {name: text.format(1) for name, text in changing.items()})
    versions = {version(tmp_path / "app.py")}
    for name, text in changing.items():
        write(site, {name: text.format(2)})
        versions.add(version(tmp_path / "app.py"))
    assert len(versions) == 4


def test_a_cluster_keeps_its_data_files_until_it_is_upgraded(tmp_path: Path) -> None:
    source = READING.format(", ".join(READERS)) + ENTITY.format("return FEES")
    files = {"app.py": source, "bank/__init__.py": "", "bank/fee.txt": "old"}
    write(code := tmp_path / "code", files)
    with (
        up(code / "app.py", tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        till = client.entity("till", "a")
        assert till.f() == ["old"] * 4
        write(code, {"bank/fee.txt": "new"})
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.signal(name, signal.SIGKILL)
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.revive(name)
        assert till.f() == ["old"] * 4
        assert run("upgrade", code / "app.py", "--dir", cluster.folder).returncode == 0
        assert till.f() == ["new"] * 4


def test_a_variable_that_it_reads_while_loading_is_in_the_version_and_in_the_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = "import os\nALL = {**os.environ}, os.environ.copy()\nFEE = os.getenv('FEE')\n"
    source += "os.environ.setdefault('THREADS', '1')\n"
    write(tmp_path, {"app.py": source + ENTITY.format("return FEE")})
    write(tmp_path, {"pyproject.toml": "[tool.epochwright]\nsettings = ['FEE']"})
    before = version(app := tmp_path / "app.py")
    monkeypatch.setenv("OTHER", "1")
    assert version(app) == before
    monkeypatch.setenv("FEE", "1")
    assert version(app) != before
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways, timeout=60) as client:
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.signal(name, signal.SIGKILL)
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.revive(name)
        assert client.entity("till", "a").f() == "1"


def copies(builds: Path) -> list[Path]:
    return [file for file in builds.glob("*/*") if file.name != "build.json"]


@pytest.mark.parametrize("is_copy_lost", [False, True])
def test_a_crashed_cluster_recovers_after_an_edit_of_a_data_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_copy_lost: bool
) -> None:
    till = "import epochwright\nclass Till(epochwright.Entity):\n total: int = 0\n"
    till += " def charge(self): self.total += int(FEES[0]); return self.total"
    files = {"app.py": READING.format("PATH.read_text()") + till, "bank/__init__.py": ""}
    write(code := tmp_path / "code", {**files, "bank/fee.txt": "1"})
    monkeypatch.setenv("EPOCHWRIGHT_CHECKPOINT_GAP", "1h")
    with up(code / "app.py", data := tmp_path / "data") as cluster:
        with Client(cluster.gateways, timeout=60) as client:
            assert [client.entity("till", "a").charge() for _ in range(20)][-1] == 20
        # They are frozen first, so that none outlives the others and takes a checkpoint.
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            for name in ("worker-0", "worker-1", "worker-2"):
                cluster.signal(name, fault)
    write(code, {"bank/fee.txt": "2"})
    options = []
    if is_copy_lost:
        (copy,) = copies((data / "builds").rename(tmp_path / "elsewhere"))
        options = [f"--sources={copy}"]
        refused = run("up", code / "app.py", "--dir", data, "--workers", 1, "--port", free_port())
        assert refused.returncode != 0 and "Start the previous version" in refused.stderr
    with (
        up(code / "app.py", data, *options) as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        assert client.entity("till", "a").charge() == (21 if is_copy_lost else 22)


def test_both_copies_are_kept_before_an_upgrade_can_commit_a_call(tmp_path: Path) -> None:
    """A crash may come after an upgrade's workers took over, but before `up` has seen that."""
    (app := tmp_path / "app.py").write_text(ENTITY.format("return 1"))
    with up(app, data := tmp_path / "data"):
        (first,) = copies(data / "builds")
        look = f"ls {data}/builds/*/build.json >> {tmp_path}/seen.log"
        dies = f"\nimport os, sys\nif 'worker' in sys.argv: os.system({look!r}); sys.exit(1)"
        app.write_text(ENTITY.format("return 2") + dies)
        assert run("upgrade", app, "--dir", data).returncode != 0
        assert len({*(tmp_path / "seen.log").read_text().splitlines()[:2]}) == 2
        assert first in copies(data / "builds")


@pytest.mark.parametrize("place", [".hidden/lib.zip", "site-packages", "site-packages/released"])
def test_a_module_in_an_archive_or_among_libraries_is_in_the_version(
    tmp_path: Path, place: str
) -> None:
    source = f"import sys\nsys.path.insert(0, {str(tmp_path / place)!r})\nimport fees\n"
    write(tmp_path, {"app.py": source + ENTITY.format("pass"), ".hidden/empty": ""})
    if "released" in place:
        metadata = {"METADATA": "Name: fees\nVersion: 1\n", "top_level.txt": "fees"}
        write(tmp_path / place / "fees.dist-info", metadata)
    versions = set()
    for code in ("FEE = 1", "FEE = 20"):
        if place.endswith(".zip"):
            with zipfile.ZipFile(tmp_path / place, "w") as archive:
                archive.writestr("fees.py", code)
        else:
            write(tmp_path / place, {"fees.py": code})
        versions.add(version(tmp_path / "app.py"))
    assert len(versions) == 2
