# NEW181. A deposed leader did not catch up

Status: fixed

Found by a fixer that was a model, in `faults slow-disks` on a very busy machine. A killed leader came back with about 70 entries that the cell had not kept. Three minutes later it had replaced none of them, so it neither voted nor answered, and its cell had no replica to spare. The audit found no wrong answer.

**Cause,** from the files and Ratis's source, since that run did not log the refusals. A follower that lacks a request's previous entry asks for the one before. After three refusals the leader waits 200 ms before each request, so it goes back five entries a second at best. It also goes on sending later entries meanwhile, and their refusals set it to the end of the tail again.

**Fix.** A follower has no entry of a later term than its last, which a poll tells. `StaleTail` starts from the leader's first entry of such a term, after any refusal. It never goes back to the leader's first entry or before, so it causes no copy of a checkpoint. The follower checks each request as before.

| option | why not |
| --- | --- |
| The follower asks for a thousand entries more | It does not know where the leader's log starts, and might be told to drop entries that it has acknowledged for a checkpoint. |
| Double the step with each refusal | A refusal may also point forwards, and the appender cannot tell which does. |

**Test.** `StaleTailTest` had not caught up after a minute without the fix. With it, `slow-disks` passed in its one run.

**The remainder, fixed later.** If the leader had entries of an earlier term where the tail was, those were still passed one at a time. That takes two deposed leaders with uncommitted entries at the same indices.
The leader had been inferring the follower's log from its last entry. A follower's status now names the first entry of each term that it does not know to be committed, so the leader finds the exact place in one search.
A follower of the last release names none, and is treated as before. `StaleTailTest.aTailOfALaterTermThanTheLeadersEntriesThereIsReplacedAtOnce` had not caught up after a minute without this.
