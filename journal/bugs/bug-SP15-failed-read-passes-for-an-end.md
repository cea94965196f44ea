# A failed relay read passed for the end of a file

Status: fixed

A tester that was a model found it on 00a83f6. A relay died during the scan of a bzip2 file, and an INSERT counted 238,988 of 420,000 rows. One failed request
turned a multi-line JSON file into a row of NULLs (SP16).

**Cause.** A failed read was an ordinary `IOException`. Hadoop's bzip2 reader takes one for the end of its file, and Spark's JSON parser for a malformed record.

**Fix.** A read that fails, after its retries, also registers a listener that throws when the task ends. So the task fails whoever catches the exception, in any
format. `ignoreCorruptFiles` therefore no longer has to be turned off for such a scan, and it skips a corrupt file as in plain Spark.

**Test.** `RelayScanTest` refuses each request of a scan in turn, for bzip2, JSON, and Parquet with `ignoreCorruptFiles`.

**Rerun.** `spark_bzip2_short.py` and `spark_failed_reads.py` hold.

An unchecked exception would not do: the JSON parser and `ignoreCorruptFiles` catch those too. An `Error` can end the executor.
