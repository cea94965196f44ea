# W6. Resuming a plain submit let two holders run at once

Status: fixed

Found by a model's reading of docs/clients.md, and shown in the simulation. One process submitted a query and ran it. Another resumed it, and started at once.

**Cause.** The ledger took a query with no holder's label for one that nobody ran.

**Fix.** From feature level 3, a resume waits out whatever was promised, to anyone. See [the design](../superseded-promises.md).

**Test.** The ledger's `SupersededPromisesTest`, and `JobsTest`, in which `OneHolderRuns` finds it at level 2.
