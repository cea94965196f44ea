# NEW2375. The extension's jar held a second Netty, which could stop Spark from starting

Status: fixed

A developer that was a model found it on real processes. With the jar in Spark's `jars` folder, `SparkContext` failed with a `NoSuchMethodError`. It depends on the order in which Java lists that folder.

**Cause.** Maven gave Netty 4.2 the runtime scope, so it was packed under its own name, beside Spark's older one.

**Fix.** The jar leaves Netty out. The client's copy has another name.

**Test.** None is automatic yet. `unzip -l tollgate-spark.jar 'io/netty/*'` must list nothing.
