# AC11. With weights, a waiting preemptible job keeps 45% of a site idle

Status: fixed

With 55 of 100 cores reserved and a rigid preemptible job of 60 waiting, a query of 1 core got `no_capacity`. Found by a tester that was a model, on real processes.

**Cause.** `OwedRoom` kept room for every waiter, also one that would reserve none of it.

**Fix.** No cores or links are kept for preemptible work. Quotas and named resources, which it does reserve, still are.

The tester also saw that a plain waiter keeps its whole need, where the manual said a tenth. There the manual was corrected: a tenth alone would stand idle and never fit a larger query.

**Cost.** None.

**Test.** `WeightsTest.noRoomIsKeptForWaitingPreemptibleWork`.
