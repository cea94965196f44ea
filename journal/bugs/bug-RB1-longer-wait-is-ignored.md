# RB1. A longer `--leases-end-in` was accepted and ignored

Status: fixed

Found by two testers that were models, on real processes (also as RC2). A move was given 60 s, and at once 3,600. The second command exited with 0, and a minute later the site was given out again.

**Cause.** `Amendment.takeWord` skipped every move whose wait was already shorter, so the request passed for a repeat.

**Fix.** A longer value for the same fenced cells is refused, whatever else the command would move. The error names the cure: drain the moved sites until the leases end.

**Not chosen.** Lengthening the wait. Each cell ends it by its own lease time, and the heir takes the lowest bound that any cell has told it. So the command could succeed just as the room was given out.

**Test.** `AmendmentTest.aLongerWordAboutTheSameCellsIsRefusedWhateverElseItMoves`.

**Cost.** A second move from the same fenced cell takes at most the first one's value, or else the default of a day.
