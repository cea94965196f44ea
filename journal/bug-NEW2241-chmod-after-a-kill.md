# NEW2241. `chmod -R` still unseals the folder of a replica that was killed

Status: open

Found by the model that fixed [KN35](bug-KN35-chmod-stops-a-cell.md), as what that fix leaves. If most replicas were killed, and their folders get a new mode, owner or label before they start, the cell waits for the override.
The same follows a clean stop where Java gives no birth times. Some builds of Java 17 give none, nor does NFS.

**Cause.** After a kill, such a folder looks just like one over which a copy of its last second was written. The seal exposes that copy today, by the same change time.

**Left to try.** Make a new file before each acknowledgement, and go by its birth time. That would be on the path of every commit. Birth times could also be read through `statx`, whatever the build of Java.

**Expected failure.** `SealTest.aKilledReplicasFolderKeepsItsSealThroughAChangeOfMode`.
