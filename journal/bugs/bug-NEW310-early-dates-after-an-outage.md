# NEW310. After an outage, a cell's first records were dated at its start

Status: fixed

Three sites were 300 ms apart, and every agent was up with the right date. A cell's replicas were down for 45 s. Its first 26 decisions were then dated 45 to 53 s before their requests were sent.

**Found by** a tester that was a model, on real processes.

**Cause.** A new leader whose date differs from the log's waited 0.5 s for the sites, and then logged the old date. A process that has just started takes longer to connect to far sites.

**Fix.** It logs nothing for up to 3 s while fewer than two sites have voted. The date itself is chosen as before.

**What failed.** Also holding the date still for those 3 s failed seven cases of `CalendarTest`. To wait for two sites without a limit would, by argument, cost a cut-off cell its leases.

**Test.** `CalendarTest.afterAnOutageNothingIsLoggedBeforeFarSitesCanHaveAnswered`.

**Run again.** The tester's script holds on real processes.

**Cost.** After an outage of over 30 s, or on a machine with a wrong date, a leader that hears fewer than two sites first answers 2.5 s later. Its records are then still dated early, which is part of [NEW217](bug-NEW217-date-creeps-behind.md).
