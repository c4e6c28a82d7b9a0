# Where a transaction's code runs

## The problem

A purchase touches four entities on up to four workers. The contract says that its calls behave as
if made one after another, and that they may come back to an entity that the transaction has already
entered. An author should write plain synchronous methods, in Rust or in Python.

## Options

**Send each call to its entity**, as Styx does and as we first planned. A function that waits for an
answer must be suspended, which means `async`, continuations or a stack for each call. Awaiting every
call costs two steps each, and the message model measured 93 ms epochs on 96 workers that way against
45 ms with the calls overlapped. But overlapping is speculation about order: a callee may re-enter its
caller, or reach an entity after a later call did, so a second protocol has to detect that and run the
transaction again. We designed this and did not build it.

**Send the entities to the transaction**, as Aria does. The whole transaction runs on one worker, on
copies, so program order and re-entry are ordinary function calls. When it needs an entity that is not
there it stops, and runs again from the start once the copy has come. Nothing is ever suspended.

## Choice

The second. Its two known costs, and what we do about them:

- *Large entities.* Copying a 30 KB profile for every debit would be 7.5 GB a second at peak. So a
  row holds only fields of up to 255 bytes. Larger ones sit beside it behind a shared pointer, and
  travel only if a function on another worker reads them.
- *Running again.* A transaction that makes n dependent remote reads runs n times, which is quadratic.
  That is the price of having no suspension, and it is paid only by long transactions.

## An idea that we dropped

A run could go past a missing entity by pretending that it was never written, and so discover all its
keys at once. That shows functions states that no history contains: a loop that advances by a
configured step would spin for ever on a step of 0, on every call. Guessed state must at least be made
of values that once were real.
