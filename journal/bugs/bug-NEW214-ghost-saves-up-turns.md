# NEW214. An abandoned waiter saved up turns for its tenant

Status: fixed

A tenant held 90 of a site's 100 cores, and had left a query waiting. After others had taken many turns, its next query went before that of a tenant which held nothing.

**Found by** a model's reading of the code, and shown on real processes.

**Cause.** A tenant moves up with each round in which it has no turn. `FairOrder` counted those rounds while all its queries stood aside and could take none.

**Fix.** Rounds count for a tenant only while somebody asks for one of its queries. It keeps what it had earned until then, so a slow poller loses no place. Such a tenant no longer makes the others' rounds longer either.

**Test.** `GhostWaitersTest.aGhostSavesUpNoTurnsForItsTenant`.

**Run again.** On real processes, after 60 turns of a third tenant, the room went to the tenant that held 90 cores before the fix, and to the one that held none after it.
