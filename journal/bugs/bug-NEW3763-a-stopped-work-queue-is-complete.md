# A stopped Job with no `completions` is marked complete

Status: not a bug

That is Kubernetes's rule for such a Job: one pod's success says that the work is done, and no pod is made after it. An eviction ends the same way.
The controller's event wrongly said that the Job would be queued again. It now says what happens, as does [the manual](../../docs/kubernetes.md#limits).
