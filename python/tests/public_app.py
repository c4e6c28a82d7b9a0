"""An application with each kind of mark."""

from datetime import timedelta

from epochwright import (
    ANYONE,
    OWNER,
    SIGNED_IN,
    Attempt,
    Entity,
    action,
    allow,
    claim,
    read_only,
    role,
)


@action
async def ping(attempt: Attempt) -> None:
    pass


class Fan(Entity):
    seen: tuple[str, ...] = ()

    @allow(OWNER, role("support"))
    def visit(self, friends: list[str] | None = None) -> None:
        for friend in friends or []:
            Fan(friend).note()

    @allow(SIGNED_IN)
    def later(self) -> None:
        self.after(timedelta(seconds=1)).note()
        self.start(ping(), then=self.note)

    @allow(claim("verified", True))
    def verified(self) -> None:
        pass

    @allow(ANYONE)
    @read_only
    def who(self) -> str:
        return f"{self.caller.kind} {self.caller.subject}"

    @read_only
    @allow(ANYONE)
    def fail(self) -> None:
        raise KeyError("secret")

    @allow(ANYONE)
    def note(self) -> None:
        self.seen += (self.who(),)

    @read_only
    def history(self) -> list[str]:
        return list(self.seen)
