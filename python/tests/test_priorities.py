"""The marks that give functions their priorities."""

import pytest

from epochwright import BACKGROUND, CRITICAL, Entity, internal, priority
from epochwright.testing import Kit


def test_a_priority_that_could_have_no_effect_is_refused() -> None:
    class Twice(Entity):
        @priority(CRITICAL)
        @priority(BACKGROUND)
        def pay(self) -> None: ...

    class Hidden(Entity):
        @priority(CRITICAL)
        @internal
        def pay(self) -> None: ...

    with pytest.raises(TypeError, match="more than one `@priority`"):
        Kit(Twice)
    with pytest.raises(TypeError, match="`@priority`, but no client can call it"):
        Kit(Hidden)
    with pytest.raises(TypeError, match="CRITICAL or BACKGROUND"):
        priority("critical")  # type: ignore[arg-type]
