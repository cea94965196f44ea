# A stopped Job with no `completions` is marked complete

Status: fixed

That is Kubernetes's rule for such a Job: one pod's success says that the work is done, and no pod is made after it. It was first closed as not a bug, with only the controller's event corrected.
That was wrong, since it is the controller that causes the stop. [MA36](bug-MA36-stopped-job-reads-complete.md) has the fix.
