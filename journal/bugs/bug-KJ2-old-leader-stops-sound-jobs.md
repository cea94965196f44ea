# KJ2. An old leader that came back suspended sound Jobs

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** The leading controller was cut off or paused for longer than a lease. Its successor kept 20 Jobs running. When it came back, it stopped up to all 20 before its election told it to exit.

**Cause.** It believed its own lapsed promises. The version check did not help, since it read each Job anew.

**Fix.** Before a stop, it reads the election's Lease. If the Job's deadline is later than its own promise allows, another copy has renewed, and it takes the lease over anew. The deadline alone would miss preemptible Jobs, and the election alone a copy that leads again.

**Cost.** One more read for each stop.

**Test.** `testing/kubernetes/trial a_leader_that_comes_back_stops_nothing`.
