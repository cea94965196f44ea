# NEW2486. `history` fails on one ID of the greatest length

Status: fixed

Two models found it by reading. One query with a key of 199 or 200 characters and `@SITE:N` ended the whole export with "id is malformed".

**Cause.** `history` moves a cell's number, or a line's differing sites, into the key, which could then pass its limit.

**Fix.** Both rewrites go through `QueryId.fitted`. A key that is too long keeps its beginning, which may name the tenant, and ends in a digest.

**Test.** `HistoryImportTest.theLongestIdsThatNumberTheirCellsStayValidAndDistinct`, which failed without the fix.

**Cost.** None.
