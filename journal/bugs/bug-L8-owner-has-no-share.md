# A quota's cut-off owner had no share of it

Status: fixed

The region that owned an idle quota was cut off, and a local query of one core was `over_quota` for the whole cut.

Found by a tester that was a model, on real processes.

**Cause.** The owner lent all of an idle quota out as standing shares.

**Fix.** It keeps an equal part. With exactly three cells it keeps 1% or two cores, or its own recent need if that is more. A refusal now says that the rest is with a cell that does not answer.

**Test.** `AbsentCellTest.theOwnerOfAnIdleQuotaKeepsAShareWhenItIsCutOff`.

**Run again.** `faults cut-quota` takes its steps on real processes, and passes.

**Judgement.** With three cells the share is small. We kept it so. The manual promised each survivor half of the quota when the owner is lost, and two halves leave nothing, so a larger share would break that promise to mend this one. A tenant that runs at the owner keeps what it has needed lately. Having both needs survivors that lend to each other, which is a second loan protocol, and was not built. [Rebuilding loans](../loan-states.md) has the options that lost.
