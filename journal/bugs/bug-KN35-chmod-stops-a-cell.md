# KN35. After `chmod -R` on most replicas, an intact cell waited for `--accept-data-loss`

Status: fixed

Two replicas of three are stopped, get `chmod -R go-rwx` on their folders, and are started. The cell gives 503 and asks for the override, though the third ran throughout.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** `Seal` takes a new change time for a sign of a copy, which is the cost of [NEW36](bug-NEW36-copy-in-place-keeps-the-seal.md)'s fix. `chown -R` and a relabelling change it too.

**Fix.** A replica that stops cleanly leaves `scratch/stopped`, which names its seal and that file's own birth time. Every start deletes the file, a start of 0.4.0 too. `chmod`, `chown` and a relabelling leave a birth time alone, and no copy can
set one. So while the file is there, no replica has run on the folder since, and there is nothing to have rolled back. The seal's format is unchanged.

| option | why not |
| --- | --- |
| Excuse a new change time if the mode or owner differs too | A `chmod` to the same mode changes the time as well, and a rollback is often followed by `chown`. |
| Make the seal's own two files anew each second, and go by their birth times | `cp -a` of a copy from the last second before a kill would hold. Today it does not. |
| Trust a replica that ran throughout | It may be a follower that lags, and it does not help when all three were stopped. |

**Tests.** `SealTest.aStoppedFolderKeepsItsSealThroughAChangeOfMode`, and `noCopyOfAStoppedFolderHoldsOnceItsReplicaHasRunAgain`. The first case was run again on real processes, and holds.

**What remains.** [NEW2241](bug-NEW2241-chmod-after-a-kill.md).

**Cost in formats.** A clean stop writes one more file.
