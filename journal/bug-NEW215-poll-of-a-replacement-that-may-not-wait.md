# NEW215. Polling a replacement that may not wait with `renew` frees the old room

Status: open

It is the rest of [NEW85](bug-NEW85-poll-frees-the-old-room.md), found by a model's reading of that fix, and shown in the simulation. It was not run on real processes.

A submit with a short `timeout_s` gets 202 or 503, and is then admitted. Its caller polls with `renew`, and loses the answer. The old query's room goes to another, though its holder has heard nothing.
docs/api.md says that such a renewal frees the room, and both clients repeat the submit instead.

**Cause.** A poll and the renewal of a holder that has heard are the same request.

**Tried.** Letting no renewal count, as for a replacement that may wait. At least 15 cases of `ResizeTest`, `ReplacementTest` and `LimitsOfChecksTest` then failed, which expect the room back.
The last release frees it at once, so each of its callers that shrinks a query and does not complete the old one would strand that room for up to a day. That was judged worse.

**Only argued.** Marking the replacements that got a 202 misses a 503, and a 202 that is sent after the admission was proposed. A renewal that says what its caller has heard would settle it, and needs a change to every caller.

**Expected failure.** `UnheardReplacementTest.alsoIfAReplacementThatMayNotWaitIsPolledWithARenewal`.
