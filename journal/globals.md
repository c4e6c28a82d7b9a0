# Global variables in Python

This design was built and then [undone](bugs/K11.md), because it made correct programs answer wrongly.

**The problem.** An aborted call put a balance into a module's dict, and a later call answered with it ([K11](bugs/K11.md)). Only the guide forbade that.

| option | verdict |
|---|---|
| Fork for each run. | Sound, but [27 ms a run](bugs/W16.md). |
| Replace each collection with a frozen subclass. | It misses `global`, attributes and closures. Codecs demand exact classes, so a constant could no longer be stored or passed. |
| Refuse such code at load, from its bytecode. | It cannot follow an alias, and would refuse code that only actions or loading run. |
| The interpreter's watchers. | They exist only for dicts, and only from Python 3.12. |
| **Compare each shared object's memory around each function, and undo what differs.** | Chosen. The objects stay what they are, and it does not matter how the change was made. |

**Undo, or abort?** To undo in silence would give every order the same number from a global counter. To abort always would break `RATES[name]` on a constant `defaultdict`, which adds a key, and every harmless memo.
So an addition, or a replaced `None`, is undone as in a `functools` cache, with a warning for the first. Any other change aborts too.

**The bound.** The comparison takes time for each object, and a constant table may have a million rows. So the search goes breadth first and stops at 4,096 objects. Without a bound, correct programs would pay milliseconds a call to protect wrong ones.

**Imports.** A module that a function imports runs its top level only once, so the changes of that top level are kept. The first version kept all changes of the importing call, which left the bug open for it.

**The test kit** keeps globals in only one of its two other processes. Tests use globals for mocks and spies, so their own process is left alone. A result that depends on an earlier call's change then differs between the two, and fails the test.
