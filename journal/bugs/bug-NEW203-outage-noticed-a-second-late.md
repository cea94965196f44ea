# NEW203. A Spark statement failed 11 s into an outage, where 10 s is promised

Status: fixed

A developer that was a model measured it on real processes, while fixing [NEW121](bug-NEW121-spark-waits-out-an-outage.md). The test allowed 11.5 s. It measured the right thing, so the product was late.

**Cause.** A waiting statement probed Tollgate a second after each answer, and the client's 10 s began only with the probe.

**Fix.** It probes after 0.5 s, and the client has the other 9.5 s.

**What lost.** A timer that ended the wait 10 s after the last answer. It took 10.0 s, but on a machine with seven runnable threads for each core it failed many statements whose Tollgate was only slow. The client gives up only after a try has failed.

**Test.** `Stages.downBetweenStages`, in `testing/spark/run stages`, now allows 10.5 s, of which 0.5 s is to report the failure. It took 9.6 s, where it had taken 11.0 s, and both outages of 6 s are still outlived. The test kills the nodes. A try at a frozen node must also time out, which was not measured.

**Cost.** A waiting statement makes two calls a second, and gives up half a second sooner in each call.
