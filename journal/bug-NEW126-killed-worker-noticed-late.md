# NEW126: a query just after a worker's death can be admitted to its cores

Status: open

**Found by** `WorkersIT.aLostWorkerLowersItsSitesCoresAndWhatRunsIsStillReleasedOnce`, once, at a load of about 150 on 32 cores. It kills a worker, and the very next query was admitted beyond the live cores.
docs/workers.md says that a killed worker is noticed at once.

**Cause,** by reading, since that run kept no log. The agent learns of the death when one event loop reads the closed connection, and answers probes on others. If that loop is held up, `SiteHealth` goes by the last heartbeat, for up to 1.5 s.

**Tried.** No fix was built, for want of time. Waiting in the test until the agent has noticed was rejected, since that is the very thing that it checks. So that test is unchanged, and can fail again on an overloaded machine.
A fix left to try: before it answers a probe, an agent with workers lets their connections' loops take a turn, or calls the roll. Either adds to every decision at such a site.

**Expected failure.** `WorkerLossTest` holds up the agent's loops, and closes the worker.
