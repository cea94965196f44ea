# NEW2001. A replacement gets a whole new allowance for next to no bill

Status: open

Found by a tester that was a model. A tenant's budget pays for 15 MB. It declares 10 MB over an hour, reads them through the relays in a second, and after the 402 replaces the query with one for the next 10 MB.
After twenty turns, 200 MB have crossed the link, and 10 MB are billed. Any early resize of a query that used spare bandwidth is billed too little in this way.

**Cause.** The ledger credits a replacement with what cannot have moved at the reserved rate, but relays also give spare bandwidth. They count traffic by ID, so the replacement starts from zero.

**Cures, not built.** The relay could carry the old query's count over. But it does not know how much was credited, so it would refuse bytes that were billed again, and a replacement at another site would still start from zero.
A sound cure puts `already_paid_usd` into the lease's record, and has the relays hold back the part of it that the line has really used.

**Test.** The expected failure in `PermitsTest`.
