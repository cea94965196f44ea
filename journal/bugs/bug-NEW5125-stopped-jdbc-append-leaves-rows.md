# NEW5125. A JDBC append that loses its lease leaves some of its rows

Status: fixed

A tester that was a model found it on real Spark, with SQLite. An append of 3,000,000 rows in three partitions was cancelled, or preempted. It failed, and the table kept 1,000,000, so a repeat doubled those.

**Cause.** Spark commits each partition by itself, and a lost lease cancels the job between two commits.

**Fix.** `JdbcAppend` writes all the rows in one task, and so in one transaction. That covers the writer, a table `USING jdbc`, and JDBC's catalog.
A stop can still cross the commit. The table then has every row, and the error says to look at it. Sinks without transactions are [NEW5201](bug-NEW5201-stopped-append-without-a-transaction.md).

**Cost.** An append uses one connection and one core, and the database holds one large transaction. We did not measure that.

**What lost,** by argument. A staging table needs the right to create one, and a refusal must change nothing. To refuse preemptible appends would leave cancels and outages.

**Test.** `JdbcAppendTest`.
