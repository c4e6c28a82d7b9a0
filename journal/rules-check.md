# A check of four new rules

An independent check tried the rules for [globals](globals.md), [passed values](passed-values.md), [declared changes](declared-changes.md) and [casts](casts.md), with ordinary programs.

| rule | how | result |
|---|---|---|
| A changed global aborts | About 60 pieces of code, three times each on a real worker: logging, `decimal`, `re`, enums, dataclasses, Pydantic, msgspec, locks, iterators, caches and finalizers | One kind of sound program always aborted ([B90](bugs/B90.md), fixed). Some changes still get past: [W171](bugs/W171.md), [W172](bugs/W172.md) and [W173](bugs/W173.md). The first two are since mostly fixed |
| A value arrives as it was | 55 awkward values, by each of the test kit's ten ways | Nothing new between functions, where only an exact number changed its class |
| Other changes are declared | Reading both hashes of code, then tests of what they seemed to miss | Several kinds of edit were not seen ([W170](bugs/W170.md)), and now are. Reading suggests three more, which are open |
| Each integer `as` is checked | Reading only | Nothing. A cast from a float or an enum is not checked, as the rule says |

On a real cluster, an unchanged Python application with a conversion, a validator and a union of models went from b852ea0f to this release without a declaration.
An edited rate was then refused, passed once declared, and could be rolled back. New conversions that took a stored value for another type or member were refused. No Rust application was upgraded from b852ea0f.
After such a rollback the declaration also passed a *different* edit of the same conversion, since it names only the code that is replaced.

**What the finds have in common.** Where the hash of code did not understand an object, it took it for constant. It now takes all that the object holds.
Two of the misses were the very forms that the rule for globals asks for: a `MappingProxyType`, and a cache that is filled while loading.

Our first fix also took in what a library had cached, so an unrelated call would have needed a declaration. Only the application's wrappers count now.

**Changed tests.** The changes to existing tests follow from the rules, but two leave less tested:

- An enum that became an integer and then another enum was refused outright. Now each step can be declared, and no test says what happens if both are.
- No Rust test upgrades across a real edit of a conversion or a `from` whose code can be seen. One test alters the recorded hash instead, and the macro's tests hash plain text. The way from the package's files to the hash is tested only for unchanged code.

## What the rules removed

These are the lines that each commit added to and removed from `crates/*/src` and the Python package, without files of tests.

| commit | added | removed |
|---|--:|--:|
| casts (3c93841e) | 174 | 563 |
| globals and passed values (e45dea8b) | 775 | 2,523 |
| declared changes (ff65d2ad) | 1,230 | 1,422 |
| the fixes after this check (a54aac82, 5a0f3ebd) | 226 | 37 |
| the refusals of [first imports](bugs/W172.md), [cached objects](bugs/W171.md) and [whole floats](bugs/W451.md) | 115 | 49 |
| **all** | **2,520** | **4,594** |

The fixes after this check added cases, where the rules should only have become stricter. The last three refusals have had no independent check.
