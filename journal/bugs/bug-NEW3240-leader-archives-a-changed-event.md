# NEW3240. A leader archives an event that was changed on its way to the disk

Status: open

It takes faulty memory or a bug at one leader, and was planted. That leader stores a completion as a cancellation, and uploads it. A restore would then answer `cancelled`.
The living cell stays right under any other leader: the followers keep their segments, answer from them, and log that the object "has another event". The [runbook](../../docs/runbook.md#an-archive-that-is-behind-or-damaged) has the repair.

**Cause.** Replicas [agree on a digest](../archiving-only-agreed-events.md) of the events as the ledger made them. Nothing compares what they stored before the leader uploads it.

**Argued, and not built.**

- Checking the upload against the agreed digest. That covers only an event's time, ID and cause, and not a placement. It is also a chain whose links are known only for the latest entries, so an older segment has no anchor.
- Followers that forget IDs only after comparing the object. That leaves a restore wrong.
- Comparing checksums of segments. Sound replicas may cut equal events differently, and the archive would then stop for good.

**Left to try.** Before an upload, the leader asks the others for a hash of their stored events in that range, and needs a majority. Every replica then decodes every event, which must be measured.

**Expected failure.** `PartingTest.aLeadersChangedEventsStayOutOfTheArchive`.
