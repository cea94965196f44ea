# NEW721. Shortening a restore's wait freed the room, but left the old leases held

Status: fixed

Found by a tester that was a model. They showed as `held`, with `may_run` false, for the rest of the day.

**Cause.** `RestoredIds` read only the word that was given with the restore. A later one is kept with the moves.

**Fix.** The leases also expire once a move has drained, and its word about the lost cell has run out.

**Test.** `RestoresTest.anOldLeaseExpiresAfterAShortenedWaitWhichCountsFromTheLaterWord`.

Changing the restore's own figure would count the new word from the fence, and expire leases early. Going by a move that has not drained would let a third word make an expired lease held again.
