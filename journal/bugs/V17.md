# V17: a revocation was ignored if other text preceded it on its line

**Found** by an independent check of the fix for [V16](V16.md), on real processes.

**Seen.** A certificate was appended to `revoked.pem` after a comment without a newline, or indented, or in UTF-16. Every node reloaded the file without a warning, and that key still ran an operator's command.

**Cause.** The parser skips whatever it does not recognize as a section.

**Fix.** In that file lines no longer matter. Whatever stands between a BEGIN and an END mark must be a certificate, and the marks must pair up. Otherwise the file is refused.
Refusing all four forms would have left the leaked key valid until someone read the log. Other files are read as before, since an authority that was commented out must not become trusted.

**Test.** `a_revocation_counts_whatever_surrounds_it_or_its_file_is_refused`, which failed before the fix.

**Cost.** A node does not start while the file has a damaged certificate, or a key.
