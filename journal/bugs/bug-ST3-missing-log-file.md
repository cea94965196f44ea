# A log file that went missing at the leader was never noticed, and killed the follower that needed it

Status: fixed

Found by a tester that was a model, on real processes.

**Cause.** The scrub checked only the files that were there. Ratis started one failing appender after another, and their streams filled the follower's heap.

**Fix.** A committed segment that goes while Ratis still lists it is replaced by an empty file, which is repaired as any damage is. Ratis could not purge a file that is not there. A replica whose last segment is gone exits.

**Test.** `DamageTest.aFollowerCatchesUpThoughTheLogThatItNeedsHasRottedAtEveryOtherReplica`, with deleted files.

**Cost.** The log's folder is listed ten times a second.
