"""Stateful functions with serializable transactions.

    Cents = Annotated[int, msgspec.Meta(ge=0)]

    class Wallet(Entity):
        balance: int = 0

        def deposit(self, amount: Cents):
            self.balance += amount

        def transfer(self, to: str, amount: Cents):
            if self.balance < amount:
                raise Abort("insufficient_funds")
            self.balance -= amount
            Wallet(to).deposit(amount)

`epochwright up app.py` runs it. `docs/guide/python.md` describes the model and its rules.
"""

from ._action import Attempt, Failure, Refused, TryLater, action
from ._entity import Abort, Entity, Value, gather, internal, read_only
from ._errors import Aborted, CallError, OutcomeUnknown, Rejected, Unavailable
from ._index import Index, Page, Query
from ._job import JobResult
from ._priority import BACKGROUND, CRITICAL, priority
from ._public import ANYONE, OWNER, SIGNED_IN, Caller, allow, claim, role
from ._schema import field
from ._sorted_map import SortedMap
from .client import AsyncClient, Backlog, Client, Event, Reply

__all__ = [
    "ANYONE",
    "BACKGROUND",
    "CRITICAL",
    "OWNER",
    "SIGNED_IN",
    "Abort",
    "Aborted",
    "AsyncClient",
    "Attempt",
    "Backlog",
    "CallError",
    "Caller",
    "Client",
    "Entity",
    "Event",
    "Failure",
    "Index",
    "JobResult",
    "OutcomeUnknown",
    "Page",
    "Query",
    "Refused",
    "Rejected",
    "Reply",
    "SortedMap",
    "TryLater",
    "Unavailable",
    "Value",
    "action",
    "allow",
    "claim",
    "field",
    "gather",
    "internal",
    "priority",
    "read_only",
    "role",
]
