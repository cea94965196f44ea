# `replay` depended on the JVM's `Math.exp`

Status: fixed

One trace had 10.458% or 10.520% refused, with `-XX:-UseLibmIntrinsic` standing in for another machine.

**Found by** a tester that was a model.

**Cause.** Java lets the last digit of `Math.exp`, `pow` and `log` vary, and one digit of a price soon changes a decision.

**Fix.** Prices, placement, workloads, advice and the bound use `StrictMath`. The cost in speed was not measured. The docs' tables of replays were not computed again, and may be off by as much as the figures above differ.

**Test.** `PureCoreTest.replaysUseStrictMathWhereMathMayVary`, which failed before the fix. No second kind of machine was tried.

## Leads

The tester saw each of these once. None has been reproduced or fixed.

- On a catalog CSV with `1.500`, `advise` asks for `--decimal`, and then refuses that option. `what-if` and `load` read catalogs in the same way.
- `import` takes `26.03.17` and `26.03.18` for 2017 and 2018 without asking, though it asks about `26-03-17` (`Times.learn`).
- `load --seconds 60` sends nothing and exits with 0 if the trace's `at_s` are Unix times.
- `demo` printed 31 raw lines of "INFO Pump - Broke off the read".
- The tutorial leaves `cluster/`, `day/`, `first.yaml`, `second.yaml` and `report.html` untracked in the checkout.
