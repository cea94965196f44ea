# AX4. A restore without admin was refused late, and stopped the cell

Status: fixed

Found by a model tester. The command waited out the grace, exited with 77, and left the grace withheld.

**Cause.** The fence was its first call that needs `admin`, and only a 400 lifted the mark.

**Fix.** Before the wait it reads what a fence must state, which needs the same grant. A 401 or 403 lifts the marks too.

**Test.** `RestoreIT.aRefusedFenceLeavesTheArchiveAsItWas`.
