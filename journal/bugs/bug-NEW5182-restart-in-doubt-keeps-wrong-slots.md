# NEW5182. A restart while the date is in doubt leaves counts at their wrong times

Status: fixed

**Found by.** A model's reading, while it fixed the bugs of the offline tools.

**How it showed.** Only in a test. What a replica counted between the start of the doubt and its checkpoint stays where it was first dated. Those refusals leave the list early by as much, and `from` can miss them.

**Cause.** A checkpoint adds the stretches of [RD8](bug-RD8-outage-empties-the-refusals.md) up, since its format is frozen.

**Fix.** From feature level 6, a checkpoint keeps the stretches apart while the date is in doubt. At other times no correction can reach them, and it adds them up as before.

**Test.** `ActivityTest.countsMoveToTheirTrueDatesAfterARestartToo`.
