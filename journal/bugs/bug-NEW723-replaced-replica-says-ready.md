# NEW723. A replica of a restored cell said that it was ready

Status: fixed

Found by a tester that was a model. Such a replica answers 410 for IDs that the new generation has in its archive, so no client or load balancer should choose it.

**Cause.** `/health` asked only whether the cell commits, which a fenced cell does.

**Fix.** It gives 503 once the replica has seen the restore's mark.

**Test.** `RestoreIT`.

A client that calls such a replica all the same still gets 410, as from any fenced cell. The replica does not know its heir.
