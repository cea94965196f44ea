# WR2. One batch about old IDs stopped all renewals for minutes

Status: fixed

**Found by** a model tester, on real processes whose reads of the index took 5 ms. After one batch of 10,000 reads, no renewal was answered for 121 s.

**Cause.** Each request logged an entry, and applying it searched the index, at every replica, ahead of all later renewals. A submit searched it on the leader's thread.

**Fix.** If the filters show that a request would search a page, `OldIds` first looks its IDs up on a thread of its own, and the request then queues again. `SearchCache` keeps what was found, so neither the leader's thread nor applying reads it again.
A replica that answers nobody no longer looks up an ID whose entry changes nothing. The log and the ledger's state are as before, so this needs no feature level.

Answering a settled ID from the reading thread, with no entry, was the other option. But an ending of a settled ID can free kept room, and a read waits for pins, so each kind of request would have needed a second path.

**Cost.** Each new ID passes the filters twice on the leader's thread. The cache takes up to 4 MB.

**What is left.** [NEW5160](bug-NEW5160-leader-still-reads-the-disk.md).

**Test.** `ColdIndexTest`.
