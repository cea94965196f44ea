# NEW5102. A query that holds a fraction of a resource cannot shrink once that resource is made whole

Status: open

Rank 3: a small broken promise, of the kind of NEW3524. It was found by a tester that was a model, on real processes of 0.7.0.

**The promise.** After a change of topology, running queries "keep what they have reserved, and can still shrink" (topology-changes.md). api.md lists all that can refuse a shrink, and this is not among it.

**To repeat it.** The script beside this page does it.

1. Admit a query with 80 cores and `gpus: 0.5`.
2. Add `whole_resources: [gpus]` to the topology.
3. Replace the query with one of 40 cores and the same half GPU.

The answer is 400: "is 0.5, but gpus is in whole_resources. Give a whole number." A whole GPU is more than the old query holds, so that is no shrink: it needs room, and pays the price.
Without step 2 (`CONTROL=1`), the shrink is admitted.

**Cause.** NEW3524's fix lets a replacement use old names, but `Estate.checkResources` still holds it to the present `whole_resources`.

**A cure to try.** Let a replacement through that check, and refuse a fraction in the planner unless the plan is a shrink. That refusal would also mend a waiting query that is admitted with a fraction (AC9).
