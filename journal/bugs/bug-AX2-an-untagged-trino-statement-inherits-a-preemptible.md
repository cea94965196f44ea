# AX2. An untagged Trino statement inherits a preemptible lease

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 2.
- **Promise:** only the tag `tollgate-preemptible`, or the tenant, makes a statement preemptible (trino.md, T24).
- **Steps:** post a statement with the tag, and do not start it. Within `start_timeout_s`, run the same text without the tag. Then reserve 60 of the site's 64 cores.
- **Expected:** the statement reserves its 40 cores, and runs on. **Got:** it runs with nothing reserved, and is killed with "The query was preempted".
- **Repeats:** 2 of 2, one of them by hand. If the first post has no tag, the statement reserves 40 cores, and the rival is refused.
- **Cause:** `Router.inheritOrEnter` matches by `Statement.digest()`, which has the user, catalog, schema and text, and not `Post.preemptible`.
- **Cure to try:** put the tag in the digest. By reading, a tagged post likewise inherits a full reservation.
- **Script:** `trino_inherits_preemption.py`
