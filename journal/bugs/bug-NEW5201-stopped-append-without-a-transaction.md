# NEW5201. A stopped append to Kafka, or to a database without transactions, keeps some rows

Status: open

It is the rest of [NEW5125](bug-NEW5125-stopped-jdbc-append-leaves-rows.md). A developer that was a model showed it with JDBC's `isolationLevel` set to `NONE`. Kafka was not run.

**Cause.** Each batch is final once it is sent, and a lost lease stops the job between two. For Kafka, the error does not say that the topic may have changed.

**To try.** A Kafka writer of our own, with a transactional producer. That helps only consumers who read committed records. Where there are no transactions, the choice is between a refusal and a partial append.

**Test.** `JdbcAppendTest.anAppendWithoutATransactionThatIsStoppedLeavesNoRows`.
