from epochwright import Abort, Entity, read_only


class Wallet(Entity):
    """There is one wallet for every key, such as `wallet/ada`."""

    balance: int = 0

    @read_only
    def get(self) -> int:
        return self.balance

    def deposit(self, amount: int) -> int:
        if amount < 0:
            raise Abort("bad_amount")
        self.balance += amount
        return self.balance

    def transfer(self, to: str, amount: int) -> int:
        """Changes both wallets or neither, whichever machines they are on."""
        if self.balance < amount:
            raise Abort("insufficient_funds")
        self.balance -= amount
        Wallet(to).deposit(amount)
        return self.balance
