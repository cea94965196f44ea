# NEW106: `roll` could not upgrade the agents of a fenced cell

Status: fixed

**Found by** a tester that was a model. After a fence and a move, `roll` waited for the fenced replicas, called them down, and never restarted the moved sites' agents. The feature level stayed at 1.

**Cause.** `roll` takes cells from `kit/cluster.json`, which hears of neither fences nor moves.

**Fix.** It asks an agent which cells are fenced, and of those restarts only the agents. If no agent answers, it waits for the replicas as before.

**Test.** `RunbookTest`, which failed before the fix. The tester's script, which upgrades a real cluster of the last release, holds.
