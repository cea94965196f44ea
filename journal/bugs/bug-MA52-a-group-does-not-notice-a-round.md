# MA52. A group does not notice a round that is both changed and skipped

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

A holder that changes a repeated round, or skips one, gets 409. One that does both in the same round is not noticed, so it can believe in a renewal that it did not get. The manual does not say so.

**Where it was admitted.** `journal/lease-groups.md` (The checks)

**The code.** Code read. `core/ledger/src/main/java/dev/tollgate/ledger/LeaseGroups.java:70-74`.

**It takes** a faulty client.

**A cure to try.** Answer with the count or a digest of the members.
