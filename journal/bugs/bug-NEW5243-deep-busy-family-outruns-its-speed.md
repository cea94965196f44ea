# NEW5243. The last generations of a busy command outrun its speed

Status: open

Rank 2: work uses more than its room, though only in a deep family on busy cores. A model tester found it on a real cluster with no fault. The fix of RE8 brought it in.

**Promise.** `run` keeps a slowed command to its speed by pausing it.

**Steps.** `testing/bugs/scripts/deep_busy_family_outruns_its_speed.py`, on four cores

1. Reserve 60 of 100 cores, and `run` a preemptible query of 80, which gets a speed of 0.5.
2. Six generations of its command each compute on four threads. The seventh notes when it is paused.

The seventh ran for 69% and 63% of the time, in 2 runs. With the `run` of 372f7f3c it was 47%, and with idle parents 54%. Three busy generations at a speed of 0.25 gave 28%, against 22%. The machine was shared, and the family's total CPU time was not measured.

**Cause.** `StopOrder` stops a generation only once every thread of the one before has got a core and stopped. `DutyCycle` counts the pause from its decision, and ends it after about 100 ms. So the time that the pause takes to reach a process is never made up. By the code, a parent that waits for a disk through a whole pause leaves its children unpaused. That was not shown.

**Cure to try.** Count a pause only from when `StopOrder.hasReached` holds, and do not end it before.
