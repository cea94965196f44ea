# Q9. Trino statements went to an unusable cluster, were refused in a burst, or were billed twice

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** Statements went to a cluster that was switched off in the gateway, or had no workers. 10 of 16 were refused
despite `max_wait_s`. A post that got 401 kept its quota and its bill when the client posted again.

**Cause.** The router took a cluster that lists its queries for one that can run them. The gate's 10 s overrode `max_wait_s`. Each
post was a new admission.

**Fix.** The router reads the gateway's list of clusters, and runs `SELECT 1` at each every 5 s. A statement may wait at the gate
for `max_wait_s`, less which it then waits for room. A post that repeats an unstarted one gets that one's lease once it is 3 s
old, and only the first of them to start may run. A lease is handed on only once.

**Test.** `RouterTest.aClusterThatIsSwitchedOffInTheGatewayGetsNothing`, and in `SiteWatchTest`:
`aClusterWithNoWorkersIsAvoided...`, `aBurstWaitsAtTheGate...`, `aPostThatIsRepeatedAfterAChallenge...` and
`likePostsThatBothStartHaveALeaseEach`.

**The first case again.** Its three scripts hold on real processes, and so does the one with no workers.

**Cost.** The router must be told the gateway's address, which no request of the gateway's holds. The example has it, and the
router warns without it. A client that answers a challenge at once waits 3 s. The router's queries keep a cluster from looking
idle. A post that is never repeated keeps its bill.

**What else was tried or weighed.** At first a lease could be handed on without end, so a flood of one statement kept its place in
the gate for good. A row of the flood test now holds that.
