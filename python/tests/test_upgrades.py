"""Chains of versions on one running cluster."""

import copy
import random
from pathlib import Path
from typing import Any

import msgspec
import pytest

from cluster import free_port, run, up
from epochwright import Client, Entity, field
from epochwright._schema import refuse_lost_parts
from epochwright._watch import watch
from epochwright.testing import Kit

SOURCE = """
import dataclasses, msgspec, uuid
from epochwright import Entity, SortedMap, Value, field

def to_cents(dollars: int) -> int:
    return dollars * 100

def to_list(cents: int) -> list[int]:
    return [cents]

{more}

class {entity}:
    {fields}

    def do(self, code: str{parameters}):
        exec(code)

    def get(self, name: str):
        return getattr(self, name)
"""


class Versions:
    """Each is one entity type, whose function `do` runs the statement that it is sent."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.data = folder / "data"

    def make(self, fields: str, entity: str = "Purse(Entity)", **parts: str) -> Path:
        file = self.folder / f"v{len(list(self.folder.glob('*.py')))}.py"
        parts = {"more": "", "parameters": ""} | parts
        file.write_text(SOURCE.format(entity=entity, fields=fields, **parts))
        return file

    def upgrade(self, file: Path) -> None:
        done = run("upgrade", file, "--dir", self.data)
        assert done.returncode == 0, done.stderr

    def refuse(self, file: Path, reason: str) -> None:
        done = run("upgrade", file, "--check", "--dir", self.data)
        assert done.returncode != 0
        assert reason in done.stderr


def test_what_was_committed_outlives_a_default_and_a_signature(tmp_path: Path) -> None:
    versions = Versions(tmp_path)
    fields = (
        "read: int = {0}; blind: int = {0}; same: int = {0}; unset: list[int] = [{0}]; "
        "nested: dict[str, list[int]] = dict(a=[{0}]); flags: set[int] = {{{0}}}"
    )
    with (
        up(versions.make(fields.format(1)), versions.data) as cluster,
        Client(cluster.gateways) as client,
    ):
        code = (
            "self.read += 0; self.blind = 1; self.same = self.same; self.unset.copy().append(1); "
            "self.nested['a'][0] = 1; self.flags.add(1); Purse('ada').get('read')"
        )
        once = client.entity("purse", "ada", id="once")
        once.do(code=code)
        versions.upgrade(versions.make(fields.format(2), parameters=", currency: str"))
        once.do(code=code)
        names = ["read", "blind", "same", "nested", "flags", "unset"]
        found = [client.entity("purse", "ada").get(name=name) for name in names]
        assert found == [1, 1, 1, {"a": [1]}, [1], [2]]


def test_data_is_renamed_converted_and_dropped_only_as_declared(tmp_path: Path) -> None:
    versions = Versions(tmp_path)
    make, home = versions.make, "class Home(Value):\n    {}: str = ''"
    fields = "funds: int = 0; home: Home = Home()"
    first = make(fields, more=home.format("town"))
    with up(first, versions.data) as cluster, Client(cluster.gateways) as client:
        purse, wallet = client.entity("purse", "ada"), client.entity("wallet", "ada")
        purse.do(code="self.funds = 7; self.home = Home('Ely')")
        versions.refuse(make("funds: int = 0"), "`purse/ada`: the data of the field `home` would")
        versions.refuse(make(fields, "Wallet(Entity)", more=home.format("town")), "type `purse`")
        versions.refuse(make(fields, more=home.format("city")), "its part `town` would be lost")

        renamed = "Wallet(Entity, stored_as='purse', dropped=['home'])"
        second = make("cents: int = field(0, stored_as='funds', convert=[to_cents])", renamed)
        versions.upgrade(second)
        assert wallet.get(name="cents") == 700
        versions.upgrade(first)
        assert (purse.get(name="funds"), purse.get(name="home")) == (7, {"town": "Ely"})

        versions.upgrade(second)
        wallet.do(code="self.cents += 1")
        client.entity("wallet", "bo").do(code="self.cents = 5")
        versions.refuse(first, "Keep `convert = [to_cents]`")
        fields = (
            "cents: list[int] = field([], stored_as='funds', convert=[to_cents, to_list]); "
            "home: str = 'none'"
        )
        versions.refuse(make(fields, "Wallet(Entity, stored_as='purse')"), "dropped field `home`")
        versions.upgrade(make(fields, renamed))
        wallet.do(code="held = self.cents; Wallet('ada').do('self.home += \"!\"'); held.append(2)")
        assert (wallet.get(name="cents"), wallet.get(name="home")) == ([701, 2], "none!")

        versions.upgrade(make("funds: int = 0", more="__dropped__ = ['purse']"))
        assert purse.get(name="funds") == 0


def test_a_type_with_data_keeps_its_placement_also_at_a_restart_or_restore(tmp_path: Path) -> None:
    versions, was = Versions(tmp_path), 'it was stored with `place_by_prefix = "-"`'
    placed = versions.make("funds: int = 0", "Purse(Entity, place_by_prefix='-')")
    spread, keys = versions.make("funds: int = 0"), ["7", "7-1", "7-2", "8-1"]
    backups, restored = tmp_path / "backups", tmp_path / "restored"
    with up(placed, versions.data) as cluster, Client(cluster.gateways) as client:
        client.entity("purse", "7").do(code=f"for key in {keys}: Purse(key).do('self.funds = 5')")
        versions.refuse(spread, was)
        exported = run("export", placed, "--entity=purse", "--prefix", "7-", "--dir", versions.data)
        lines = [msgspec.json.decode(it) for it in exported.stdout.splitlines()]
        assert sorted(it["key"] for it in lines if "key" in it) == ["7-1", "7-2"]
        run("backup", placed, "--dir", versions.data, "--to", backups).check_returncode()
    run("restore", spread, "--from", backups, "--dir", restored).check_returncode()
    for folder in (versions.data, restored):
        refused = run("up", spread, "--dir", folder, "--workers", 3, "--port", free_port())
        assert refused.returncode != 0 and was in refused.stderr
    with up(placed, versions.data) as cluster, Client(cluster.gateways) as client:
        assert [client.entity("purse", key).get(name="funds") for key in keys] == [5] * 4


@pytest.mark.parametrize("separator", ["", "--", "é", 1])
def test_a_prefix_ends_at_one_ascii_character(separator: Any) -> None:
    with pytest.raises(TypeError, match="the one ASCII character"):

        class Stock(Entity, place_by_prefix=separator):
            pass


def test_assigning_a_part_of_a_default_record_stores_it(tmp_path: Path) -> None:
    versions = Versions(tmp_path)
    more = "@dataclasses.dataclass\nclass Data: n: int\nclass Struct(msgspec.Struct): n: int"
    fields = "data: Data = Data({0}); struct: list[Struct] = [Struct({0})]; unset: Data = Data({0})"
    with (
        up(versions.make(fields.format(1), more=more), versions.data) as cluster,
        Client(cluster.gateways) as client,
    ):
        purse = client.entity("purse", "ada")
        purse.do(code="self.unset.n; self.data.n = 1; self.struct[0].n = 1")
        versions.upgrade(versions.make(fields.format(2), more=more))
        found = [purse.get(name=name) for name in ("data", "struct", "unset")]
        assert found == [{"n": 1}, [{"n": 1}], {"n": 2}]


def test_the_check_reads_stored_values_as_a_function_would(tmp_path: Path) -> None:
    versions = Versions(tmp_path)

    def make(parts: str) -> Path:
        more = f"class Home(Value, array_like=True): town: str{parts}"
        return versions.make("home: Home | None = None", more=more)

    with up(make("; zip: int"), versions.data) as cluster, Client(cluster.gateways) as client:
        client.entity("purse", "ada").do(code="self.home = Home('Ely', 7)")
        drawn = "; zip: int; id: uuid.UUID = msgspec.field(default_factory=uuid.uuid4)"
        versions.refuse(make(drawn), "uuid.uuid4() would differ in a replay")
        versions.refuse(make(""), "its part `[1]` would be lost")


def test_repeats_that_a_set_would_drop_are_found_at_any_depth() -> None:
    def check(stored: object, hint: object) -> None:
        encoded = msgspec.msgpack.encode(stored)
        refuse_lost_parts(encoded, msgspec.msgpack.decode(encoded, type=hint))

    check([[3, 2, 1], [5, 4]], list[set[int]])
    for stored, hint in [([4, 4], set[int]), ([[1, 2, 3], [4, 4]], list[set[int]])]:
        with pytest.raises(ValueError, match="would be lost"):
            check(stored, hint)


def test_a_watched_default_behaves_as_a_plain_one() -> None:
    plain = {"a": [1, {2}], "b": ([3],)}
    watched, changes = watch(copy.deepcopy(plain))
    assert (watched, repr(watched)) == (plain, repr(plain))
    copy.copy(watched).clear()
    copy.deepcopy(watched)["a"].clear()
    assert not changes
    watched["b"][0].sort()
    assert changes


def test_declarations_that_cannot_work_are_refused() -> None:
    class Clash(Entity):
        new: int = field(0, stored_as="old")
        old: int = 0

    with pytest.raises(TypeError, match="another `stored_as`"):
        Kit(Clash)
    with pytest.raises(TypeError, match="a `def`"):
        field(0, convert=[lambda old: old])

    class Unhinted(Entity):
        items = []  # type: ignore[var-annotated]

    with pytest.raises(TypeError, match="Unhinted.items needs a type hint"):
        Kit(Unhinted)

    class Unwatched(Entity):
        flags: bytearray = bytearray(8)

    with pytest.raises(TypeError, match="make it empty"):
        Kit(Unwatched)
    metaclass: Any = type(Entity)
    with pytest.raises(TypeError, match="as a list"):
        metaclass("Typo", (Entity,), {}, dropped="note")


def test_a_sorted_map_is_checked_and_converted_by_entry(tmp_path: Path) -> None:
    versions = Versions(tmp_path)
    first = versions.make("funds: SortedMap[int, int]")
    converted = "funds: SortedMap[int, int] = field(SortedMap(), convert=[to_cents])"
    with up(first, versions.data) as cluster, Client(cluster.gateways) as client:
        purse = client.entity("purse", "ada")
        purse.do(code="self.funds[1] = 5")
        versions.refuse(versions.make("funds: int = 0"), "is a sorted map in only one")
        versions.refuse(versions.make("funds: SortedMap[str, int]"), "a key of its sorted map")
        versions.refuse(versions.make("funds: SortedMap[int, str]"), "does not fit the new type")
        versions.upgrade(versions.make(converted))
        purse.do(code="self.funds[2] = 5")
        purse.do(code="assert self.funds.all().ascending(9) == [(1, 500), (2, 5)]")
        versions.refuse(first, "a later version has converted it")


def test_an_upgrade_stops_and_names_a_lost_large_value(tmp_path: Path) -> None:
    versions, text = Versions(tmp_path), random.Random(0).randbytes(1000).hex()
    first, second = versions.make("text: str = ''"), versions.make("text: str = ''; more: int = 0")
    with up(first, versions.data) as cluster, Client(cluster.gateways) as client:
        client.entity("purse", "ada").do(code=f"self.text = {text!r}")
        # The check waits for a checkpoint that has the value.
        assert run("upgrade", second, "--check", "--dir", versions.data).returncode == 0
    objects = (versions.data / "store").glob("v*")
    lost = [file for file in objects if text[:16].encode() in file.read_bytes()]
    assert lost
    for file in lost:
        file.unlink()
    with up(first, versions.data) as cluster, Client(cluster.gateways) as client:
        refused = run("upgrade", second, "--dir", versions.data)
        assert refused.returncode != 0
        assert "nothing was changed" in refused.stderr
        assert any(file.name in refused.stderr for file in lost)
        client.entity("purse", "bob").do(code="assert not hasattr(self, 'more')")
