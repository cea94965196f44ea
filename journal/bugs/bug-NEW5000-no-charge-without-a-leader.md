# NEW5000. Core-hours are not charged for time in which a cell commits nothing

Status: open

Found by a model's reading, while it fixed [RD1](bug-RD1-slow-lease-time.md). Holders run on their promises through an election or a stall, and the budget counts at most 5 s of it. So each outage can add up to one promise to the margin.

**Cause.** `RunTime` comes from the ticks of one leader. A longer tick may be a jump of its clock.

**Weighed, and not built.** A tab could be charged for as much of an outage as its holder was promised, with its cover shortened by as much. Two things stand in the way.

- No one clock measures every outage. `StatedTime` goes by dates, so it knows only those of over a minute, which is longer than most promises. Shorter ones need a long tick if the leader stays, and the new leader's own time since the last tick if it does not.
- The charge differs for each tab. Walking all of them would lengthen each slow election. Moving `RunTime` on instead costs nothing, but takes the outage from every cover at once. A group's renewal that came before the next count could then drop queries whose budget is ample.

**Test.** `PaidPromisesTest.timeInWhichACellCommitsNothingIsCharged`, marked `@KnownBug`.
