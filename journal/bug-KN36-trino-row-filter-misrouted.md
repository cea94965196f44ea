# KN36. The router sends a filtered Trino table to a cluster that denies it

Status: open

An open table has a row filter or a mask that reads a restricted one. The router may pick a cluster outside the restricted table's sites, which denies the statement. Nothing leaks.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The router does not see filters and masks. See [the design](trino-residency.md).

**Right.** It runs at an allowed cluster. No fix was built. A filter can depend on the analyst's own credentials, which the router lacks. Learning from a denial would still fail the first try, and using only sites that every table allows would end placement.

**Expected failure.** `testing/bugs/run --scripts KN36`. That script has not yet been seen to show it in its present form.
