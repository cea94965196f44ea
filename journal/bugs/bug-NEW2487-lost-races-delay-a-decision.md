# NEW2487. A query that keeps losing races is decided after more than 2 s

Status: open

A developer that was a model found it with `testing/workloads/compare wide tollgate`. Of 320,807 queries, 3 were decided after 2.3 to 2.4 s. Under 0.4.0 none was. It was not run on real processes.

**Cause.** It is the price of [NEW2207](bug-NEW2207-lost-races-called-full.md). A query that still fits after 1.5 s of lost races gets 429, and is decided only when it is sent again.
That fix stays, since the old bug was worse: about 280 final rejections with a false reason in the storm where 2 decisions now come 0.2 s late.

**Wrong guess.** A leader that doubted its own hearing. A trace of one query showed a second arrival instead.

**Tried.** After two lost races, the query took a plan that left a half, a fifth or a twentieth of each contested resource free, if there was one. In the storm, 6 decisions were then late instead of 2, so it was undone.

**Left to try.** Owners could set room aside for a query that has lost several races. That needs a new message.

**Expected failure.** `DefaultPolicyTest.aQueryThatKeepsLosingRacesIsDecidedWithinTwoSeconds`.
