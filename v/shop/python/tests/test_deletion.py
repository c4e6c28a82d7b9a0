"""`self.delete()`, on the real engine."""

import pytest

from epochwright import Abort, Aborted, Entity, Rejected, read_only
from epochwright.testing import Kit


class Note(Entity):
    text: str = "blank"
    tags: list[str] = []

    def write(self, text: str) -> None:
        self.text = text
        self.tags.append("edited")

    @read_only
    def get(self) -> tuple[str, list[str]]:
        return self.text, self.tags

    def delete(self) -> None:
        self.tags.append("doomed")
        Entity.delete(self)

    @read_only
    def delete_in_a_read(self) -> None:
        Note.delete(self)

    def restart(self) -> list[str]:
        old_tags = self.tags
        Note.delete(self)
        old_tags.append("not stored")
        self.tags.append("new")
        return old_tags

    def delete_both(self, other: str, then_abort: bool = False) -> None:
        Note(other).delete()
        Note.delete(self)
        if then_abort:
            raise Abort("undone")

    def have_deleted(self, by: str) -> list[tuple[str, list[str]]]:
        before = self.get()
        Note(by).delete_both(self.key)
        return [before, self.get()]


DEFAULTS: tuple[str, list[str]] = ("blank", [])


@pytest.fixture(params=["short", "long" * 1000], ids=["in the row", "stored apart"])
def text(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def kit(text: str) -> Kit:
    kit = Kit(Note)
    for key in "ab":
        kit.entity(Note, key).write(text)
    return kit


def test_a_deleted_entity_is_like_one_that_was_never_written(kit: Kit, text: str) -> None:
    kit.entity(Note, "a").delete()
    assert [kit.entity(Note, key).get() for key in "ab"] == [DEFAULTS, (text, ["edited"])]


def test_only_what_is_written_after_a_deletion_stays(kit: Kit) -> None:
    assert kit.entity(Note, "a").restart() == ["edited", "doomed", "not stored"]
    assert kit.entity(Note, "a").get() == ("blank", ["new"])


def test_an_abort_undoes_a_deletion(kit: Kit, text: str) -> None:
    with pytest.raises(Aborted, match="undone"):
        kit.entity(Note, "a").delete_both("b", then_abort=True)
    assert [kit.entity(Note, key).get()[0] for key in "ab"] == [text, text]


def test_a_caller_sees_that_a_call_has_deleted_it(kit: Kit, text: str) -> None:
    assert kit.entity(Note, "a").have_deleted("b") == [(text, ["edited"]), DEFAULTS]


@pytest.mark.parametrize("key", ["a", "nobody"])
def test_a_read_may_not_delete(kit: Kit, key: str) -> None:
    with pytest.raises(Rejected, match="not_read_only"):
        kit.entity(Note, key).delete_in_a_read()
