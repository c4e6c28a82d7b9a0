# W49: an ID could change on its way

**Seen.** `Idempotency-Key: "order-7"`, as the IETF's draft writes it, was another ID than `order-7`: a lookup got 404, a repeat ran again, and a quoted `until:` ID
never expired. And under a path prefix nginx decodes and tidies the path, so a client's lookup of `gid://shop/Order/17` asked for `gid:/shop/Order/17`, and was told that it had not run.

## Quotes

| option | result |
|---|---|
| Strip the quotes. | A repeat of an ID that an earlier build stored with quotes would run again. |
| Reject a quoted ID unless it is stored. | Sound and small, but no client that follows the draft could call us, and those that did would break. |
| **Look the quoted ID up, and strip the quotes if it is unknown.** | Chosen. It costs such a call one lookup, and other calls nothing. |

A batch's IDs are JSON strings, and stay exact. So a program that sends an ID with quotes first in a header and then in a batch names two IDs.
Rejecting those in a batch would break programs that use an ETag as an ID.

## Paths

Our clients already sent calls as batches, whose body no proxy touches. Only the lookup and the console used a path. The lookup now goes in a query, and the console sends a batch.
A lookup whose path has a bare `/` is refused, since that shows a proxy which has decoded it. A client takes 404 for "not run" only if the reply names an ID,
so neither a wrong prefix nor an older gateway can pass for that answer.

A plain HTTP call to the key `x/../bo` through such a proxy still goes to `bo`. The gateway never sees the original path, so the guide can only warn.

## An independent check

Twenty-six texts served as keys and as IDs, among them `.`, `..`, `x/../bo`, `//`, `%2F`, `%252F`, `a&id=b`, `"q"`, spaces at either end, both forms of `é`, and an emoji.
The Rust, Python and TypeScript clients each made a deposit and looked it up, through nginx with a path in `proxy_pass`, and again with `rewrite`. Every lookup found its ID, and every balance was right.
