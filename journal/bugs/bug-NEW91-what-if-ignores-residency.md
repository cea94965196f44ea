# `what-if --edited-catalog` ignored `allowed_sites`

Status: fixed

A new residency rule, under which none of 50 queries could run, showed as no change.

**Found by** a tester that was a model.

**Cause.** `Copying.applyTo` took only the sites from a catalog.

**Fix.** An input now keeps to both its own `allowed_sites` and its table's, in `what-if`, `advise` and `load --catalog`. If they have no site in common, the command stops and says so.
`what-if` first takes away the rules that equal those of `--catalog`, so an edit can lift or move one. It counts the queries that keep a stricter rule than the edited catalog's.

Simply replacing the trace's rule with the catalog's would have lifted a query's own rule too. A trace does not say where a rule came from, so a query's own rule that equals the catalog's is lifted with it.

**Test.** `TrueFiguresTest.anEditedCatalogAddsAndLiftsAResidencyRule`, which failed before the fix.
