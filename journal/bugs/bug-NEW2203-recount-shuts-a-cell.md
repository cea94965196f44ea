# NEW2203. After an upgrade, replaced leases counted for more, and a cell admitted nobody

Status: fixed

Found by a tester that was a model, on real processes. Under 0.4.0, with heaps of 128 MB, one tenant left 35,000 replaced IDs uncompleted. The cell was sound. After the upgrade, every tenant got 429.
With no upgrade, 23,000 of them got another tenant's shrink a 429.

**Cause.** [LE2](bug-LE2-replaced-leases-fill-the-heap.md)'s fix counted an ordinary replaced lease at about 1,600 bytes, where 0.4.0 had admitted them at 1,000. And all tenants' replacements had one share.

**Fix.** A replaced lease counts for 1,000 bytes, and for its texts and claims too if they pass that. Each tenant's replacements have their own share.

**What lost.** The first fix still counted a line's lists of claims for each of its leases, and a second tester shut the cell with six-site queries. They now count once.
Forgiving the excess when a leader opens would raise the limit at each election.

**Test.** `ReplacementLimitsTest.ordinaryOnesCountAsInTheLastReleaseAndLeaveOtherTenantsTheirResizes`.

**Run again.** Both of the tester's cases hold on real processes, and so does LE2's.
