# Two fault scenarios failed once

Status: not a bug

`faults tenants` once got no bytes from the emulated WAN's controls, and `faults each-site` once admitted no small query within 10 s before its first fault.

**Found by** earlier runs of the scenarios.

**Likely causes.** The emulator's server closes idle connections after 30 s, and its client does not retry a PUT. It now keeps none open. The second run had a load average of 520 on 32 cores, and a median wait of 7 s with no fault. Its logs were not kept, so neither cause is proved, and neither has a test.
