# NEW2103. A topology with many guarantees stalls the first cell for half a minute

Status: open

Found by a tester that was a model, on real processes, with 1,000 tenants that each had four limits, and guarantees at 150 sites. A renewal took 31 to 39 s.

**Cause.** The leader's thread works through all 154,000 resources several times for one change, and again for each repeat of it.

**What failed.** `Amendment` searched all the names for each new quota, and for each tenant of a move. Both now use a table, and a renewal still took 16 and 51 s on a busy machine. The stacks then showed no one place: `Estate`'s constructor, the encoding of answers, and the sweeps.

**Left to try.** Work the next version out away from the leader's thread, or bound the number of guarantees.

**Expected failure.** Its script in `testing/bugs`.
