# NEW110. Resuming a replacement that had ended freed its unheard predecessor's room

Status: fixed

Found by a tester that was a model, on real processes. A holder was cut off, and its replacement was admitted unheard. A second process resumed that.
Once the replacement had expired or been ended, the second process's next resume, renewal or completion freed the room on which the first still ran.

**Cause.** Only the live lease remembered that it had been resumed. Without it, any request counted as the first holder's having heard, even a resume that was refused.

**Fix.** The line of replaced leases remembers until when a request may be a new holder's, in a new optional field of the checkpoint. A resume of an ended lease sets that too, and frees nothing.

Reading for the same mistake found another. A resumed lease that was replaced forgot its holder, so an earlier holder's cancellation or completion freed the room that was kept for the last one.

**Test.** `ResumeTest.nobodySpeaksForAnEarlierHolderOnceTheReplacementHasEnded`, and the test after it.

**Run again.** The tester's script holds on real processes. In a later run the old room was also kept across checkpoints and a kill of every replica, and a renewal after that freed nothing.

**Cost.** After such a resume the old room stays until its promise has run out, or its holder completes the old query itself.
