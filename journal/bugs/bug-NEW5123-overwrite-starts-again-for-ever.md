# NEW5123. A Spark overwrite that outlasts `max_run_s` empties its table, and starts again for ever

Status: open

Rank 2: a hang, though it also costs the table's old rows and gets round the limit. A tester that was a model found it on real Spark, with no fault.

**Promise.** An overwrite that loses its lease waits for a new one and starts again, so that its table is not left empty. A tenant's `max_run_s` stops work that runs too long.

**Steps.** `testing/bugs/scripts/writes/overwrite_starts_again_for_ever.py`

1. Give the tenant a `max_run_s` of 5.
2. Overwrite a Parquet table of 5 rows with 1,500 partitions, which take longer than that to write.

The old rows are deleted. The write is stopped as its lease runs out, is admitted again at once, deletes what it wrote, and starts again. After nine admissions it had not ended, the table was empty, and the caller had no error.
A `max_run_s` of 10 gave the same. Only Spark's own cancellation ends it, and the table then stays empty. With no limit, it ends.

**Cause.** `FileWrite.run` loops while `lease.wasStopped()`, with no bound, and does not ask why the lease ended. Each new start is a fresh query, with a fresh `max_run_s`. So the tenant holds its cores for ever.
By the code, `reserveAgain` also waits for ever on a refusal that can never change.

**Cure to try.** Write an overwrite's files aside, and delete the old rows only at the commit, as dynamic overwrites do. A stopped write can then fail like any other. At the least, fail after a lease that `max_run_s` has ended, and say that the table is empty.
