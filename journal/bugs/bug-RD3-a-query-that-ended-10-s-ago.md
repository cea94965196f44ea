# RD3. A query that ended 10 s ago is given spare

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 3.** It breaks F8 (deadlines.md): the bound of 3 s also applies when "a query ends".

**Steps** (`spare_after_the_end.py`). Eight preemptible queries are held at speed 0 by a reservation. They are cancelled at another node, while their holders go on asking. 10 s later the reservation ends.

**Expected:** speed 0, or 409. **Got:** `speed: 1` with `valid_s: 2`, 10 s after the cancellation was answered. That befell 12 and 14 of 24 queries in two runs, and one in the recorded load. The control, which cancels at the holder's own node, had 0 of 24.

**Cause.** `SpeedDesk.sendRound` reads the lease again only once the query has spare, and `SpeedDesk.claim` hands that spare out before the read is back. At its floor a query is unread for up to 30 s.

**Cure to try.** Do not raise a query above its floor while its lease was last checked over 1.75 s ago and the read is under way.
