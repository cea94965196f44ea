# NEW5279. A Spark stage with a deadline sometimes stays at a full site, and misses it

Status: open

**Found** by CI, once, in the Spark trial's case "sin stays full". The stage waited for half of its slack, and was admitted on spare at sin, which had none. It should then have moved to iad, which was idle. It stayed, gave up, did the same again, and missed its 16 s.

**What is known.** The history has no rejection, so `Admission.replace` stopped at its quote, or was not reached. Quotes are not recorded. 44 more tries of the case, in five clusters, all moved. It is not known whether the speed work made this likelier.

**Wrong guesses.**
- That the tenant's learned overrun left no time for a floor. It was 5.8 in the failed run, and 6.1 in one that passed.
- That the wait ended early by the driver's clock. The times in the two logs put it about 70 ms late, as in runs that pass.

**The lead, untested.** The moved request keeps its room at the driver's site, about 1.5 cores there. In runs that pass, that site's price is 0 at this quote, and a second later half a core costs 0.03 to 0.06 of a value of 1. If the price came sooner, the room could cost more than the query is worth, and the quote would have no floor. A fix would then try the move without the room.

It has no expected failure yet, since it has not been reproduced.
