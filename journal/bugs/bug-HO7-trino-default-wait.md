# HO7. A tenant's `default_max_wait_s` turns the Trino router's refusal into an empty HTTP 500

Status: fixed

The tenant has `default_max_wait_s` 120, the router has `max_wait_s` 0, and both sites are full. After 30 s, `SELECT 1` gets HTTP 500 with no text.

**Found by** a tester that was a model, on real processes.

**Cause.** `Router` sends a wait of 0, which means the tenant's default, and the gateway gives up first.

**Fix.** It sends a wait of 1 ms.

**Test.** `RouterTest.aRouterThatDoesNotWaitDoesNotAskForTheTenantsDefaultWait`.
