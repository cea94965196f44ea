# AC8. A quote refuses a deadline query that a submit admits at once

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 3.** api.md (D8): a quote is "the decision that a query would get now".

**Steps.** On a full site, quote and then submit `finish_within_s: 600, max_wait_s: 0.001`. **Got** `no_capacity`, and then `admit` with a floor of 0.

2 of 2 runs, and once by hand. Control (the site has room): both admit.

**Cause.** `Attempt`'s `stopsWaitingEarly` is false for every quote with a deadline. **Cure.** Let it be true for a quote whose wait is at most `Query.NO_WAIT_S`.
