"""Runs `tricky_shop.py` as plain Python objects, one call at a time, without the runtime."""

import copy
import random
import types
from pathlib import Path

SOURCE = Path(__file__).with_name("tricky_shop.py")
BOUNDS = {"revenue": (-(2**63), 2**64 - 1), "small": (-3, 300), "cents": (0, 2**64 - 1)}
COMMON = ["terms", "take", "record", "credit", "look", "charge", "nudge", "try_to_add", "pass_on"]
RARE = ["change", "change", "swell", "mix", "record_and_count", "add_answer", "audit", "refuse"]
RARE += ["swallow", "spend", "free", "refund", "pay_out", "remind", "forget"]


class Abort(Exception):
    pass


class SortedMap(dict[int, int]):
    def discard(self, key):
        self.pop(key, None)

    def first(self):
        return min(self.items(), default=None)

    def all(self):
        return types.SimpleNamespace(ascending=lambda limit: sorted(self.items())[:limit])


class Model:
    def __init__(self):
        self.state, self.events = {}, []
        model = self

        class Reference:
            def __init__(self, kind, key):
                self.place = kind, key

            def __getattr__(self, function):
                return lambda *args: model._enter(*self.place, function, args)

        class Entity:
            def __new__(cls, key):
                return Reference(cls, key)

            def emit(self, topic, value):
                model._emitted.append((self.key, value))

            def delete(self):
                self.__dict__ = _new(type(self), self.key).__dict__

            def after(self, delay, name):
                return types.SimpleNamespace(ring=lambda n: self.timers.update({name: n}))

            def cancel(self, name):
                self.timers.pop(name, None)

        self.types = {"Abort": Abort, "Entity": Entity, "SortedMap": SortedMap}
        self.types["read_only"] = lambda function: function
        exec(SOURCE.read_text().replace("from epochwright import", "#"), self.types)

    def call(self, kind, key, function, *args):
        """Returns ("committed", result) or ("aborted", code)."""
        self._touched, self._emitted, self._abort = {}, [], None
        try:
            result = self._enter(self.types[kind], key, function, args)
        except Abort:
            return "aborted", self._abort
        self.state |= self._touched
        self.events += self._emitted
        return "committed", result

    def ring(self, key, n):
        assert self.state["Show", key].timers.pop(str(n % 5)) == n
        self.call("Show", key, "ring", n)

    def _enter(self, kind, key, function, args):
        place = kind.__name__, key
        if place not in self._touched:
            entity = self._touched[place] = _new(kind, key)
            if place in self.state:
                entity.__dict__ = {k: copy.copy(v) for k, v in vars(self.state[place]).items()}
        entity = self._touched[place]
        try:
            result = None if self._abort else getattr(entity, function)(*args)
            if any(not low <= getattr(entity, it, 0) <= high for it, (low, high) in BOUNDS.items()):
                raise Abort("bad_field")
        except Abort as abort:
            self._abort = self._abort or abort.args[0]
        if self._abort:
            raise Abort(self._abort)
        return result


def _new(kind, key):
    entity = object.__new__(kind)
    entity.__dict__ = {"key": key, "timers": {}}
    for name in kind.__annotations__:
        setattr(entity, name, copy.copy(getattr(kind, name, SortedMap())))
    return entity


def random_calls(seed, count):
    """Fans' calls with a few usual steps, and a few that are rare enough to be mispredicted."""
    rng = random.Random(seed)
    usual, rare = rng.sample(COMMON, rng.randint(1, 4)), rng.sample(RARE, rng.randint(1, 6))
    rarity = rng.choice([0.003, 0.02, 0.1])
    for _ in range(count):
        names = rng.choices(usual, k=rng.randint(1, 3))
        if rng.random() < rarity:
            names.insert(rng.randint(0, len(names)), rng.choice(rare))
        steps = [(name, rng.randrange(100_000)) for name in names]
        yield str(rng.randrange(500)), rng.choice("aaab"), steps
