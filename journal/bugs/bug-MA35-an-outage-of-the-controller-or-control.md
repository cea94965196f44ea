# MA35. An outage of the controller or control plane fails running Jobs

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

With every copy down for over 10 minutes, running Jobs fail with `DeadlineExceeded`, and are not queued again. After a long loss of the API server, a Job whose lease was renewed throughout has its pods restarted, or fails. The trial was changed to accept the restart.

**Where it was admitted.** `docs/kubernetes.md`, `journal/kubernetes-jobs.md` (Wrong guesses, and What stands in the way)

**The code.** Code read. `integrations/kubernetes/src/main/java/dev/tollgate/kubernetes/JobKeeper.java:311-324`, `integrations/kubernetes/src/main/java/dev/tollgate/kubernetes/Timing.java`.

**It takes** an ordinary fault.

**A cure to try.** Make a Job anew if it failed by the controller's own deadline.
