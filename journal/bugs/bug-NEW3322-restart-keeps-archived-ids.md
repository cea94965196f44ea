# NEW3322. After a restart, a replica keeps archived IDs until the archive next grows

Status: fixed

`ArchiveTest.withTheArchiveDown...` waited in vain for restarted replicas to forget the IDs that they had forgotten before. Its first half did so in 1 of 24 repeats. With the fix, it did so in none of 60. It cost disk, and no answer.

**Cause.** A restarted replica may trim only once it has matched its leader. Meanwhile it applied its log, and merged the index's runs across the archive's end. Such a run cannot be split.

**Fix.** No merge crosses the archive's end, and a history that has been trimmed before merges nothing at its start until it knows that end, or has 100 runs.

**Test.** `IdIndexTest.afterARestartNoMergeCrossesTheEndOfTheArchive`.
