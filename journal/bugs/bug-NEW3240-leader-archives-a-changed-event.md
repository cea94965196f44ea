# NEW3240. A leader archives an event that was changed on its way to the disk

Status: fixed

It takes faulty memory or a bug at one leader, and was planted. That leader stored a completion as a cancellation, and uploaded it. A restore then answered `cancelled`.

**Cause.** Replicas agreed on a digest of the events as the ledger made them. Nothing compared what they had stored.

**Fix.** Before each upload, [most voters confirm its events from their own disks](../archiving-only-agreed-events.md#what-reached-the-disks). A replica that they contradict, the leader too, copies a sound history.

**Tests.** `PartingTest.aLeadersChangedEventsStayOutOfTheArchive` and the three after it, `StoredEventsTest`, `EventsVoteTest`.
