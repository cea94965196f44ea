# NEW5182. A restart while the date is in doubt leaves counts at their wrong times

Status: open

**Found by.** A model's reading, while it fixed the bugs of the offline tools.

**How it showed.** Only in a test. What a replica counted between the start of the doubt and its checkpoint stays where it was first dated. Those refusals leave the list early by as much, and `from` can miss them.

**Cause.** A checkpoint adds the stretches of [RD8](bug-RD8-outage-empties-the-refusals.md) up, since its format is frozen.

**Cure to try.** Store the stretches at a new feature level.

**Expected failure.** `ActivityTest.countsMoveToTheirTrueDatesAfterARestartToo`.
