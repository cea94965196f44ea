# NEW119. A leader's date could creep ahead from one election to the next

Status: fixed

Found by the simulation, in seed 7100855, where an estate of one site logged a date 34 s ahead after three small jumps.

A machine that runs the leader and an agent gained under 30 s between any two of its elections or pauses. The log's date followed it each time. With two sites, a budget's day could then begin early by what it had gained in all.

**Cause.** A new leader took its own date if that was within 30 s of the log's, though it may have put the log's there itself. The sites' vote was then a tie, which went to that date. Three sites outvoted it, but only after it had logged.

**Fix.** A new leader carries the log's date on until two sites have voted. It then uses its own only within 25 s of both middle votes, so that bound is from a right date, and does not add up.

**What failed.**

- To break the tie by the log's date is not enough, by argument: the log may already be 25 s ahead, and the leader's date was measured from there.
- To take the earlier of two dates lets a machine creep behind instead.
- To ignore the machine's date until there is a vote failed `BudgetDaysTest.anIdleCellsNextLeaderKnowsTheDateThoughNoSiteAnswers`. So a leader that has heard no site at all in its first 0.5 s may move the date by up to 15 s. It can admit nothing then.

**Test.** `CalendarTest.norCanItCreepAwayFromOneElectionToTheNext`, and the test after it. Seed 7100855 passes unchanged, as do 400 seeds from 8150001.

**On real processes.** Under faketime, one site of two ran its agent and all the replicas, and gained 20 s before each of four elections. Events were dated 20, 40, 60 and 80 s ahead before the fix, and 20, 18, 16 and 15 s after it.

**Cost.** No failover takes longer. Records before the second site's echo are dated early by the time that the cell had logged nothing, which is up to 10 s and the election. No bill is among them.
While only one site of several answers, that adds up over elections and pauses, until a second does.

**What no vote can settle.** With two sites, a machine that loses time looks like the other one gaining it, if it loses less than the cell leaves unlogged at each election. The earlier date then wins, which begins no day early. That is [NEW217](bug-NEW217-date-creeps-behind.md).
