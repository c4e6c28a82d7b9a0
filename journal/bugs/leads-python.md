# Leads in the Python package

Independent checks saw or suspected these. The tests are in `python/tests/test_index_queries.py`, unless another file is named.

| lead | outcome |
|---|---|
| An empty `Range`, `Query` or `Page` is true. | Fixed. Each is true only if it has an entry, and an `AsyncQuery` raises. |
| `copy.copy` of a sorted map is a live alias. | Fixed. It raises. |
| `client.index(Order.by_n.prefix(...))` raises an `AttributeError`. | Fixed. The client reads that part. |
| `field(unique=True)` in a mixin may make no index. | A mixin's index is inherited, and a mixin that is no `Entity` is refused. But another base's member called `by_NAME` silently replaced the unique index. That is now refused at load. |
| A `Decimal` in a `dict[str, Any]` arrives as a string. | Refused, by [the rule for passed values](../passed-values.md). `test_passed_values.py` generates it. |
| `AsyncClient` leaks its places when an event loop closes. | Fixed. Each loop has its own rooms. The test is in `test_client_processes.py`. |
| A stored `[[0] * 2] * 2` loses its sharing. | Left as it is, and the guide says so. The field reads back equal. A refusal would also abort every function that appends one record to a list twice. |
| `except Abort: raise Abort("other")` reports the second abort. | Only if the first came from the function itself or a private method, as it always has. Nothing commits. A callee's abort comes first, also through `self`. |
