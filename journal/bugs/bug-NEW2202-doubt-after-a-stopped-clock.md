# NEW2202. A leader whose clock stood still understated its doubt of the date

Status: fixed

Found by the simulation's `DatesAreTrue`, when [TS1](bug-TS1-checks-were-loosened.md) made a test stricter.

A cut-off leader's monotonic clock missed 20 minutes, as it can under a hypervisor. Its agents' clocks counted them. Its latest possible date was then behind the true one, so a bill could have counted in too few days.

**Cause.** Proofs only narrowed the bounds, unless they lay wholly outside them.

**Fix.** When an agent has counted more between two reports than the leader can have, the latest date moves on by the difference.

**Test.** `BudgetDaysTest.whatACutOffCellBorrowedIsBackTheNextDayButForItsShare`.
