# A tenant's `max_run_s` restarted a Job early, and for ever

Status: fixed

The controller took a lease that `max_run_s` shortened for one that could not be renewed. It suspended the Job with the notice meant for outages, and queued it for the same fate again.

The Job's state now has its tenant's limit, from the topology. Near that limit the Job is left to its deadline, so it fails once and says why. Its grace period still counts against the limit, since its pods hold their room until they have gone.
`testing/kubernetes/trial a_job_fails_at_its_tenants_max_run` checks it.
