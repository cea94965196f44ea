# KN35. After `chmod -R` on most replicas, an intact cell waits for `--accept-data-loss`

Status: open

Two replicas of three are stopped, get `chmod -R go-rwx` on their folders, and are started. The cell gives 503 and asks for the override, though the third ran throughout.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** `Seal` takes a new change time for a sign of a copy, which is the cost of [NEW36](bug-NEW36-copy-in-place-keeps-the-seal.md)'s fix. `chown -R` and a relabelling change it too.

**Right.** An intact cell can be started without accepting a loss. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN35` shows it.
