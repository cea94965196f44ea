# One frozen follower broke a relay's reads

Status: fixed

With the nearest replica frozen, a read on a short lease broke though the lease was renewed, and a cancelled one ran on for 5 s.

**Found by** a tester that was a model.

**Cause.** The relay always asked its first URL, waited 5 s for it, and counted the lease from before that wait.

**Fix.** `Hedging` asks the next node as well after 0.4 s, and then prefers the one that answered.

**Test.** `HedgingTest`. The first case holds.
