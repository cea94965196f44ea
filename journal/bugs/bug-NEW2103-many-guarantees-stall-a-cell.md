# NEW2103. A topology with many guarantees stalls the first cell for half a minute

Status: fixed

Found by a tester that was a model, on real processes, with 1,000 tenants that each had four limits, and guarantees at 150 sites. A renewal took 31 to 39 s.

**Cause.** The leader's thread works through all 154,000 resources several times for one change, and again for each repeat of it.

**What failed.** `Amendment` searched all the names for each new quota, and for each tenant of a move. Both now use a table, and a renewal still took 16 and 51 s on a busy machine. The stacks then showed no one place: `Estate`'s constructor, the encoding of answers, and the sweeps.

**Fix.** A cluster may have had 20,000 guarantees. A founding or a change that adds more gets 400 at once (`Guarantees.checkCount`). Removed ones count, since they keep their indexes. A cluster that has more already keeps them, and can make any change that adds none.

**Test.** `AmendmentTest.moreGuaranteesThanALeaderCanKeepUpWithAreRefused`.

**Run again.** The first case gets 400, and each renewal is answered in time. With 20,000 guarantees the change was applied, and the slowest renewal took 1.7 s, on four cores that were busy with other work.

**Cost.** A topology that 0.4.0 took can be refused.
