# NEW2287. After a resize, a forked Python worker is told that a held lease is lost

Status: fixed

The parent forks a worker, calls `replace`, and then keeps the interpreter's lock for longer than the lease. The worker raises `LeaseLost`, though the lease is held.

**Found by** a tester that was a model, on real processes.

**Cause.** `replace` gave the stand-in new shared memory, which the child had not mapped.

**Fix.** A reservation keeps one piece of memory. Each replacement begins a numbered turn there, and the stand-in's promise counts only for the turn in which it asked.

**Test.** `test_processes.py`: `test_a_forked_child_sees_the_stand_ins_renewals_of_a_replacement`.
