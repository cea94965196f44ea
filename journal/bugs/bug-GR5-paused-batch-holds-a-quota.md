# GR5. Paused batch holds its department's quota against a sibling's guarantee

Status: open

A department had `max_cores: 100`. Its preemptible batch was admitted for 100 cores, and then paused. Its dashboard asked for 10 of its own idle guaranteed cores, and was rejected as `over_quota`. Found by a tester that was a model.

**Cause.** Quotas count preemptible work at full speed, and nothing takes quota back from it.

**Why it is open.** No cure has been tried. A child's guarantee must be kept out of its siblings' reach in the parent's quota. The project has no expected failure for it yet.
