# GR3. Speeds use 108% of a link, and a site ends withheld

Status: fixed

Two seeds failed on 55539368, for two unrelated causes. Each was understood there, and both pass there with the two cures carried back.

## Seed 614272: speeds use 108% of a link

No query had arrived for 3 s, yet two holders were told to use the same spare of `s2>s3`.

**Cause.** A third holder turned to another node. That node had heard from none of the query's sites, and its first claims said that the other sites were no limit.
The query was held to 0 at `s6`, but for one round it took the spare of `s3`. That slowed a second query, whose part of the link went to the next in rank, and came back a round later. Spare is granted before its last holder has heard of the loss, so both used it for half a second.

**Fix.** A claim says that its node still awaits offers (`Claim.awaitsOffers`). The site then keeps the limit that it was last told.

**Not chosen.** A site could grant spare only once the last holder's offer has run out. No instant would then be over capacity, but every change of hands would idle that spare for up to 2.5 s.
So spare that really changes hands can still be used twice, for no longer than the 3 s that the manual states.

**Test.** `SharingTest.aHolderThatTurnsToAnotherNodeTakesNothingThatItCannotUse`. Without the fix, the other holder falls from 0.75 to 0.

## Seed 608115: a site ends withheld

A cell was fenced by mistake while it was cut off. It elected a leader, came back, and never learned of its fence. It went on serving, took a new site, and waited for ever for the other cell to log that version.

**Cause.** Sparse gossip builds on the last message that the receiver has confirmed. Nobody listens to a fenced cell, so its last receipt stood for ever, and its new leader could complete no message. It dropped them all, with the fence in them.
The same befell any new leader that could hear the others and not be heard: it called them silent.

**Fix.** A receipt ends when its sender falls silent (`Receipts.fellSilent`). That cell is then sent whole gossip at the pace for a cell that has confirmed nothing, about 50 kB a second.

**Not chosen.** Reading only the fences out of gossip that cannot be completed would have mended the seed, and left the one-way case.

**Tests.** `MistakenFenceTest.aCellThatElectsALeaderWhileItIsFencedStillLearnsOfItsFence` and `SparseGossipTest.aNewLeaderThatCannotBeHeardStillHearsTheOthers`. Both fail without the fix.

Neither cure was run on real processes.
