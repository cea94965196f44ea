# NEW5261. Three fixes of Spark and Kubernetes may each have a way round

Status: open

Rank 1 if they are real. **Found by** a model that read the fixes. None has been run, and none has a test.

- IB2: `DataPaths` matches by prefix. An imported table beneath a former `write.data.path` would count as Iceberg's own, and get new files.
- IB6: `Spending` reads what is left, and books it, in two steps. Inner queries that run at once could each get all of `maxUsd`.
- KJ3: the policy covers only DELETE. An eviction with no grace may free the room while the pod still runs.
