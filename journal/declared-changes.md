# Declared changes

**Problem.** An upgrade was accepted unless the check could show harm. For that it ran conversions on eight made-up values, and modelled how Pydantic picks a union's class.
Each search found another harmful change that it could not show ([K12](bugs/K12.md), [W140](bugs/W140.md), [W141](bugs/W141.md), [W149](bugs/W149.md), [W154](bugs/W154.md), [W158](bugs/W158.md)),
and two fixes refused sound ones ([B75](bugs/B75.md), [B77](bugs/B77.md)). The model of Pydantic caught 449 of 722 values that changed their class.

**Rule.** A stored type may gain members, and any other change must be declared. A union without tags may not change at all.

## How

Each version records an *outline* of every field's types and every function's parameters: a graph with all that decides how a value is read.
`model/shape/outline.rs` walks the old and the new one side by side. It knows no decoder and looks at no value. What differs is a change, unless it is a further link of a part that may grow.
The burden has turned round: a fact that we do not understand, such as a new kind of constraint, now refuses an upgrade where it used to pass one.

A declaration is a hash of the list of changes, so it covers no other, and one serves all the fields that have the changed type. It leaves out the hash of new code, because adding the declaration could change that.
A checkpoint records the running version's declarations. So the version before it, which cannot be edited, may return.

## Seeing an edit of code

| option | |
|---|---|
| Samples | What we had, in about 500 lines. A threshold that moved from 40 to 41 passed |
| A declaration in every upgrade while a value needs any code | Not built as the rule. It is the only one without a hole, but values are converted only when they are written, so it would be asked for ever, and pasted unread. It remains for code that cannot be found |
| An attribute on each conversion, which hashes its tokens | Not built. It misses helpers, as in [L24](bugs/L24.md), and every program would need it |
| Hash all the package's code | Not built. It is the second option again |
| **Hash all that the code names, and so on from there** | Built. Python follows names through globals, closures and classes. Rust's macro reads the package's files, since it is given only a name |

Going by names takes too much, such as each function that is called like a local variable. That costs a declaration, and never a wrong answer.

## Unions

| option | |
|---|---|
| Refuse an untagged union in a field when the application loads | Not built. Each write is read back, so such a value is safe for as long as its type stays. It would stop working programs, and could not cover timers, since any function may be a timer's |
| Treat it like any other type | No. A new member or default passes values to another class |
| **Freeze it** | Built. No declaration lifts that, and the way out is a conversion to a union with tags |

An edited constraint, default value or validator in such a union can still be declared. Those are recorded as hashes, which a new Python may change, and the old type stays in the code for good.

## What stays

Each value is still decoded, and read by both [shapes](declared-shapes.md). We first meant to delete that comparison too. But it is all that guards a declared change, a return, and the first upgrade from a release without outlines.
It can now only add refusals to the rule. Its parts for untagged enums, renamings and exchanged types can go once no cluster comes from b852ea0f or earlier.

Where b852ea0f recorded samples or a union's alternatives, nothing can be compared with them any more. That upgrade asks for one declaration, so that it does not check less than the last one did.

## What went wrong

- **The rule first held for a new conversion's parameter too.** Five of our own tests then needed a declaration beside their conversion, because they took a `T` for a `T | None` that held no `None`. A new conversion now is the declaration, and only its values are compared. A union without tags must still be copied exactly, apart from its names.
- **A function's `__module__` said whose it is.** `attrs` gives its own methods the class's, so an unchanged type had another hash in a file with another name. The function's globals now decide.
- **A model could be declared to become a union with tags.** But Pydantic fills in a tag that has a default, so the old values, which lack it, could pass to the new class. That needs a conversion now.
- **A return compared conversions.** That refused going back past one that had been replaced under another name. A version that returns reads old values as it did.

## Cost

A wider number, a renamed class or an edited validator now needs one more line. So does a new member of an enum that a conversion or a validator names. A type is compared as a whole, so that holds even if each stored value is `None`.

## Limits

Other packages are trusted, as libraries are. So is Python code that builds a name while it runs. A sorted map's keys have no outline, since each is decoded and has only plain parts.
