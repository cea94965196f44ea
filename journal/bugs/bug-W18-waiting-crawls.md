# W18. With many queries waiting, the leader crawled

Status: fixed

Found by a tester that was a model. A replay of `storm` with waits was stopped after 17 minutes, where it takes under 3 without.

**Cause.** Each small fall in another cell's use started a new offer to the line. Each look ahead also read every running query.

**Fix.** A line's failed plans are rationed, and expected ends are kept as sums for each resource. [One line](../one-line.md#what-the-line-costs) has the figures.

**Test.** `WaitingTest.manyReleasesThatHelpNobodyCostFewPlansHoweverManyWait`.
