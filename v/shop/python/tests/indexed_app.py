"""The application of `test_index_faults.py`, which makes a second version by changing `EXTRA`."""

from epochwright import Abort, Entity, Index, JobResult, SortedMap, field, internal

#: Whether this version has two more indexes.
EXTRA = False


class Item(Entity, place_by_prefix="/"):
    email: str = field("", unique=True)
    nick: str = ""
    group: str = ""
    score: int = 0
    notes: SortedMap[str, int]
    by_group = Index("group", "score")
    if EXTRA:
        by_score = Index("score")
        by_nick = Index("nick", unique=True)

    def set_email(self, value: str) -> str:
        old, self.email = self.email, value
        return old

    def set_nick(self, value: str) -> bool:
        self.nick = value
        return EXTRA

    def swap(self, other: str) -> None:
        mine, self.email = self.email, ""
        self.email = Item(other).set_email(mine)

    def add(self, amount: int) -> None:
        self.score += amount

    def give(self, other: str, amount: int) -> None:
        self.score -= amount
        Item(other).add(amount)
        if amount == 3:
            raise Abort("unlucky")

    def join(self, group: str) -> list[str]:
        """With a phantom or write skew, a group would get a sixth member."""
        self.group = group
        members = Item.by_group.prefix(group).ascending(9).keys()
        if len(members) > 5:
            raise Abort("full")
        return members

    def note(self, stays: bool) -> None:
        if stays:
            self.notes["a"] = 1
        else:
            self.notes.clear()

    def leave(self, returns: bool) -> None:
        email = self.email
        self.delete()
        if returns:
            self.email = email


class Order(Entity):
    show: str = ""
    calls: int = 0
    jobs: SortedMap[str, int]
    by_show = Index("show", "calls")
    if EXTRA:
        by_calls = Index("calls")

    def place(self, show: str) -> None:
        self.show = show
        Show(show).enter(self.key)

    @internal
    def visit(self, job: str) -> None:
        """It moves its own entry ahead of the job."""
        self.calls += 1
        self.jobs[job] = (self.jobs.get(job) or 0) + 1
        if self.key.endswith("7"):
            raise Abort("unlucky")

    def visits(self) -> list[tuple[str, int]]:
        return list(self.jobs.all().ascending(1000))


class Show(Entity):
    orders: SortedMap[str, None]
    ended: tuple[tuple[str, int, int, bool], ...] = ()

    @internal
    def enter(self, order: str) -> None:
        self.orders[order] = None

    def visit_all(self, job: str, by_index: bool) -> None:
        if by_index:
            self.for_each(Order.by_show.prefix(self.key), then=self.end, name=job).visit(job)
        else:
            self.for_each(self.orders, Order, then=self.end, name=job).visit(job)

    def stop(self, job: str) -> None:
        self.cancel_job(job)

    @internal
    def end(self, result: JobResult) -> None:
        self.ended += ((result.id, result.committed, result.aborted, result.cancelled),)

    def results(self) -> tuple[tuple[str, int, int, bool], ...]:
        return self.ended
