# NEW5275. An agent with one core serves a quarter of the 200,000 claims that it may track

Status: open

**Left by** the cure of [BK1](../running-shares.md). 200,000 claims need 3.2 to 4.4 cores, since each is repeated in every other round. One core handles about 50,000, and the rest run at their floors.

**A cure to try.** The same as for [NEW5274](bug-NEW5274-claims-on-spare-swamp-small-agents.md): send only changes. It has no expected failure yet.
