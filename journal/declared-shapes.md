# A stored Rust type declares its shape

## The problem

Any type with serde's traits could be stored. Serde promises neither that a type reads what it writes, nor that the next version's type takes the same bytes for the same thing.
So the runtime guessed. It fed made-up values to each type when the application loaded, read its errors and its `Debug` text, and hashed its source. It also read every write back.

Three fixes of [L24](bugs/L24.md) and one of [L27](bugs/L27.md) each left a narrower corner, and eight tests were expected to fail. An upgrade could change the default of a skipped member unnoticed,
a call could commit a member that was lost, and a correct call could abort. No better guess could end that, because two types can differ and yet behave alike in every test from outside.

## Options

Only the last one was built.

| option | verdict |
|---|---|
| Observe more | Not sound, as above. |
| Trace the type with a deserializer | It sees nothing behind a tag or `flatten`, and an enum with `from = "u8"` asks it only for a `u8`. |
| Require `JsonSchema` | A schema lacks skipped members, the names in the code, and defaults that are not JSON. That was [L21](bugs/L21.md). |
| Require `#[value]` as it was | It passed on any serde attribute and took any member, so one plain member hid everything below it. |
| **Require a trait, of each member too** | Chosen. The compiler finds each type that says nothing. |

## The design

`#[value]` implements `Value`, whose declaration follows the definition: members and variants in order, with their names, types and defaults. Serde's own parser reads the attributes, so the names are the ones that serde uses.
Attributes are accepted from a list. `with` and its like are refused, and so is any that serde may gain. The crate declares the standard library's types, and those of ten common crates behind Cargo features.

`Opaque<T>` takes any other type, in the same bytes. It is read back on each write, and each upgrade must vouch for it with `same_types_as`. That is tiresome on purpose: a `#[value]` with `into` and `try_from` is the better way.

Two things are worked out from a declaration. One is the shape that upgrades compare, in the format that checkpoints already had. The other is a proof that every value reads back, which holds for plain structs,
externally tagged enums and the containers. Recursive types are not proved, since a value can nest too deeply to be read. Debug builds read proved types back all the same, so every test checks the proof.

Only a timer's arguments must be declared, and the bound is on the call that sets the timer. Requiring it of all arguments would have broken programs that store nothing of the kind.

## What it gains

Instructions for one write, counted by cachegrind in a loop of the encoder and decoder alone. The loop was optimized fully, and the libraries' code that is not generic only lightly.

| value | written and read back | written |
|---|---:|---:|
| a `u64` | 110 | 47 |
| a struct of two strings and a number | 1,604 | 252 |
| a list of 100 strings | 65,706 | 6,023 |

The gain for a whole call or a cluster has not been measured. Nor has the time to compile.

The change removed about 2,950 lines of the crates' source and added 2,480, of which about 900 only moved. So it saves fewer lines than hoped: the comparison of shapes stays, and Python needs it too.

## Shapes of earlier releases

Commit 3d6868b recorded none, and its data is taken over as before. For cd38d0cb, 48 types were compiled with that commit, most of them with and without `#[value]`. Their shapes are kept as a test.
In 28 of them a number or a default is then changed, and all 28 are refused, in a field and in a timer. Unchanged, 36 open without a word. Four were opaque to that commit too.
Eight have a part that it did not record, and need `same_types_as` once, at least if they lacked `#[value]`.

## What went wrong

- **Ignoring what the old shape had only as a text or a hash.** The first version did that, and trusted a type that was newly wrapped. But every user must edit such types in exactly that upgrade, and cd38d0cb would have noticed some of the changes that now passed. A gap now refuses the upgrade.
- **Treating every recorded text as a gap.** Observation had taken the private members of a `Url` for skipped ones, and a `()` too. That refused four more of the 48. A text now counts only if the new type has a default for a member of that name.
  One of those refusals had hidden a real gap: a numbered enum under a flattened `Option` was never observed. So a number that the old shape does not name is a gap too.
- **The proof overlooked `#[serde(tag)]` on a struct.** Such a struct writes a member that it never reads, and with `deny_unknown_fields` it cannot read itself. A review of the code found that.

## Limits

This check reads types, and not code. [Outlines](declared-changes.md) later added that. A wrapped type's `PartialEq` is trusted, and so is a declared library to keep its encoding.
If cd38d0cb recorded nothing of a `skip` or a `rename`, and the upgrade from it removes that attribute, neither version shows it.

## An independent check

`same_types_as` switched the whole comparison off in the upgrade from cd38d0cb. So a user who was told to add it for one type's gap lost the check of all the others, and a changed number or default passed.
It now fills only the gaps. A difference that the comparison can see is still refused. Since an inferred shape may be wrong, that refusal names a second declaration, which counts for just those two shapes.

The unrecorded `skip` or `rename` remains, since no stored byte shows it. By a reading of the code, most such edits make the value unreadable, and are refused for that.
What passes is two names that were exchanged, or a skipped member that also changes its default.
