# GR5. Paused batch holds its department's quota against a sibling's guarantee

Status: fixed

A department had `max_cores: 100`. Its preemptible batch was admitted for 100 cores, and then paused. Its dashboard asked for 10 of its own idle guaranteed cores, and was rejected as `over_quota`. Found by a tester that was a model.

**Cause.** Quotas count preemptible work at full speed, and nothing takes quota back from it.

**Fix.** As much of each ancestor's `max_cores` is kept for a tenant as it has guaranteed cores. Both that part and the rest are quotas, so loans keep them exact. See [the entry](../rigid-stops.md#a-guarantee-within-a-quota).

**Test.** `KeptCoresTest`.
