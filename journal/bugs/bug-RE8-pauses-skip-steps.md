# RE8. `run`'s pauses made a `set -m` script skip steps

Status: fixed

**Found by** a model tester. A script with job control ran at half speed, published about 10 of its 100 rows, and exited with 0.

**Cause.** One `kill` stopped or continued the whole family, parents first. A parent that waits with `WUNTRACED` then saw its child stopped, and bash takes that for the end of the step.

**Fix.** `StopOrder` stops a child only once every thread of its parent has stopped, and continues children first. The shell that sends the signals now answers each order, or a parent could still look stopped from the last pause.

**What lost.** A cgroup freezer is seen by no process, but needs a cgroup that the user may write to.

**Cost.** A pause takes hold one generation at a time.

**Test.** `PauserTest`.
