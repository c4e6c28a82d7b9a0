"""Ordinary Python gives the answers that it gives when calls run one at a time."""

import contextlib
import dataclasses
import decimal
import functools
import gc
import math
import pickle
import re
import subprocess
import sys
import sysconfig
import traceback
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import pytest

from epochwright import Abort, Aborted, Entity, Rejected, Value
from epochwright.testing import Kit

KEYS = [f"key-{n}" for n in range(12)]


@dataclasses.dataclass
class Profile:
    tags: list[str] = dataclasses.field(default_factory=list)
    sizes: dict[str, int] = dataclasses.field(default_factory=dict)


PLAIN = Profile()


def down(frames: int, code: str) -> Any:
    return down(frames - 1, code) if frames else eval(code)


@functools.cache
def remembered(frames: int) -> int:
    return remembered(frames - 1) + 1 if frames else 0


@functools.lru_cache(maxsize=2)
def is_even(number: int) -> bool:
    return is_odd(number - 1) if number else True


@functools.lru_cache(maxsize=2)
def is_odd(number: int) -> bool:
    return is_even(number - 1) if number else False


@functools.cache
def loaded(frames: int) -> int:
    return loaded(frames - 1) + 1 if frames else 0


for _frames in range(0, 3001, 300):
    loaded(_frames)


@functools.cache
def shown(value: object) -> str:
    return repr(value)


def frames_in_a_local_cache() -> int:
    @functools.cache
    def frames() -> int:
        return len(traceback.extract_stack())

    return frames() - len(traceback.extract_stack())


class Fan(Entity):
    balance: int = 0
    profile: Profile = Profile()
    seen: str = ""

    def _with_fee(self) -> Iterator[None]:
        try:
            yield
        finally:
            decimal.setcontext(decimal.Context(prec=2))
            self.balance -= 1

    def litter(self) -> None:
        cycle: list[Any] = [self._with_fee()]
        cycle.append(cycle)
        next(cycle[0])
        raise Abort("changed_my_mind")

    def collect(self) -> tuple[int, int]:
        gc.collect()
        return self.balance, decimal.getcontext().prec

    def card(self) -> dict[str, Any]:
        card = dataclasses.asdict(self.profile)
        card["tags"].append("member")
        card["sizes"]["shirt"] = 1
        return card

    def look(self) -> None:
        self.seen += repr(sys.exception())

    def look_at_stack(self) -> None:
        self.seen = repr([frame.name for frame in traceback.extract_stack()])

    def get_seen(self) -> str:
        return self.seen

    def send_while_handling(self, to: str) -> str:
        try:
            raise KeyError
        except KeyError:
            Fan(to).look()
            any(Fan(to).look() for _ in "a")  # type: ignore[func-returns-value]
            return repr(sys.exception())

    def evaluate(self, code: str, frames: int = 0) -> Any:
        return down(frames, code)

    def tag(self, profile: Profile = PLAIN) -> int:
        profile.tags.append("seen")
        return len(profile.tags)

    def limit(self, most: float | None) -> None: ...

    def show(self, notes: dict[str, Any]) -> str:
        return repr(notes)


def fan(key: str = "a") -> Fan:
    return Kit(Fan, workers=1, compare_processes=False).entity(Fan, key)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_what_an_aborted_call_leaves_behind_cannot_change_a_later_one() -> None:
    kit = Kit(Fan, compare_processes=False)
    gc.disable()
    try:
        with pytest.raises(Aborted):
            kit.entity(Fan, "ada").litter()
        assert kit.entity(Fan, "bo").collect() == (0, 28)
    finally:
        gc.enable()


def test_a_copy_of_a_default_is_a_plain_value() -> None:
    assert fan().card() == {"tags": ["member"], "sizes": {"shirt": 1}}


@pytest.mark.parametrize("workers", [1, 3])
def test_a_function_does_not_see_its_callers_exception(workers: int) -> None:
    kit = Kit(Fan, workers=workers)
    for key in KEYS:
        assert kit.entity(Fan, "a").send_while_handling(key) == "KeyError()"
        assert kit.entity(Fan, key).get_seen() == "NoneNone"


def test_nor_its_callers_stack() -> None:
    kit = Kit(Fan, workers=1)
    kit.entity(Fan, "a").evaluate("Fan('b').look_at_stack()")
    assert kit.entity(Fan, "b").get_seen() == "['look_at_stack']"


@pytest.mark.parametrize(
    "module",
    [
        "import decimal\ndecimal.getcontext().prec = 2",
        "def f(): f()\ntry: f()\nexcept RecursionError: pass",
    ],
    ids=["context", "recursion"],
)
def test_the_first_call_to_import_a_module_is_like_the_others(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, module: str
) -> None:
    (tmp_path / f"{tmp_path.name}.py").write_text(module)
    monkeypatch.syspath_prepend(tmp_path)
    assert fan().evaluate(f"__import__('{tmp_path.name}') and decimal.getcontext().prec") == 28


@pytest.mark.parametrize(
    "code",
    [
        r"bool(re.match(r'((((((\w+(-(\d+|[a-z]+))*))))))|unseen', 'row-7'))",
        "bool(datetime.strptime('1 of 2027', '%d of %Y'))",
    ],
    ids=["re", "strptime"],
)
def test_filling_a_cache_does_not_count_towards_the_recursion_limit(code: str) -> None:
    assert fan().evaluate(code, 988)
    assert pickle.loads(pickle.dumps(re.compile("a"))).match("a") and datetime.min
    re.purge()


@pytest.mark.parametrize(
    "code",
    [
        "remembered(30)",
        "__import__('urllib.parse').parse.urlsplit('http://[::1]/unseen').path",
        "__import__('fnmatch').fnmatch('a', '[!b]*unseen')",
        "isinstance(PLAIN, Iterator)",
    ],
    ids=["its own", "urllib", "fnmatch", "abc"],
)
def test_a_call_at_the_limit_ends_alike_whether_or_not_a_cache_is_full(code: str) -> None:
    def deepest() -> int:
        for frames in range(1000, 900, -1):
            with contextlib.suppress(Aborted):
                entity.evaluate(code, frames)
                return frames
        raise AssertionError("it never fits")

    entity = fan()
    assert deepest() == deepest()


#: As in an installed package.
library: dict[str, Any] = {"__file__": f"{sysconfig.get_path('purelib')}/library.py"}
library["up"] = of_a_library = functools.cache(eval("lambda n: n and up(n - 1) + 1", library))


@pytest.mark.parametrize("function", ["remembered", "is_even", "of_a_library"])
def test_earlier_calls_do_not_help_a_function_that_remembers_its_results(function: str) -> None:
    def outcomes() -> list[Any]:
        found = []
        for number in (3000, *range(300, 3000, 300), 999, 1000, 3000):
            try:
                found.append(entity.evaluate(f"{function}({number})") > 0)
            except Aborted as abort:
                found.append(abort.code)
        return found

    entity = fan()
    expected = ["too_deep", *[True] * 3, *["too_deep"] * 6, function != "is_even"]
    assert outcomes() == outcomes() == [*expected, "too_deep", "too_deep"]


def test_a_cache_still_helps_within_a_call_and_with_what_was_loaded() -> None:
    assert fan().evaluate("[remembered(n) for n in range(0, 5001, 100)][-1]") == 5000
    assert fan().evaluate("loaded(3500)") == 3500
    assert pickle.loads(pickle.dumps(remembered)) is remembered


@pytest.mark.parametrize(
    "values",
    [
        "1.0, True, decimal.Decimal('1.0'), decimal.Decimal('1.00')",
        "(0.0, 'a'), (-0.0, 'a')",
        "map(datetime.fromisoformat, ['2030-01-01T23:00Z', '2030-01-02T08:00+09:00'])",
    ],
)
def test_a_cache_does_not_answer_for_an_argument_that_is_only_equal(values: str) -> None:
    twice = f"[shown(it) for _ in 'ab' for it in ({values})], shown.cache_info().misses"
    expected = [*map(repr, eval(values))]
    assert fan().evaluate(twice) == [expected * 2, len(expected)]


def test_a_cache_that_a_function_makes_for_itself_is_the_usual_one() -> None:
    assert fan().evaluate("frames_in_a_local_cache()") == 1


def test_a_result_stays_in_its_cache_while_it_is_being_used() -> None:
    only = functools.cache(lambda: object())
    first, seen = only(), []
    # It stands for another thread, which may look between any two steps.
    sys.setprofile(lambda *_: seen.append(only()))
    try:
        only()
    finally:
        sys.setprofile(None)
    assert set(seen) == {first}


@pytest.mark.skipif(sys.version_info[:2] == (3, 12), reason="its own cache stops at 500")
def test_a_cache_takes_no_more_of_a_raised_limit_outside_functions() -> None:
    deep: Any = functools.cache(lambda n: n and deep(n - 1) + 1)
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(2000)
    try:
        assert deep(800) == 800
    finally:
        sys.setrecursionlimit(limit)


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="these limit recursion through C")
def test_nor_does_it_run_out_of_stack_where_plain_python_does_not() -> None:
    program = """
import functools, sys, epochwright.testing
sys.setrecursionlimit(100_000)
deep = functools.cache(lambda n: n and deep(n - 1) + 1)
assert deep(15_000) == 15_000
"""
    subprocess.run([sys.executable, "-P", "-c", program], check=True)


def test_a_cache_runs_no_python_code_of_its_own() -> None:
    cached, events = functools.lru_cache(lambda _: None), []
    sys.setprofile(lambda _, event, __: events.append(event))
    try:
        cached(1), cached(1)
    finally:
        sys.setprofile(None)
    assert events.count("call") == 1


@pytest.mark.parametrize("typed", [False, True])
@pytest.mark.parametrize("size", [None, 3])
def test_a_cache_tells_the_same_calls_apart_as_the_usual_one(size: int | None, typed: bool) -> None:
    calls = (
        "1; 1.0; True; 1; (1,); 1, 2; 1.0, 2; 1, b=2; 1, b=2.0; 1, 'b', 2; a=1, b=2; b=2, a=1; 1; "
    )

    def history(decorator: Any) -> list[Any]:
        cached = decorator(size, typed)(lambda *args, **kwargs: repr((args, kwargs)))
        with pytest.raises(TypeError, match="unhashable"):
            cached([])
        return [(eval(f"f({it})", {"f": cached}), cached.cache_info()) for it in calls.split(";")]

    assert history(functools.lru_cache) == history(vars(functools.lru_cache)["__wrapped__"])


def test_each_call_gets_its_own_default_argument() -> None:
    untyped = Kit(Fan, compare_processes=False).entity("fan", "a")
    assert [untyped.tag(), untyped.tag()] == [1, 1]


class Order(Value):
    profile: Profile = PLAIN


@dataclasses.dataclass
class Basket:
    items = []  # type: ignore[var-annotated]


@pytest.mark.parametrize(
    "body", ["x = Profile()", "x: Order | None = None", "x: Basket = Basket()"]
)
def test_an_object_that_all_keys_would_share_is_refused(body: str) -> None:
    namespace = dict(globals())
    exec(f"class Bad(Entity):\n {body}", namespace)
    with pytest.raises(TypeError, match="all keys (would )?share"):
        Kit(namespace["Bad"])


@pytest.mark.parametrize("code", ["Fan('b').limit(math.inf)", "[None, 2**70, {'a': math.nan}]"])
def test_a_float_that_json_lacks_does_not_become_none(code: str) -> None:
    with pytest.raises(Aborted, match="JSON has no"):
        fan().evaluate(code)
    with pytest.raises(ValueError, match="JSON has no `inf`"):
        fan().limit(math.inf)
    assert fan().evaluate("[None, 2**70, 1.5]") == [None, 2**70, 1.5]


def test_the_kit_passes_arguments_on_as_a_gateway_does() -> None:
    assert fan().show({"zoe": 2.0, "ada": 1}) == "{'ada': 1, 'zoe': 2}"
    nested: dict[str, Any] = {}
    for _ in range(200):
        nested = {"in": nested}
    with pytest.raises(Rejected, match="bad_request"):
        fan().show(nested)


def test_the_kit_rejects_the_keys_and_sizes_that_a_gateway_does() -> None:
    kit = Kit(Fan, compare_processes=False)
    assert kit.entity(Fan, "k" * 1024).show({}) == "{}"
    with pytest.raises(Rejected, match="bad_request: a key must not be empty"):
        kit.entity(Fan, "").show({})
    with pytest.raises(Rejected, match="too_large: a key"):
        kit.entity(Fan, "k" * 1025).show({})
    with pytest.raises(Rejected, match="too_large: the arguments"):
        kit.entity(Fan, "a").show({"x" * 2**20: 1})
