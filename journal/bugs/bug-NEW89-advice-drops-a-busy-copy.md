# `advise` said to delete a copy in heavy use

Status: fixed

A table with no `gb_per_day` had a copy that 75% of the queries read. `advise` called it "no longer worth its disk", though its own figures rose from 0.27% refused to 24.3%.

**Found by** a tester that was a model.

**Cause.** Such a table is never a candidate, and the chosen copies replaced all of the catalog's. The advice was compared with today only if the catalog had no copies.

**Fix.** Those copies stay, in every trial and in the advice, and a note says that their disk and upkeep are not counted. If the chosen copies do worse than the catalog's, those all stay, unless they exceed `--disk-gb`: then a note says so.
A copy with no `route` seems to need no upkeep, so against it only a rise in refusals counts as worse.

**Test.** `AdvisorTest.keepsTheCopiesOfATableOfUnknownSize` and `keepsTodaysCopiesIfItFindsOnlyWorseOnesAndTheyFit`. Both failed before the fix.
