# KJ1. A wide Job's pods outlived its lease at Kubernetes' default rate

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** A Job of 400 pods reached its tenant's `max_run_s`. 247 still ran when the next query got their cores, and the last for 12 s more. It was the same with the controller killed. Preempted, 200 pods took 30 s to go.

**Cause.** Kubernetes was given 5 s to delete all pods, and makes 20 calls a second. The trial raised that to 500.

**Fix.** The controller deletes pods itself. For when it is down, a Job's lease and deadline allow for its pods, and Jobs get different deadlines. [The design](../kubernetes-jobs.md#stopping-pods-in-time) has the options.

**Cost.** At the default rate, a Job of 400 pods must stop 40 s sooner before `max_run_s`, and its lease is 60 s longer. With every copy down, a crowd's Jobs can fail before `--outage` has passed. Whoever has raised the rate should tell the controller, by `--kube-api-qps`.

**What is left** is [NEW5060](bug-NEW5060-more-pods-than-the-timetable-holds.md) and [NEW5062](bug-NEW5062-wide-preemption-is-slow.md).

**Tests.** `TimetableTest`, `JobQueryTest.aWideJobsLeaseLastsUntilKubernetesHasDeletedItsPods`, and the trial's `a_wide_job_stops_in_time_at_the_default_rate`, `many_jobs_stop_in_time_at_the_default_rate` and `a_preempted_job_is_stopped_without_the_controller_manager`.
