# Held room fails for a query of another cell

Status: open

A large query can be starved by small ones at a site that another cell owns, and is then refused as `no_capacity`.

**Found by** a tester that was a model.

**Cause.** A cell holds only what gossip shows to be free, and the owner has given that to its own line first.

**Tried.** Only argued. The owner would have to hold the room for the borrower, which needs a new message and a way to weigh two cells' lines. Giving the query the `@SITE` of its data avoids it.

**Expected failure.** `LineAcrossLeadersTest.roomIsHeldForALargeQueryOfAnotherCell`.
