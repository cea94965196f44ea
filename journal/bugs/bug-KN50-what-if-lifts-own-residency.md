# KN50. `what-if` lifts a query's own residency with the catalog's

Status: fixed

`what-if --edited-catalog` lifts a table's `allowed_sites`. A query's own rule that equals the catalog's is lifted too, so the gain is overstated.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A trace does not say where a rule came from. It is the rest of [NEW91](bug-NEW91-what-if-ignores-residency.md).

**Fix.** `what-if` no longer guesses. If an edit lifts a rule that some queries have too, it stops before any replay, and asks for `--equal-rules lift` or `keep`. For a trace that has both kinds, the two runs give the range.
A mark in the trace was weighed, but a cluster's history could not write it: the cluster does not know where a rule came from either.

**Cost.** Such a command now needs the option.

**Test.** `TrueFiguresTest.aRuleThatMayBeTheQuerysOwnIsNotLiftedOnAGuess`.
