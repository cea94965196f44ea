# NEW5260. A replacement that does not grow can pass a budget of core-hours, while the old room is kept

Status: fixed

Rank 1. **Found by** a model that read the fix of AC6, and shown in the simulation. It takes an old ID that is not completed. It was not run on real processes.

With 1,800 core-seconds, admit 4 cores for 450 s, replace them at once with 1, and keep renewing. The use passes the budget and its margin. The excess is charged, and taken from the next days.
Moving the same cores from site to site passes it too. `CoreHoursStayInBudget` missed that, since it took a line's largest query and not its sum over sites.

**Cause.** `CoreHourTabs.open` worked out the successor's cover from its own cores, before `keeps` told it of the kept room. It also handed on the old cover, which was paid for the old room only. A cover never shrinks, and nothing stops a query until its last 75 s.

**Fix.** `open` gets the line's whole room. A replacement that adds to it inherits at most the credit, and what the old promises rest on is set aside. When the old room is given up, that pays debts first, then fills the deposit, and the cover is worked out again at once.

**Wrong guesses.** We thought that it took a lease of minutes. Moves on leases of 30 s pass the budget as well, and so do larger replacements at other sites.
Making a move pay at admission would be simpler. But the leader needs the payment before it has a placement, and a spent budget would keep a query on a dead site.

**Cost.** After a move with a long lease, `remaining_s` can be 75 s until the old ID is completed.

**Test.** `PaidPromisesTest`: `aSmallerReplacementBesideKeptRoomStaysInTheBudget`, `movingThroughSitesWhileTheirRoomIsKeptStaysInTheBudget` and the two after it. The invariant now sums over sites, and caught all four ways of moving in the old code.
