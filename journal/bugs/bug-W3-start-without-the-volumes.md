# W3. One start without the data volumes made the cell refuse them for good

Status: fixed

Found by a tester that was a model, on real processes. Most replicas booted before their volumes were mounted, and rightly waited. Once the volumes were back, intact, the cell still asked for an override.

**Cause.** One fact stood for two. A process took a start number, so that no earlier process of its name would be counted. A folder that heard of a later number took it to mean that its replica had
acknowledged records elsewhere, and removed its seal.

**Fix.** The process states the second fact itself. Once it has found its floor, it *joins*, and it takes part only when it has found the floor again from answers that have stored that. Only a start that has joined
unseals another folder. A process does not join while a witness has seen more than any replica holds, since no leader can come then. The rule for the floor is unchanged.

| option | verdict |
| --- | --- |
| Take the number only once a floor is in sight | The others count no answer from a process without a number. So one replica that waits for its witnesses would hold up all, and the rule would need a second copy that works on uncounted answers. Not built. |
| One flag on the latest start | A start that only waited then hides an earlier one that took part. The model breaks (`ONE_CLAIM`). |
| Tell the others, but take part at once | The process can acknowledge a record and die before any has stored it. The model breaks (`JOIN_UNCONFIRMED`). |
| A sealed folder joins as it takes its name, to save a round | Built first. Old folders that lie beneath the mounts are sealed too, and would unseal the real ones. Removed. |
| **A second claim, which the same replicas must store** | Built. `testing/spin/restart/roster.pml` holds for eight starts, in 712,043 states, and breaks with the old rule. |

**What it cannot do.** The claim must come before the first vote, so a process that is stopped between the two still costs its other folder the seal. It joins only beside a leader or a sealed majority, so the cell can go on without that seal.
The last release stores one number and no claim, so each start that it tells of counts as joined. The fix therefore holds once a cell's replicas are all upgraded. A seal that was lost before then stays lost.

**Cost.** Each start takes one more round of polls, and one more small sync at each replica.

**Tests.** `LateVolumesTest`. Four of its cases fail on the old code, and one checks that a real move is still noticed.

**Rerun.** On real processes, with two and with three volumes late, the cell served again. Each was run once.
