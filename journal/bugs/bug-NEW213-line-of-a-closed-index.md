# NEW213. After a move, freed room passed over the first in line

Status: fixed

A query waited for a site, which moved to another cell. The site fell free, and a later query of less value took it.

**Found by** a tester that was a model, on real processes.

**Cause.** A move gives a resource a new index. The waiter stood in the old one's line until its next nap ended, up to 21 s later.

**Fix.** The line of a closed index is planned again at once, and so joins the new one's (`WaitingRoom.takeUpEstate`).

**Test.** `WaitersTest.aWaiterKeepsItsPlaceWhenItsSiteMoves`, whose three cases fail without the fix, and `orItsQuotaOrItsGuarantee`.

**Run again.** The tester's script holds on real processes.
