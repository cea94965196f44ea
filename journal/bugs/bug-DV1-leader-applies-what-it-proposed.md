# DV1. Half a character in a holder's name parted the leader from its followers

Status: fixed

Found by a tester that was a model. A `complete` named the holder `job-\ud83d`. The followers took it for `job-\ufffd`, ended a wait, obeyed a cancellation, and then refused an admission that the leader had acknowledged.

**Cause.** The leader applied the batch that it had in memory, and the others what they decoded. Half of a surrogate pair has no UTF-8 form, and only the length of an ending's `holder` was checked.

**Fix.** Every replica applies what it decodes from the log. Such a name gets 400, as any other text does.

**Cost.** The leader now decodes each batch, as its followers always did. It was not measured.

**Test.** `PartingTest` and `ApiTest.badInputNamesItsFieldAndIsNotRecorded`. `RandomLogsTest` plants such a record, and its follower catches it.
