# NEW220. A Spark cache lost its files after 7 days

Status: fixed

Found by a tester that was a model, on real processes, with the folders' times set back 8 days.

A table that was cached so long ago failed with `NoSuchFileException` once its executor had restarted. A kept `df.rdd` failed with no restart.

**Cause.** `ScratchOwner` took any scratch folder that had not changed for 7 days for a dead driver's, even its own driver's.

**Fix.** A driver never takes its own folders for orphans. It also touches those at its own site every hour, since other applications share the scratch folder and sweep it too.
Age no longer clears away a folder that the driver failed to delete at another site, so that is tried again when the next statement ends there. That retry has no test.

**Test.** `ScratchOwnerTest`. **Rerun.** The tester's script counts all 30,000 rows after the restart.

Folders at other sites are not touched. Rows that are swept there are made again: see [W13](bug-W13-three-narrow-cases.md).
