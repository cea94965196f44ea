# NEW5124. A Spark append fails when an executor dies, though Spark replaces that within seconds

Status: open

Rank 2: a wrong failure. The table is unchanged. A tester that was a model found it on real Spark.

**Promise.** A statement that has begun fails only for the five causes in the manual, such as a lost lease or the loss of the driver's site. After any other loss its work is placed again, and a task is retried at its site.

**Steps.** `testing/bugs/scripts/writes/append_fails_with_an_executor.py`

1. Run standalone Spark with one executor at the driver's site.
2. Append to a Parquet table, and kill that executor once the first files are written. Its worker starts another.

The append fails with "Job 4 cancelled because as Tollgate placed it on [127.0.0.11], where no executor takes tasks". The lease was held, and the site and its relay were up. A dynamic partition overwrite fails likewise.
A static overwrite outlasts the same kill, and so does the append without Tollgate's extension.

**Cause.** `SiteScheduling.cancelStranded` cancels a stage within 100 ms of its hosts having no executor, and counts on its caller to place it again. `FileWrite.run` does that only if the write `deletesFirst`.
`HomeLease.watch` means to wait 30 s for an executor, and never gets the chance. By the code, it is enough that the executors of the hosts at the job's start are gone, even if the site has new ones on other hosts.

**Cure to try.** Leave a `HomeLease`'s stages to its own watch, since `HeldTaskSet` already keeps their tasks at the site. Or run an aborted append again when `pins.lostAny()`.
