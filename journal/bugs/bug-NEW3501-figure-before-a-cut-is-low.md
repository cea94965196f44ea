# NEW3501. The last figure that is heard before a cut can be slightly low

Status: not a bug

`ProblemsIT` admitted two queries at a site, cut its cell off at once, and read 94,994 millicores in `/v1/capacity` where 95,000 were reserved. A [dead band](../quiet-loans.md) tells a changing figure low, and exactly within 3 s of its last change.

**Tried.** Commit 415acf53 told the first eight changes in a row exactly. It was reverted, since a replay then showed [NEW3502](bug-NEW3502-race-ends-as-unreachable.md).

**The test** still asks for the exact figure. It now lets it settle before the cut, by waiting 5 s, since no view shows what a cell has heard while its peer answers.
