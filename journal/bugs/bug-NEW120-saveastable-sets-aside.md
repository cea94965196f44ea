# NEW120. `saveAsTable` set a restricted table aside in an open folder, and a refused one lost a partition

Status: fixed

A tester that was a model suspected the first from the code. Both were then seen on real processes.

**How it showed.** A managed table was allowed only at fra, in an open warehouse. While an overwriting `saveAsTable` waited for cores, a query at iad read the table's old files through the relays.
And a managed table with a partition outside its folder had one of its two rows left after a `saveAsTable` that was refused for room.

**Cause.** Spark drops the table before it plans the query, so the extension moves its folder aside, into the parent. That was not checked as a move. Spark's drop also deletes partitions that lie elsewhere, and those were not moved.

**Fix.** The statement is refused before the drop unless the whole table can be set aside under rules as strict, at this site alone. The refusal names `insertInto` and `INSERT OVERWRITE`, which drop nothing.
The check runs only before the drop: Spark looks a new partitioned table up again after writing it.

**Test.** `DestinationsTest.aTableIsSetAsideOnlyWholeAndUnderItsOwnRules`, which failed without the fix.

**Rerun.** Both cases are refused, with their tables whole. A restricted table can still be created by `saveAsTable`, and overwritten in a database that is restricted as a whole.
