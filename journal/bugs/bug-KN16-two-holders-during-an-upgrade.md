# KN16. During an upgrade from 0.3.0, two holders could run on one reservation

Status: fixed

Found by a model, by reading [the rule for superseded promises](../superseded-promises.md).

**Cause.** Until the level rose to 3, leaders went on deciding under the old rule.

**Fix.** A leader decides nothing below level 3, and raises older data to it as soon as every cell runs. The ledger keeps the old rule only to replay old logs.

**Tests.** `JobsTest` showed the bug in two tests, and its seeds left jobs out below level 3. They now have jobs at every level. The simulation's excuses for level 2 are gone, with their tests, and a planted hasty resume takes the old rule's place as the check of `OneHolderRuns`. `OldDataTest` shows that a cell at level 2 answers only after the raise.

**Cost.** Data of 0.3.0 is served only once every cell runs or is fenced.
