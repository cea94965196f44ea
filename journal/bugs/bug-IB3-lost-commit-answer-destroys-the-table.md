# IB3. One broken connection to the catalog, during a commit, destroys an Iceberg table

Status: fixed

A model tester found it. A proxy passed a commit on to PostgreSQL, and closed the connection in place of the answer. The `INSERT` succeeded, and every read then failed, since the current snapshot's manifest list was gone. Plain Spark does the same.

**Cause.** Iceberg 1.10.1's `JdbcClientPool` reconnects and repeats the `UPDATE`, which now matches no row. That counts as a conflict. Iceberg tries again, finds its snapshot there already, and deletes the first try's manifest list as unused.

**Fix.** `CheckedJdbcCatalog`'s pool reports a repeated statement that changed no row as one that may have been made. That covers `DROP` and `RENAME` too.
`CheckedCommits` wraps every commit, to a JDBC or REST catalog. After a failure it looks at the table. If the new snapshot is there, the commit succeeds. If not, only a conflict counts as a plain failure, and anything else says that the commit may have been made, and deletes nothing.

**Lost,** by argument. The pool alone misses a REST catalog that repeats its own statement. The look alone cannot recognize a commit that adds no snapshot. A pool that never repeats would fail the first statement after each idle connection is dropped.

**Cost.** One more load of the table after a conflict.

**Test.** `LostAnswerTest`.
