# NEW2364. `SHALLOW CLONE` of a Parquet path opened restricted footers at the driver's site

Status: fixed

A developer that was a model found it while fixing [NEW2262](bug-NEW2262-shallow-clone-refused.md), and showed it with a test.

**Cause.** Delta infers the source's schema with jobs as it analyzes the statement, which was refused only later. Before that, `NamedTables` checked the source only if its format was `delta`.

**Fix.** In Delta's own commands, a clone among them, a table or path of any format is checked.

**Test.** `DeltaResidencyTest.noNameOpensALogOutsideItsSites`.
