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
from epochwright._sources import Sources

APP = """
import importlib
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
    write(tmp_path / root, {"bank/unused.py": ""})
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
    ("body", "is_exact"),
    [
        ("importlib.import_module('.fees', 'bank')", True),
        ("importlib.import_module(f'.{self.key}', package='bank')", True),
        ("__import__('bank', fromlist=['fees'])", True),
        ("importlib.import_module(self.key)", False),
        ("list(map(importlib.import_module, ['bank.fees']))", False),
    ],
)
def test_the_version_covers_what_a_computed_name_may_mean(
    tmp_path: Path, body: str, is_exact: bool
) -> None:
    write(tmp_path, {"app.py": "import importlib\n" + ENTITY.format(body), "bank/fees.py": ""})
    first = version(tmp_path / "app.py")
    write(tmp_path, {"bank/fees.py": "FEE = 1"})
    assert (second := version(tmp_path / "app.py")) != first
    write(tmp_path, {"script.py": "import os; os._exit(1)"})
    assert (version(tmp_path / "app.py") == second) == is_exact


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
    [("pass", False), ("main()", True), ("globals()[self.key]()", True), ("import user", True)],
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


def test_pythons_own_compiled_modules_are_not_the_applications(tmp_path: Path) -> None:
    """They differ between machines."""
    folder = Path(sysconfig.get_path("stdlib"), "lib-dynload")
    assert not Sources(str(tmp_path / "app.py")).owns("_csv", folder / "_csv.so")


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


@pytest.mark.parametrize("how", [*READERS[1:3], "os.open(PATH, 0)", "sqlite3.connect(PATH)"])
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
with open(PATH, "a") as log: log.write("started")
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
        (copy,) = (data / "sources").iterdir()
        options = [f"--sources={copy.rename(tmp_path / 'elsewhere')}"]
        refused = run("up", code / "app.py", "--dir", data, "--workers", 1, "--port", free_port())
        assert refused.returncode != 0 and "Start the previous version" in refused.stderr
    with (
        up(code / "app.py", data, *options) as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        assert client.entity("till", "a").charge() == (21 if is_copy_lost else 22)


def test_a_copy_is_recorded_before_it_can_commit_a_call(tmp_path: Path) -> None:
    """A crash may come after an upgrade's workers took over, but before `up` has seen that."""
    (app := tmp_path / "app.py").write_text(ENTITY.format("return 1"))
    with up(app, data := tmp_path / "data"):
        (first,) = (data / "sources").iterdir()
        dies = "\nimport sys\nassert 'worker' not in sys.argv"
        app.write_text(ENTITY.format("return 2") + dies)
        assert run("upgrade", app, "--dir", data).returncode != 0
        (second,) = {*(data / "sources").iterdir()} - {first}
        recorded = (data / "last-programs.json").read_text()
        assert first.name in recorded and second.name in recorded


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


#: A library that reads variables for the application.
RATES = """
import os
FEES = []
fee = FEES.copy
def setting(name): return os.environ.get(name)
def load(path): os.environ.setdefault(*open(path).read().split("="))
class Settings:
    def __init__(self, prefix=""):
        found = {name.lower(): value for name, value in os.environ.items()}
        for name in self.__annotations__:
            setattr(self, name, found[prefix.lower() + name])
class Lazy:
    def __getattr__(self, name): return vars(self).setdefault(name, setting("RATE_" + name.upper()))
"""
SETTINGS = """
import logging, os, pathlib, sqlite3
HERE = pathlib.Path(__file__).parent
log = logging.getLogger(os.environ.get("NODE"))
log.setLevel(getattr(logging, os.environ.get("LOG_LEVEL", "INFO")))
HOST = os.environ.get("HOSTNAME")
NODE = os.environ.get("NODE")
PASSWORD = (HERE / "password").read_text()
orders = sqlite3.connect(HERE / "orders.db")
FEE = dict(os.environ).get("_".join(["FEE"]), 1)
"""


def test_what_no_function_depends_on_is_not_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = "import settings\nfrom settings import log\n"
    source += ENTITY.format("log.info(f'{settings.NODE}'); return settings.HOST and settings.FEE")
    source += "\nif __name__ == '__main__': Till(settings.PASSWORD)"
    write(tmp_path, {"app.py": source, "settings.py": SETTINGS})
    versions = set()
    for text in ("INFO", "DEBUG"):
        write(tmp_path, {"password": text, "orders.db": text})
        for name in ("LOG_LEVEL", "HOSTNAME", "NODE", "_"):
            monkeypatch.setenv(name, text)
        versions.add(version(tmp_path / "app.py"))
    assert len(versions) == 1


@pytest.mark.parametrize(
    ("how", "used"),
    [
        ("RAW = read()\nFEE = RAW * 2", "FEE"),
        ("FEES = {}\nFEES.update(a=read())", "FEES"),
        ("def load():\n global FEE\n FEE = read()\nload()", "FEE"),
        ("if read() == '1':\n def fee(): return 1\nelse:\n def fee(): return 2", "fee()"),
        ("from settings import FEE as COST", "COST"),
        ("import settings", "getattr(settings, 'FE' + 'E')"),
        ("exec(f'FEE = {read()}')", "FEE"),
        ("os.environ['COST'] = read()\nFEE = os.environ['COST']", "FEE"),
        ("parts = []\nparts.append(read())\nFEE = parts[0]\ndel parts", "FEE"),
        ("FEE = []\nFEE.append(read())\nFEE = ''.join(FEE)", "FEE"),
        ("match read():\n case FEE: pass", "FEE"),
        ("from rates import fee\nimport rates\nrates.FEES.append(read())", "fee()"),
        ("ALL = dict(os.environ)\nFEE = ALL['X']", "FEE"),
        ("NAMES = sorted(os.environ)\nFEE = read()", "FEE"),
        ("import settings", "1\n def g(self, it: 'settings.Order | None') -> None: ..."),
        ("import odd\nNameless = eval('type(\"\", (), {})', {})\nFEE = read()", "FEE"),
        ("FEES = {k: v for k, v in os.environ.items() if k.startswith('RATE_')}", "FEES"),
        ("FEES = [os.environ[k] for k in os.environ if k.lower().startswith('rate_')]", "FEES"),
        ("FEES = [v for k, v in os.environ.items() if k.endswith('_FEE')]", "FEES"),
        ("FEE = os.path.expandvars('$' + chr(88))", "FEE"),
        ("FEE = '{X}'.format(**os.environ)", "FEE"),
        ("import decimal\ndecimal.DefaultContext.prec = int(read())", "decimal.Decimal(1) / 3"),
        ("import decimal\ndecimal.getcontext().prec = int(read())", "decimal.Decimal(1) / 3"),
        ("import rates\nFEE = rates.setting('X')", "FEE"),
        ("import rates\nclass All(rates.Settings): x: str\nALL = All()", "ALL.x"),
        ("import rates\nclass All(rates.Settings): fee: str\nALL = All('RATE_')", "ALL.fee"),
        (
            "import settings\ndef put(to): setattr(to, 'CO' + 'ST', read())\nput(settings)",
            "settings.COST",
        ),
        ("import settings\nNAMES = {'FEE': 1}", "[getattr(settings, it) for it in NAMES]"),
        (
            "import functools, logging\nclass Lazy:\n"
            " @functools.cached_property\n def fee(self): return read()\n"
            "ALL = Lazy()\nlogging.debug('%s', ALL.fee)",
            "ALL.fee",
        ),
        (
            "import functools, logging\nclass Lazy:\n"
            " @functools.cached_property\n def fee(self): return read()\n"
            "ALL = Lazy()\ndef show(): logging.debug('%s', ALL.fee)\ndef start(): show()\nstart()",
            "ALL.fee",
        ),
        pytest.param(
            "import logging, rates\nALL = rates.Lazy()\n"
            "def show(): logging.debug('%s', ALL.fee)\nshow()",
            "ALL.fee",
            marks=pytest.mark.xfail(strict=True, reason="W5: a library's lazy setting is logged"),
        ),
        ("def get(): import settings as it; return it", "vars(get())['FE' + 'E']"),
        pytest.param(
            "FEES = [it for it in os.environ.items() if it[0].isupper()]",
            "FEES",
            marks=pytest.mark.xfail(strict=True, reason="W5: the source does not name it"),
        ),
    ],
)
def test_what_reaches_a_function_indirectly_is_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str, used: str
) -> None:
    read = "import os\nread = lambda: os.environ['X']\n"
    source = f"{read}{how}\n" + ENTITY.format(f"return {used}")
    settings = f"{read}FEE = read()\nimport epochwright\nclass Order(epochwright.Value):\n"
    settings += " def __post_init__(self): assert FEE"
    odd = "import sys\nsys.modules[__name__] = object()"
    write(tmp_path, {"app.py": source, "settings.py": settings, "odd.py": odd})
    write(site := tmp_path / "site-packages", {"rates.py": RATES})
    monkeypatch.setenv("PYTHONPATH", str(site))
    versions = set()
    for value in "12":
        monkeypatch.setenv("X", value)
        monkeypatch.setenv("RATE_FEE", value)
        versions.add(version(tmp_path / "app.py"))
    assert len(versions) == 2


def test_the_start_that_fills_a_cache_has_the_version_of_the_next(tmp_path: Path) -> None:
    cache = "if PATH.exists(): FEES = PATH.read_text()\nelse: PATH.write_text(FEES := '1')\n"
    source = READING.format("") + cache + ENTITY.format("return FEES")
    write(tmp_path, {"app.py": source, "bank/__init__.py": ""})
    assert version(tmp_path / "app.py") == version(tmp_path / "app.py")


def test_reflection_on_objects_brings_no_setting_into_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = """
import logging, os, rates
class Json(logging.Formatter):
    def format(self, record): return str(record.__dict__)
def set_up(level):
    (handler := logging.StreamHandler()).setFormatter(Json())
    logging.basicConfig(level=level, handlers=[handler])
set_up(os.environ["LOG_LEVEL"])
class All(rates.Settings):
    fee: str
    node: str
ALL = All("APP_")
import importlib
importlib.import_module("rates")
from os import environ
NODE = environ["APP_NODE"]
logging.debug("%s %s", ALL.fee, ALL.node)
FEE = environ["APP_FEE"]
"""
    source += ENTITY.format("return getattr(self, self.key), ALL.fee, FEE")
    write(tmp_path, {"app.py": source, "site-packages/rates.py": RATES})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    monkeypatch.setenv("APP_FEE", "1")
    versions = set()
    for text in ("INFO", "DEBUG"):
        for name in ("LOG_LEVEL", "APP_NODE", "APP_OTHER"):
            monkeypatch.setenv(name, text)
        versions.add(version(tmp_path / "app.py"))
    assert len(versions) == 1


CONFIG = """
import os
class Config:
    FEES = [1]
    NODE = os.getenv("NODE")
"""


@pytest.mark.parametrize(
    ("more", "result", "counts"),
    [
        ("", "Config.FEES", False),
        ("config = Config()\ndef name(it): ...\nname(config.NODE)", "config.FEES", False),
        ("    FEE = NODE", "Config.FEE", True),
        ("Config.FEES.append(Config.NODE)", "Config.FEES", True),
        ("config = Config()", "getattr(config, self.key)", True),
        ("class Other(Config): ...", "getattr(Other, self.key)", True),
        ("    def __str__(self): return getattr(self, 'NO' + 'DE')", "Config.FEES", True),
        ("    def fee(self): return 1", "Config().fee()", False),
        ("    @property\n    def fee(self): return self.NODE", "Config().fee", True),
        ("    def me(self): return self", "getattr(Config().me(), self.key)", True),
        ("    pick = lambda *it: getattr(*it)\nc = Config()", "c.pick(self.key)", True),
        ("    def put(self): self.FEES.append(self.NODE)\nConfig().put()", "Config.FEES", True),
        ("class Other(Config): FEE = 1", "Other.FEE, Other.FEES", False),
        ("class Other(Config): FEE = 1", "Other.NODE", True),
        ("", "getattr(Config.mro()[0], self.key)", True),
        pytest.param(
            "    def __init__(self): self.fee = 1",
            "Config().fee",
            False,
            marks=pytest.mark.xfail(strict=True, reason="W5: such a class counts as a whole"),
        ),
    ],
)
def test_a_member_of_a_class_of_settings_is_in_the_version_only_if_it_may_be_used(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, more: str, result: str, counts: bool
) -> None:
    write(tmp_path, {"app.py": f"{CONFIG}{more}\n" + ENTITY.format(f"return {result}")})
    before = version(tmp_path / "app.py")
    monkeypatch.setenv("NODE", "another")
    assert (version(tmp_path / "app.py") != before) == counts


@pytest.mark.parametrize(
    "setup",
    [
        "logging.config.dictConfig({'version': 1, 'root': {'level': os.environ['LEVEL']}})",
        "ALL = {'version': 1, 'root': {'level': os.environ['LEVEL']}}\n"
        "logging.config.dictConfig(ALL)",
        pytest.param(
            "def start(): config = os.environ['LEVEL']; logging.root.setLevel(config)\nstart()",
            marks=pytest.mark.xfail(strict=True, reason="W5: a local variable passes for a global"),
        ),
    ],
)
def test_a_log_level_is_not_in_the_version_although_its_setup_has_names_that_functions_use(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, setup: str
) -> None:
    source = f"import logging.config, os\nconfig = root = {{}}\n{setup}\n"
    write(tmp_path, {"app.py": source + ENTITY.format("return config, root")})
    versions = set()
    for level in ("INFO", "DEBUG"):
        monkeypatch.setenv("LEVEL", level)
        versions.add(version(tmp_path / "app.py"))
    assert len(versions) == 1


@pytest.mark.parametrize("method", ["__getattr__(self, name)", "get(self)"])
def test_nor_is_it_because_of_a_method_of_some_class(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    source = f"import logging, os\nclass Fees:\n def {method}: return 1\n"
    source += "FEE = os.environ.get('FEE')\n"
    source += "logging.basicConfig(level=os.environ.get('LEVEL'))\n"
    write(tmp_path, {"app.py": source + ENTITY.format("return FEE, Fees().get")})
    monkeypatch.setenv("LEVEL", "INFO")
    before = version(tmp_path / "app.py")
    monkeypatch.setenv("LEVEL", "DEBUG")
    assert version(tmp_path / "app.py") == before


def test_what_the_helm_chart_sets_for_each_pod_is_not_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = "import os\nPOD = os.getenv('POD_NAME'), os.getenv('POD_IP')\n"
    write(tmp_path, {"app.py": source + ENTITY.format("print(str(POD))")})
    before = version(tmp_path / "app.py")
    monkeypatch.setenv("POD_NAME", "worker-1")
    monkeypatch.setenv("POD_IP", "10.0.0.1")
    assert version(tmp_path / "app.py") == before


@pytest.mark.xfail(strict=True, reason="W5: what is only given to a logger does not count")
def test_a_log_level_that_a_result_depends_on_is_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = "import logging, os\nlog = logging.getLogger()\nlog.setLevel(os.environ['LEVEL'])\n"
    write(tmp_path, {"app.py": source + ENTITY.format("return log.isEnabledFor(10)")})
    monkeypatch.setenv("LEVEL", "INFO")
    before = version(tmp_path / "app.py")
    monkeypatch.setenv("LEVEL", "DEBUG")
    assert version(tmp_path / "app.py") != before


@pytest.mark.xfail(strict=True, reason="W36: only the files that it opens just to read count")
@pytest.mark.parametrize(
    "look",
    [
        "PATH.exists()",
        "[it.name for it in PATH.parent.glob('*.txt')]",
        "open(PATH.with_name('old'), 'r+').read()",
        "os.popen(f'cat {PATH.parent}/old').read()",
    ],
)
def test_which_data_files_exist_is_in_the_version(tmp_path: Path, look: str) -> None:
    source = READING.format(look) + ENTITY.format("return FEES")
    write(tmp_path, {"app.py": source, "bank/__init__.py": "", "bank/old": "1"})
    before = version(tmp_path / "app.py")
    write(tmp_path, {"bank/fee.txt": "", "bank/old": "2"})
    assert version(tmp_path / "app.py") != before


def test_files_that_it_passes_over_or_makes_itself_are_not(tmp_path: Path) -> None:
    source = """
import os, pathlib
HERE = pathlib.Path(__file__).parent
def load():
    if not (HERE / "logs").exists(): (HERE / "logs").mkdir()
    if not (HERE / "ready").exists(): (HERE / "ready").touch()
    found = [*HERE.glob("*.flag"), os.listdir(HERE), os.listdir(HERE / "logs")]
    open(HERE / f"logs/{os.getpid()}.log", "a")
    for it in HERE.glob("*.tmp"): it.unlink()
    with open(HERE / "starts", "r+") as starts: starts.write(starts.read() + ".")
    rules = (it for it in (HERE / "rules").iterdir() if it.is_file() and it.suffix == ".json")
    return found, [it.read_text() for it in rules]
FEES = load()
IS_VERBOSE = (HERE / "verbose").exists()
"""
    write(tmp_path, {"app.py": source + ENTITY.format("return FEES")})
    write(tmp_path, {"rules/a.json": "1", "a.flag": "", "a.tmp": "", "starts": ""})
    before = version(tmp_path / "app.py")
    write(tmp_path, dict.fromkeys(["notes", "verbose", "rules/a.json~", ".b.flag"], ""))
    assert version(tmp_path / "app.py") == before


def test_nor_are_the_logs_and_locks_that_it_looks_after(tmp_path: Path) -> None:
    """They change while a cluster runs, which must still recover after a crash."""
    source = """
import os, pathlib
HERE = pathlib.Path(__file__).parent
def load():
    for it in sorted(HERE.glob("logs/*.log"))[:-5]: it.unlink()
    if (old := HERE / "old.log").exists() and old.stat().st_size > 1e6: old.unlink()
    return open(HERE / "lock", "r+"), [it for it in os.listdir(HERE / "fees") if it[-1] != "~"]
LOCK, FEES = load()
"""
    write(tmp_path, {"app.py": source + ENTITY.format("return FEES"), "fees/a": "", "lock": ""})
    before = version(tmp_path / "app.py")
    write(tmp_path, dict.fromkeys(["logs/1.log", "old.log", "lock", "fees/a~"], "1"))
    assert version(tmp_path / "app.py") == before


def test_swapping_two_data_files_of_one_name_changes_the_version(tmp_path: Path) -> None:
    source = READING.format("(PATH.parent / it / 'fee.txt').read_text() for it in 'ab'")
    write(tmp_path, {"app.py": source + ENTITY.format("return FEES"), "bank/__init__.py": ""})
    versions = set()
    for a, b in ("12", "21"):
        write(tmp_path, {"bank/a/fee.txt": a, "bank/b/fee.txt": b})
        versions.add(version(tmp_path / "app.py"))
    assert len(versions) == 2


def test_a_copy_loads_alike_from_any_folder_and_without_the_environment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = """
import logging, os, pathlib, rates
HERE = pathlib.Path(__file__).parent
logging.basicConfig(filename="own-logs/app.log")
rates.load(HERE / ".env")
class All(rates.Settings):
    fee: str
    password: str
FEES = [All("APP_").fee, os.environ["COST"], open("fee").read() if os.path.exists("fee") else 0]
FEES += [it.read_text() for it in HERE.glob("rules/*")]
FEES += [it for it in os.environ if it.startswith("RATE_")]
"""
    files = {".env": "COST=old", "fee": "old", "own-logs/app.log": ""}
    files |= {f"rules/{it}": it for it in "cadb"}
    write(tmp_path, {"app.py": source + ENTITY.format("return FEES"), **files})
    write(tmp_path, {"site-packages/rates.py": RATES})
    monkeypatch.setenv("PYTHONPATH", "site-packages")
    for name in ("APP_FEE", "APP_PASSWORD", "RATE_B", "RATE_A"):
        monkeypatch.setenv(name, "old")
    monkeypatch.chdir(tmp_path)
    with (
        up(tmp_path / "app.py", tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        write(tmp_path, {".env": "COST=new", "fee": "new", "rules/e": "new"})
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.signal(name, signal.SIGKILL)
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.revive(name)
        assert client.entity("till", "a").f() == [*["old"] * 3, *"abcd", "RATE_A", "RATE_B"]
