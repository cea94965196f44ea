# `import` misread schedulers' exports

Status: fixed

A Slurm job and its steps counted as three queries, `7-04:00:00` was refused, a row with no table and no CPU time stopped the import, and a query arrived when it started.

**Found by** a tester that was a model.

**Cause.** `CsvLog` knew one form of clock, no child rows, and one column for both creation and start. It checked a row before it knew that the row was not needed.

**Fix.** A step that follows its job is left out and counted. Slurm's clocks are read, but `08:30` with no fraction is still refused, since it may be hours. Creation is a column of its own.

**Test.** Two cases in `TraceImportTest`. The first case holds.
