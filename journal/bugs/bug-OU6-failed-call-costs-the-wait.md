# OU6. One failed call at the end of a restore's wait cost another day

Status: fixed

Found by a model's reading. The command ended, and its repeat had to wait again.

**Cause.** The note that ends the wait was written with one try.

**Fix.** It is tried each second until it succeeds, and the command says why it fails.

**Test.** `GraceWaitTest.aStoreThatFailsAtTheEndDoesNotCostTheWait`.
