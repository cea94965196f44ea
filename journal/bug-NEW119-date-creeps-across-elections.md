# NEW119. With one or two sites, a leader's date can creep ahead from one election to the next

Status: open

Found by the simulation, in seed 7100855, where an estate of one site logged a date 34 s ahead after three small jumps. It was not run on real processes.

A machine that runs the leader and an agent gains under 30 s between any two of its elections or pauses. The log's date follows it each time. With two sites, a budget's day could then begin early by what it has gained in all.

**Cause.** A new leader takes its own date if that is within 30 s of the log's, since so much time may have passed. The sites' vote is then a tie, which goes to that date. Three sites outvote it.

**Tried.** Only argued. A leader could log nothing until the sites have voted, and break the tie by the log's own date. That adds a round trip to every failover, and 0.5 s while one of two sites is down.

**Expected failure.** `CalendarTest.norCanItCreepAwayFromOneElectionToTheNext`.
