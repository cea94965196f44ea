# `import` silently misread ordinary logs

Status: fixed

A column `cores` or `CPUs` was read as CPU seconds, `Duration (µs)` as seconds, `26/03/17` as a day in 2017, and events from a pipe lost their start.

**Found by** a tester that was a model.

**Cause.** Column names were compared without their punctuation and without letters beyond ASCII. A first number above 12 was taken for a day. The log was opened twice.

**Fix.** The unit `s` must stand apart in a name, and every letter counts. A date that may begin with a two-digit year needs `--date-order`, which now takes `ymd`. Trino's events are opened once, and CSV from a pipe is refused.

**Cost.** A file whose dates all look like `17/03/26` now needs `--date-order dmy`. Dates with dots are still taken as day first.

**What failed.** The first fix refused the header `Table(s)`, and took `CPU(s)` for seconds. A second tester found both.

**Test.** Four cases in `TraceImportTest`. The first case holds.
