# NEW522. A refused JDBC append created its table

Status: open

A tester that was a model found it. Spark's JDBC source creates a missing table before it starts the job that Tollgate admits, so a refusal left an empty table.
