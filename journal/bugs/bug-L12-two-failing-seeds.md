# Two seeds of the simulation failed

Status: fixed

Seeds 9224101 and 31000520 failed, and in both the check was wrong.

Found by the simulation.

**Cause.** `NeverOverbooked` learned an admission's owners only after it had judged the event. `EveryQueryEnds` waited for a wrongly fenced cell to take new sites into use. A reading also found that such a cell could make a topology after its own fence.

**Fix.** The first takes the owners from the topology at the event. The second asks of a fenced cell only that its leases end. A cell makes no version once its fence is proposed (`Peers.isFenced`).

**Test.** `OneConfigPerVersion` has the new rule, and `LimitsOfChecksTest` and `PlantedBugsTest` hold the checks to planted bugs.

**Run again.** The seeds now give other runs, since the simulation has changed. [They passed](../simulation.md#two-checks-that-were-wrong) on the last release with only the checks mended.
