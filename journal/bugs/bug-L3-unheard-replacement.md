# An unheard replacement overbooked a site

Status: fixed

A waiting replacement was admitted after its client had stopped asking. The old query's room went to another, while its holder still had ten minutes.

Found by a tester that was a model, on real processes.

**Cause.** The admission released the old query's room at once, though its holder had been promised time and had not heard.

**Fix.** The room stays reserved until a request shows that the holder knows, or its lease would have run out (`ReplacedLeases`). Both clients complete the old query at once.

**Test.** `UnheardReplacementTest`, `ReplacedLeasesTest`, `HoldersFit` on every seed, and the audit's `TenantsTest`.

**Run again.** `faults unheard` takes its steps on real processes, and passes.

**Cost.** A client that shrinks and then says nothing frees its room only at its first renewal. Until the feature level is 2 the old behaviour stays, since replicas of both releases apply one log.
