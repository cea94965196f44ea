# NEW421. The audit guessed what a superseded holder had heard

Status: fixed

Found by a model's reading. The audit took any renewal or completion of a replacement, even an unanswered one, for its holder's having left the old query. So it could not see
[NEW215](bug-NEW215-poll-of-a-replacement-that-may-not-wait.md). It did not check resumes at all, and reported an earlier holder's ending, which rightly leaves the lease held, as a fault.

**Fix.** A replaced query counts until an answer that shows its replacement has arrived. A new holder must not be told to start while an earlier one is promised time and has not asked to end the query.

**Test.** The audit's `SupersededPromisesTest`.
