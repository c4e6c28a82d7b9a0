"""JSON on its way into a function and out of it."""

from typing import Any

import msgspec
import pytest

from epochwright import Aborted, Entity
from epochwright.testing import Kit


class Document(Entity):
    reads: int = 0

    def show(self, text: str) -> Any:
        self.reads += 1
        return [msgspec.Raw(text.encode("latin-1"))]

    def announce(self, text: str) -> None:
        self.emit("documents", msgspec.Raw(text.encode("latin-1")))


@pytest.mark.parametrize("text", ['{"a":', '1],"id":"pay","x":[1', '"\xff"', '"a\nb"'])
def test_raw_text_that_is_not_json_commits_nothing(text: str) -> None:
    document = Kit(Document).entity(Document, "a")
    assert document.show('{"a":\n1}') == [{"a": 1}]
    document.announce('{"a":\n1}')
    with pytest.raises(Aborted, match="unreadable_result"):
        document.show(text)
    with pytest.raises(Aborted, match="not JSON"):
        document.announce(text)
