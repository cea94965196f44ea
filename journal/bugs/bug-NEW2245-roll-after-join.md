# NEW2245. After `--join`, `roll` refused a fenced cell that still had agents

Status: fixed

Suspected by a model's reading, and shown with the runbook's own script. `roll` said "has no cell", so the agents at that cell's remaining sites could not be rolled.

**Cause.** It knew a cell only by its replicas, which `--join` drops from the kit once the cell is fenced.

**Fix.** Its agents count too.

**Test.** `RunbookTest.rollRestartsTheAgentsOfAFencedCellWhoseReplicasHaveLeftTheKit`.
