# NEW7. A named window hid a table from the Trino router

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With a WITH query and a window both called like a table, that table's rows were read outside its
`allowed_sites`.

**Cause.** Any `, name AS (` counted as a WITH query, so the window opened a false scope over the real table.

**Fix.** A definition counts only after `WITH`, or after the comma that follows another. The scanner also reads decimal numbers
and `$$` strings as Trino does, since `1.0from t` and a quote within `$$` hid a table in the same way.

**Test.** Three rows of `OmittedTablesTest`.

**The first case again.** Its script holds on real processes: 10 of 10 run at iad.
