"""Sorted maps, in the test kit."""

import importlib
import re
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

from epochwright import Abort, Aborted, Entity, SortedMap, Value, read_only
from epochwright.testing import Kit

GUIDE = Path(__file__).parent.parent.parent / "docs" / "guide" / "sorted-maps.md"


class Job(Value):
    name: str
    tries: int = 0


class Office(Entity):
    numbers: SortedMap[int, int]
    people: SortedMap[tuple[str, int], None]
    jobs: SortedMap[tuple[datetime, bytes, bool], Job] = SortedMap()

    def do(self, code: str) -> None:
        exec(code)

    def do_at(self, other: str, code: str) -> None:
        Office(other).do(code)

    @read_only
    def find(self, code: str) -> Any:
        return eval(code)

    def take_from(self, other: str) -> int:
        number = Office(other).take()
        self.numbers[number] = 1
        return number

    def take(self) -> int:
        if not (entry := self.numbers.pop_first()):
            raise Abort("empty")
        return entry[0]

    def schedule(self, job: Job, at: datetime) -> None:
        self.jobs[at, job.name.encode(), True] = job

    def next_job(self) -> tuple[tuple[datetime, bytes, bool], Job] | None:
        return self.jobs.pop_first()


@pytest.fixture
def kit() -> Kit:
    kit = Kit(Office)
    kit.entity(Office, "o").do("for n in range(-1000, 1000): self.numbers[n] = abs(n)")
    return kit


def test_it_reads_as_a_dict_does_and_has_ranges_in_both_directions(kit: Kit) -> None:
    office = kit.entity(Office, "o")
    office.do("del self.numbers[0]; self.numbers.discard(0); self.numbers.pop_last()")
    office.do(
        "for n, name in enumerate(['ab', 'a', 'a\\0', '', 'a'] * 2): self.people[name, n] = None"
    )
    for code, expected in {
        "numbers[-7]": 7,
        "numbers.get(0, 'none')": "none",
        "numbers.__contains__(0)": False,
        "numbers.__len__()": 1998,
        "numbers.first()": [-1000, 1000],
        "numbers.last()": [998, 998],
        "numbers.range(-1, 2).ascending(9)": [[-1, 1], [1, 1]],
        "numbers.range(stop=-997).descending(2)": [[-998, 998], [-999, 999]],
        "numbers.all().after(5).before(8).before(9).descending(9)": [[7, 7], [6, 6]],
        "numbers.range(5, 3).ascending(9)": [],
        "people.prefix('a').after(('a', 4)).ascending(9)": [[["a", 6], None], [["a", 9], None]],
        "people.__contains__(('a', 1))": True,
        "jobs.first()": None,
        "jobs.__bool__()": False,
        "people.__bool__()": True,
    }.items():
        assert office.find(f"self.{code}") == expected, code


def test_times_sort_by_instant(kit: Kit) -> None:
    office, noon = kit.entity(Office, "o"), datetime(2030, 1, 1, 12, tzinfo=UTC)
    times = [noon, datetime(1960, 1, 1, tzinfo=UTC), noon - timedelta(microseconds=1)]
    for time in times:
        office.schedule(Job("a"), time)
    assert [office.next_job() for _ in times] == [
        ((t, b"a", True), Job("a")) for t in sorted(times)
    ]


def test_concurrent_calls_from_other_workers_each_get_their_own_entry(kit: Kit) -> None:
    calls = [kit.queue(Office, str(n % 7)).take_from("o") for n in range(60)]
    calls.sort(key=lambda call: call.position())
    assert [call.result() for call in calls] == list(range(-1000, -940))


@pytest.mark.parametrize(
    ("code", "expected"),
    [
        ("list(self.numbers)", "range_too_large"),
        ("list(self.numbers.range(1, 2))", "range_too_large"),
        ("self.numbers.all().ascending(None)", "range_too_large"),
        ("self.numbers.all().descending(10_001)", "range_too_large"),
        ("self.numbers.all().descending(-1)", "range_too_large"),
        ("self.people['n' * 5000, 0] = None", "entry_too_large"),
        ("self.jobs[self.now(), b'', True] = Job('n' * 2**20)", "entry_too_large"),
        ("self.numbers['1'] = 1", "bad_field"),
        ("self.numbers[1] = '1'", "bad_field"),
        ("self.numbers[2**200] = 1", "bad_field"),
        ("self.people['a',] = None", "bad_field"),
        ("self.people['\\ud800', 1] = None", "bad_field"),
        ("self.jobs[datetime(2030, 1, 1), b'', True] = Job('')", "bad_field"),
        (
            "self.jobs[datetime.fromisoformat('0001-01-01T00:00+01:00'), b'', True] = Job('')",
            "bad_field",
        ),
        ("try: self.numbers[1] = ''\nexcept BaseException: pass", "bad_field"),
        ("self.numbers[5000]", "exception"),
        ("del self.numbers[5000]", "exception"),
        ("self.numbers = {}", "exception"),
    ],
)
def test_bad_input_aborts_and_changes_nothing(code: str, expected: str) -> None:
    kit = Kit(Office, compare_processes=False)
    kit.entity(Office, "o").do("for n in range(500): self.numbers[n] = n")
    for caller in "oabc":
        with pytest.raises(Aborted) as aborted:
            kit.entity(Office, caller).do_at("o", f"self.numbers.clear()\n{code}")
        assert aborted.value.code == expected
    assert kit.entity(Office, "o").find("len(self.numbers)") == 500


def test_deleting_an_entity_empties_its_maps(kit: Kit) -> None:
    kit.entity(Office, "o").do("self.delete(); self.numbers[1] = 1")
    assert kit.entity(Office, "o").find("self.numbers.all().ascending(9)") == [[1, 1]]


@pytest.mark.parametrize(
    ("members", "problem"),
    [
        ({"__annotations__": {"m": SortedMap[int, list[int]]}}, "must be immutable"),
        ({"__annotations__": {"m": SortedMap[float, int]}}, "a key is an int"),
        ({"__annotations__": {"m": SortedMap}}, "needs its types"),
        ({"__annotations__": {"m": SortedMap[int, int]}, "m": {}}, "starts empty"),
        ({"m": SortedMap()}, "needs a hint"),
    ],
)
def test_a_map_that_cannot_work_is_refused(members: dict[str, Any], problem: str) -> None:
    with pytest.raises(TypeError, match=problem):
        Kit(type(Entity)("Bad", (Entity,), members), compare_processes=False)  # type: ignore[misc]


def test_the_guides_examples_work(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    examples = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)
    (tmp_path / "maps_guide.py").write_text("\n".join(examples))
    monkeypatch.syspath_prepend(tmp_path)
    importlib.import_module("maps_guide").test_waiting_list()
