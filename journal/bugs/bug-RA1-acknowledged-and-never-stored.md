# A follower acknowledged entries that it never stored

Status: fixed

Found by a tester that was a model, on real processes. With a slow disk at one follower and one broken connection, a leader's crash lost an answered admission, and its cores were given out again. Five replicas lost one too.

**Cause.** Ratis 3.3.0 queues a follower's appends before its log. It drops a request whose first index equals that of a queued one, and acknowledges the dropped request's last index.

**Fix.** That queue is off, and `AppendGate` holds each acknowledgement until the entry is synced and the term is still the leader's. The setting alone is a trap: Ratis then acknowledges
a repeated entry, or one that replaces another, before its sync.

A tester's trial of this fix brought two new faults, both from filling the log writer's queue, which blocks with the log locked.

| fault of the trial | now |
| --- | --- |
| A follower with a hung disk stopped answering `/health`, and its threads piled up. | That queue has no limit. The gate holds the leader's stream back, outside every lock, at 1,024 entries or 16 MiB unsynced. |
| A slow follower exited as it installed a checkpoint. | It installs under the gate's lock, and only once its writer has drained. |

The tester had also read these, and each is closed:

- A new leader's heartbeat could commit while an old leader's append was between its check of the term and its truncation. Heartbeats take the lock too.
- A replica that was elected with a truncation queued counted a stale synced index. It does not stand until that is done.
- After a restart Ratis counts all that it reads as synced. A start now syncs the log. This has no test, since it takes a power loss.
- A follower's heap had no bound in a long catch-up, since Ratis keeps each entry until it is applied. The gate also holds back at 32 MiB unapplied. This has no test of its own.

I found one more by reading: Ratis takes a request that names no previous entry to follow entry 0, and commits that. The gate lowers such a request's commit index.

**Tests.** `AppendGateTest`, `HungDiskTest`.

**Rerun.** The cases with three and five replicas, the repeated entry, the hung follower and the install behind a backlog all hold, once each. The first run of the repeated entry failed in its own
proxy before the cell started.

**Cost.** The tester saw none in the trial's peak rate. I did not measure the bounds. SIGTERM still does not end a replica while its disk hangs.
