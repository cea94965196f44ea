# Spark read a restricted folder's footers at any site

Status: fixed

It was seen in a trial of unreleased work, and 00a83f6 has it too. To infer a Parquet schema, any executor read a footer, which holds each column's least and
greatest value.

**Cause.** Residency was enforced on plans, and that read has none. The trial that showed it was first given a schema, which hid it.

**Fix.** A gate before Spark's scheduler sees every job. Footers are read by the driver, or at a site that keeps them if they may not reach it. Other such reads
are refused: see [the entry on unplanned reads](../spark-unplanned-reads.md).

**Test.** `UnplannedReads` in `testing/spark/run safety`, which gives no schema and notes each host that opens a file, and `DriverReadsTest`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes.
