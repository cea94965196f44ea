# RDD work ran with no lease, past the relays

Status: fixed

It was a stated limit of 00a83f6, which a review by a model counted as a bug. Work after `df.rdd`, and any RDD job, ran at any site on any number of cores, and
so past quotas and residency.

**Cause.** The extension saw only SQL plans.

**Fix.** The gate before Spark's scheduler has each job that no lease covers admitted as a query of its own, at the driver's site. An RDD may read only files
that are kept there. Every job, a statement's too, names its `Slots`: a site, a count and a lease. `HeldTaskSet` takes the place of Spark's manager of a stage's
tasks, and starts one only in a free slot. That also replaced the locality wait of a year.

**Test.** `Leases.rddJobs` and `Leases.refusalsDoNotStick`, in `testing/spark/run leases`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes.

**Cost.** An RDD job has an admission and a release, and runs on at most a quarter of the driver's site. RDDs of files that are kept elsewhere are refused, and
so are barrier stages. `HeldTaskSet` is put in place through two private fields, which is tolerable only because the extension starts on one version of Spark.

| other option | why not |
| --- | --- |
| Refuse all RDD jobs | Spark infers CSV and JSON schemas by them, and Delta and Spark Connect need them. |
| Wrap the job's last RDD in a pin | It does not reach the stages before a shuffle. |
| Reserve a core for each partition | A job of 200 partitions would need an empty site. |
