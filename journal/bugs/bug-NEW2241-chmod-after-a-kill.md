# NEW2241. `chmod -R` still unseals the folder of a replica that was killed

Status: open

Found by the model that fixed [KN35](bug-KN35-chmod-stops-a-cell.md), as what that fix leaves. If most replicas were killed, and their folders get a new mode, owner or label before they start, the cell waits for the override.
The same follows a clean stop where Java gives no birth times. Some builds of Java 17 give none, nor does NFS.

**Cause.** After a kill, such a folder looks just like one over which a copy of its last second was written. The seal exposes that copy today, by the same change time.

**Tried.** A script made a new file before each of a stream of mock acknowledgements, to go by its birth time. That took 80 µs each at the median, on a busy machine.
And 7 of 1,000 runs of `cp -a` on its folder failed, since files vanish. So it was not built.

A pin that is a symbolic link, made anew each second, was argued. `chmod -R` skips links. But a copy of the last second would then hold if a tool that follows links wrote it back, which risks records to save a wait.

**Left to try.** Birth times could be read through `statx`, whatever the build of Java. That helps only after a clean stop.

**Expected failure.** `SealTest.aKilledReplicasFolderKeepsItsSealThroughAChangeOfMode`.
