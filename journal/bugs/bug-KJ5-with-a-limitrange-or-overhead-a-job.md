# KJ5. With a LimitRange or overhead, a Job is billed twice or never starts

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Promise.** KU1 and KU4: `max-usd` caps a Job's bill, and a Job within its tenant's budget runs.
- **Steps** (`billed_twice.py`, and `billed_twice.py overhead`). The namespace has a LimitRange with a default memory request. The tenant may spend $15 a day. Create one Job whose transfer costs $10, with `max-usd: 12`.
- **Expected:** it runs, for $10. **Got:** it is admitted and billed $10, stopped ("Its pods are larger than its template") before any pod runs, and then waits as `over_budget` until the next day.
- **Repeats.** 2 of 2, one of each kind. The control, with no LimitRange, holds.
- **Cause.** `JobQuery.of` sizes the template, and `JobKeeper.startPods` learns the real size only from a gated pod. It then cancels and asks anew, and cancelling refunds nothing. The Job also goes through the line twice. The manual says nothing of this.
- **Cure.** Apply LimitRanges and the RuntimeClass before asking, as Kueue does, or grow the query with `replaces`, which credits the bill. That would also admit a Job whose cpu comes from a LimitRange, which is now `Invalid`.
