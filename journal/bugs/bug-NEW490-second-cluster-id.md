# NEW490. An upgraded cluster took a second ID after an override, and its agents were cut off for good

Status: fixed

A cell that was founded by 0.3.0 and upgraded lost all its replicas' machines, and was overridden on empty disks. Its new log began at level 2, and the level rose again under
another ID. The agents kept the first, so each side dropped all that the other sent.

**Found by** a tester that was a model, on real processes.

**Cause.** The raise inferred the ID from the first cell's generation, instead of asking those who have it. An override on empty disks changes the generation. And a leader that had not yet
seen a commit drew a random ID, so the runbook's restore of a backup from before the upgrade could end the same way, as could a fence.

**Fix.** The raise already waited for each replica and agent to report its level, in a message that carries the sender's ID. It now takes the ID that its own node has, or else the one that
most nodes report, and makes one only if nobody has any. Reports count only from the moment at which it leads the amending cell, since a node may have learnt an ID after an earlier one.
The leader calls for them, so a raise takes 2 s longer, not 10. A node also no longer stops watching the level once it has seen it at 3: had it then led a log without that raise, the level would have stayed at 2.

| option | why not |
| --- | --- |
| No ID for an upgraded cluster | A twin's witness could stop its cells again. |
| A node takes a new ID from the addresses in its `peers` | A twin's node with a stale address would join this cluster. |
| An ID from the founding | Twins have the same founding. |
| The operator adds an ID to the founding | The founding must never change, and the default would be unprotected. |

**Limits.** The raise does not wait for a fenced cell's machines. If only they had the ID and they are off, it agrees with them only while the leader knows the first cell's generation. Otherwise
their agents take the new ID with the configuration that adds their next cell. And a cluster that has lost every log and every `NAME.seen.found` cannot be told from a twin, so it gets a new ID.

**Tests.** `UpgradedClusterIdTest`.
