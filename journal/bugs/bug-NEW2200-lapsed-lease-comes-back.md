# NEW2200. An upgrade from 0.4.0 can bring a lapsed lease back

Status: open

Found by a model, as what the fix of [NEW2007](bug-NEW2007-upgrade-parts-every-replica-alike.md) leaves. In that bug's state, a lease ends with a lapsed loan, and no later record needs its room. After the upgrade it is `held` again, until its lease runs out.
An admission was also lost if more than four lines were in doubt in one checkpoint, or fewer beside over 600 leases, and only some of them were stale.

**Cause.** The checkpoint and the log are the same bytes, whether the old leader ended that lease or kept it. The loss came from trying only 15 readings, and going on when none of them fitted.

**Fix, for the loss.** The readings can differ in an admission only after a lease has come on to a share that one of them has no room on, and a loan has then lapsed. From then on, a refused admission starts a search.
The replica applies the log again beside further readings, in up to 32 rounds that each fit in memory. That covers every reading of eight lines, or of five in a large ledger. Beyond that it is a sample of up to 255, spread over how many lines are stale.
If none takes the admission and some were not tried, the replica [stops](../../docs/upgrades.md#an-admission-in-doubt) before it answers or takes a checkpoint. So does one that had to take a checkpoint early, or has dropped a reading for a refusal that the old leader may have shared.

**What failed.** The first version kept the shares' low marks in the ledger, and the simulation's restored twin rightly differed. Each batch now reports its own.

**Cost.** A search holds up that replica for as long as 32 restarts at most, and [can be repeated](bug-NEW2492-repeated-searches-stall-an-upgrade.md). An admission that the old leader also refused, in a race with an expiry or a loss of room, can stop a replica needlessly, and then every upgraded replica of the cell. No format changes.

**What is left.**

- Where several readings take the whole log, the replica picks one. A lapsed lease can be held again. If a later admission showed that some lease had ended, a kept one can be ended too.
- A replica forgets the doubt if it takes a checkpoint early and then restarts, all under a leader of 0.4.0. That takes 2 million records or damage on its disk. A later lapse can then still cost it an admission, unless another replica overrules it. That was found by reading, and not shown.
- A replacement that the old leader refused, since its lease had just lapsed, can be taken by the upgraded replica.

**Tried,** by reading and argument.

- *Searching every reading.* The lines act through sums of their sizes, so that is a subset-sum problem.
- *Another witness.* The old process's working copy of its history had the release. But 0.4.0 writes that with no log, and does not flush it at a stop.
- *Asking a running replica of 0.4.0.* Its status has nothing of its ledger, and the checkpoint service gives only the same old checkpoint. Only its leader tells events, through the client API. An upgraded follower would have to compare those with its own before it may lead,
  and the old leader's stop is what makes it lead. So that would narrow the case and not close it. It was not built.
- *Refusing.* The leader could answer 503 for that ID until its lease has run out. That also stops the holder whose lease was rightly kept on its standing share, which is the likelier reading, since the other needs LE1 too.
  And it does not remove the wrong answer. One reading has a release event that the other lacks, so every later event has two numbers, of which clients have read one.

**Checked.** Another model accepted the last argument only for the lapsed lease in an upgrade with every node stopped.

**Test.** `OldCheckpointReadingTest` has the search, the stop, and the expected failure.
