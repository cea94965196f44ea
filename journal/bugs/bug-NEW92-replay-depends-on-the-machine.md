# `replay` depended on the JVM's `Math.exp`

Status: fixed

One trace had 10.458% or 10.520% refused, with `-XX:-UseLibmIntrinsic` standing in for another machine.

**Found by** a tester that was a model.

**Cause.** Java lets the last digit of `Math.exp`, `pow` and `log` vary, and one digit of a price soon changes a decision.

**Fix.** Prices, placement, workloads, advice and the bound use `StrictMath`. The cost in speed was not measured. The columns for Tollgate in docs/prices.md were computed again. Those for `cheapest` and the bound, and the other pages' figures, were not.

**Test.** `PureCoreTest.replaysUseStrictMathWhereMathMayVary`, which failed before the fix. No second kind of machine was tried.

## Leads

The tester saw each of these once. Two more became NEW102 and NEW103.

- `import` takes `26.03.17` for 2017 without asking. That is how German spreadsheets write dates, and asking would refuse their files. docs/import.md now says so.
- `demo` printed 31 raw lines of "INFO Pump - Broke off the read". It is only noise, and is unchanged.
- The tutorial leaves its files untracked in the checkout.
