# NEW514: The simulation took an abandoned query for a stuck one

Status: fixed

Two models found and mended this apart, in the same way. A test of a planted bug failed, since `EveryQueryEnds` fired in seed 73, before `NeverOverbooked` could in seed 93. One query was still undecided 40 s after the faults had ended.

**Cause.** The check was wrong. The query's caller had gone, and its wait was over. Such a query is kept for its `lease_s` and then forgotten, as docs/waiting.md says. This one had a long lease, and was forgotten 20 to 40 s later.

**Fix.** Such a query has as long as a lease has to end. Every other query still has 40 s.
