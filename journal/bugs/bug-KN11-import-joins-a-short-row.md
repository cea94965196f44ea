# KN11. `import` joined two rows with lone quotes if the first was the shorter

Status: fixed

**Found by.** A reviewer, which is a model, reading what [NEW513](bug-NEW513-quotes-join-short-rows.md) left. A tester, also a model, then showed it.

**How it showed.** Four rows became three queries, and one had the next row's tenant, with no notice.

**Cause.** A line counted as a row of its own only if it was as wide as the joined row.

**Fix.** It counts if it reaches the last required column, as any readable row must. Such a file is refused, with the advice to give `--quotes`.

**Test.** `DialectsTest.quotesDoNotJoinAShortRowToALongerOne`.

**Cost.** More files with a true line break in a cell need `--quotes enclose`.
