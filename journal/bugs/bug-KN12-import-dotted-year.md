# KN12. `import` read `26.03.17` as 2017 without asking

Status: fixed

**Found by.** A reviewer, which is a model, by reading. A tester, also a model, then showed it.

**How it showed.** Three days in a row, with the year first, became 730 days.

**Cause.** Any date with dots settled the file's order as day first.

**Fix.** Only one that cannot begin with its year does. Otherwise `import` asks for `--date-order`, as it does with slashes.

**Test.** `TraceImportTest.aDateWithDotsHasItsDayFirstOnlyIfItCannotBeginWithItsYear`.

**Cost.** A log with dates such as `17.03.26` now needs `--date-order dmy`.
