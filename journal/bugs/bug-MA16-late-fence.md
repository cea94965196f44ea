# MA16. A fence that was given up shut out a cell that had come back

Status: fixed

Found by a model's reading, and then run. The request lay in a paused agent. The cell came back and decided queries. The agent woke during a later cut, and fenced it.

**Cause.** A fence said nothing of when it was sent. [NEW2100](bug-NEW2100-late-change-behind-a-proxy.md) had wrongly judged that harmless.

**Fix.** From feature level 6, a fence [states what had been heard](../original-archive.md#what-a-fence-saw) of its cell, and the leader that logs it checks that.

**Test.** `LateFenceTest`, and `ApiTest.theFirstCellCanBeFencedAndTheRestGoOn`.

**Cost.** A program that fences over HTTP needs one more request, and so the `tollgate` command of 0.6.0 cannot fence an upgraded cluster.
