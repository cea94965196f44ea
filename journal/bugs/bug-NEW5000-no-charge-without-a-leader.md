# NEW5000. Core-hours are not charged for time in which a cell commits nothing

Status: open

Found by a model's reading, while it fixed [RD1](bug-RD1-slow-lease-time.md). Holders run on their promises through an election or a stall, and the budget counts at most 5 s of it. So each outage can add up to one promise to the margin.

**Cause.** `RunTime` comes from the ticks of one leader. A longer tick may be a jump of its clock.

**Not tried.** `StatedTime` knows the length of an outage, by agents' clocks. A tab could be charged for as much of it as its holder was promised.

**Test.** `PaidPromisesTest.timeInWhichACellCommitsNothingIsCharged`, marked `@KnownBug`.
