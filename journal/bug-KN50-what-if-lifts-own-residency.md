# KN50. `what-if` lifts a query's own residency with the catalog's

Status: open

`what-if --edited-catalog` lifts a table's `allowed_sites`. A query's own rule that equals the catalog's is lifted too, so the gain is overstated.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A trace does not say where a rule came from. It is the rest of [NEW91](bug-NEW91-what-if-ignores-residency.md).

**Right.** The query keeps its own rule. No fix was tried.

**No expected failure.** Until a trace can say so, such a test would have the same input as `TrueFiguresTest.anEditedCatalogAddsAndLiftsAResidencyRule`, and the opposite result.
