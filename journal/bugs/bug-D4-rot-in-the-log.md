# A leader's damaged log killed a sound follower

Status: fixed

Found by a tester that was a model, on real processes. With bits flipped in the leader's closed segments, a follower that needed them ran out of memory, and the leader carried on.

**Cause.** Nothing checked the log of a running replica. The leader's appender failed at the same entry again and again. Why the follower ran out of memory I did not trace: probably each new appender's
requests piled up in Ratis's queue, which is now off.

**Fix.** `LogKeeper` scrubs the closed segments, and checks them all at once when an appender cannot read an entry. It takes a checkpoint beyond the damage and purges the log through it, so the follower
copies the checkpoint. If the damaged entries are not yet committed, the replica exits, and its next start sets them aside.

**Test.** `DamageTest.aFollowerCatchesUpThoughTheLogThatItNeedsHasRottedAtEveryOtherReplica`.

**Rerun.** It holds, once.

**Cost.** The scrub of the log takes up to a twentieth of a core.
