# NEW3501. The last figure that is heard before a cut can be slightly low

Status: not a bug

`ProblemsIT` admitted two queries at a site, cut its cell off at once, and read 94,994 millicores in `/v1/capacity` where 95,000 were reserved. A [dead band](../quiet-loans.md) tells a changing figure low, and exactly within 3 s of its last change.

**Tried.** Commit 415acf53 told the first eight changes in a row exactly. It was reverted, since a replay then showed [NEW3502](bug-NEW3502-rejected-for-an-earlier-placement.md).

**The test** still asks for the exact figure. Before the cut it waits until a quote shows that the cell has heard it.
