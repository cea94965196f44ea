# A dropped Spark event leaked a write's lease

Status: fixed

A tester that was a model found it on 00a83f6. A slow listener made Spark drop the event that ends a SQL execution, and writes that had succeeded renewed their
leases for as long as the driver lived.

**Cause.** The lease was released on that event.

**Fix.** No release waits for an event. A write ends its lease itself, and an RDD job's ends when the scheduler tells the job's caller. The listener that stops
stranded stages has a queue of its own.

**Test.** `Leases.stalledListener`, in `testing/spark/run leases`.

**Rerun.** The tester's script holds.
