# NEW2240. In a cluster of several cells, a restore could still use a version twice

Status: fixed

Found by a model's reading of [SU1](bug-SU1-restore-reuses-versions.md)'s fix, and shown in a unit test. A tester that was a model showed the second case on real processes. Versions did not jump in two cases, so a file that was saved before the restore could pass for a fresh one:

- Every cell is restored from backups.
- The first cell was once restored, and later fenced. Then its successor is restored.

**Cause.** The jump was left out wherever another cell stood, on the guess that it remembered the versions. And one cell's count of overrides was compared with another's.

**Fix.** The cell that changes the topology jumps after each of its overrides, once every standing cell has said that it has no later version. Each cell has its own ranges to jump to.

**Tests.** `VersionNumbersTest`.

**Cost.** After an override of that cell, no change is possible until every other has answered once, or is fenced. A restored successor's versions have 13 digits or more.
