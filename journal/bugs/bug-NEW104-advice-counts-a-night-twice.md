# NEW104: `advise` took a day of office hours for 39 hours

Status: fixed

**Found by** a tester that was a model. Queries ran from 09:00 to 18:00, and the trace from 14:00 to 14:00. The monthly bill came out at $199 for $324, and a copy that paid was not advised.

**Cause.** NEW90's fix. It added the longest pause to every trace, also to one that was cut in mid-traffic and so held its night already.

**Fix.** `Arrivals` adds the pause only if the trace begins and ends where that pause would recur, a day or a week apart.
Rounding up to whole days was rejected on paper: two single nightly jobs, 23.9 hours apart, would stand for one day.
My first version looked only at the longest pause. A tester broke it with a job that runs twice a day, where it is chance which pause is the longest. Now any pause of ten minutes or more may fit.
A rhythm that is neither daily nor weekly gets no pause, as in the last release.

**Test.** `AdvisorTest.aPauseIsAddedOnlyToATraceThatLiesBetweenTwoSuchPauses`, which gave 39 for 24 before the fix. The tester's script holds.
