# W47: three silent traps in Python

| seen | cause | fix |
|---|---|---|
| `prefix("ada")` found nothing in a map with string keys. | It matched whole parts of a tuple, so it included the byte that ends a string. | For text and bytes it matches the start. For a key that has no prefix it aborts. |
| `Wallet("a") != Wallet("a")` | References compared by address. | They compare and hash by type and key. The hash uses the type's name, so that a set has one order in every process. |
| `self.cancel("lapse")` ran the order's own `cancel`, and the timer stayed. | The type's method hid the built-in one. | Such a call is refused, in Rust too. The author writes the class that is meant. |

Refusing the name itself would be simpler. But `cancel` and `delete` are natural names for functions, clients already call them, and pending timers name them.
In Python, a use in the class's own code is refused when it loads, and any other aborts when it runs. In Rust, the macro sees only the `#[functions]` block.
The first two traps do not compile in Rust.

**Tests.** `python/tests/test_members.py`, and those in `crates/macros/src/unenforced.rs`.

**Checked.** An independent check called such a function through a reference, a timer and its class, and gave a type its own `now`.
It found that `Order.cancel(self, 0)`, the very form that the error asks for, skipped the function's constraints, because the guard of the name had replaced their check. The guard now wraps it.
