"""No call sees what another has changed in the application's modules."""

import ast
import contextlib
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

import stateful_app
from cluster import up
from epochwright import Aborted, Client
from epochwright.testing import Kit

#: A change, and an expression that shows it.
CHANGES = {
    "TABLE['new'] = 1": "TABLE",
    "TABLE.update(dict.fromkeys(range(100)))": "TABLE",
    "NESTED[0]['rows'].append(1)": "NESTED",
    "NUMBERS.update(range(1000))": "NUMBERS",
    "RATES['unknown']": "dict(RATES)",
    "ZONES['x'].append(1); ZONES['y']": "dict(ZONES)",
    "FEES[7]['fr']": "dict(FEES[7])",
    "GREETING.prepare()": "vars(GREETING)",
    "LOG.addHandler(logging.NullHandler())": "LOG.handlers",
    "Plain.__registry__.append(1)": "Plain.__registry__",
    "RECENT.move_to_end('a')": "RECENT",
    "global NOTHING; NOTHING = 5": "NOTHING",
    "global NEW; NEW = 5": "globals().get('NEW')",
    "Plain.added = 1": "hasattr(Plain, 'added')",
    "Plain.shared.append(1)": "Plain.shared",
    "Script.SHARED.append(1)": "Script.SHARED",
    "PLAIN.added = 1": "vars(PLAIN)",
    "loaded().append(1)": "loaded()",
    "PLAIN.loaded.append(1)": "PLAIN.loaded",
    "default().append(1)": "default()",
    "self._default().append(1)": "self._default()",
    "default.mark = 1": "vars(default)",
    "LOCAL.user = 'ada'": "vars(LOCAL)",
    "Tier.GOLD.value.append(1)": "Tier.GOLD.value",
    "append(1)": "append.__self__",
    "lazy().SEEN.append(1)": "lazy().SEEN",
    "TABLE['a'] += 1": "TABLE",
    "del TABLE['a']": "TABLE",
    "TABLE.clear()": "TABLE",
    "heapq.heappush(HEAP, 0)": "HEAP",
    "NUMBERS.pop()": "NUMBERS",
    "QUEUE[100] = -1": "QUEUE",
    "RECENT['a'] = 5": "RECENT",
    "ZONES['x']; ZONES[5] = [0]; ZONES['y']": "dict(ZONES)",
    "COUNTS['a'] += 1": "COUNTS",
    "BYTES[0] = 5": "BYTES",
    "BYTES.extend(bytes(999))": "BYTES",
    "global COUNT; COUNT += 1": "COUNT",
    "global COUNT; del COUNT": "globals().get('COUNT')",
    "Plain.count += 1": "Plain.count",
    "PLAIN.value += 1": "PLAIN.value",
    "PLAIN.__dict__ = {}": "vars(PLAIN)",
    "SLOTTED.value += 1": "SLOTTED",
    "STRUCT.value += 1": "STRUCT",
    "MODEL.value += 1": "MODEL",
    "SPACE.value += 1": "SPACE",
    "count(1)": "count(0)",
    "ROWS[4321]['price'] = 0": "ROWS[4321]",
}
SOURCES = {
    "DICE.random()": "hash(DICE.getstate()[1])",
    "next(TICKETS)": "0",
    "next_ticket()": "0",
    "draw()": "0",
}
Run = Callable[..., Any]


@contextlib.contextmanager
def scripts(folder: Path, more: str = "") -> Iterator[Run]:
    (app := folder / "app.py").write_text(Path(stateful_app.__file__).read_text() + more)
    plugin = "import app\nSEEN = [*app.TABLE]\napp.PLUGINS[__name__] = []\n"
    (folder / "late.py").write_text(plugin)
    shutil.copy(folder / "late.py", folder / "later.py")
    with up(app, folder / "data") as cluster, Client(cluster.gateways) as client:
        script = client.entity("script", "a")
        yield lambda code="", show="0": script.run(code=code, show=show)


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Run]:
    with scripts(tmp_path_factory.mktemp("scripts")) as run:
        yield run


@pytest.mark.parametrize(("change", "show"), (CHANGES | SOURCES).items())
def test_an_aborted_calls_change_to_a_global_is_not_seen(run: Run, change: str, show: str) -> None:
    before = run(show=show)
    with pytest.raises(Aborted, match="refused|not_deterministic"):
        run(f"{change}; raise Abort('refused')")
    assert run(show=show) == before


@pytest.mark.parametrize(("change", "show"), CHANGES.items())
def test_a_change_lasts_as_long_as_its_function(run: Run, change: str, show: str) -> None:
    before = run(show=show)
    views = f"repr({show}), Script('a').run('', {show!r}), repr({show})"
    # As a result, they would show that the function counts on its change. A message is short.
    report = f"raise Abort('seen', str([*map(hash, [{views}])]))"
    aborted = pytest.raises(Aborted, run, f"{change}; {report}")
    first, callee, last = ast.literal_eval(aborted.value.message)
    assert first == last != callee == int(run(show=f"hash({before!r})"))
    assert run(show=show) == before


def once(code: str) -> str:
    """As a set-up on first use does, it leaves the change out of its function's second run."""
    return f"if 'DONE' not in TAXES: TAXES['DONE'] = 1; exec({code!r}, globals(), locals())"


@pytest.mark.parametrize(("change", "show"), CHANGES.items())
def test_and_no_longer_if_its_call_commits(run: Run, change: str, show: str) -> None:
    before = run(show=show)
    views = f"repr({show}), Script('a').run('', {show!r}), repr({show})"
    first, callee, last = ast.literal_eval(run(once(change), views))
    assert first == last != before == callee == run(show=show)


@pytest.mark.parametrize(("change", "show"), SOURCES.items())
def test_drawing_from_a_shared_source_aborts(run: Run, change: str, show: str) -> None:
    before = run(show=show)
    with pytest.raises(Aborted, match="not_deterministic: a change to `.*` would outlive the call"):
        run(f"{change}; Script('b').run('', '0').strip()")
    assert run(show=show) == before


def test_a_loop_over_a_defaultdict_skips_nothing_when_its_callees_read_that(run: Run) -> None:
    callee = "Script('a').run('[RATES[n] for n in range(50)]', '0')"
    assert run(show=f"sum(it for it in RATES.values() if {callee})") == "100"
    own = "RATES['x'], RATES['y'], RATES['z']; del RATES['x']"
    assert run(own, f"''.join(it for it in RATES if {callee})") == "'abcyz'"


@pytest.mark.parametrize(("fill", "count"), [("RECENT.update(c=3)", 3), ("QUEUE.append(0)", 201)])
def test_a_loop_over_what_was_filled_in_survives_its_calls(run: Run, fill: str, count: int) -> None:
    loop = f"sum(1 for _ in {fill.partition('.')[0]} if Script('a').run('', '0'))"
    assert pytest.raises(Aborted, run, f"{fill}; raise Abort(str({loop}))").value.code == str(count)
    assert run(once(fill), loop) == str(count)


@pytest.mark.parametrize("fill", ["RATES.update(x=1)", "RECENT.update(c=3)", "QUEUE.append(0)"])
def test_and_so_it_does_its_imports(run: Run, fill: str) -> None:
    table, attempt = fill.partition(".")[0], "try: lazy('absent')\n except ImportError: pass"
    code = f"global N; N = 0; {fill}\nfor _ in {table}:\n N += 1\n {attempt}"
    assert run(code, f"len({table}) - N") == "0"


def test_a_table_that_is_filled_on_first_use_agrees_with_its_flag(run: Run) -> None:
    assert [run(show="gross(100)") for _ in range(3)] == ["119"] * 3


def test_an_import_keeps_its_own_changes_and_sees_none_of_its_importers(run: Run) -> None:
    change = "TABLE['new'] = PLUGINS['new'] = 1; lazy('later'); PLUGINS['later'].append(1)"
    with pytest.raises(Aborted, match="1 1"):
        run(f"{change}; raise Abort(f\"{{TABLE['new']}} {{PLUGINS['new']}}\")")
    found = run(show="lazy('later').SEEN, PLUGINS['later'], 'new' in PLUGINS | TABLE")
    assert found == "(['a', 'b'], [], False)"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K11: libraries are not watched")
def test_an_aborted_calls_change_to_a_librarys_object_is_not_seen(run: Run) -> None:
    with pytest.raises(Aborted):
        run("heapq.seen = 1; raise Abort('refused')")
    assert run(show="hasattr(heapq, 'seen')") == "False"


VALIDATOR = """
from epochwright import Abort, Entity, Value

USED = set()

class Coupon(Value):
    code: str

    def __post_init__(self) -> None:
        if self.code in USED:
            raise ValueError("it is used")
        USED.add(self.code)

class Till(Entity):
    def redeem(self, coupon: Coupon) -> None:
        raise Abort("closed")
"""


def test_nor_is_a_change_by_a_gateways_check_of_its_arguments(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(VALIDATOR)
    with (
        up(app, tmp_path / "data", "--gateways", "1") as cluster,
        Client(cluster.gateways) as client,
    ):
        for _ in range(3):
            with pytest.raises(Aborted, match="closed"):
                client.entity("till", "a").redeem(coupon={"code": "A"})


THREAD = """
import time

def tick():
    global NOTHING
    for NOTHING in itertools.count():
        HEAP.append(NOTHING)
        time.sleep(0.001)

threading.Thread(target=tick, daemon=True).start()
"""


def test_beside_a_thread_no_change_aborts_a_call(tmp_path: Path) -> None:
    with scripts(tmp_path, THREAD) as run:
        for pause in [0, 0.02] * 5:
            run(f"global COUNT; COUNT += 1; time.sleep({pause})")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K11: it may be the thread's change")
def test_nor_is_an_aborted_calls_change_seen_there(tmp_path: Path) -> None:
    with scripts(tmp_path, THREAD) as run:
        # The thread must get a turn, and a single sleep can be over before it has begun.
        change = "TABLE['a'] = 5; [*map(time.sleep, [0.01] * 10)]"
        pytest.raises(Aborted, run, f"{change}; raise Abort('refused')")
        assert run(show="TABLE['a']") == "1"


HIDDEN_FLAG = """
import csv, queue, random
from epochwright import Abort, Attempt, Entity, Value, action

DICE = random.Random(1)
DONE, TAXES, SEEN = queue.SimpleQueue(), {}, {}

def set_up():
    if DONE.empty():
        DONE.put(True)
        TAXES["vat"] = 19

def report():
    DONE.put(SEEN)

@action()
def send(attempt: Attempt) -> None:
    report()

class Item(Value):
    def __post_init__(self) -> None:
        set_up()

class Till(Entity):
    modules: str = "a,b"

    def gross(self, item: Item | None) -> int:
        SET_UP
        return 100 + TAXES.get("vat", 0)

    def draw(self) -> float:
        return DONE.qsize() + DICE.random()

    def _prepare(self) -> None:
        set_up()

    def note(self) -> None:
        SEEN[len(SEEN)] = next(csv.reader([self.modules, getattr(self, "key", None)]))
        raise Abort(str(len(SEEN)))
"""


@pytest.mark.parametrize(
    ("set_up", "item"),
    [
        ("set_up()", None),
        ("eval('set' + '_up()')", None),
        ("getattr(self, '_prepare')()", None),
        ("if (done := globals()['DONE']).empty(): done.put(1); TAXES['vat'] = 19", None),
        ("pass", {}),
    ],
)
def test_a_function_that_reaches_unwatched_state_keeps_all_its_changes(
    tmp_path: Path, set_up: str, item: object
) -> None:
    (app := tmp_path / "app.py").write_text(HIDDEN_FLAG.replace("SET_UP", set_up))
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        for _ in range(5):
            assert client.entity("till", "a").gross(item=item) == 119
            assert pytest.raises(Aborted, client.entity("till", "a").note).value.code == "1"
            with pytest.raises(Aborted, match="not_deterministic"):
                client.entity("till", "a").draw()


def test_a_large_tables_change_is_not_seen_if_there_was_no_time_to_look(tmp_path: Path) -> None:
    def change(_: int) -> str:
        # The many calls use up the time for comparing rows.
        busy = "[Script('a').run('', '0') for _ in range(1000)]"
        with pytest.raises(Aborted) as aborted:
            run(f"{busy}; ROWS[7]['price'] += 1; raise Abort(str(ROWS[7]))")
        return aborted.value.code

    with scripts(tmp_path, "PRICES = [0] * 400_000") as run, ThreadPoolExecutor(3) as pool:
        assert {*pool.map(change, range(3))} == {"{'price': 8}"}
        assert run(show="ROWS[7]") == "{'price': 7}"


@pytest.mark.parametrize(
    ("row", "then"),
    [
        ("FEES[7]['de']", "FEES[7]['fr']"),
        ("ROWS[7]['price']", "ROWS[7].update(price=7)"),
        ("SHOPS[7].value", "setattr(SHOPS[7], 'value', 7)"),
        pytest.param(
            "ZONES[7][0]",
            "ZONES[7].__setitem__(0, 7)",
            # By chance the rows may be compared just between the two functions.
            marks=pytest.mark.xfail(raises=AssertionError, reason="W147: a list counts no writes"),
        ),
        pytest.param(
            "QUEUES[7]['size']",
            "QUEUES[7].update(size=7)",
            marks=pytest.mark.xfail(raises=AssertionError, reason="W156: its stamp is not trusted"),
        ),
    ],
)
def test_nor_if_its_reader_misses_a_key_or_puts_the_row_back(
    tmp_path: Path, row: str, then: str
) -> None:
    more = "PRICES = [0] * 400_000\nSHOPS = [types.SimpleNamespace(value=7) for _ in range(300)]"
    more += "\nQUEUES = [OrderedDict(size=7) for _ in range(300)]"
    busy = "[Script('a').run('', '0') for _ in range(1000)]"
    change, read = f"{row} = 0", f"({row}, {then})[0]"
    with scripts(tmp_path, more) as run:
        seen = run(f"{busy}; Script('a').run({change!r}, '0')", f"Script('a').run('', {read!r})")
        assert seen == "'7'"


def test_reading_a_rows_default_costs_no_restart(tmp_path: Path) -> None:
    with scripts(tmp_path, "PRICES = [0] * 400_000") as run:
        busy = "[Script('a').run('', '0') for _ in range(1000)]"
        assert run(busy, "FEES[7]['fr']") == "0"
        assert (
            run(busy, "sum(FEES[n]['fr'] + int(Script('a').run('', '0')) for n in range(9))") == "0"
        )
    assert not any("restarts" in it.read_text() for it in (tmp_path / "data/logs").iterdir())


def test_the_kit_fails_if_a_result_counts_on_an_earlier_calls_change() -> None:
    script = Kit(stateful_app.Script).entity(stateful_app.Script, "a")
    assert script.run("", "gross(100)") == "119"
    with pytest.raises(AssertionError, match="is not deterministic.*a global variable"):
        for _ in range(2):
            script.run("global COUNT; COUNT += 1", "COUNT")


TEMPLATE = """
from epochwright import Abort, Entity

START = {"credit": [100]}

class Account(Entity):
    data: dict[str, list[int]] = {}

    def credit(self, spoils: bool) -> list[int]:
        START["credit"][1:] = [0] * spoils
        return self.data["credit"] + START["credit"]

    def ask(self, other: str, spoils: bool) -> list[int]:
        return Account(other).credit(spoils)

    def buy(self, price: int, spoils: bool) -> None:
        self.data = dict(START)
        self.data["credit"][0] -= price
        seen = [Account("shop").ask(self.key, spoils) for _ in range(2)]
        raise Abort("seen", str([*seen, self.data["credit"]]))
"""


def test_a_callee_sees_a_field_that_holds_a_global_as_its_caller_does(tmp_path: Path) -> None:
    (app := tmp_path / "app.py").write_text(TEMPLATE)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        for price, spoils in (170, False), (170, True), (0, True):
            with pytest.raises(Aborted, match="seen") as aborted:
                client.entity("account", "ada").buy(price=price, spoils=spoils)
            seen = [100 - price, 100] + [0] * spoils
            assert aborted.value.message == str([seen, seen, [100 - price]])


def test_a_function_may_add_to_a_list_between_many_imports_that_do(tmp_path: Path) -> None:
    for number in range(6):
        (tmp_path / f"plugin{number}.py").write_text("import app\napp.HEAP.append(0)")
    load = "for n in range(6): HEAP.append(n); lazy(f'plugin{n}'); Script(str(n)).run('', '0') * 1"
    with scripts(tmp_path) as run:
        assert [run(once(load), "len(HEAP)") for _ in range(2)] == ["14"] * 2


PLAIN_USES = """
import datetime, decimal, json, logging, math, os, re, sys
from epochwright import Abort, Entity

PRICES = {"tea": 100}

class Till(Entity):
    date: datetime.date | None = None

    def discount(self) -> None:
        from .fees import FEE
        self.date = datetime.date(2020, 1, 1) + datetime.timedelta(math.floor(1.5))
        logging.getLogger("shop").info(json.dumps(datetime.timezone.utc, default=str))
        print(re.compile("a", re.I), decimal.Decimal(1), os.fspath("a"), file=sys.stderr)
        setattr(self, "date", None)
        PRICES["tea"] -= FEE
        raise Abort(str(PRICES["tea"]))
"""


def test_no_change_stays_for_a_relative_import_or_a_plain_use_of_python(tmp_path: Path) -> None:
    (shop := tmp_path / "shop").mkdir()
    for name, text in {"__init__": "", "fees": "FEE = 1", "app": PLAIN_USES}.items():
        (shop / f"{name}.py").write_text(text)
    with up(shop / "app.py", tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        for _ in range(3):
            assert pytest.raises(Aborted, client.entity("till", "a").discount).value.code == "99"


CUT_SHORT = """
import logging
from epochwright import Entity

MEMO = {}

def count_run(it):
    it.runs = getattr(it, "runs", 0) + 1
    return it.runs

def descend(): descend()

class Till(Entity):
    def fill(self) -> None:
        if count_run(logging.Filter) == 3:
            descend()
        MEMO["vat"] = 19

    def size(self) -> int:
        return len(MEMO)
"""


def test_a_trial_of_an_undo_that_is_cut_short_lets_nothing_stay(tmp_path: Path) -> None:
    """The third run is the trial. The recursion limit ends it here, as an interruption might."""
    (app := tmp_path / "app.py").write_text(CUT_SHORT)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        client.entity("till", "a").fill()
        assert client.entity("till", "a").size() == 0
