# NEW85. Polling a waiting replacement with `renew` freed the old query's room

Status: fixed

The replacement was admitted, and the answer to the next poll was lost. Another query got the old site, where the holder still had 577 s of its promise.

**Found by** a tester that was a model, on real processes.

**Cause.** The ledger took any renewal of the new ID as proof that its holder had heard. [NEW75](bug-NEW75-renewals-did-not-ask.md) made a renewal a way to poll.

**Fix.** From feature level 2, the admission of a replacement that may wait says so (`mayBePolled`). The old room is then kept until the old query is completed or cancelled, or its lease runs out. It is a new field, so that stored logs apply as they did.

**What was rejected, by argument.** To remember which IDs were renewed while they waited misses a first poll that comes after the admission, and a change of leader.

**Test.** `WaitersTest.pollingAReplacementWithRenewalsDoesNotFreeTheOldRoom`. The simulation's `Lines` now expects such room to be kept.

**Cost.** A caller that gives its replacement a `max_wait_s`, and never completes the old query, keeps the old room until that lease ends. Both clients complete it.

**Not covered.** For a replacement that may not wait, a renewal still says that its holder has heard, as docs/api.md states. After a 202 or a 503 its caller must repeat the submit or read it. That is [NEW215](bug-NEW215-poll-of-a-replacement-that-may-not-wait.md).

**Run again.** The tester's script holds on real processes.
