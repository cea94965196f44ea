# NEW5222. After a fence, a drained site is called empty while the lost cell's work runs there on spare

Status: fixed

Rank 1, as [MA18](bug-MA18-drained-site-with-unseen-work.md), of which it is the rest: a wrong answer in silence. It was found by a tester that was a model, on real processes. It takes a lost cell, and the runbook's steps.

**The promise.** When `topology show` says `empty`, the site's compute may be stopped. While it names a silent cell, "wait until that cell answers, or is fenced" (topology-changes.md). A drain lets running work go on, also on spare.
A fenced cell's queries may run until `--leases-end-in` is over (cells.md).

**Steps.**

1. With cells `us` and `eu`, have `eu` admit preemptible work of 80 cores at `d`, a site of `us`, with `lease_s: 600`. Its holder keeps asking for its speed.
2. Drain `d`. It shows `not empty: 80 cores to go, 80 cores of that on spare`.
3. Kill every replica of `eu`. Run `fence eu --stopped-for-good`, and `cell move --from eu --to us --leases-end-in 600`. Both statements are true.

`d` now shows `empty, but its links are open`. The holder has over 500 s of its lease left, and the agent at `d` still gives it a speed of 1. With no fence, the site stays `not empty`.

**Cause.** `Occupancy.mayRunUnseen` leaves fenced cells out, and `CellReport` drops their last figure of work on spare. A fence stops a cell, but not the holders of its leases.
Reserved work is covered by its loan, and work on spare has none.

**Fix.** From feature level 6, each leader works out how long a fenced cell's queries may still run (`FencedLeases`), and `/v1/capacity` gives the least of those figures as the cell's `leases_end_in_s`. Until then no closed site or link is empty.
The leader counts down on its own clock, since an idle cell's lease time stands still. Once the date is a day past the fence, a new leader does not wait again.

**Lost,** by argument. Having agents give a fenced cell's queries no more spare. That stops work which a drain promises to let go on, and says nothing of a holder that is paused.

**Cost.** With no `--leases-end-in`, no drain is confirmed for a day after a fence. So retiring a cell has one more step.

**Tests.** `FencedLeasesTest`, and `OccupancyTest.aDrainingSiteIsNotEmptyUntilAFencedCellsLeasesHaveEnded`.
