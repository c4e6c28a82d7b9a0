"""A function that changes its application's global state aborts, and no call sees the change."""

import contextlib
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

import stateful_app
from cluster import run as run_command
from cluster import up
from epochwright import Aborted, Client
from epochwright.testing import Kit

#: A change, an expression that shows it, and the name in its error.
CHANGES = [
    ("TABLE['new'] = 1", "TABLE", "app.TABLE"),
    ("TABLE['a'] -= 1", "TABLE", "app.TABLE"),
    ("TABLE.update(dict.fromkeys(range(100)))", "TABLE", "app.TABLE"),
    ("TABLE['a'] = TABLE.pop('a')", "TABLE", "app.TABLE"),
    ("del TABLE['a']", "TABLE", "app.TABLE"),
    ("TABLE.clear()", "TABLE", "app.TABLE"),
    ("NESTED[0]['rows'].append(1)", "NESTED", "app.NESTED"),
    ("NUMBERS.update(range(1000))", "NUMBERS", "app.NUMBERS"),
    ("NUMBERS.pop()", "NUMBERS", "app.NUMBERS"),
    ("RATES['unknown']", "dict(RATES)", "app.RATES"),
    ("RECENT.move_to_end('a')", "RECENT", "app.RECENT"),
    ("RECENT['a'] = 5", "RECENT", "app.RECENT"),
    ("heapq.heappush(HEAP, 0)", "HEAP", "app.HEAP"),
    ("QUEUE[100] = -1", "QUEUE", "app.QUEUE"),
    ("COUNTS['a'] += 1", "COUNTS", "app.COUNTS"),
    ("BYTES[0] = 5", "BYTES", "app.BYTES"),
    ("BYTES.extend(bytes(999))", "BYTES", "app.BYTES"),
    ("VIEW[0] = 5", "bytes(VIEW)", "app.VIEW"),
    ("global COUNT; COUNT += 1", "COUNT", "app.COUNT"),
    ("global COUNT; del COUNT", "globals().get('COUNT')", "app.COUNT"),
    ("global NEW; NEW = 5", "globals().get('NEW')", "app.NEW"),
    ("Plain.added = 1", "hasattr(Plain, 'added')", "Plain.added"),
    ("Plain.count += 1", "Plain.count", "Plain.count"),
    ("Plain.shared.append(1)", "Plain.shared", "Plain.shared"),
    ("Plain.__registry__.append(1)", "Plain.__registry__", "Plain.__registry__"),
    ("Plain.__instance__ = PLAIN", "Plain.__instance__", "Plain.__instance__"),
    ("Script.SHARED.append(1)", "Script.SHARED", "Script.SHARED"),
    ("PLAIN.value += 1", "PLAIN.value", "app.PLAIN"),
    ("PLAIN.__dict__ = {}", "vars(PLAIN)", "app.PLAIN"),
    ("PLAIN.loaded.append(1)", "PLAIN.loaded", "app.PLAIN"),
    ("SLOTTED.value += 1", "SLOTTED", "app.SLOTTED"),
    ("STRUCT.value += 1", "STRUCT", "app.STRUCT"),
    ("MODEL.value += 1", "MODEL", "app.MODEL"),
    ("SPACE.value += 1", "SPACE", "app.SPACE"),
    ("GREETING.prepare()", "vars(GREETING)", "app.GREETING"),
    ("loaded().append(1)", "loaded()", "app.loaded(...)"),
    ("default().append(1)", "default()", "app.default"),
    ("self._default().append(1)", "self._default()", "Script._default"),
    ("default.mark = 1", "vars(default)", "app.default.mark"),
    ("count(1)", "count(0)", "app.count"),
    ("append(1)", "append.__self__", "app.append"),
    ("LOCAL.user = 'ada'", "vars(LOCAL)", "app.LOCAL"),
    ("Tier.GOLD.value.append(1)", "Tier.GOLD.value", "Tier.GOLD"),
    ("lazy().SEEN.append(1)", "lazy().SEEN", "late.SEEN"),
    ("BEHIND['a'] = 2", "SHOWN", "app.BEHIND"),
    ("HIDDEN['a'].append(1)", "HIDDEN", "app.HIDDEN"),
    # The rows of tables.
    ("ROWS[4321]['price'] = 0", "ROWS[4321]", "app.ROWS"),
    ("FEES[7]['fr']", "dict(FEES[7])", "app.FEES"),
    ("ZONES[7][0] = 0", "ZONES[7]", "app.ZONES"),
    ("ZONES['x'].append(1); ZONES['y']", "dict(ZONES)", "app.ZONES"),
    ("ZONES['x']; ZONES[5] = [0]; ZONES['y']", "dict(ZONES)", "app.ZONES"),
    ("SHOPS[7].value = 0", "SHOPS[7]", "app.SHOPS"),
    ("QUEUES[7]['size'] = 0", "QUEUES[7]", "app.QUEUES"),
    # Python's own objects, and a library's collections and decorators.
    ("WAITING.put(1)", "WAITING.qsize()", "app.WAITING"),
    ("LAYERS['a'] = 2", "LAYERS", "app.LAYERS"),
    ("LOCK.acquire()", "LOCK.locked()", "app.LOCK"),
    ("EVENT.set()", "EVENT.is_set()", "app.EVENT"),
    ("CONTEXT.prec += 1", "CONTEXT.prec", "app.CONTEXT"),
    ("CONTEXT.divide(1, 3)", "CONTEXT.flags[decimal.Inexact]", "app.CONTEXT"),
    ("RLOCK.acquire(); RLOCK.acquire()", "RLOCK._is_owned()", "app.RLOCK"),
    ("DICE.random()", "hash(DICE.getstate()[1])", "app.DICE"),
    ("STOCK['left'] = 1", "STOCK['left']", "app.STOCK"),
    ("set_up_once()", "0", "app.set_up_once"),
    ("remembered(1)", "remembered.known", "app.remembered"),
    ("C_NUMBER.value += 1", "C_NUMBER.value", "app.C_NUMBER"),
    # Nothing could put these back.
    ("HASH.update(b'salt')", "HASH.copy().hexdigest()", "app.HASH"),
    ("SIMPLE.put(1)", "0", "app.SIMPLE"),
    ("print(file=TEXT)", "0", "app.TEXT"),
    ("next(TICKETS)", "0", "app.TICKETS"),
    ("next_ticket()", "0", "app.next_ticket"),
    ("draw()", "0", "app.draw"),
    ("next(READER)", "0", "app.READER"),
    ("next(RECORDS)", "0", "app.RECORDS"),
]
LIBRARY = """
import collections.abc, functools

class Stock(collections.abc.MutableMapping):
    def __init__(self): self._items = {"left": 2}
    def __getitem__(self, key): return self._items[key]
    def __setitem__(self, key, value): self._items[key] = value
    __delitem__ = __iter__ = __len__ = None

class Memo:
    def __init__(self, function): functools.update_wrapper(self, function); self.known = {}
    def __call__(self, key): return self.known.setdefault(key, self.__wrapped__(key))

def once(function):
    is_done = False

    @functools.wraps(function)
    def call():
        nonlocal is_done
        if not is_done:
            is_done = True
            function()

    return call
"""
LIBRARYS_PARTS = {
    "curious": "import app\nSEEN = [*app.TABLE]",
    "plain": "",
    "plugins": "import later",
}
WITH_LIBRARY = """
import late, library
STOCK = library.Stock()
@library.once
def set_up_once(): pass
@library.Memo
def remembered(key): pass

import typing
class Fee(typing.Protocol):
    def cents(self): ...
class FlatFee(Fee):
    def cents(self): return 5
"""
Run = Callable[..., Any]


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Run]:
    folder = tmp_path_factory.mktemp("scripts")
    (app := folder / "app.py").write_text(Path(stateful_app.__file__).read_text() + WITH_LIBRARY)
    plugin = "import app\nSEEN = [*app.TABLE]\napp.PLUGINS[__name__] = []\n"
    (folder / "late.py").write_text(plugin)
    (folder / "later.py").write_text(plugin)
    (libraries := folder / "site-packages").mkdir()
    (libraries / "library").mkdir()
    for name, code in {"__init__": LIBRARY, **LIBRARYS_PARTS}.items():
        (libraries / "library" / f"{name}.py").write_text(code)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(libraries), prepend=os.pathsep)
        with up(app, folder / "data") as cluster, Client(cluster.gateways) as client:
            script = client.entity("script", "a")
            yield lambda code="", show="0": script.run(code=code, show=show)


def refused(name: str) -> contextlib.AbstractContextManager[Any]:
    problem = f"^not_deterministic: a function may not change `{re.escape(name)}.*functools.cache"
    return pytest.raises(Aborted, match=problem)


@pytest.mark.parametrize(("change", "show", "name"), CHANGES)
def test_a_change_aborts_and_is_never_seen(run: Run, change: str, show: str, name: str) -> None:
    before = run(show=show)
    for then in "pass", "raise Abort('refused')", "Script('a').run('raise Abort(\"seen\")', '0')":
        with refused(name):
            run(f"{change}; {then}")
        assert run(show=show) == before


@pytest.mark.parametrize(
    ("row", "name"),
    [
        ("ROWS[7]['price']", "app.ROWS"),
        ("FEES[7]['de']", "app.FEES"),
        ("SHOPS[7].value", "app.SHOPS"),
        ("ZONES[7][0]", "app.ZONES"),
        ("QUEUES[7]['size']", "app.Q"),
    ],
)
def test_no_callee_can_put_a_tables_row_back_however_busy_its_worker(
    run: Run, row: str, name: str
) -> None:
    busy = "[Script('a').run('', '0') for _ in range(1000)]"
    change, put_back = (f"Script('a').run({f'{row} = {it}'!r}, '0')" for it in (0, 7))
    with refused(name):
        run(f"{busy}; {change}; {put_back}")
    assert run(show=row) == "7"


@pytest.mark.parametrize(
    "code",
    [
        "if not TAXES: TAXES['vat'] = 19; setattr(logging.Filter, 'vat', 19)",
        "Script(str(TAXES.get('next', 0))).run('', '0'); TAXES['next'] = 1",
        "for n in 0, 1, 0, 2, 3: len(TAXES) < 3 or TAXES.clear(); TAXES[n] = n",
    ],
)
def test_a_set_up_a_counter_and_a_cache_abort_alike(run: Run, code: str) -> None:
    for _ in range(3):
        with refused("app.TAXES"):
            run(code)


@pytest.mark.parametrize(
    "code",
    [
        "TABLE['new'] = 1; del TABLE['new']",
        "NUMBERS.update(range(100, 200)); NUMBERS.difference_update(range(100, 200))",
        "with LOCK: RATES.get('unknown'), [*RECENT.items()], [*QUEUE]",
        "CONTEXT.copy().divide(1, 3), HASH.copy().update(b'a'), io.StringIO().write('a')",
        "LOG.info('sold'), str(FOLDER), hash(FOLDER), shown(1), shown('a'), Rights(3), ~Rights(1)",
        "copy.deepcopy([PLAIN, SLOTTED, STRUCT, MODEL]), MODEL.model_dump(), isinstance(1, Rule)",
        "SETTINGS.total + int(Script('a').run('', 'SETTINGS.total')) + SETTINGS.total",
        "with tracing(): traced()",
        "[price(n % 5) for n in range(50)]",
        "FlatFee().cents()",
        "with RLOCK, decimal.localcontext(CONTEXT): CONTEXT.add(1, 2) / 7",
        "assert stock() is stock() and stock()['settings'].stock == SETTINGS.stock",
        "stock()['settings'].total, Script('a').run('stock()', '0'), stock()['settings'].total",
        "copy.deepcopy(stock())['left'] -= 1; Settings().stock['left'] -= 1",
        "made('Model()').model_dump(), str(made('FOLDER / \"c\"')), ~made('Rights(1)')",
        "made('logging.getLogger(\"new\")').info('sold'), made('TABLE'), made('lambda: 0')()",
        "made('__import__(\"re\").compile(\"a+\")').match('a'), made('Script(\"b\")').run('', '0')",
        "made('pydantic.TypeAdapter(list[Model])').validate_python([{}])",
        "functools.cache(lambda: [])().append(1)",
    ],
)
def test_what_changes_nothing_commits(run: Run, code: str) -> None:
    before = run(show="TABLE, NUMBERS")
    assert [run(code), run(code), run(show="TABLE, NUMBERS")] == ["0", "0", before]


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ("stock()['left'] -= 1", "app.stock(...)"),
        ("stock('cap')['sizes'][0].add('m')", "app.stock(...)"),
        ("stock()['slotted'].value += 1", "app.stock(...)"),
        ("stock()['settings'].tax = 1", "app.stock(...)"),
        ("it = stock(); stock.cache_clear(); it.clear()", "app.stock(...)"),
        ("it = stock(); Script('a').run('stock()', '0'); it.clear()", "app.stock(...)"),
        ("Script('a').run('stock().clear()', '0')", "app.stock(...)"),
        ("made('Model()').value += 1; made('0')", "app.made(...)"),
        ("made('counter()')(1)", "app.made(...)"),
        ("next(made('itertools.count()'))", "app.made(...)"),
        ("SETTINGS.stock['left'] -= 1", "Settings.stock"),
        ("stock()['settings'].stock['left'] -= 1", "Settings.stock"),
    ],
)
def test_a_change_to_a_result_that_the_call_has_cached_aborts(
    run: Run, change: str, name: str
) -> None:
    problem = (
        f"^not_deterministic: a function may not change `{re.escape(name)}`, which is a cached"
    )
    for then in "pass", "raise Abort('refused')", "Script('a').run('', '0')":
        with pytest.raises(Aborted, match=problem):
            run(f"{change}; {then}")
    assert run(show="stock()['left'], SETTINGS.stock") == "(2, {'left': 5})"


@pytest.mark.parametrize(
    "result",
    [
        "hashlib.sha256()",
        "{'out': [io.StringIO()]}",
        "__import__('xml.etree.ElementTree').etree.ElementTree.XML('<a/>')",
        "queue.SimpleQueue()",
        "ctypes.py_object(1)",
    ],
)
def test_a_call_cannot_cache_what_cannot_be_checked(run: Run, result: str) -> None:
    with pytest.raises(Aborted, match=r"^not_deterministic: `app.made\(...\)` has cached an"):
        run(f"made({result!r})")


def test_a_set_that_is_put_back_keeps_its_order(run: Run) -> None:
    take = "(it := NUMBERS.pop()), NUMBERS.add(it)"
    assert len({run(show=take) for _ in range(4)}) == 1


@pytest.mark.parametrize(
    "code",
    [
        "lazy('later')",
        "lazy('library.plugins')",
        "with contextlib.suppress(BaseException): lazy('later')",
    ],
)
def test_no_function_is_the_first_to_import_one_of_the_applications_modules(
    run: Run, code: str
) -> None:
    for _ in range(3):
        with pytest.raises(Aborted, match="^not_deterministic: `later` did not load with"):
            run(code)
    assert run(show="PLUGINS") == "{'late': []}"


def test_an_import_sees_none_of_its_importers_changes(run: Run) -> None:
    with refused("app.PLUGINS` or `app.TABLE"):
        run("TABLE['new'] = PLUGINS['new'] = 1; lazy('library.curious')")
    found = run(show="lazy('library.curious').SEEN, 'new' in PLUGINS | TABLE")
    assert found == "(['a', 'b'], False)"


def test_the_first_import_has_the_outcome_of_all_later_ones(run: Run) -> None:
    assert run("with LOCK: lazy('library.plain')") == "0"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K11: a library's state is its own")
def test_an_aborted_calls_change_to_a_librarys_module_is_not_seen(run: Run) -> None:
    with pytest.raises(Aborted):
        run("heapq.seen = 1; raise Abort('refused')")
    assert run(show="hasattr(heapq, 'seen')") == "False"


def test_the_kit_fails_the_test_and_names_the_variable() -> None:
    script = Kit(stateful_app.Script).entity(stateful_app.Script, "a")
    assert script.run("", "price(3)") == "3"
    with pytest.raises(AssertionError, match="may not change `stateful_app.COUNT`"):
        script.run("global COUNT; COUNT = 7", "0")


def test_and_the_cached_result() -> None:
    script = Kit(stateful_app.Script).entity(stateful_app.Script, "a")
    with pytest.raises(AssertionError, match="may not change `stateful_app.stock"):
        script.run("stock()['left'] -= 1", "0")


TILL = """
import threading, time, types
from epochwright import Abort, Entity, Value

STOCK, USED, START = {"left": 2}, set(), {"credit": [100]}

class Coupon(Value):
    code: str

    def __post_init__(self) -> None:
        if self.code in USED:
            raise ValueError("it is used")
        USED.add(self.code)

class Till(Entity):
    data: dict[str, list[int]] = {}

    def sell(self) -> None:
        if STOCK["left"] == 0:
            raise Abort("sold_out")
        STOCK["left"] -= 1

    def redeem(self, coupon: Coupon) -> None: ...

    def buy(self) -> None:
        self.data = dict(START)
        self.data["credit"][0] -= 170
"""


def test_a_stock_a_validator_and_a_field_that_holds_a_global_abort(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(TILL)
    with (
        up(app, tmp_path / "data", "--gateways", "1") as cluster,
        Client(cluster.gateways) as client,
    ):
        till = client.entity("till", "a")
        for _ in range(3):
            with refused("app.STOCK"):
                till.sell()
            with refused("app.USED"):
                till.redeem(coupon={"code": "A"})
            with refused("app.START"):
                till.buy()


@pytest.mark.parametrize(
    ("more", "error"),
    [
        ("ROWS = [{'price': n} for n in range(30_000)]", "`app.ROWS` is too large"),
        ("ROWS = [0] * 400_000", "`app.ROWS` is too large"),
        ("import ctypes\nROW = ctypes.py_object(1)", "`app.ROW` holds an array"),
        (
            "from xml.etree import ElementTree\nPAGES = [ElementTree.XML('<a><b/></a>')]",
            "`app.PAGES` holds a collection that cannot be checked",
        ),
        ("threading.Timer(99, lambda: 0).start()", "still running `<lambda>`"),
        (
            "def tick(): time.sleep(99)\nthreading.Thread(target=tick, daemon=True).start()",
            "still running `tick`",
        ),
    ],
)
def test_what_cannot_be_checked_does_not_load(tmp_path: Path, more: str, error: str) -> None:
    (app := tmp_path / "app.py").write_text(TILL + more)
    ended = run_command("up", app, "--dir", tmp_path / "data")
    assert ended.returncode and error in ended.stderr


def test_a_large_constant_table_loads(tmp_path: Path) -> None:
    tables = """
class Row(Value):
    price: int
ROWS = types.MappingProxyType({n: Row(n) for n in range(100_000)})
PRICES, CODES = (0,) * 400_000, frozenset(range(400_000))
"""
    (app := tmp_path / "app.py").write_text(TILL + tables)
    with up(app, tmp_path / "data", workers=1) as cluster, Client(cluster.gateways) as client:
        with refused("app.STOCK"):
            client.entity("till", "a").sell()


PLAIN_USES = """
import datetime, decimal, json, logging, math, os, re, sys
from epochwright import Entity

PRICES = {"tea": 100}

class Till(Entity):
    date: datetime.date | None = None

    def price(self, keeps: bool) -> int:
        from .fees import FEE
        self.date = datetime.date(2020, 1, 1) + datetime.timedelta(math.floor(1.5))
        logging.getLogger("shop").info(json.dumps(datetime.timezone.utc, default=str))
        print(re.compile("a", re.I), decimal.Decimal(1), os.fspath("a"), file=sys.stderr)
        setattr(self, "date", None)
        PRICES["tea"] -= FEE * keeps
        return PRICES["tea"] - FEE
"""


def test_a_relative_import_or_a_plain_use_of_python_is_no_change_and_hides_none(
    tmp_path: Path,
) -> None:
    (shop := tmp_path / "shop").mkdir()
    for name, text in {"__init__": "", "fees": "FEE = 1", "app": PLAIN_USES}.items():
        (shop / f"{name}.py").write_text(text)
    with up(shop / "app.py", tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        till = client.entity("till", "a")
        for _ in range(3):
            assert till.price(keeps=False) == 99
            with refused("shop.app.PRICES"):
                till.price(keeps=True)
