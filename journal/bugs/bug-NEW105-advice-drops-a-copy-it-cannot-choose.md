# NEW105: `advise` dropped a busy copy that it could not choose

Status: fixed

**Found by** a tester that was a model, against NEW89's fix. A copy served 40% of the queries, and the disk was ample. It was "no longer worth its disk".

**Cause.** A copy is never a candidate if its feed would take over a quarter of a link, or its queries' own `allowed_sites` leave no route.
NEW89 compared only the totals, so a larger gain on another table hid the loss.

**Fix.** Whatever the reason that they were not chosen, the copies that today's queries read are replayed on top of the advice, as far as they fit the disk. If that does better, they stay.
Each is tried by itself, with the copies that feed it. Past the 15 most read, the rest are tried together. This costs up to 18 more replays.

**What failed.** My first version tried them all together, and a table's copies stayed or went as one. A tester showed a busy copy dropped because its sibling did not fit, and a dear idle one kept beside a good one.

**Test.** `AdvisorTest.keepsABusyCopyThatItCannotChooseThoughAnotherTableGainsMore`, which failed before the fix, and `eachCopyThatWasNotChosenStaysOrGoesOnItsOwnWorth`, which failed on the first version. The tester's script holds in both its modes.
