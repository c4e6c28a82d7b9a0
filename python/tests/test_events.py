"""Events, in the test kit. `test_clients.py` reads them from a cluster."""

import pytest

from epochwright import Abort, Aborted, Entity, Rejected, Value, read_only
from epochwright.testing import Kit


class Change(Value):
    balance: int


class Account(Entity):
    balance: int = 0

    def deposit(self, amount: int) -> None:
        self.balance += amount
        self.emit("ledger", Change(self.balance))

    def transfer(self, to: str, amount: int) -> None:
        self.emit("audit", "begun")
        Account(to).deposit(amount)
        if self.balance < amount:
            raise Abort("insufficient_funds")
        self.balance -= amount
        self.emit("ledger", {"balance": self.balance})

    def shout(self, topic: str, size: int) -> None:
        self.balance += 1
        self.emit(topic, "x" * size)

    def emit_an_object(self) -> None:
        self.emit("audit", object())

    @read_only
    def peek(self, is_loud: bool) -> int:
        if is_loud:
            self.emit("audit", "peeked")
        return self.balance


def test_events_are_those_of_committed_calls_in_program_order() -> None:
    kit = Kit(Account)
    ada = kit.entity(Account, "ada")
    ada.deposit(10)
    with pytest.raises(Aborted, match="insufficient_funds"):
        ada.transfer("bo", 11)
    transfer = kit.queue(Account, "ada").transfer("bo", 3)
    transfer.result()

    ledger = kit.events("ledger")
    assert [(it.index, it.entity, it.key, it.value["balance"]) for it in ledger] == [
        (0, "account", "ada", 10),
        (1, "account", "bo", 3),
        (2, "account", "ada", 7),
    ]
    assert [it.position for it in kit.events("audit")] == [transfer.position()]
    assert len({it.id for it in ledger}) == 3


def test_bad_input_aborts_and_changes_nothing() -> None:
    kit = Kit(Account)
    ada = kit.entity(Account, "ada")
    with pytest.raises(Aborted, match="bad_topic"):
        ada.shout("no spaces", 1)
    with pytest.raises(Aborted, match="event_too_large"):
        ada.shout("big", 512 << 10)
    with pytest.raises(Aborted, match="unsupported"):
        ada.emit_an_object()
    with pytest.raises(Rejected, match="not_read_only"):
        ada.peek(True)
    assert (ada.peek(False), kit.events("big"), kit.events("audit")) == (0, [], [])
