# RE4. Java client loses short leases when a node freezes a second time

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.**

- **Promise.** K1, K2: a client moves to the next node after silence, and keeps its lease.
- **Steps.** Two `run`s with leases of 6 and 7 s know two agents. Freeze the first for 8 s, and 10 s later again. The second agent and the cell stay sound. `second_pause.py`
- **Expected** both run on. **Got** both outlast the first freeze, and both are stopped by the second.
- **Repeats.** 2 of 2 runs, 4 of 4 commands. With only one freeze, none was stopped.
- **Cause.** `NodeState.HealthCheck.answered` sets `checkTimeoutUs` to three times the last check's time, up to 4 s. The check that stayed open through the freeze sets it to 4 s. A sound node is never checked again, so it stays there.
  By the code, this costs any lease of under about 8 s, and any rigid job, in every user of the Java client.
- **Cure.** Do not learn from a check that had timed out, or check again at once after it. Let ordinary answers lower the timeout. Keep it under a part of the shortest promise that waits on the node.
