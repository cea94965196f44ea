# MA3. A preemptible tenant's plain HTTP caller ran with nothing reserved

Status: fixed

**Found by** a model that read the manual, and shown on real processes. For 45 s two holders of 100 cores each had `may_run: true` at a site of 100.

**Cause.** The tenant's flag made the query rigid work on spare, which must ask for its speed. `may_run` went by the lease alone, so a caller that followed the API page never learnt that.

**Fix.** From level 6 the lease of a rigid query that does not say `preemptible` itself has `unreserved`, and `may_run` is false in JSON and in both clients' records. It is derived from the query and its placement, so nothing is stored, and older leases get it too.
The clients' reservations never read that field. They follow speeds as before, also those of 0.6.0.

| option | why not |
| --- | --- |
| Refuse the query | Every released client of such a tenant would break. A new client cannot add the consent by itself, since that changes the query that a retry must repeat. |
| Reserve it in full | The tenant's flag would mean nothing. |
| `may_run` false until the first grant | Grants are in an agent's memory, and the home hears of them up to a minute later. It would also stay true after the spare is taken back. |

**Cost.** An HTTP program that follows speeds under the tenant's flag alone must now say `preemptible`. Older clients work `may_run` out for themselves, so those of 0.5.0, and a bare `submit` in those of 0.6.0, must still be upgraded first.

**Test.** `PreemptibleTest.aCallerIsToldToRunWithNothingReservedOnlyIfItsQuerySaysThatItFollowsSpeeds`, and one in Python's `test_preemption.py`.
