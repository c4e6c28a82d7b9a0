# W172: some changes to global state outlive their call

**Found** by [a check of the new rules](../rules-check.md).

**Seen.** Equal calls on one worker committed different results:

- `CONTEXT.flags[Inexact]` of a global `decimal.Context` was false for the first call, and true once that had divided.
- A global `csv.reader` gave each call its next row. An assignment to a global XML element's `text` or `attrib` stayed, and so did an `RLock` that was not released.
- A module that a function imports first, by a computed name, keeps what its top level adds to the application's tables. Only that worker has it, and it does not depend on a commit.

**Cause.** A context's flags are left out, since all arithmetic sets them. State in C is guarded only through its public methods. A top level runs once, so undoing it would leave the module without its entries.

**Fix.** Each of these objects now falls under a rule that others already had:

- A context's flags are compared like its settings, so rounding with a global context aborts. To put them back in silence before each call of another entity would hide a rounding from a function that looks afterwards.
- Any of Python's iterators that keeps its position in C is guarded, where a list had named three packages.
- An `RLock` is compared like a `Lock`.
- An application does not load if it holds an object whose state is in C and whose items can be set, as an XML element's can. An element's children lie outside the memory that a stamp covers, and assignments pass no method that could be guarded.

**Test.** The cases of `CONTEXT.divide`, `RLOCK`, `READER`, `RECORDS` and `PAGES` in `python/tests/test_module_state.py`. The first had been listed among the calls that commit.

**First imports.** No function may now be the first to import one of the application's modules. The loader refuses that once a process watches its globals, and the call aborts even if it catches the error.

| option | verdict |
|---|---|
| Abort and forget the module if its top level has changed earlier state. | Not built. What is earlier depends on the worker's past: a plugin's change to a registry would stay if the same import had loaded that registry, and abort otherwise. |
| Import the whole bundle while loading. | Not built. With a computed name it has every script in the application's folder. |
| **Refuse the import.** | Chosen. All workers have the same modules for good. |

It refuses sound programs too: one with a wholly computed name, or with an `import` in a function that is reached only through a table. The error says to import the module at the top.
The test kit does not load through a bundle, so only a cluster shows the refusal.

`test_no_function_is_the_first_to_import_one_of_the_applications_modules` failed before. The two older tests of first imports now import parts of a library, and two applications of tests import a module at their top.
