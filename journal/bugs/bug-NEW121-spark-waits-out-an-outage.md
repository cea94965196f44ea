# NEW121. A Spark statement waited minutes for a Tollgate that was down

Status: fixed

Found by comparing the manual with the last release's promise, that a query fails if it cannot reach Tollgate for 10 s.

**Cause.** A statement that had begun tried 30 times, on purpose. Besides, the client's 10 s begin only when a query's wait for room is over, which is up to 300 s for a later stage, and each call has 10 s of its own.

**Fix.** The retries are gone. While a statement waits for Tollgate, `Contact` reads its last query at short intervals, and ends the wait when such a read gets no answer for 10 s. An unanswered completion between two stages ends the statement too.
As in the release, a stage that is running goes on until its lease runs out. An overwrite that has already deleted its old rows still waits, since to fail would leave its table empty.

**Test.** `ContactTest`, which timed out without the probes, and `Stages.downBetweenStages` in `testing/spark/run stages`. That case used to require that a statement outlives an outage of 50 s, against the promise.
It then required the failure within 11.5 s, that each of its reservations is released once and none by expiry, and plain Spark's result once Tollgate is back. It took 11.0 s, since up to a second passed before a read began, which is [NEW203](bug-NEW203-outage-noticed-a-second-late.md).
`brieflyDownBetweenStages` requires that a statement outlives 6 s in which the nodes are frozen, and 6 s in which every connection is reset, and that both its stages complete.
A reviewer that was a model found an earlier form too weak: it allowed 18 s, broke no connection in the brief outage, and ignored the causes of release.

**Cost.** A statement no longer survives a long outage between its stages. One that waits keeps making calls.
