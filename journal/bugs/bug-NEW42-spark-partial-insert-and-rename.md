# NEW42. A refused Spark statement changed a table, and a rename freed restricted rows

Status: fixed

Found by a tester that was a model, on real processes.

**How it showed.** In `FROM t INSERT OVERWRITE a ... INSERT INTO b ...`, the second write was refused after the first had replaced its table. And renaming a managed table moved its files out of a restricted folder.

**Cause.** Each write of such a statement is checked and admitted only when its turn comes. A move was checked for other copies, but not for its target's rules.

**Fix.** A statement with several `INSERT`s is refused as it is planned. Checking all their targets first would not do, since an admission can still be refused.
Renames of tables and partitions, and `LOAD DATA`, are checked as writes of the source's rows.

**Test.** `DestinationsTest.filesAreNotMovedToLooserRules`, and `Refusals.refusedWrites` in the Spark trial. Neither was run without the fix, and no new tester has tried it.
