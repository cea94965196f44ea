# MA49. While an owner is silent, shown use can be far too low

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

Gossip rounds use down by a part of what is free, and tells nothing of a quota below half. A quote can so be too hopeful, and `/v1/capacity` shows the low figure for a whole cut. It is marked as old, but not as rounded.

**Where it was admitted.** `journal/bugs/bug-NEW3501-figure-before-a-cut-is-low.md` ("not a bug"), `journal/loans.md`, `journal/manual-concepts.md`

**The code.** Code read. `core/admission/src/main/java/dev/tollgate/admission/status/MergedReports.java` (`withoutOwner`). `testing/simulation/src/main/java/dev/tollgate/simulation/invariants/GossipHidesNoRoom.java` has the bound.

**It takes** an ordinary fault.

**A cure to try.** Show such a figure as "at least", and say so in the manual.
