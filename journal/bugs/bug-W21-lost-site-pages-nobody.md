# W21. A lost site paged nobody if its workers stopped first

Status: fixed

A tester that was a model found it. `TollgateSiteUnreachable` did not fire when a worker was killed 3 s before its agent.

**Cause.** The rule left out retired sites by their capacity of 0, but that gauge counts only healthy cores.

**Fix.** Leaders also give `resource_configured`, the topology's figure, and the rule goes by that.

**Test.** `alerts-test.yml` has that site beside a retired one, and `ApiTest` checks the gauge.
