# A Spark INSERT succeeded without one shard's rows

Status: fixed

A tester that was a model found it on 00a83f6. A site was cut off while its output crossed to the driver, and the estate was full. The INSERT succeeded with
150,000 of 300,000 rows.

**Cause.** The extension gave the fetch up, forgot the shard's output, and waited for cores. The fetch's thread lived on, ended after the cut healed, and marked
the shard as fetched. It then counted as done, with no files.

**Fix.** A step's thread no longer changes the statement's state. It returns what would note its result, and the statement's own thread runs that only for steps
that ended before the stage did. A stage's slots close when it ends, so a thread that was given up can start no job either.

**Test.** `SupervisorTest` lets a step end after it was given up.

**Rerun.** `spark_lost_shard.py` ends with 2 as it stands: it looks up the cores that the statement holds at fra during the transfer, and a transfer now holds
none. With 0 as that figure's default, it holds, with the cut and with the killed agent. That copy was run again later, once with each fault, and wrote all 300,000 rows.
On 00a83f6 it lost sin's 150,000 both times.

An earlier version kept the threads' writes, and guarded each with a comparison. That gave the right rows, but a late write could still empty the next stage's
list of work while it was being planned.
