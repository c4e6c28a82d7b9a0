# The programming model

An author should write a struct and ordinary methods, and a two-wallet transfer should take about
15 lines. Three things stand in the way. A callee may be on another machine. A call may come back
to its caller's entity. And a fan is about 30 KB, of which a purchase changes a few bytes.

Times are from `cargo bench --bench invoke`, or from throwaway loops timed the same way: the
quickest of many short rounds, on a 32-core machine that had a load of 14 to 17 from other work.
The scope in that benchmark does next to nothing, so the engine's own cost is not in them.

## How a function waits

Only the last of these was built. The others lost on argument, not on measurement.

- **`async fn`.** Every call gets an `.await`, recursion needs boxing, and the signature invites
  authors to await a socket or a timer, which breaks replay. A suspended function holds
  `&mut self`, so a call that comes back needs a second copy of the entity anyway.
- **Stackful coroutines.** The code looks right, but each waiting transaction holds a stack, and an
  epoch has thousands of them. It also needs `unsafe` or assembly under the application's code.
- **Run it again.** A call whose answer is missing fails, `?` unwinds the function, and the engine
  runs it from the start once the answer has come. Nothing is suspended, so there is nothing to
  store, move or roll back.

An optimistic commit has to be able to run a function again in any case, so the third adds no rule
for authors. Its price is that a loop of n dependent calls can make n²/2 of them. `all` avoids that
for independent calls by going on past a missing answer, and a call whose result is dropped or is
`()` tells the engine so.

A missing answer travels as an `Err`, not as a panic: unwinding a single frame took 1,900 ns, more
than twice all the application code of a purchase. Only a large field that is on another worker
unwinds, because `Deref` cannot return an error.

## How a function sees its state

| a change to one number, beside | a 30 KB profile | a list of 28,000 keys |
|---|---|---|
| decode the whole struct, then encode it | 2,218 ns | 944,000 ns |
| keep it decoded, clone it, compare afterwards | 1,034 ns | 296,000 ns |
| **each field decoded on first use** | **76 ns** | **395 ns** |

The last row is a whole invocation (`wallet.debit`, and `section.best_available` with its two
calls). The first two are the copying alone, with the data hot in the cache, which flatters them.

So `#[entity]` wraps each field, and `#[functions]` rewrites `self.f` to `(*self.f)`. The price is
a thread-local with one `unsafe` line, and a little magic: in an `impl` block without the attribute
a field needs its `*`, and `self.list.push(self.list.len())` needs two statements.

Re-entry decided the shape of a call. `Wallet(to).deposit(..)`, as in Python, cannot write the
caller's changed fields first without reaching behind a live `&mut self`. `self.entity(..)` borrows
the entity, so the borrow checker proves that no `&mut` to a field spans a call. A `&` may, so a
field that is read again grows a new version beside the old one, and both stay valid.

## What an invocation costs

Nanoseconds; each column includes the changes to its left.

| | first version | encode into a `Vec` | check UTF-8 once, skip parsing `null` |
|---|---|---|---|
| `wallet.debit` | 79 | 75 | 76 |
| `promoter.credit` | 120 | 99 | 106 |
| `ticket.issue` | 246 | 132 | 120 |
| `seat.purchase`, without its callees | 619 | 523 | 502 |
| a purchase in all | 1,064 | 829 | 804 |
| the gateway's check of a purchase's arguments | 65 | 65 | 49 |

The wrong guess was that avoiding allocation is always quicker. Serializers make many tiny writes,
and a `SmallVec` is so slow at those that a fresh `Vec` for each value won by a fifth. The last
column is within the noise, except at the gateway. The profile is now flat, and mostly JSON. A
binary format between entities would be the next step, but one format keeps the engine's interface
the same for every language, and 250,000 purchases a second are 0.2 of a core for each run.

## Amounts of any size

An amount of 10^30 must abort with `bad_amount`, but an `i64` parameter would have the gateway
reject it first. `i128` was the obvious way out. It only moves the limit, takes 78 ns to parse, and
answers `1.5` with "expected `,` or `}`". `Integer` takes 28 ns and any whole number that the JSON
parser can read, which is up to about 10^308, and gives out its value only through a range check.
