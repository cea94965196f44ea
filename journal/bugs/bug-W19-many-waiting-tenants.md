# W19. With 10,000 waiting tenants, a freed site stayed mostly idle

Status: fixed

Found by a tester that was a model, on real processes.

**Cause.** Finding the first in line ranked every tenant again.

**Fix.** Tenants stand in a priority queue, and are ranked again only when their load changes. [One line](../one-line.md#what-the-line-costs) has the figures.

**Test.** `RankedQueueTest.anAdmissionRanksAFewTenantsHoweverManyWait`.
