"""Why a client, or the test kit, has no result for a call."""


class CallError(Exception):
    """The base of the other four errors. `code` is for programs, and `message` for people."""

    def __init__(self, code: str, message: str, id: str | None = None) -> None:
        super().__init__(code, message, id)
        self.code = code
        self.message = message
        #: The request ID, if there is one.
        self.id = id

    def __str__(self) -> str:
        return f"{self.code}: {self.message}" if self.message else self.code


class Aborted(CallError):
    """The application refused. This is final, and the call had no effect."""


class Rejected(CallError):
    """The call is malformed or not allowed, and had no effect."""


class OutcomeUnknown(CallError):
    """The call may have taken effect, or may yet. Look up its `id`, or send it again with it.

    If `code` is `id_expired`, it no longer can, and only the state can tell whether it has.
    """


class Unavailable(CallError):
    """A read, a lookup or a status request got no answer in time. It has no effects."""
