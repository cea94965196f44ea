# NEW3560. A leader failed if a site moved while its probe waited for the next round

Status: fixed

Seeds 12000646 and 12001093 ended with an `ArrayIndexOutOfBoundsException` in `ProofOfLife`. No release had this bug.

**Cause.** A moved site has a new resource. A round looked that up before anything had begun to watch it. The longer the pause between rounds, the likelier this was, with or without tours.

**Fix.** A round first watches what is new, as a booking, an echo and a sweep do.

**Test.** `ProbeToursTest.aSiteMayMoveWhileItsProbeWaitsForTheNextRound`.
