# NEW2495. An upgraded replica is ready before it stops for an admission in doubt

Status: fixed

A tester that was a model found it on real processes, in the state of [NEW2200](bug-NEW2200-lapsed-lease-comes-back.md). `/health` gave 200, and 2 to 14 s later the replica stopped. By then the rolling upgrade had restarted the next one.

**Cause.** A replica counts as ready with up to 100 entries unapplied, and a search for a reading plays no part in that.

**Fix.** No replica stops for an admission any more, and no upgrade rolls from 0.4.0. See [the migration](../old-data-migrates-once.md).

**Test.** `OldDataTest.everyAdmissionIsKeptHoweverManyLinesAreInDoubt` has the log at which a replica stopped.
