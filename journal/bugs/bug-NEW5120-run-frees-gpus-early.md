# NEW5120. `run` frees a preempted command's GPUs and memory while the command still runs

Status: open

Rank 2: work uses more than its room for a while. A tester that was a model found it, on a real cluster with no fault.

**Promise.** A query holds its named resources in full until it ends, and `run` releases a query only once its command has stopped. Preemptible work reserves its memory and GPUs, and only its cores may be taken back.

**Steps.** `testing/bugs/scripts/run_frees_gpus_early.py`

1. At a site with 100 cores and 8 GPUs, `run` a preemptible query with `can_slow: false`, 60 cores and all 8 GPUs. Its command catches SIGTERM, as one that saves a checkpoint does.
2. Submit a second query for the 8 GPUs, which waits.
3. Admit an urgent query of 80 cores.

The second query is admitted on the GPUs at once, and the first command runs on for 0.97 to 1.00 s more, in 3 of 3 runs. A job that starts then finds the GPUs' memory taken.
If another caller's cancellation ends the command, the second query is admitted only 0.27 s after the command has gone.

**Cause.** `RunCommand` leaves `ClientOptions.withCancelStopped` on. So `Reservation.preempt` cancels the query under the holder's name, which tells the cluster that the work has stopped, before `Supervisor` has even sent SIGTERM. The Kubernetes controller turns that option off for this very reason.
By the code, `giveUpAsLate` does the same to a query with a deadline. And if a process cannot be killed, as under `sudo`, its room is then free for as long as it runs, though `run` promises to release nothing. Neither was run.

**Cure to try.** Connect with `withCancelStopped(false)`. `RunCommand.release` already cancels once the command has gone.
