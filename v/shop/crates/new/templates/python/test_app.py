import pytest
from app import Wallet
from epochwright import Aborted
from epochwright.testing import Kit


def test_money_cannot_be_spent_twice() -> None:
    kit = Kit(Wallet)
    kit.entity(Wallet, "ada").deposit(100)

    # Queued calls run concurrently.
    race = [kit.queue(Wallet, "ada").transfer(to, 60) for to in ("bo", "cy")]
    assert sum(call.exception() is None for call in race) == 1
    assert kit.entity(Wallet, "ada").get() == 40


def test_a_negative_transfer_takes_no_money() -> None:
    with pytest.raises(Aborted, match="bad_amount"):
        Kit(Wallet).entity(Wallet, "ada").transfer("bo", -1)
