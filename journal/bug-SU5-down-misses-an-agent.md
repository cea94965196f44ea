# SU5. `down` leaves an agent that `cell add --dir` forgot

Status: open

`up --extend` adds a site, and `cell add --dir` comes before `topology apply`. Later, `down` stops 8 of 9 processes, and exits with 0.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** `Plan.joining` replaces the extended plan with the topology in force.

**Right.** The new site's agent stays listed, and is stopped. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts SU5`. That script has not yet been seen to show it in its present form.
