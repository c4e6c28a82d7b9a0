# W62: a lookup was answered for another ID

**Found** by an independent check of the clients.

**Seen.** A client's lookup of `"17"`, with its quotes, got the reply of `17`.

**Cause.** Clients send calls in batches, which keep quotes, and lookups by a query, which dropped them as the header does.

**Fix.** A query takes the ID as it is. The routes for actions and jobs now read the header as calls do. Dropping quotes in batches too would have made two stored IDs one. Keeping them in a lookup's path would have given 404 to programs that send a quoted header and look that text up.

**Test.** `a_lookup_by_query_is_about_the_id_that_a_batch_would_use`.

**Cost.** A program that passes a quoted header's text to `?id=` must leave the quotes out.
