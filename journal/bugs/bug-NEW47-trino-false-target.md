# NEW47. An alias hid a Trino write's target

Status: fixed

Found by a tester that was a model, on real processes.

**How it showed.** `INSERT INTO open WITH set AS (...) SELECT salary update FROM set` wrote restricted rows to an open table.

**Cause.** `update NAME set` anywhere in the text was taken for an update, and the last target found was the one checked.

**Fix.** At first, the first target ended the search. A query could still have a false one, which was then not looked up as a view. Now only a statement's first words say what it writes to.

**Test.** Two rows of `ResidencyTest`, which both fail with the search as it was when the bug was found.

**The first case again.** Its script holds on the real gateway and Trino: the write is refused.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
