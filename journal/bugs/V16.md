# V16: a revocation was ignored after a missing newline

**Found** by an independent check of the fix for [K26](K26.md), on real processes.

**Seen.** Two certificates without a final newline were appended to `revoked.pem`. Every node reloaded the file without a warning, and the second key still ran an operator's command.

**Cause.** The end of one certificate and the start of the next shared a line. The parser took that for the end alone, and the rest for a comment.

**Fix.** Nodes and the Rust client split such a line, in every file of certificates. A refusal would have left the leaked key valid until someone read the log.

**Test.** `a_revocation_counts_after_a_certificate_without_a_final_newline`, which failed before the fix. The client's part has no test.

**Cost.** None.
