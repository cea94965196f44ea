# A local cluster's start passed over a node that had just been killed

Status: fixed

Found by a fault scenario on a starved machine. A replica was stopped, and the start that followed never ran it.

**Cause,** by reading: `Processes.kill` returned once the kernel showed the process as ended. `running` asks Java's `Process`, which stays alive until a thread of this JVM has reaped it.

**Fix.** `kill` also waits until `running` is false. It has no test of its own, since a test cannot hold up that thread.
