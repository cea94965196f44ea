# A revoked token worked on after one unreadable file

Status: fixed

Found by a tester that was a model. The new tokens file arrived unreadable, and its mode was corrected. The revoked token was still admitted 20 s later.

**Cause.** `Watched.poll` read again only when a file's time, size or inode changed.

**Fix.** It tries at every poll for as long as the last change is refused. Certificates and peers use the same class.

**Test.** `WatchedTest`. Its case was run again on real processes, and holds.
