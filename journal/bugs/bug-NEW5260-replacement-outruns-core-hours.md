# NEW5260. A replacement that does not grow can pass a budget of core-hours, while the old room is kept

Status: open

Rank 1. **Found by** a model that read the fix of AC6, and shown in the simulation. It takes a `lease_s` of minutes, and an old ID that is not completed. It was not run on real processes.

With 1,800 core-seconds, admit 4 cores for 450 s, replace them at once with 1, and keep renewing. The use passes the budget and its margin. The excess is charged, and taken from the next days.
By reading, moving the same cores through N sites gives about N budgets, and `CoreHoursStayInBudget` misses that, since it takes a line's largest query and not its sum over sites.

**Cause.** `CoreHourTabs.open` works out the successor's cover from its own cores, before `keeps` tells it of the kept room. A cover never shrinks, and nothing stops the query until its last 75 s.

**A cure to try.** Give `open` the line's whole room. A replacement pays for whatever it adds to that room, also at another site, for as long as it is promised.

**Test.** `PaidPromisesTest.aSmallerReplacementBesideKeptRoomStaysInTheBudget` is expected to fail.
