# FI3. `history` gave a refused query its whole wait again

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** A cluster refused 9 of 10 queries after a wait of 20 s. The replay of its history refused none.

**Cause.** A query is dated at its decision, but kept the `max_wait_s` that it had used up.

**Fix.** A query whose refusal was retryable gets a wait of 1 ms, since 0 would mean its tenant's default.

**Test.** `HistoryImportTest.aRefusedQueryHasUsedUpItsOwnWaitOrItsTenants`.

**What else was weighed.** Dating it at its arrival would be truer, but events do not record that.
