# NEW215. Polling a replacement that may not wait with `renew` freed the old room

Status: fixed

It is the rest of [NEW85](bug-NEW85-poll-frees-the-old-room.md), found by a model's reading of that fix, and shown in the simulation.

A submit with a short `timeout_s` got 202 or 503, and was then admitted. Its caller polled with `renew`, and lost the answer. The old query's room went to another, though its holder had heard nothing.

**Cause.** A poll and the renewal of a holder that has heard are the same request.

**Fix.** From feature level 3, no request about the replacement frees the old room. [The design](../superseded-promises.md) has the options.

**An earlier try** at this rule was given up, since callers that never complete the old query then keep its room until its lease ends. That costs only time, and is now an upgrade step.
Marking the replacements that got a 202 would miss a 503, and a 202 that is sent after the admission was proposed.

**Test.** `UnheardReplacementTest.theOldRoomIsKeptWhenAReplacementThatMayNotWaitIsPolledWithARenewal`, the ledger's `SupersededPromisesTest`, and `JobsTest`.
