# NEW5121. `run` kills a command that is well within its memory, as its forked workers end

Status: open

Rank 2: sound work is killed. A tester that was a model found it, on a real cluster with no fault.

**Promise.** `run` kills a command only if it holds more than its query's `memory_gb`.

**Steps.** `testing/bugs/scripts/run_kills_within_its_memory.py`

1. `run` a query with a `memory_gb` of 0.9.
2. Its Python command loads 0.6 GB. It then forks 16 workers with `multiprocessing`, which write nothing and end after 0.8 s, and repeats that.

`run` says "The command holds 0.947 GB of memory, and its query reserved 0.9", sends SIGKILL with no grace, and exits with 137. It did so in 2 of 2 runs, and in a third with 8 workers and 0.8 GB.
The same workers are not killed if they live until the command ends.

**Cause.** `JobMemory.excess` adds up each process's proportional share (`Pss_Anon`), which it reads one process after another, and each read walks the page tables. When a worker ends, the shares of the others grow.
So shared pages can be counted as 1/17 + 1/16 + ... + 1/2 of their size, which is 2.4 times. One such sum is enough for the kill.
By the code, a child between `vfork` and `exec` also counts its parent's pages in full again. A loop of `subprocess.run` did not show that in 25 s.

**Cure to try.** Count a sum only if every process that was read is still whole afterwards, and kill only after two such sums in a row. A cgroup, where there is one, gives the true figure.
