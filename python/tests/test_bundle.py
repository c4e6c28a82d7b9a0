"""An application reads only its bundle, and what is not in that leaves its version alone."""

import shutil
import signal
from pathlib import Path

import pytest

from cluster import run, up
from epochwright import Aborted, Client
from test_sources import ENTITY, version, write

HEAD = (
    "import glob, logging, os, pathlib, sqlite3\nHERE = pathlib.Path(__file__).resolve().parent\n"
)


def make(folder: Path, top_level: str, declared: str = "", body: str = "pass") -> Path:
    write(folder, {"app.py": f"{HEAD}{top_level}\n{ENTITY.format(body)}"})
    write(folder, {"pyproject.toml": f"[tool.epochwright]\n{declared}"})
    return folder / "app.py"


@pytest.mark.parametrize(
    "look",
    [
        "(HERE / 'fees/new.txt').exists()",
        "os.access(HERE / 'fees/new.txt', os.R_OK)",
        "glob.glob(f'{HERE}/fees/new.txt')",
        "[*HERE.glob('fees/*.txt')]",
        "[*os.walk(HERE)]",
    ],
)
def test_which_data_files_exist_is_in_the_version(tmp_path: Path, look: str) -> None:
    write(tmp_path, {"fees/old": ""})
    before = version(app := make(tmp_path, look))
    write(tmp_path, {"fees/new.txt": ""})
    assert version(app) != before


def test_what_only_lies_beside_it_is_not(tmp_path: Path) -> None:
    before = version(app := make(tmp_path, "[it.read_text() for it in HERE.rglob('*.json')]"))
    beside = """
        up.log app.log.1 nohup.out app.py~ .app.py.swp .git/a.json data/up.lock
        data/cluster.json env/pyvenv.cfg env/tool.py __pycache__/app.pyc
    """
    write(tmp_path, dict.fromkeys(beside.split(), ""))
    assert version(app) == before


def test_nor_is_a_script_that_it_does_not_import(tmp_path: Path) -> None:
    before = version(app := make(tmp_path, ""))
    write(tmp_path, {"scratch.py": "", "tools/__init__.py": "", "export.json": ""})
    assert version(app) == before


def test_nor_are_the_logs_and_locks_that_it_looks_after(tmp_path: Path) -> None:
    """They change while a cluster runs, which must still recover after a crash."""
    source = """
for it in sorted(HERE.glob("logs/*.log"))[:-5]: it.unlink()
if (old := HERE / "old.log").exists() and old.stat().st_size > 1e6: old.unlink()
LOCK, FEES = open(HERE / "lock", "r+"), [it for it in os.listdir(HERE / "fees") if it[-1] != "~"]
if not (HERE / "made").exists(): (HERE / "made").mkdir()
os.makedirs(HERE / "out/deep", exist_ok=True)
logging.basicConfig(filename=HERE / "out/deep/journal.txt")
logging.error("started")
import shutil, tempfile, urllib.request
with tempfile.TemporaryDirectory() as scratch: shutil.copy(HERE / "fees/a", scratch)
urllib.request.getproxies()
"""
    write(tmp_path, {"fees/a": "", "lock": ""})
    before = version(app := make(tmp_path, source))
    write(tmp_path, dict.fromkeys(["logs/1.log", "old.log", "lock", "fees/a~", "notes"], "1"))
    assert version(app) == before


def test_nor_is_the_place_where_it_lies(tmp_path: Path) -> None:
    write(first := tmp_path / "first", {"a/fee": "1", "b/fee": "2"})
    before = version(make(first, "[it.read_text() for it in HERE.glob('*/fee')]"))
    (tmp_path / "link").symlink_to(shutil.copytree(first, tmp_path / ".deep/logs/second"))
    assert version(tmp_path / "link/app.py") == before
    write(first, {"a/fee": "2", "b/fee": "1"})
    assert version(first / "app.py") != before


@pytest.mark.parametrize(
    ("source", "name"),
    [
        ("try: os.environ['FEE']\nexcept BaseException: pass", "FEE"),
        ("os.path.expandvars('$FEE')", "FEE"),
        ("open('/etc/passwd')", "/etc/passwd"),
        ("open(HERE / '.config/fee')", ".config/fee"),
        ("open(HERE / 'fee', 'r+')", "fee"),
        ("sqlite3.connect(HERE / 'fee')", "fee"),
        ("if not (HERE / 'cache').exists(): (HERE / 'cache').touch()", "cache"),
        ("os.popen(f'cat {HERE}/fee').read()", "cat"),
    ],
)
def test_an_error_says_what_to_declare(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str, name: str
) -> None:
    monkeypatch.setenv("FEE", "1")
    write(tmp_path, {"fee": "", ".config/fee": ""})
    refused = run("version", make(tmp_path, source))
    assert refused.returncode != 0
    assert f'"{name}" to `' in refused.stderr and f"{tmp_path}/pyproject.toml" in refused.stderr

    before = version(app := make(tmp_path, source, f"per-node = ['{name}']"))
    monkeypatch.setenv("FEE", "2")
    write(tmp_path, {"fee": "2", ".config/fee": "2"})
    assert version(app) == before


@pytest.mark.parametrize(
    "source",
    [
        "logging.root.setLevel(os.environ['LEVEL'])",
        "import rates\nlogging.debug('%s', rates.ALL.level)",
        "ALL = [it for it in os.environ.items() if it[0].isupper()]",
        "class Config:\n LEVEL = os.getenv('LEVEL')\n def __init__(self): self.fee = 1",
        "def start(): config = os.environ['LEVEL']\nstart()",
    ],
)
def test_only_its_declaration_decides_whether_a_variable_is_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str
) -> None:
    lazy = "import os\nclass Lazy:\n level = property(lambda _: os.environ['LEVEL'])\nALL = Lazy()"
    write(tmp_path, {"site-packages/rates.py": lazy})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    for declared, count in ("settings = ['LEVEL']", 2), ("settings = []\nper-node = ['LEVEL']", 1):
        versions = set()
        for level in ("INFO", "DEBUG"):
            monkeypatch.setenv("LEVEL", level)
            versions.add(version(make(tmp_path, source, declared)))
        assert len(versions) == count


def test_what_the_helm_chart_sets_for_each_pod_is_not_in_the_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    before = version(app := make(tmp_path, "POD = os.getenv('POD_NAME'), os.getenv('POD_IP')"))
    monkeypatch.setenv("POD_NAME", "worker-1")
    monkeypatch.setenv("POD_IP", "10.0.0.1")
    assert version(app) == before


def test_a_declared_file_is_in_the_version_whatever_its_name(tmp_path: Path) -> None:
    source = "open(HERE / '.config/fee'), open(HERE / 'rates.log')"
    write(tmp_path, files := {".config/fee": "", "rates.log": ""})
    versions = {version(app := make(tmp_path, source, "settings = ['.config', 'rates.log']"))}
    for name in files:
        write(tmp_path, {name: "1"})
        versions.add(version(app))
    assert len(versions) == 3


def test_a_bad_declaration_is_refused(tmp_path: Path) -> None:
    assert "unknown field `per_node`" in run("version", make(tmp_path, "", "per_node = []")).stderr


def test_an_installed_application_declares_its_settings_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    till = "import os\nFEE = os.getenv('FEE')\n" + ENTITY.format("pass")
    write(tmp_path, {"app.py": "import bank.till", "site-packages/bank/till.py": till})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    monkeypatch.setenv("FEE", "1")
    assert '"FEE" to `settings`' in run("version", tmp_path / "app.py").stderr


def test_an_application_in_a_package_imports_relatively(tmp_path: Path) -> None:
    files = {"__init__.py": "", "till.py": ENTITY.format("pass"), "api/__init__.py": ""}
    files |= {"api/app.py": "from ..till import Till\nimport beside", "api/beside.py": ""}
    write(tmp_path / "shop", files)
    assert "till.f" in run("openapi", tmp_path / "shop/api/app.py").stdout


def test_a_package_hides_no_library_and_its_application_loads_once(tmp_path: Path) -> None:
    files = {"__init__.py": "", "colorsys.py": "", "shelve.py": "", "beside.py": "import app"}
    write(tmp_path / "shop", files)
    body = "return [__import__('colorsys').ONE_THIRD > 0, beside.app.Till is Till]"
    app = make(tmp_path / "shop", "import beside\nfrom shelve import Shelf", body=body)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        assert client.entity("till", "a").f() == [True, True]


PYDANTIC = """
import pydantic, pydantic_settings
class Fee(pydantic.BaseModel):
    cents: int = 5
class Settings(pydantic_settings.BaseSettings, {}):
    {}
Settings()
"""


@pytest.mark.parametrize(
    "source",
    [
        PYDANTIC.format("env_prefix='shop_'", "fee_cents: int = 5"),
        PYDANTIC.format("case_sensitive=True", "SHOP_FEE_CENTS: str = ''"),
        PYDANTIC.format("env_prefix='shop_', env_nested_delimiter='_'", "fee: Fee = Fee()"),
        "import dotenv, io\ndotenv.load_dotenv(stream=io.StringIO('A=${SHOP_FEE_CENTS}'))",
        "os.environ.copy().get('SHOP_FEE_CENTS', 5)",
        "[it for it in os.environ if it.startswith('SHOP_')]",
    ],
)
def test_an_undeclared_variable_is_refused_in_a_copy_of_the_environment_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str
) -> None:
    monkeypatch.setenv("UNRELATED", "1")
    version(app := make(tmp_path, source, "settings = []"))
    monkeypatch.setenv("SHOP_FEE_CENTS", "7")
    refused = run("version", app)
    assert refused.returncode != 0 and '"SHOP_FEE_CENTS" to `settings`' in refused.stderr
    assert "UNRELATED" not in refused.stderr


def test_the_load_that_counts_sees_no_undeclared_name(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("UNRELATED", "1")
    version(make(tmp_path, "(HERE / 'seen.log').write_text(' '.join(os.environ))", "settings = []"))
    assert "UNRELATED" not in (tmp_path / "seen.log").read_text()


SHOP = """
import dotenv, importlib, pydantic_settings, rates
logging.basicConfig(filename="own-logs/app.log")
dotenv.load_dotenv()
load = importlib.import_module
UNREAD = HERE / 'unread'
# As when an action imports a module.
def at_top(code): load('epochwright._native').call_apart(exec, code, globals())
class Settings(pydantic_settings.BaseSettings, env_prefix="APP_"):
    fee: str
    unset: str = "default"
class Late(Settings):
    other: str = "default"
NAMES = [*os.environ]
FEES = [Settings().fee, os.environ["COST"], os.environ["PASSWORD"], open("fee").read()]
FEES += [Settings().unset, (HERE / "flag").exists(), *(it.name for it in HERE.glob("rules/*"))]
FEES += [it for it in os.environ if it.startswith("RATE_")]
"""


def test_a_copy_loads_alike_from_any_folder_and_without_the_environment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    files = {".env": "COST=old", "fee": "old", "own-logs/app.log": "", "unread": ""}
    write(tmp_path, files | {f"rules/{it}": "" for it in "cadb"})
    write(tmp_path, {"late.py": "import app\nopen(app.HERE / 'unread')"})
    libraries = {"rates.py": "import os\ndef get(name): return os.getenv(name)", "unused.py": ""}
    libraries["sitecustomize.py"] = "import os\nvars(os).pop('memfd_create', None)"
    write(tmp_path / "site-packages", libraries)
    monkeypatch.setenv("PYTHONPATH", "site-packages")
    for name in ("APP_FEE", "APP_OTHER", "PASSWORD", "RATE_B", "RATE_A"):
        monkeypatch.setenv(name, "old")
    monkeypatch.chdir(tmp_path)
    assert "reads the whole environment" in run("version", make(tmp_path, SHOP)).stderr

    declared = "settings = ['APP_FEE', 'RATE_*']\nper-node = ['PASSWORD']"
    with (
        up(make(tmp_path, SHOP, declared, "return eval(self.key)"), tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        expected = [*["old"] * 4, "default", False, *"abcd", "RATE_A", "RATE_B"]
        assert client.entity("till", "FEES").f() == expected
        assert client.entity("till", "Settings().fee").f() == "old"
        assert "APP_OTHER" not in client.entity("till", "NAMES").f()
        for expression, error in (
            ("rates.get('APP_OTHER')", '"APP_OTHER" to `settings`'),
            ("Late().other", '"APP_OTHER" to `settings`'),
            ("load('late')", "`late` did not load with the application"),
            ("at_top('open(UNREAD)')", "unread is not in the application's bundle"),
            ("load('unused')", "No module named 'unused'"),
        ):
            with pytest.raises(Aborted, match=error):
                client.entity("till", expression).f()

        write(tmp_path, {".env": "COST=new", "flag": "", "rules/e": ""})
        for name in ("fee", "rules/a", "pyproject.toml"):
            (tmp_path / name).unlink()
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.signal(name, signal.SIGKILL)
        for name in ("worker-0", "worker-1", "worker-2"):
            cluster.revive(name)
        assert client.entity("till", "FEES").f() == expected
        assert client.entity("till", "rates.get('APP_FEE')").f() == "old"


def test_a_result_from_the_machine_outlasts_every_worker(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = """
import epochwright, platform
class Note(epochwright.Entity):
    text: str = ""
    def take(self):
        self.text = f"{os.getpid()} {os.getcwd()} {platform.node()}"
        return self.text
    def show(self): return self.text
"""
    monkeypatch.setenv("EPOCHWRIGHT_CHECKPOINT_GAP", "1h")
    with (
        up(make(tmp_path, source), tmp_path / "data") as cluster,
        Client(cluster.gateways, timeout=60) as client,
    ):
        taken = {it: client.entity("note", it, id=it).take() for it in "abcdef"}
        workers = ("worker-0", "worker-1", "worker-2")
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            for name in workers:
                cluster.signal(name, fault)
        for name in workers:
            cluster.revive(name)
        assert {it: client.entity("note", it).show() for it in taken} == taken
        assert {it: client.entity("note", it, id=it).take() for it in taken} == taken
