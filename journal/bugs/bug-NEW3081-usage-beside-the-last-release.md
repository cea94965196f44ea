# NEW3081. Usage by label made reports wrong beside nodes of 0.5.0

Status: fixed

Found by a model's reading, before it was released.

**Cause.** Labels added two fields to the name of every account, one of them at the front. A page's cursor is such a name, so a leader of 0.5.0 read the next page from the wrong place. The stored blocks were marked with a new field, which 0.5.0 skips, so a replica that went back took them for its own.

**Fix.** Only a grouping by label has the two fields. The mark is gone, and the version in the blocks' hash is raised, which every release compares.

**Test.** `UsageIndexTest.aCursorIsTheSameAsThatOfTheLastReleaseWhichMayReadTheNextPage`.
