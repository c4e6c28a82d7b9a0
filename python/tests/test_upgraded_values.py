"""An upgrade is accepted only if every stored value is read as what it was."""

# Types are made as the tests run.
# mypy: disable-error-code="valid-type"

import contextlib
import random
import re
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import pytest

from cluster import COMMAND, free_port, run, up, wait_until
from epochwright import Client, Value
from epochwright._schema import refuse_lost_parts
from epochwright._shape import shape

HEAD = """
import dataclasses, msgspec
from dataclasses import dataclass
from enum import Enum, Flag, IntEnum, StrEnum, auto
from typing import NamedTuple
from epochwright import Entity, SortedMap, Value, field
"""
CHANGED = "may only gain members"
STATE = "class T(Enum): NEW = auto(); PAID = auto()"
SHIFTED = "class T(Enum): NEW = auto(); CANCELLED = auto(); PAID = auto()"
OMITTING = "class T(Value, omit_defaults=True): "
ONLY_A = OMITTING + "a: int"
RENAMED = "class T(Value): {}: int = msgspec.field(name='0'); {}: int = msgspec.field(name='1')"
IN_RECORD = (
    "\nclass A(Value, tag=True): n: int"
    "\nclass B(Value, tag=True): by_state: tuple[tuple[int, T | None], ...]"
)

#: A type, a value, and the types that it is stored in. Then a harmless change, and harmful ones.
CASES = [
    (
        STATE,
        "T.PAID",
        "T",
        "class T(Enum): NEW = 7; SETTLED = 2; PAID = 2; CANCELLED = 3",
        [SHIFTED, "class T(Enum): NEW = auto(); REFUNDED = auto()"],
    ),
    (STATE, "{T.PAID: 1}", "dict[T, int]", STATE + "; CANCELLED = auto()", [SHIFTED]),
    (
        STATE + IN_RECORD,
        "B(((1, None), (2, T.PAID)))",
        "A | B",
        STATE + "; CANCELLED = auto()" + IN_RECORD,
        [SHIFTED + IN_RECORD],
    ),
    (
        "class T(Flag): A = auto(); B = auto(); C = auto()",
        "T.A | T.B",
        "T",
        "class T(Flag): A = 1; B = 2; NEW = 4; C = 8",
        ["class T(Flag): A = auto(); NEW = auto(); B = auto(); C = auto()"],
    ),
    (
        "class T(StrEnum): A = 'a'; B = 'b'",
        "T.A",
        "T",
        "class T(StrEnum): RENAMED = 'a'",
        ["class T(StrEnum): A = 'b'; B = 'a'"],
    ),
    (
        "class T(NamedTuple): row: int; seat: int",
        "T(1, 2)",
        "T",
        "class T(NamedTuple): row: int; seat: int; note: str = ''",
        ["class T(NamedTuple): seat: int; row: int"],
    ),
    (
        OMITTING + "limit: int = 100; fee: int = 0",
        "T(100, 5)",
        "T",
        OMITTING + "limit: int = 100; fee: int = 5; note: str = ''",
        [
            OMITTING + "limit: int = 500; fee: int = 0",
            OMITTING + "most: int = 500; fee: int = 0",
            "class T(Value): limit: int = 500; fee: int = 0",
        ],
    ),
    (
        "class T(Value): row: str; number: int",
        "{T('A', 1): T('B', 2)}",
        "dict[T, T]",
        "class T(Value): row: str; number: float; note: str = ''",
        ["class T(Value): row: str; place: int = 0"],
    ),
    (
        "class C(Value, tag=0): n: int\nclass D(Value, tag=1): n: int",
        "D(5)",
        "C | D",
        "class C(Value, tag=2): n: int\nclass D(Value, tag=1): n: int",
        ["class C(Value, tag=1): n: int\nclass D(Value, tag=2): n: int"],
    ),
    (
        "class E(Value): n: int\nclass F(Value): n: int\nT = tuple[E, F]",
        "(E(1), F(2))",
        "T",
        "class E(Value): n: int\nclass Renamed(Value): n: int\nT = tuple[E, Renamed]",
        ["class E(Value): n: int\nclass F(Value): n: int\nT = tuple[F, E]"],
    ),
    (
        "from datetime import datetime as T",
        "T.fromisoformat('9999-12-31T23:59:59-08:00')",
        "T",
        "from datetime import datetime as T; __version__ = '2'",
        ["T = int", "T = str"],
    ),
    (
        "from datetime import datetime as T",
        "{1: T.fromisoformat('2030-01-01T00:00:00+09:00')}",
        "dict[int, T]",
        "from datetime import datetime; T = datetime | None",
        ["from typing import Any as T"],
    ),
    (
        RENAMED.format("row", "seat"),
        "T(1, 2)",
        "T",
        RENAMED.format("line", "place"),
        [RENAMED.format("seat", "row"), RENAMED.format("seat", "place")],
    ),
    (OMITTING + "a: int; b: int = 5", "T(1)", "T", OMITTING + "a: int; c: int = 5", [ONLY_A]),
    (
        "class G(Value): n: int\nclass H(Value): n: int\nT = tuple[G | None, tuple[H, ...]]",
        "(G(1), (H(2),))",
        "T",
        "class G(Value): n: int\nclass H(Value): n: int\nT = tuple[G, tuple[H | None, ...]]",
        ["class G(Value): n: int\nclass H(Value): n: int\nT = tuple[H | None, tuple[G, ...]]"],
    ),
    ("T = int", "2**53 + 1", "T", "from decimal import Decimal as T", ["T = float"]),
]


def source(types: str, value: str, hint: str, is_map: bool, options: str = "") -> str:
    declared = (
        f"SortedMap[int, {hint}] = field(SortedMap()" if is_map else f"{hint} | None = field(None"
    )
    return (
        f"{HEAD}{types}\n"
        f"class Thing(Entity):\n"
        f"    it: {declared}{options})\n"
        f"    def write(self) -> None: self.it{'[0]' if is_map else ''} = {value}\n"
        f"    def show(self) -> str: return repr(self.it{'[0]' if is_map else ''})\n"
    )


class Files:
    def __init__(self, folder: Path) -> None:
        self.folder, self.data = folder, folder / "data"

    def make(self, text: str) -> Path:
        file = self.folder / f"v{len(list(self.folder.glob('*.py')))}.py"
        file.write_text(text)
        return file

    def upgrade(self, text: str, *options: str) -> str:
        """Why it is refused, if it is."""
        done = run("upgrade", self.make(text), *options, "--dir", self.data)
        return done.stderr if done.returncode else ""

    def declared(self, text: str, *options: str) -> str:
        """The same, after each change has been declared as its refusal advises."""
        names: list[str] = []
        while refusal := self.upgrade(f"{text}\n__same_types_as__ = {names}", *options):
            if not (name := re.search(r"change-\w+", refusal)) or name[0] in names:
                break
            names.append(name[0])
        return refusal


@pytest.mark.parametrize("is_map", [False, True])
def test_only_a_harmless_change_of_a_type_can_be_declared(tmp_path: Path, is_map: bool) -> None:
    files = Files(tmp_path)
    cases = [
        case for case in CASES if not (is_map and ("dict" in case[2] or "NamedTuple" in case[0]))
    ]

    def application(types: list[str]) -> str:
        """Each case has an entity type, and its own names for its classes."""
        return "".join(
            re.sub(r"\b(T|Thing)\b", rf"\g<1>{number}", source(own, case[1], case[2], is_map))
            for number, (own, case) in enumerate(zip(types, cases, strict=True))
        )

    first = [case[0] for case in cases]
    with (
        up(files.make(application(first)), files.data) as cluster,
        Client(cluster.gateways) as client,
    ):
        for number in range(len(cases)):
            client.entity(f"thing{number}", "a").write()
        assert not files.declared(application([case[3] for case in cases]), "--check")
        for number, case in enumerate(cases):
            for harmful in case[4]:
                types = [*first[:number], harmful, *first[number + 1 :]]
                refusal = files.upgrade(application(types), "--check")
                assert f"`thing{number}/a`: its field `it`" in refusal, harmful
                assert "change-" not in refusal


def test_an_enum_is_remembered_through_a_drop_and_renumbered_by_a_conversion(
    tmp_path: Path,
) -> None:
    files = Files(tmp_path)
    first = source(STATE, "T.PAID", "T", False)
    with up(files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        thing = client.entity("thing", "a")
        thing.write()
        assert not files.upgrade(HEAD + "class Thing(Entity, dropped=['it']):\n  def f(self): pass")

        def returning(types: str, options: str = "") -> str:
            return source(types, "T.PAID", "T", False, ", stored_as='it'" + options)

        misread = "the stored member `PAID` of an enum would be read as `CANCELLED`"
        assert misread in files.upgrade(returning(SHIFTED))
        conversion = "\ndef by_name(old: {}) -> T: return T[old.name]"
        converted = ", convert=[by_name]"
        assert misread in files.upgrade(returning(SHIFTED + conversion.format("T"), converted))
        both = STATE.replace("class T", "class Old") + "\n" + SHIFTED + conversion.format("Old")
        assert not files.upgrade(returning(both, converted))
        assert thing.show() == "<T.PAID: 3>"


SEAT = "class T(NamedTuple): {}: int; {}: int"


@pytest.mark.parametrize(
    "first, value, plain, other",
    [
        (STATE, "T.PAID", "T = int", SHIFTED),
        (SEAT.format("row", "seat"), "T(1, 2)", "T = tuple[int, int]", SEAT.format("seat", "row")),
    ],
)
def test_each_step_through_a_plain_type_must_be_declared(
    tmp_path: Path, first: str, value: str, plain: str, other: str
) -> None:
    files = Files(tmp_path)
    first, plain, other = (source(it, value, "T", False) for it in (first, plain, other))
    with up(file := files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert CHANGED in files.upgrade(plain, "--check")
        assert not files.declared(plain)
        assert CHANGED in files.upgrade(other, "--check")
        assert run("upgrade", file, "--check", "--dir", files.data).returncode == 0


@pytest.mark.parametrize(
    "old, value, written, edited",
    [
        ("float", "1.5", "round(it * 100)", "round(it * 1000)"),
        ("str", "'gold'", "{'gold': 2}[it]", "{'gold': 3}[it]"),
    ],
)
def test_an_edit_in_a_conversions_own_body_is_seen(
    tmp_path: Path, old: str, value: str, written: str, edited: str
) -> None:
    def converting(result: str) -> str:
        conversion = f"def to_int(it: {old}) -> int: return {result}"
        return source(conversion, "1", "int", False, ", convert=[to_int]")

    files = Files(tmp_path)
    first = files.make(source("", value, old, False))
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert not files.upgrade(converting(written))
        assert "conversion` has other code" in files.upgrade(converting(edited), "--check")


def test_an_edit_of_a_conversion_must_be_declared_while_values_need_it(tmp_path: Path) -> None:
    def converting(limit: int, more: str = "") -> str:
        code = f"LIMIT = {limit}\ndef is_over(it): return it > LIMIT\n"
        code += "def to_flag(it: int) -> bool: return is_over(it)"
        return source(code + more, "True", "bool", False, ", convert=[to_flag]")

    files = Files(tmp_path)
    first = files.make(source("", "41", "int", False))
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        thing = client.entity("thing", "a")
        thing.write()
        assert not files.upgrade(converting(40))
        assert not files.upgrade(converting(40, "\ndef other(): pass"), "--check")
        assert "`thing.it's conversion` has other code" in files.upgrade(converting(41), "--check")
        assert not files.declared(converting(41))
        assert thing.show() == "False"
        thing.write()
        assert not files.upgrade(converting(42), "--check")


@pytest.mark.parametrize(
    "record, module", [("@dataclass\nclass T:", "dataclasses"), ("class T(Value):", "msgspec")]
)
def test_a_default_from_a_factory_is_kept(tmp_path: Path, record: str, module: str) -> None:
    def version(made: str = "") -> str:
        member = f"; b: tuple[int, ...] = {module}.field(default_factory=lambda: {made})"
        return source(f"N = iter(range(99))\n{record} a: int{made and member}", "T(1)", "T", False)

    files = Files(tmp_path)
    with up(files.make(version()), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert not files.upgrade(version("(1,)"))
        assert not files.declared(version("tuple([1])"), "--check")
        assert "`b` is not stored, and would change" in files.upgrade(version("(2,)"), "--check")
        assert "may not change `v" in files.upgrade(version("(next(N),)"), "--check")


def test_the_arguments_of_a_pending_timer_keep_their_meaning(tmp_path: Path) -> None:
    def version(types: str, parameters: str = "state: T") -> str:
        return (
            f"{HEAD}{types}\nfrom datetime import timedelta\nclass Thing(Entity):\n"
            "    def arm(self) -> None: self.after(timedelta(days=1)).ring(T.PAID)\n"
            f"    def ring(self, {parameters}) -> None: pass\n"
        )

    files = Files(tmp_path)
    with up(files.make(version(STATE)), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").arm()
        for harmful in (version(SHIFTED), version(SHIFTED, "state: T, more: int = 0")):
            assert "its timer for `thing.ring` would be misread" in files.upgrade(harmful)
        assert not files.upgrade(version(STATE + "; CANCELLED = auto()"), "--check")
        for unfit in ("state: T, more: int", "renamed: T", "state: str"):
            assert "no longer fit" in files.upgrade(version(STATE, unfit), "--check"), unfit


def test_a_renamed_function_keeps_its_timers_through_the_old_name(tmp_path: Path) -> None:
    def version(name: str, more: str = "") -> str:
        return (
            "from datetime import timedelta\nfrom epochwright import Entity, internal\n"
            "class Thing(Entity):\n"
            "    last: str = ''\n"
            "    def get(self) -> str: return self.last\n"
            f"    def {name}(self, n: int) -> None:\n"
            f"        self.last = '{name} ' + str(n)\n"
            f"        self.after(timedelta(seconds=0.2)).{name}(n)\n{more}"
        )

    files = Files(tmp_path)
    with up(files.make(version("ring")), files.data) as cluster, Client(cluster.gateways) as client:
        thing = client.entity("thing", "a")
        thing.ring(n=7)
        assert "its pending timer calls `thing.ring`" in files.upgrade(version("chime"))
        old_name = "    @internal\n    def ring(self, n: int) -> None: self.chime(n)\n"
        assert not files.upgrade(version("chime", old_name))
        wait_until(lambda: thing.get() == "chime 7")
        assert not files.upgrade(version("chime"), "--check")


def test_a_pending_timer_loses_no_digit_and_no_item(tmp_path: Path) -> None:
    def version(parameters: str) -> str:
        return (
            f"{HEAD}\nfrom datetime import timedelta\nclass Thing(Entity):\n"
            "    def arm(self) -> None: self.after(timedelta(days=1)).ring(2**53 + 1, [1, 2, 1])\n"
            f"    def ring(self, {parameters}) -> None: pass\n"
        )

    files, first = Files(tmp_path), version("n: int, items: list[int]")
    with up(files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").arm()
        for harmful in ("n: float, items: list[int]", "n: int, items: set[int]"):
            assert "would be misread" in files.upgrade(version(harmful), "--check"), harmful
        assert not files.declared(version("n: int | float, items: tuple[float, ...]"), "--check")


def ringing(hint: str, value: str = "None", declarations: str = "") -> str:
    return (
        f"{HEAD}\nfrom datetime import timedelta\n{declarations}\nclass Thing(Entity):\n"
        f"    def arm(self) -> None: self.after(timedelta(days=1)).ring({value})\n"
        f"    def ring(self, it: {hint}) -> None: pass\n"
    )


def test_a_pending_timer_loses_no_part_that_its_new_type_passes_over(tmp_path: Path) -> None:
    def version(by_name: str, by_place: str) -> str:
        types = f"class A(Value): {by_name}\nclass B(Value, array_like=True, tag=True): {by_place}"
        return ringing("tuple[A, B]", declarations=types)

    both = "net: int; tax: int"
    record = f"class B(Value, array_like=True, tag=True): {both}"
    first = ringing("tuple[dict[str, int], B]", "({'net': 500, 'tax': 95}, B(500, 95))", record)
    files = Files(tmp_path)
    with up(files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").arm()
        for harmful in (version("net: int", both), version(both, "net: int")):
            assert "would be lost" in files.upgrade(harmful, "--check"), harmful
        assert not files.declared(version(both, both + "; tip: int = 0"), "--check")


MODEL = "from pydantic import BaseModel\nclass M(BaseModel, extra={!r}): net: int"


def test_a_pending_timers_dict_may_become_a_model_that_keeps_all_of_it(tmp_path: Path) -> None:
    files = Files(tmp_path)
    first = files.make(ringing("dict[str, int]", "{'net': 500, 'tax': 95}"))
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").arm()
        model = ringing("M", declarations=MODEL.format("allow"))
        names = re.findall(r"type-\w+", files.upgrade(model, "--check"))[:1]
        names += re.findall(r"change-\w+", files.upgrade(f"{model}__same_types_as__ = {names}"))
        assert not files.upgrade(f"{model}__same_types_as__ = {names}", "--check")


def test_a_pending_timer_loses_no_extra_member_of_a_model(tmp_path: Path) -> None:
    files = Files(tmp_path)
    first = files.make(ringing("M", "M(net=500, tax=95)", MODEL.format("allow")))
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").arm()
        refusal = files.upgrade(ringing("M", declarations=MODEL.format("ignore")), "--check")
        assert "was `M` (a model that keeps other members), and is now `M` (a model)" in refusal


def test_a_pending_timers_text_does_not_turn_into_other_bytes(tmp_path: Path) -> None:
    files = Files(tmp_path)
    first = files.make(ringing("str", "'hunter22'"))
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").arm()
        assert "was `str`, and is now `bytes`" in files.upgrade(ringing("bytes"), "--check")


@pytest.mark.parametrize(
    "made, first, harmless, harmful",
    [
        ("T(code)", STATE, STATE + "; CANCELLED = auto()", SHIFTED),
        (
            "T(*divmod(code, 5))",
            SEAT.format("row", "seat"),
            SEAT.format("row", "place"),
            SEAT.format("seat", "row"),
        ),
    ],
)
def test_what_a_conversion_makes_by_number_keeps_its_members(
    tmp_path: Path, made: str, first: str, harmless: str, harmful: str
) -> None:
    def converting(types: str) -> str:
        conversion = f"\ndef by_number(code: int) -> T: return {made}"
        return source(types + conversion, "None", "T", False, ", convert=[by_number]")

    files = Files(tmp_path)
    plain = files.make(source("", "2", "int", False))
    with up(plain, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert not files.upgrade(converting(first))
        assert CHANGED in files.upgrade(converting(harmful), "--check")
        assert not files.declared(converting(harmless), "--check")


def test_a_member_that_few_values_make_is_kept_too(tmp_path: Path) -> None:
    def converting(members: str) -> str:
        types = f"class T(Enum): {members}\ndef by_number(code: int) -> T: return T(code)"
        return source(types, "None", "T", False, ", convert=[by_number]")

    files = Files(tmp_path)
    plain = files.make(source("", "40", "int", False))
    with up(plain, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert not files.upgrade(converting("PAID = 40; VOID = 41"))
        assert CHANGED in files.upgrade(converting("VOID = 40; PAID = 41"), "--check")


#: With this, an application writes the checkpoints of the builds that recorded no shapes.
WITHOUT_SHAPES = "\nimport epochwright._schema\nepochwright._schema.shapes = lambda *_: [str]\n"


def test_a_checkpoint_without_shapes_is_not_misread(tmp_path: Path) -> None:
    files = Files(tmp_path)
    tagged = "class T(Value, tag={}): n: int\nclass Other(Value, tag={}): n: int"
    cases = [(it[0], it[1], it[2], it[4][0]) for it in CASES[:7]]
    cases.append((tagged.format(1, 2), "T(0)", "T | Other", tagged.format(2, 1)))

    def numbered(text: str, number: int) -> str:
        return re.sub(r"\b(T|Thing)\b", rf"\g<1>{number}", text)

    first = "".join(numbered(source(*it[:3], False), n) for n, it in enumerate(cases))
    with (
        up(files.make(first + WITHOUT_SHAPES), files.data) as cluster,
        Client(cluster.gateways) as client,
    ):
        for number in range(len(cases)):
            client.entity(f"thing{number}", "a").write()
        for number, (_, value, hint, harmful) in enumerate(cases):
            others = [f"thing{other}" for other in range(len(cases)) if other != number]
            changed = numbered(source(harmful, value, hint, False), number)
            refusal = files.upgrade(f"{changed}\n__dropped__ = {others}", "--check")
            assert f"`thing{number}/a`: its field `it` could be misread" in refusal, harmful
        assert "could be misread" in (refusal := files.upgrade(first))
        assert not files.upgrade(first + re.findall(r'__same_types_as__ = \["\w+"]', refusal)[0])
        assert client.entity("thing0", "a").show() == "<T0.PAID: 2>"


def test_a_key_of_a_sorted_map_does_not_turn_into_a_time(tmp_path: Path) -> None:
    files, first = Files(tmp_path), source("from datetime import datetime", "7", "int", True)
    with up(files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        refusal = files.upgrade(first.replace("Map[int", "Map[datetime"), "--check")
        assert "a key's `int` would be read as `datetime`" in refusal


def test_stored_keys_must_pass_a_new_constraint(tmp_path: Path) -> None:
    files, first = Files(tmp_path), source("from typing import Annotated", "7", "int", True)

    def version(bound: str) -> str:
        return first.replace("Map[int", f"Map[Annotated[int, msgspec.Meta({bound})]")

    with up(files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert "Expected `int` >= 1" in files.upgrade(version("gt=0"), "--check")
        assert not files.declared(version("ge=0"), "--check")


@pytest.mark.parametrize("change", ["type", "field", "default"])
def test_another_version_shows_no_entities(tmp_path: Path, change: str) -> None:
    files, text = Files(tmp_path), source("", "7", "int", False)
    text = text.replace("(Entity):", "(Entity):\n    limit: int = 100")
    first = files.make(text)
    changed = {
        "type": text + "__dropped__ = ['thing']",
        "field": text.replace("Thing(Entity", "Thing(Entity, dropped=['it']"),
        "default": text.replace("= 100", "= 200"),
    }
    with up(first, files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        assert not files.upgrade(changed[change])
        export = run("export", first, "--entity", "thing", "--dir", files.data)
        assert "with the version that the workers run" in export.stderr

        worker, address = cluster.node("worker-0")["command"], f"127.0.0.1:{free_port()}"
        options = [it for name in ("--log", "--store") for it in worker[worker.index(name) :][:2]]
        line = [COMMAND, "gateway", str(first), *options, "--listen", address]

        def is_refused() -> bool:
            try:
                page = urllib.request.urlopen(f"http://{address}/v1/entities/thing").read()
            except urllib.error.HTTPError as refusal:
                return b"version" in refusal.read()
            except OSError:
                return False
            raise AssertionError(page)

        with subprocess.Popen(line) as gateway:
            try:
                wait_until(is_refused)
            finally:
                gateway.kill()


def test_assigning_a_converted_field_lets_a_purge_remove_its_earlier_value(tmp_path: Path) -> None:
    files, secret = Files(tmp_path), random.Random(0).randbytes(200).hex()

    def is_stored() -> bool:
        assert run("purge", "--dir", files.data).returncode == 0
        found = False
        for file in (files.data / "store").rglob("*"):
            # Clean-up goes on meanwhile.
            with contextlib.suppress(OSError):
                found |= secret.encode() in file.read_bytes()
        return found

    first = source("", repr(secret), "str", False)
    with up(files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        client.entity("thing", "a").write()
        conversion = "def length(old: str) -> int: return len(old)"
        assert not files.upgrade(source(conversion, "0", "int", False, ", convert=[length]"))
        assert is_stored()
        client.entity("thing", "a").write()
        assert not is_stored()


def test_a_purge_erases_dropped_data_and_ends_the_way_back(tmp_path: Path) -> None:
    files, secret = Files(tmp_path), random.Random(0).randbytes(200).hex()
    first = source("", repr(secret), "str", False)
    first += source("", repr(secret), "str", True).replace("Thing", "Other")
    second = source("", "7", "int", False).replace("Thing(Entity", "Thing(Entity, dropped=['it']")
    with up(files.make(first), files.data) as cluster, Client(cluster.gateways) as client:
        for key in map(str, range(20)):
            client.entity("thing", key).write()
            client.entity("other", key).write()
        assert not files.upgrade(second + "__dropped__ = ['other']")
        client.entity("thing", "0").write()
        assert run("purge", "--dir", files.data).returncode == 0
        for file in (files.data / "store").rglob("*"):
            with contextlib.suppress(OSError):
                assert secret.encode() not in file.read_bytes()
        assert [client.entity("thing", key).show() for key in "01"] == ["7", "None"]
        assert files.upgrade(first)
        taking_back = source("", "7", "str", True, ", stored_as='it'").replace("Thing", "Other")
        taking_back = taking_back.replace("Other(Entity", "Other(Entity, stored_as='other'")
        assert "a purge has erased" in files.upgrade(second + taking_back, "--check")


#: A type, a second one, a function that makes values of the first, and one that says whether the
#: second holds all of such a value.
Change = tuple[Any, Any, Callable[[], Any], Callable[[Any], bool]]


def generate_change(draw: random.Random, depth: int) -> Change:
    if depth == 0:
        numbers = [0, 7, 2**53, 2**53 + 1, -(2**62) - 1]
        new: Any = draw.choice([int, int, float])
        return int, new, lambda: draw.choice(numbers), lambda it: bool(new(it) == it)
    old, new, make, keeps = generate_change(draw, depth - 1)

    def several() -> tuple[Any, ...]:
        return tuple(make() for _ in range(draw.randrange(4)))

    def record(*members: tuple[Any, ...]) -> Any:
        return msgspec.defstruct("Record", list(members), bases=(Value,))

    was = record(("part", old))
    changes: list[Change] = [
        (tuple[old, ...], tuple[new, ...], several, lambda it: all(map(keeps, it))),
        (
            frozenset[old],
            frozenset[new],
            lambda: frozenset(several()),
            lambda it: all(map(keeps, it)),
        ),
        (
            tuple[old, ...],
            frozenset[new],
            several,
            lambda it: all(map(keeps, it)) and len(set(it)) == len(it),
        ),
        (
            was,
            record(("part", new), ("more", int, 1)),
            lambda: was(make()),
            lambda it: keeps(it.part),
        ),
        (was, record(("renamed", int, 0)), lambda: was(make()), lambda _: False),
    ]
    return draw.choice(changes)


@pytest.mark.parametrize("place", ["field", "key", "beside_a_record_key"])
def test_generated_changes_are_refused_just_if_they_lose_something(place: str) -> None:
    class Seat(Value):
        row: int

    draw, outcomes = random.Random(place), set()
    for _ in range(1000):
        _, new, make, keeps = generate_change(draw, draw.randrange(4))
        value = make()
        hint, whole = {
            "field": (new, value),
            "key": (dict[new, int], {value: 1}),
            "beside_a_record_key": (dict[Seat, new], {Seat(1): value}),
        }[place]
        stored = msgspec.msgpack.encode(whole)
        read = msgspec.msgpack.decode(stored, type=hint)
        try:
            refuse_lost_parts(stored, read, shape(hint))
            is_accepted = True
        except ValueError:
            is_accepted = False
        assert is_accepted == keeps(value), (whole, read)
        outcomes.add(is_accepted)
    assert outcomes == {False, True}
