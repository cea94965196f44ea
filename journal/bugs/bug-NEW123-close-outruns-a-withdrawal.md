# NEW123: closing a Java client could leave its query waiting

Status: fixed

**Found by** `test_a_holders_life[it is stopped while it waits]`, once, on an overloaded machine. The Java holder closed its client and exited, and its query still waited.

**Wrong guess.** That the cancel had merely missed the 5 s that `close` allows. The log cannot rule that out, but the code has a race that needs no slowness of the cluster.

**Cause.** `close` fails each undecided future, whose dependent begins the withdrawal, and then waits for the releases that it knows of.
But a thread that wakes from `CompletableFuture.get` helps to run the dependents. If the caller's thread took that one, `close` found nothing to wait for, and stopped the client.

**Fix.** `close` also waits for that dependent itself, whichever thread runs it.

**Test.** `HolderTest.closingTheClientWaitsForAWithdrawalThatAnotherThreadIsAboutToBegin` stalls another thread at that point. No cancel was sent before the fix.
A first version stalled it in a dependent of its own, and passed without the fix, since `close` then ran the rest itself.
