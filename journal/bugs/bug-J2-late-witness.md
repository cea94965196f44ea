# A rolled-back cell served on after a witness returned

Status: fixed

Found by a reading of the journal, and then shown on real processes by a tester that was a model.

**Cause.** A sighting was a term and an index. A cell that has gone back in time uses both again, and of a purged entry nothing could be said.

**Fix.** Each term now has a stamp: the random ID under which its leader's process proposed, which Ratis has always logged. Sightings carry it. Checkpoints keep every term's stamp and first index, in
`Terms`, so a purged entry can be judged too. The log's format is unchanged. A node of the last release drops the stamp, and is judged as before.

Jumping to a random term at each cold start would need no new field, but could collide, and would use up the blocks of terms that the override relies on.

**Tests.** `LostCellTest.andOneWhoseTermTheCellHasUsedAgain`, `TermsTest`.

**Rerun.** It holds, once, but for another reason: the case rolls back by copying files, which the [seal](bug-OP16-emptied-folder-counts-as-sound.md) exposes, so the cell never serves. The stamp is shown only by the tests.

**Cost.** About 30 bytes in each checkpoint for each election that there has been.
