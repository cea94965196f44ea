# NEW2324. After elections, a moved site's room is not freed while its old owner is lost

Status: fixed

A model found it by reading the fix of [KN27](bug-KN27-old-owner-ends-leases.md), and showed it in the simulation only.

A site moves, its old owner is lost, and the other cells change their leaders. Room that their older queries then give up stays withheld until the old owner returns or is fenced.

**Cause.** The heir worked the amount out from the old owner's last gossip, which only a leader's memory had.

**Fix.** The heir logs what the old owner's own queries hold (`Entry.FormerOwnerHolds`). A leader that has not heard that cell adds this to what each other cell says of itself.

**Tests.** The two in `LostPartiesTest` whose names say `UnderNewLeaders`.

**Cost.** A new record and a new stored field, at feature level 4.
