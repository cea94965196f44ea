# WP1. The page calls a preempted query slowed

Status: open

**Found by** a model tester, in a browser, on 0.6.0.

**Steps.** Stop a rigid preemptible query by a reservation, or by spent core-hours. Do not cancel it. Look it up.

**Got.** "It is slowed by chi", or only that its lease is held. `explainAdmission` reads `preempted` only for an ended lease, and `speedSentence` ignores `stop`.

**Expected.** That it was preempted, where and why.
