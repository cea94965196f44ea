# NEW208. One interrupted caller of `idSuffix` failed the others

Status: fixed

A developer that was a model saw it in Spark, on an overloaded machine. One statement's wait was interrupted, and another failed with a `CancellationException`.

**Cause.** The Java client gave all callers the one future that it keeps for a site's home, and `BlockingClient.await` cancels a future when it is interrupted.

**Fix.** `Homes` gives each caller a copy.

**Test.** `HomesTest.aCallerThatGivesUpFailsNoOther`. The overloaded run was not repeated.
