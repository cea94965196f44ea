# WR3. A deposed leader answered a held admission with no lease

Status: fixed

**Found by** a model tester, on real processes. A submit got 200 with `admit`, `may_run: false` and no `lease`, while the lease was held.

**Cause.** The history already followed the next leader. The old one took an ID that the history had, and its own leases lacked, for settled.

**Fix.** Both reads of a settled record, from the disk and from the archive, answer that the leader is changing if the record is not settled. `Decided.record` throws for such a record, so no other caller can make the mistake in silence.

**Test.** `DeposedLeaderTest` in `core/admission`.
