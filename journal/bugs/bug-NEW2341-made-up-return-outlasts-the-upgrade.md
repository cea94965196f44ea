# NEW2341. A return that 0.3.0's stray gossip made up outlasted the upgrade

Status: fixed

This was half of [KN15](bug-KN15-stray-gossip-outlasts-the-upgrade.md), found by a model's reading and since shown in the simulation. The owner counted 117 cores as lent, and the borrower 122. Both could then book the difference.

**Cause.** The borrower's counter catches up only as it returns more. It does return what is beyond its float, so a large difference ended by itself. A small one lasted for as long as the loan was in steady use.

**Fix.** The owner hears the borrower's own counter in all gossip. While that is lower than its own, with no write-off to explain it, it allows that borrower no float and no standing loan of the resource.
The borrower returns what is idle, the counters meet, and the float comes back. There is no new record or field, and no lease ends.

**Test.** `StoppedCellTest.aReturnThatStrayGossipMadeUpIsMadeGoodWhileTheLoanIsInUse`. It was not run on real processes.

What 0.3.0 has already admitted beyond a capacity runs on until it ends, since a decision never changes.
