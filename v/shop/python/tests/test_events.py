"""Events, in the test kit, and the examples of `docs/guide/events.md` on a cluster."""

import asyncio
import importlib
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import up, wait_until
from epochwright import Abort, Aborted, AsyncClient, Client, Entity, Rejected, Value, read_only
from epochwright.testing import Kit

GUIDE = Path(__file__).parents[2] / "docs" / "guide" / "events.md"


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


def test_the_guides_examples_work(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    app = tmp_path / "shop.py"
    app.write_text("\n".join(re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.DOTALL)))
    monkeypatch.syspath_prepend(tmp_path)
    shop = importlib.import_module("shop")
    shop.test_checking_out_asks_for_one_charge()
    charged: dict[str, int] = {}

    def settle_orders(client: Client) -> None:
        for event in client.events("charges"):
            charged[event.id] = event.value["cents"]
            client.entity(shop.Order, event.key, id=event.id).settle("paid")
            (tmp_path / "cursor").write_text(event.cursor)

    async def first_receipt(gateways: list[str]) -> str:
        async with AsyncClient(gateways) as client:
            return (await anext(client.events("receipts"))).id

    with up(app, tmp_path / "data") as cluster, ThreadPoolExecutor() as threads:
        with Client(cluster.gateways) as client:
            charger = threads.submit(settle_orders, client)
            for number in range(6):
                client.entity(shop.Order, str(number)).check_out("card", number)
                if number == 2:
                    cluster.signal("gateway-0", signal.SIGKILL)
            wait_until(lambda: client.backlog("receipts").events == 6 or charger.done())
            receipts = list(client.events("receipts", follow=False))
            assert [it.value for it in receipts] == ["paid"] * 6
            assert shop.print_receipts(client, receipts[0].cursor) == receipts[-1].cursor
            assert asyncio.run(first_receipt(cluster.gateways)) == receipts[0].id
            with pytest.raises(Rejected, match="bad_request"):
                next(client.events("charges", after=receipts[0].cursor))
            wait_until(lambda: (tmp_path / "cursor").read_text() == client.backlog("charges").end)
        # Closing the client has ended its reader.
        charger.result(timeout=60)
    assert sorted(charged.values()) == list(range(6))


def test_an_event_has_the_id_that_other_clients_give_it() -> None:
    kit = Kit(Account)
    kit.entity(Account, "ada").shout("news", 1)
    # The XXH3 of `account/ada/"x"`.
    assert kit.events("news")[0].id.rpartition(":")[2] == "819d5cec6f531d16"
