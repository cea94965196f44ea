# NEW2048. ANALYZE of a table at a pattern put restricted values in the catalog

Status: fixed

A tester that was a model found it on real processes. The table's `LOCATION` was `h*/2026`.

**Cause.** Commands took a location for a plain path.

**Fix.** They take the rules of every folder that it could match.

**Test.** `ResidencyTest.aTableWhoseLocationIsAPatternIsNotAnalyzed`.
