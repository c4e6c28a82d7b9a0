"""The application of `test_watches.py`."""

from epochwright import OWNER, SIGNED_IN, Abort, Entity, Index, SortedMap, allow, read_only


class Fan(Entity):
    town: str = ""
    by_town = Index("town")

    def move(self, town: str) -> None:
        self.town = town

    @allow(OWNER)
    @read_only
    def home(self) -> str:
        if not self.town:
            raise Abort("homeless")
        return self.town


class Town(Entity):
    guests: SortedMap[str, int]
    word: str = "welcome"

    @allow(SIGNED_IN)
    def rename(self, word: str) -> None:
        self.word = word

    def visit(self, guest: str) -> None:
        self.guests[guest] = self.guests.get(guest, 0) + 1

    @read_only
    def visits(self, guest: str) -> int:
        return self.guests.get(guest, 0)

    @read_only
    def fans(self) -> list[str]:
        return Fan.by_town.prefix(self.key).descending(20).keys()

    @read_only
    def second(self) -> int:
        return int(self.now().timestamp())

    @allow(SIGNED_IN)
    @read_only
    def greeting(self) -> str:
        return f"{self.word}, {self.caller.subject}"
