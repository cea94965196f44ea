# A long lease that had ended stranded a site

Status: fixed

A borrower completed a day's lease, took the room again for 10 s, and was lost. The room stayed out for the day.

Found by a tester that was a model, on real processes.

**Cause.** The owner heard that a pin had ended only with the next routine request, up to 5 s later.

**Fix.** A borrower asks for a new term with its next gossip once a pinned lease has ended (`Pins.haveEnded`).

**Test.** `FencesTest.aLongLeaseThatHasEndedStrandsNothing`.

**Run again.** Its script holds on real processes.

A borrower that is lost within about 0.1 s of the completion still leaves the pin. Its owner cannot tell that from a lease that runs on, and must keep the room. **Cost.** Up to ten more terms a second between two cells while long leases end.
