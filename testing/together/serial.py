"""The guides' programming model on plain dictionaries, one transaction at a time.

The judge loads the application with this module in place of the package, with which it shares no code.
"""

import heapq
from collections import defaultdict, deque
from collections.abc import Callable
from datetime import datetime, timedelta
from types import SimpleNamespace as Record
from typing import Any

Attempt = Failure = JobResult = Record
Refused = TryLater = Exception
ABSENT = object()
Table = dict[Any, Any]

types: Table = {}
rows: Table = defaultdict(dict)
maps: Table = defaultdict(dict)
deletions: Table = {}
timers: Table = {}
actions: Table = {}
jobs: Table = {}
#: Of the running transaction: how to undo it, the real events that it has yet to emit, and its entities.
undo: list[tuple[Table, Any, Any]] = []
events: deque[Table] = deque()
stack: list["Entity"] = []
clock = Record(now=datetime.fromisoformat("2000-01-01T00:00Z"))


class Abort(Exception):
    pass


def put(table: Table, key: Any, value: Any = ABSENT) -> None:
    undo.append((table, key, table.get(key, ABSENT)))
    if value is ABSENT:
        table.pop(key, None)
    else:
        table[key] = value


def transact(entity: str, key: str, function: str, args: Table) -> Table:
    try:
        return {"result": getattr(types[entity](key), function)(**args)}
    except Abort as abort:
        for change in undo[::-1]:
            put(*change)
        return {"abort": abort.args[0]}
    finally:
        undo.clear()
        stack.clear()


def internal(function: Any) -> Any:
    return function


def action(**_: Any) -> Any:
    return lambda function: lambda argument: (function.__name__, argument)


def field(default: Any, unique: bool = False, convert: Any = None) -> Any:
    return Record(default=default, unique=unique)


class Index:
    def __init__(self, *fields: str, unique: bool = False) -> None:
        self.fields, self.unique = fields, unique
        self.by_first: Table = defaultdict(dict)
        self.values: Table = {}

    def follow(self, entity: "Entity", exists: bool) -> None:
        new: Any = [getattr(entity, it) for it in self.fields]
        if not exists or (self.unique and ("" in new or None in new)):
            new = ABSENT
        if (old := self.values.get(entity.key, ABSENT)) == new:
            return
        if old is not ABSENT:
            put(self.by_first[old[0]], entity.key)
        if new is not ABSENT:
            if self.unique and new in self.by_first[new[0]].values():
                raise Abort("duplicate")
            put(self.by_first[new[0]], entity.key, new)
        put(self.values, entity.key, new)

    def query(self, limit: int, prefix: Any = (), descending: bool = False) -> list[Table]:
        found = self.by_first[prefix[0]] if prefix else self.values
        choose = heapq.nlargest if descending else heapq.nsmallest
        return [{"key": k, "values": v} for v, k in choose(limit, zip(found.values(), found))]

    def prefix(self, first: str) -> Record:
        def ascending(limit: int) -> Record:
            return Record(keys=lambda: [it["key"] for it in self.query(limit, [first])])

        stack[-1]._settle()
        return Record(ascending=ascending, table=self.by_first[first])


class SortedMap:
    def __init__(self, table: Table) -> None:
        self.table = table

    def __class_getitem__(cls, _: Any) -> type:
        return cls

    def __len__(self) -> int:
        return len(self.table)

    def __contains__(self, key: Any) -> bool:
        return key in self.table

    def __getitem__(self, key: Any) -> Any:
        return self.table[key]

    def __setitem__(self, key: Any, value: Any) -> None:
        put(self.table, key, value)

    def discard(self, key: Any) -> None:
        put(self.table, key)

    __delitem__ = discard

    def all(self) -> Record:
        return Record(ascending=lambda limit: sorted(self.table.items())[:limit])


def as_call(function: Callable[..., Any]) -> Callable[..., Any]:
    def call(self: Entity, *values: Any, **named: Any) -> Any:
        for caller in stack[-1:]:
            caller._settle()
        stack.append(self)
        result = function(self, *values, **named)
        stack.pop()._settle()
        return result

    call.__name__ = function.__name__
    return call


class Entity:
    """It has at most one map, one timer and one job."""

    def __init_subclass__(cls) -> None:
        cls._name, cls._defaults = cls.__name__.lower(), {}
        types[cls._name] = cls
        for name in [it for it in cls.__annotations__ if it in vars(cls)]:
            declared = vars(cls)[name]
            cls._defaults[name] = getattr(declared, "default", declared)
            delattr(cls, name)
            if getattr(declared, "unique", False):
                setattr(cls, f"by_{name}", Index(name, unique=True))
        cls._indexes = [it for it in vars(cls).values() if isinstance(it, Index)]
        for name, function in [it for it in vars(cls).items() if callable(it[1])]:
            setattr(cls, name, as_call(function))

    def __init__(self, key: str) -> None:
        vars(self).update(key=key, _id=(self._name, key))

    def __getattr__(self, name: str) -> Any:
        if name in self._defaults:
            return rows[self._id].get(name, self._defaults[name])
        return SortedMap(maps[self._id])

    def __setattr__(self, name: str, value: Any) -> None:
        put(rows[self._id], name, value)

    def _settle(self) -> None:
        for index in self._indexes:
            index.follow(self, bool(rows[self._id] or maps[self._id]))

    def delete(self) -> None:
        for table in rows[self._id], maps[self._id]:
            for key in [*table]:
                put(table, key)
        put(timers, self._id)
        put(deletions, self._id, deletions.get(self._id, 0) + 1)

    def now(self) -> datetime:
        if events:
            now = datetime.fromisoformat(events[0]["value"]["now"])
            assert now >= clock.now, "the time went back"
            clock.now = now
        return clock.now

    def emit(self, _: str, value: Table) -> None:
        if clock.has_committed:
            real = events.popleft()
            assert (real["entity"], real["key"], real["value"]) == (*self._id, value), (real, value)

    def after(self, delay: timedelta, name: str) -> Record:
        return Record(**{name: lambda: put(timers, self._id, clock.now + delay)})

    def cancel(self, _: str) -> None:
        put(timers, self._id)

    def start(self, call: tuple[str, str], **continuations: Any) -> str:
        id = events[0]["value"]["started"] if events else ""
        assert id not in actions, "two actions have one ID"
        roles = {it.__name__: role for role, it in continuations.items()}
        life = deletions.get(self._id, 0)
        put(actions, id, Record(call=call, of=self._id, life=life, roles=roles, end=None))
        return id

    def for_each(self, source: Any, *_: type, **__: Any) -> Record:
        def begin(name: str) -> None:
            job = Record(name=name, table=source.table, first={*source.table}, is_cancelled=False)
            job.calls, job.position = {}, clock.position
            put(jobs, self.key, job)

        return Record(call_off=begin)

    def cancel_job(self, _: str) -> None:
        if self.key in jobs:
            jobs[self.key].is_cancelled = True
