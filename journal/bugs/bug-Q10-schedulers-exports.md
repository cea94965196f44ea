# `import` misread schedulers' exports

Status: fixed

A Slurm job and its steps counted as three queries, `7-04:00:00` was refused, a row with no table and no CPU time stopped the import, and a query arrived when it started.

**Found by** a tester that was a model.

**Cause.** `CsvLog` knew one form of clock, no child rows, and one column for both creation and start. It checked a row before it knew that the row was not needed.

**Fix.** Once a file shows itself to be Slurm's, every step is left out and counted. Slurm's clocks are read, but `08:30` with no fraction is still refused, since it may be hours. Creation is a column of its own.

**What failed.** The first fix left out only a step that directly followed its job, and excused only the CPU time of a row with no table. A second tester sorted the rows, and left out the duration too.

**Test.** Two cases in `TraceImportTest`. The first case holds.
