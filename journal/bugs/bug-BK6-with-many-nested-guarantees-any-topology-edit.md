# BK6. With many nested guarantees, any topology edit stalls the cell

Status: fixed

**Found by** a model, on real processes of 0.6.0. 18,000 teams, three levels under departments with `max_cores`, had one guaranteed core each. At each edit of one link, another tenant's queries waited 2.7 to 3.9 s.
Edits of all the guarantees took 6.0 and 7.5 s, and cost a lease of 5 s. It is what was left of NEW2103.

**Cause.** One edit built the tenants' tree 13 times and the `Estate` five times, all on the leader's thread or the one that applies the log. Each answer to a sync encoded the whole configuration again on an event loop.
The copies lived long enough to be collected, which took about as long again.

**Fix.** [The edit is drafted on another thread, and each estate is built once,](../large-edits.md) from the one before.

**Tests.** `LargeEditTest` counts what the applying thread allocates during an edit of 5,000 tenants. `DraftedVersionTest` shows that an overtaken draft is checked again. `NextEstateTest` compares estates that are built from earlier ones with fresh ones.

**Run again.** In six edits of two runs, the waits were 0.21 to 0.61 s, on four cores of a busy machine with only the quick compiler.

**Cost.** A process keeps its last two large configurations, in both their forms.
