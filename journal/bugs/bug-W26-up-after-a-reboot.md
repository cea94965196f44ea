# W26. After a reboot, `up` and `restart` could leave a node out

Status: fixed

Found by a tester that was a model, with a new PID namespace for each boot. `up` started 14 of 15 processes, with none running before. Only local clusters are affected.

**Cause.** `Processes` kept the children that it had started by their process IDs. When one of them got the ID that another node had before the reboot, that node was taken to be running.

**Fix.** Children are kept by the name of their node.

**Test.** `ProcessesTest`.
