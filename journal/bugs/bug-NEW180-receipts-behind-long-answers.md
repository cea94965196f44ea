# NEW180. A node dropped a connection over which answers were still arriving

Status: fixed

Found by a fixer that was a model, in a test that had failed once on an overloaded machine: `OverloadTest.aSmallBatchCannotAskForAHugeAnswer` got 15 of its 50 answers of a megabyte. With 16 busy processes on the test's one core, it failed in four runs of four. In each, the agent closed the connection for "no receipt for 3000 ms" while frames were coming in.

**Cause.** Receipts travel in the same stream as frames. The replica's receipts waited behind its answers, and the agent counted only receipts as signs of life. It dialled again and sent its requests again, which that test's leader never answers. By the code, an answer that takes over 3 s to cross a slow link would be asked for again and again until its deadline. That was not run on real processes.

**Fix.** The 3 s count from the last piece of an unfinished frame too. A late receipt still makes the connection doubtful after 0.6 s, so the search for another leader starts as early as before. `OverloadTest` is unchanged.

**Test.** `ConnectionTest.aLongAnswerOnASlowLinkIsNotSilenceUntilItStops` fails without the fix. Starved in the same way, side by side, `OverloadTest`'s case failed twice without the fix and passed twice with it.

**Cost.** If a path is cut in one direction while long frames flow in the other, their receiver may close it after 6 s, not 3: the sender stops once it has had no receipt for 3 s.
