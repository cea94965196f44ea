# MA34. Preempted pods and Spark tasks keep their cores past the 3 s

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

The manual says that an urgent query "has its cores within 3 s". A preempted Job's pods get 2 s of grace only after the controller and Kubernetes have both acted. A rigid Spark task that ignores its kill outlasts its grant, and no rigid Spark statement has been run.

**Where it was admitted.** `docs/kubernetes.md`, `docs/spark.md` (Spark's scheduler), `journal/union.md` (What is not measured), against `docs/preemption.md`

**The code.** Code read. `integrations/kubernetes/src/main/java/dev/tollgate/kubernetes/JobPods.java:23,59-70`. `integrations/spark/src/main/java/dev/tollgate/spark/executors/TaskWatch.java`.

**It takes** plain use.

**A cure to try.** Delete a preempted Job's pods in the same step that suspends it. State the real bound.
